package exec

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// widenTimes adds the timestamps of the entries in (previous, end] to the position's Times. A scoped subscriber gets only those of the
// sources in its scope, because its cursor and its changed buckets show them. A cursor must not depend on the subscription's selectors.
func (s *changeSender) widenTimes(previous, end topology.LogIndex) (err error) {
	widened, permitted := segment.Union(s.position.Times, s.snapshot.BoundTimesAfter(previous)), s.plan.Feed.Scope
	if permitted == nil || widened == s.position.Times {
		s.position.Times = widened
		return nil
	} else if previous >= end {
		return nil
	}
	var sources []row.SourceID
	if !s.plan.Feed.IsProbe { // A query may have shown the subscriber a series that has been dropped since.
		if sources, err = s.snapshot.ListDeletedSources(previous, end, permitted.ContainsSeries); err != nil {
			return err
		}
	}
	err = s.catalog.SelectWithBudget(permitted.Selectors(), s.charge, func(selection catalog.Selection) bool {
		sources = append(sources, selection.Source)
		return true
	})
	if err != nil {
		return err
	}
	slices.Sort(sources)
	s.position.Times, err = s.snapshot.WidenTimesBySources(s.position.Times, slices.Compact(sources), previous, end)
	return err
}
