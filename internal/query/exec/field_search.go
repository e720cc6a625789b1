package exec

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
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
	for len(selection.Fields) > 0 {
		part, rest, floors := s.snapshot.CutByFloors(selection)
		if err := s.findExpiredBelow(floors, part, times, visit); err != nil {
			return err
		}
		selection = rest
	}
	return nil
}

func (w *worker) findFloors(source row.SourceID, field row.FieldIndex) store.Floors {
	return w.snapshot.FindFloors(catalog.Selection{Source: source, Fields: []row.FieldIndex{field}})
}

// findExpiredBelow is findExpired for series that have the given floors.
func (s *fieldSearch) findExpiredBelow(floors store.Floors, selection catalog.Selection, times row.TimeRange, visit readingVisitor) error {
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
		return w.encoder.BeginRecord()
	}
	if err := search.searchWith(search.findRetained, w.plan.Range, send); err != nil {
		return err
	}
	return search.searchWith(search.findExpired, w.plan.Range, send)
}
