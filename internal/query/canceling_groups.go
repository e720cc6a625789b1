package query

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
)

// defaultMaxSpeculativeReadings bounds the readings that are read for remainders before it is known whether the sums of their series cancel.
const defaultMaxSpeculativeReadings = 1 << 18

// mergeCancelingGroups repeats grouped by series, and adds those up itself. It needs a further pass if canceling
// has many readings, and the sums of their series cancel too.
func (s *Service) mergeCancelingGroups(ctx context.Context, grouped *plan, canceling *aggregate.CancelingBuckets, visit BucketsVisitor) error {
	findGroup := func(series *Series, _ []aggregate.Bucket) (key, name []byte) {
		return grouped.aggregation.Grouping.FindGroup(series.Key, series.Name)
	}
	p := *grouped
	if p.operation == operationWindows { // Prometheus also rounds the result of each series.
		p.aggregation.Grouping = &aggregate.Grouping{Without: true} // Only groups have a bucket for each window, so each series becomes one.
		p.avoidsRelays = true
		return s.mergeGroups(ctx, p, groupMerger{addSeries: findGroup, finishGroups: func([]*aggregate.Group) bool { return true }}, visit)
	}
	reserved := reservation{budget: &s.memory}
	defer reserved.release()
	if err := reserved.grow(canceling.SizeBytes()); err != nil {
		return err
	}
	p.aggregation.Grouping = nil
	needsRemainders := canceling.ReadingCount <= s.maxSpeculativeReadings
	merger := groupMerger{addSeries: func(series *Series, buckets []aggregate.Bucket) (key, name []byte) {
		key, name = findGroup(series, buckets)
		canceling.AddSeries(key, name, buckets)
		return key, name
	}}
	if !needsRemainders {
		merger.finishGroups = func([]*aggregate.Group) bool {
			needsRemainders = canceling.KeepCancelingSeries()
			return !needsRemainders
		}
		if err := s.mergeGroups(ctx, p, merger, visit); err != nil || !needsRemainders {
			return err
		}
	}
	p.aggregation.RemainderFilter = canceling.BuildFilter()
	merger.finishGroups = func(groups []*aggregate.Group) bool {
		canceling.CorrectGroups(groups)
		return true
	}
	return s.mergeGroups(ctx, p, merger, visit)
}
