package query

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
)

// ClockSlack is how far past the node's clock a range ends that implies "until now".
const ClockSlack = 10 * time.Minute

// readingVisitor receives one reading of a field.
type readingVisitor func(field row.FieldIndex, timestamp int64, reading row.Value) error

// fieldSearch looks for one reading of each field of a source, in several ranges in turn.
type fieldSearch struct {
	*worker
	missing catalog.Selection // The fields without a reading so far.
}

// searchWith passes to visit what find returns for the missing fields, and removes those from them.
func (s *fieldSearch) searchWith(find func(catalog.Selection, row.TimeRange, readingVisitor) error, times row.TimeRange, visit readingVisitor) error {
	if len(s.missing.Fields) == 0 || times.Min > times.Max {
		return nil
	}
	var found []row.FieldIndex
	err := find(s.missing, times, func(field row.FieldIndex, timestamp int64, reading row.Value) error {
		found = append(found, field)
		return visit(field, timestamp, reading)
	})
	slices.Sort(found)
	s.missing.Fields = slices.DeleteFunc(slices.Clone(s.missing.Fields), func(field row.FieldIndex) bool {
		_, isFound := slices.BinarySearch(found, field)
		return isFound
	})
	return err
}

func (s *fieldSearch) findRetained(selection catalog.Selection, times row.TimeRange, visit readingVisitor) error {
	return s.reader.Latest(selection, times, visit)
}

// findExpired visits the last numeric reading that the rollups below the readings floor record. It widens times to whole rollups.
func (s *fieldSearch) findExpired(selection catalog.Selection, times row.TimeRange, visit readingVisitor) error {
	floors := s.snapshot.Floors()
	if times.Min >= floors.Readings || times.Max < floors.Rollups || floors.Readings == floors.Rollups {
		return nil
	}
	times.Min = segment.LocateBucket(max(times.Min, floors.Rollups), segment.TenMinutes).Min
	times.Max = segment.LocateBucket(min(times.Max, floors.Readings-1), segment.TenMinutes).Max
	return s.reader.Summarize(selection, times, 0, func(field row.FieldIndex, _ int64, summary *rollup.Summary) error {
		return visit(field, summary.LastTimestamp, summary.Last.Value())
	})
}

// selectExistingFields returns the selection's fields without those that were defined after the snapshot.
func (w *worker) selectExistingFields(selection catalog.Selection) ([]row.FieldIndex, error) {
	later, err := w.snapshot.FindLaterSeries()
	return slices.DeleteFunc(slices.Clone(selection.Fields), func(field row.FieldIndex) bool { return later.Contains(selection.Source, field) }), err
}

// listSeries sends the series that have a reading or a rollup within the range.
func (w *worker) listSeries(selection catalog.Selection) error {
	search := fieldSearch{worker: w, missing: selection}
	send := func(field row.FieldIndex, _ int64, _ row.Value) error {
		w.selectField(field)
		return w.encoder.beginRecord()
	}
	if err := search.searchWith(search.findRetained, w.plan.Range, send); err != nil {
		return err
	}
	return search.searchWith(search.findExpired, w.plan.Range, send)
}

func (p *plan) listsSilentSeries() bool {
	return p.operation == operationLatest && p.latestBefore != math.MaxInt64
}

// silenceSearch decides for each field of one source whether it is silent.
type silenceSearch struct {
	fieldSearch
	silent latest.Row
}

// fieldTraces describes the data outside the range of a field that has none within it.
type fieldTraces struct {
	hasNumbers bool
	// isRecent means that a reading lies between plan.latestBefore and the range.
	isRecent bool
	// hasLaterData means that a reading lies between the range and ClockSlack after now.
	hasLaterData bool
	// future is the last reading beyond that, which only a wrong clock writes.
	future *timedValue
}

type timedValue struct {
	timestamp int64
	reading   row.Value
}

// listSilentSeries sends the series without a reading in the range after plan.latestBefore. Each comes with the first of:
// its last reading in the range; the last that its rollups record; its last reading in the future, which only a wrong
// clock writes; or, if retention has removed all of it, a staleness marker just below the readings floor.
// It fails if the answer depends on a reading that retention may have removed.
func (w *worker) listSilentSeries(selection catalog.Selection) error {
	times := w.plan.Range
	search := silenceSearch{fieldSearch: fieldSearch{worker: w, missing: selection}}
	if err := search.searchWith(search.findRetained, times, search.addIfSilent); err != nil {
		return err
	}
	if err := search.searchWith(search.findExpiredExactly, times, search.addIfSilent); err != nil {
		return err
	}
	if err := search.decideMissingFields(); err != nil {
		return err
	}
	search.silent.Names = w.catalog.ListNames(selection.Source, search.silent.Fields)
	return w.appendLatestRow(&search.silent)
}

