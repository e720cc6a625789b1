package exec

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
)

// silenceSearch decides for each field of one source whether it is silent.
type silenceSearch struct {
	fieldSearch
	silent latest.Row
}

// fieldTraces describes the data outside the range of a field that has none within it.
type fieldTraces struct {
	hasNumbers bool
	// isRecent means that a reading lies between plan.LatestBefore and the range.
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

// listSilentSeries sends the series without a reading in the range after plan.LatestBefore. Each comes with the first of:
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
	if search.isRowFull() && len(selection.Fields) > 1 {
		return latest.ErrLargeRow
	}
	search.silent.Names = w.catalog.ListNames(selection.Source, search.silent.Fields)
	return w.writeLatestRow(&search.silent)
}

// isRowFull reports whether add discards further fields, so that the selection must be divided.
func (s *silenceSearch) isRowFull() bool { return len(s.silent.Values.Text) > latest.MaxRowTextBytes }

func (s *silenceSearch) add(field row.FieldIndex, timestamp int64, reading row.Value) {
	if s.isRowFull() {
		return
	}
	s.silent.Fields = append(s.silent.Fields, field)
	s.silent.Timestamps = append(s.silent.Timestamps, timestamp)
	s.silent.Values.Append(reading)
}

func (s *silenceSearch) addIfSilent(field row.FieldIndex, timestamp int64, reading row.Value) error {
	if timestamp <= s.plan.LatestBefore {
		s.add(field, timestamp, reading)
	}
	return nil
}

// findExpiredExactly is findExpired within times. It refuses an end that splits a rollup.
func (s *silenceSearch) findExpiredExactly(selection catalog.Selection, times row.TimeRange, visit readingVisitor) error {
	if err := s.snapshot.FindFloors(selection).CheckAggregate(row.TimeRange{Min: segment.LocateBucket(times.Max, segment.TenMinutes).Min, Max: times.Max}); err != nil {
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
	present := max(times.Max, aggregate.AddClamped(s.plan.Now, int64(plan.ClockSlack)))
	record := func(field row.FieldIndex, timestamp int64, reading row.Value) error {
		trace := traces[field]
		trace.hasNumbers = trace.hasNumbers || reading.Kind != row.KindString
		switch {
		case timestamp < times.Min:
			trace.isRecent = trace.isRecent || timestamp > s.plan.LatestBefore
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
	times := s.plan.Range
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
		trace, floors := traces[field], s.findFloors(s.missing.Source, field)
		// Numbers expire without a trace below the rollups floor, and strings below the readings floor.
		tracelessFloor := floors.Readings
		if trace.hasNumbers {
			tracelessFloor = floors.Rollups
		}
		mayHaveExpired := times.Min < tracelessFloor
		switch isExpirySilent := tracelessFloor <= aggregate.AddClamped(s.plan.LatestBefore, 1); {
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
	series := pages.Series{Key: s.catalog.SourceKey(s.missing.Source), Name: []byte(s.catalog.FieldName(s.missing.Source, field))}
	floor := time.Unix(0, s.findFloors(s.missing.Source, field).Readings).UTC().Format(time.RFC3339)
	return fmt.Errorf("%w before %s, so it is unknown whether %s was silent: use a start from that time on, a shorter silent_for without an end, or a selector without that series",
		store.ErrSplitsRollup, floor, series.Labels())
}
