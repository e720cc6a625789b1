package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// CountExpiredSeries finds the series that have neither a reading nor a rollup, and returns their number. From then on, Apply removes
// those that are written again. It does I/O, and may run concurrently with Apply. A series that it cannot read is not counted.
func (s *Store) CountExpiredSeries(ctx context.Context) (expiredCount int, err error) {
	candidates, err := s.findExpiredSeries(ctx, nil)
	s.mutex.Lock()
	s.setExpiredSeries(candidates)
	s.mutex.Unlock()
	if len(candidates) == 0 {
		return 0, err
	}
	// Apply has not seen the candidates during the search, so a second snapshot must confirm them.
	confirmed, confirmationErr := s.findExpiredSeries(ctx, candidates)
	written := candidates.Subtract(confirmed)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setExpiredSeries(s.expiredSeries.Subtract(written))
	return s.expiredSeriesCount, cmp.Or(err, confirmationErr)
}

// findExpiredSeries searches candidates, or all series if that is nil.
func (s *Store) findExpiredSeries(ctx context.Context, candidates series.Set) (expired series.Set, err error) {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	if candidates == nil {
		all := catalog.Resolver{Selectors: [][]*labels.Matcher{nil}}
		if err := all.Update(ctx, snapshot.Catalog()); err != nil {
			return nil, err
		}
		later, err := snapshot.FindLaterSeries()
		if err != nil {
			return nil, err
		}
		candidates = all.Matched.Subtract(later)
	}
	reader := snapshot.NewReader()
	snapshot.Catalog().VisitSet(candidates, func(selection catalog.Selection) bool {
		if fields, readErr := reader.findEmptyFields(selection, row.AllTime); readErr != nil {
			err = readErr
		} else {
			expired = expired.AddFields(selection.Source, fields)
		}
		return ctx.Err() == nil
	})
	return expired, err
}

// GetExpiredSeriesCount returns how many of the series that CountExpiredSeries has found have not been written since.
func (s *Store) GetExpiredSeriesCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.expiredSeriesCount
}

// ClearExpiredSeries discards the result of CountExpiredSeries.
func (s *Store) ClearExpiredSeries() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setExpiredSeries(nil)
}

// setExpiredSeries requires Store.mutex. Each range of expired must lie within one source.
func (s *Store) setExpiredSeries(expired series.Set) {
	s.expiredSeries, s.expiredSeriesCount = expired, 0
	for _, current := range expired {
		s.expiredSeriesCount += int(current.Last-current.First) + 1
	}
}

// removeWrittenFromExpired requires Store.mutex, and numbered rows.
func (s *Store) removeWrittenFromExpired(rows []byte) {
	var writtenIDs []series.ID
	var fields []row.FieldIndex
	for len(rows) > 0 {
		var current row.Row
		current, rows = row.NextRow(rows)
		fields = s.expiredSeries.AppendFields(fields[:0], current.Source(), current.FieldLimit())
		for _, field := range fields {
			if _, isWritten := current.Find(field); isWritten {
				writtenIDs = append(writtenIDs, series.MakeID(current.Source(), field))
			}
		}
	}
	if len(writtenIDs) == 0 {
		return
	}
	slices.Sort(writtenIDs)
	var written series.Set
	for _, id := range writtenIDs {
		written = written.Add(series.Range{First: id, Last: id})
	}
	s.setExpiredSeries(s.expiredSeries.Subtract(written))
}
