package store

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// CountExpiredSeries returns the number of series that have neither a reading nor a rollup. It does I/O, and may run
// concurrently with Apply. A series that it cannot read, or does not reach before ctx ends, is not counted.
func (s *Store) CountExpiredSeries(ctx context.Context) (expiredCount int, err error) {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	all := catalog.Resolver{Selectors: [][]*labels.Matcher{nil}}
	if err := all.Update(ctx, snapshot.Catalog()); err != nil {
		return 0, err
	}
	later, err := snapshot.FindLaterSeries()
	if err != nil {
		return 0, err
	}
	reader := snapshot.NewReader()
	snapshot.Catalog().VisitSet(all.Matched.Subtract(later), func(selection catalog.Selection) bool {
		if fields, readErr := reader.findEmptyFields(selection, row.AllTime); readErr != nil {
			err = readErr
		} else {
			expiredCount += len(fields)
		}
		return ctx.Err() == nil
	})
	return expiredCount, err
}