func (s *silenceSearch) add(field row.FieldIndex, timestamp int64, reading row.Value) {
	s.silent.Fields = append(s.silent.Fields, field)
	s.silent.Timestamps = append(s.silent.Timestamps, timestamp)
	s.silent.Values.Append(reading)
}

func (s *silenceSearch) addIfSilent(field row.FieldIndex, timestamp int64, reading row.Value) error {
	if timestamp <= s.plan.latestBefore {
		s.add(field, timestamp, reading)
	}
	return nil
}

// findExpiredExactly is findExpired within times. It refuses an end that splits a rollup.
func (s *silenceSearch) findExpiredExactly(selection catalog.Selection, times row.TimeRange, visit readingVisitor) error {
	if err := s.snapshot.Floors().CheckAggregate(row.TimeRange{Min: segment.LocateBucket(times.Max, segment.TenMinutes).Min, Max: times.Max}); err != nil {
		return err
	}
	return s.findExpired(selection, times, func(field row.FieldIndex, timestamp int64, reading row.Value) error {
		if timestamp < times.Min {
			return nil
		}
		return visit(field, timestamp, reading)
	})
}

// collectTraces examines the missing fields before and after the range.
func (s *silenceSearch) collectTraces() (map[row.FieldIndex]fieldTraces, error) {
	traces := map[row.FieldIndex]fieldTraces{}
	times := s.plan.Range
	present := max(times.Max, aggregate.AddClamped(s.plan.now, int64(ClockSlack)))
	record := func(field row.FieldIndex, timestamp int64, reading row.Value) error {
		trace := traces[field]
		trace.hasNumbers = trace.hasNumbers || reading.Kind != row.KindString
		switch {
		case timestamp < times.Min:
			trace.isRecent = trace.isRecent || timestamp > s.plan.latestBefore
		case timestamp <= present:
			trace.hasLaterData = true
		default:
			reading.Text = bytes.Clone(reading.Text)
			trace.future = &timedValue{timestamp, reading}
		}
		traces[field] = trace
		return nil
	}
	later := segment.Intersect(segment.After(times.Max), row.TimeRange{Min: math.MinInt64, Max: present})
	for _, outside := range []row.TimeRange{segment.Before(times.Min), later, segment.After(present)} {
		search := s.fieldSearch
		if err := search.searchWith(search.findRetained, outside, record); err != nil {
			return nil, err
		}
		if err := search.searchWith(search.findExpired, outside, record); err != nil {
			return nil, err
		}
	}
	return traces, nil
}

// decideMissingFields handles the fields that have neither a reading nor a rollup within the range.
func (s *silenceSearch) decideMissingFields() error {
	times, floors := s.plan.Range, s.snapshot.Floors()
	if len(s.missing.Fields) == 0 || times.Min > times.Max {
		return nil
	}
	fields, err := s.selectExistingFields(s.missing)
	if err != nil {
		return err
	}
	traces, err := s.collectTraces()
	if err != nil {
		return err
	}
	for _, field := range fields {
		trace := traces[field]
		// Numbers expire without a trace below the rollups floor, and strings below the readings floor.
		tracelessFloor := floors.Readings
		if trace.hasNumbers {
			tracelessFloor = floors.Rollups
		}
		mayHaveExpired := times.Min < tracelessFloor
		switch isExpirySilent := tracelessFloor <= aggregate.AddClamped(s.plan.latestBefore, 1); {
		case trace.isRecent:
		case mayHaveExpired && (trace.hasLaterData || !isExpirySilent), !trace.hasLaterData && trace.future != nil && !isExpirySilent:
			return s.refuseUndecidableField(field)
		case trace.hasLaterData: // It did not exist then, or has no reading in the range.
		case trace.future != nil:
			s.add(field, trace.future.timestamp, trace.future.reading)
		case mayHaveExpired:
			s.add(field, floors.Readings-1, row.Value{Kind: row.KindFloat64, Bits: value.StaleNaN})
		}
	}
	return nil
}

func (s *silenceSearch) refuseUndecidableField(field row.FieldIndex) error {
	series := Series{Key: s.catalog.SourceKey(s.missing.Source), Name: []byte(s.catalog.FieldName(s.missing.Source, field))}
	floor := time.Unix(0, s.snapshot.Floors().Readings).UTC().Format(time.RFC3339)
	return fmt.Errorf("%w before %s, so it is unknown whether %s was silent: use a start from that time on, a shorter silent_for without an end, or a selector without that series",
		store.ErrSplitsRollup, floor, series.Labels())
}
