package influxapi

import (
	"maps"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// chooseSearchStep returns the width of the rollups by which pushExtreme narrows times.
func (s *selection) chooseSearchStep(times row.TimeRange) int64 {
	switch span := uint64(max(times.Min, min(times.Max, s.now.UnixNano())) - times.Min); {
	case span > uint64(14*segment.Day):
		return segment.Day
	case span > uint64(12*segment.Hour):
		return segment.Hour
	}
	return segment.TenMinutes
}

// pushExtreme computes a sole min or max without GROUP BY time, which needs the row of its reading. Rollups lack that,
// so the shards find the first bucket with each group's extreme, and only its readings are read.
// It returns call if those readings lack an extreme of the rollups.
func (s *selection) pushExtreme(call *aggregateCall, times row.TimeRange) (remaining []*aggregateCall, err error) {
	calls := []*aggregateCall{call}
	selectors, _, err := s.selectFieldsOf(calls)
	if err != nil {
		return nil, err
	}
	aligned, err := s.alignToRollups(calls, times)
	if err != nil {
		return nil, err
	}
	request, err := s.prepareScan(selectors, aligned)
	if err != nil {
		return nil, err
	}
	s.session.HoldSnapshots()
	step := s.chooseSearchStep(times)
	aggregation := aggregate.Aggregation{Bucketing: aggregate.Bucketing{Step: step}, Functions: shardFunctions[call.function]}
	if len(s.dimensions) == 0 { // The service would hold all buckets of many groups, whereas it streams those of series.
		aggregation.Grouping = s.buildGrouping()
	}
	extremes, ranking := map[*group]point{}, reducer{call: call}
	err = s.service.Aggregate(s.ctx, request, aggregation, func(series *query.Series, buckets []aggregate.Bucket) error {
		owner, err := s.findGroup(series.Key)
		best, isKnown := extremes[owner]
		for index := range buckets {
			candidate, _ := evaluateSummary(call.function, &buckets[index].Summary)
			if candidate.timestamp = buckets[index].Start; !isKnown || ranking.compareRanks(candidate, best) < 0 {
				best, isKnown = candidate, true
			}
		}
		if owner != s.ignoredGroup {
			extremes[owner] = best
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	groupsByStart := map[int64][]*group{}
	for owner, extreme := range extremes {
		groupsByStart[extreme.timestamp] = append(groupsByStart[extreme.timestamp], owner)
	}
	allSelectors := s.selectors
	defer func() { s.selectors = allSelectors }()
	for _, start := range slices.Sorted(maps.Keys(groupsByStart)) {
		bucket := row.TimeRange{Min: max(times.Min, start), Max: min(times.Max, aggregate.AddClamped(start, step-1))}
		s.selectors = allSelectors
		isRetained, err := s.isRetained(calls, bucket)
		if err != nil {
			return nil, err
		}
		if !s.hasPlainFields && !isRetained {
			s.addWarning("the time of an extreme is that of its rollup, because its reading has expired")
			for _, owner := range groupsByStart[start] {
				owner.points[call.index] = []point{{timestamp: bucket.Min, value: extremes[owner].value}}
			}
			continue
		}
		for groups := range slices.Chunk(groupsByStart[start], s.countGroupsPerRead()) {
			err := s.reduceRows(calls, func(scan *rowScan) (err error) {
				if s.selectors, err = scan.restrictToGroups(allSelectors, groups); err != nil {
					return err
				}
				return scan.readRetained(bucket)
			})
			if err != nil {
				return nil, err
			}
		}
	}
	for owner, extreme := range extremes {
		if points := owner.points[call.index]; len(points) != 1 || compareValues(points[0].value, extreme.value) != 0 {
			s.discardPoints(call)
			return calls, nil
		}
	}
	return nil, nil
}
