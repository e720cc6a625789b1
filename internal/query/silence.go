package query

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/store/latest"
)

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

// listSilentSeries sends the series without a reading in the range after plan.latestBefore. Each comes with the first of:
// its last reading in the range; the last that its rollups record; its last reading in the future, which only a wrong
// clock writes; or, if retention may have removed all of it, a staleness marker just below the readings floor.
func (w *worker) listSilentSeries(selection catalog.Selection) error {
	var silent latest.Row
	add := func(field row.FieldIndex, timestamp int64, reading row.Value) error {
		silent.Fields = append(silent.Fields, field)
		silent.Timestamps = append(silent.Timestamps, timestamp)
		silent.Values.Append(reading)
		return nil
	}
	addIfSilent := func(field row.FieldIndex, timestamp int64, reading row.Value) error {
		if timestamp > w.plan.latestBefore {
			return nil
		}
		return add(field, timestamp, reading)
	}
	times := w.plan.Range
	search := fieldSearch{worker: w, missing: selection}
	if err := search.searchWith(search.findRetained, times, addIfSilent); err != nil {
		return err
	}
	if err := search.searchWith(search.findExpired, times, addIfSilent); err != nil {
		return err
	}
	// A series that starts between the end of the range and now did not exist then.
	err := search.searchWith(search.findRetained, row.TimeRange{Min: aggregate.AddClamped(times.Max, 1), Max: row.AllTime.Max},
		func(field row.FieldIndex, timestamp int64, reading row.Value) error {
			if timestamp <= w.plan.now {
				return nil
			}
			return add(field, timestamp, reading)
		})
	if err != nil {
		return err
	}
	if floor := w.snapshot.Floors().Readings; times.Min < floor && floor-1 <= times.Max {
		for _, field := range search.missing.Fields {
			_ = add(field, floor-1, row.Value{Kind: row.KindFloat64, Bits: value.StaleNaN}) // It never fails.
		}
	}
	silent.Names = w.catalog.ListNames(selection.Source, silent.Fields)
	return w.appendLatestRow(&silent)
}
