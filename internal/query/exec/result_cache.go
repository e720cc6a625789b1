package exec

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
)

const (
	// maxShardResultBytes bounds the groups of one query and shard that are cached.
	maxShardResultBytes = 1 << 20
	// workerMemoryDivisor keeps the two group tables of all workers within a quarter of the budget,
	// so that a query's partial groups do not take the half that its coordinator may use.
	workerMemoryDivisor = 4 * 2 * maxWorkers
)

// resultCache holds each shard's part of recent grouped aggregates, and each source's part of long ungrouped ones.
// A repeated query reuses the buckets that
// precede everything written since, so a year-long panel reads only its last day.
type resultCache = cache.Cache[resultKey, *shardResult]

type resultKey struct {
	generation uint64       // It identifies the shard too.
	query      string       // The encoded plan without its range and limits.
	source     row.SourceID // Of an ungrouped query.
}

// shardResult is immutable once cached.
type shardResult struct {
	revision  store.Revision
	times     row.TimeRange
	groups    []*aggregate.Group // Their buckets ascend.
	series    seriesRecords
	sizeBytes int64
}

// hasCacheableGroups reports whether the query has groups whose buckets depend only on their own readings.
func hasCacheableGroups(p *plan.Plan) bool {
	return p.Aggregation.Grouping != nil && !p.IsTimeWeighted() && !p.Aggregation.IsAnalysis() && (p.Aggregation.Bucketing != aggregate.Bucketing{} || p.Windows.Count > 1)
}

// findValidRange returns a part of the query's range in which the readings are still those of cached.
func (a *aggregator) findValidRange(cached *shardResult) row.TimeRange {
	if cached == nil {
		return segment.NoTime
	}
	valid := segment.Intersect(cached.times, a.plan.Range)
	if changed := a.snapshot.BoundChanges(cached.revision); changed.Overlaps(valid) {
		if changed.Min <= valid.Min {
			return segment.NoTime
		}
		valid.Max = changed.Min - 1
	}
	return valid
}

// encodeCacheQuery returns resultKey.query.
func (a *aggregator) encodeCacheQuery() string {
	if a.cacheQuery == "" {
		shape := plan.Plan{Request: plan.Request{Selectors: a.plan.Selectors}, Operation: a.plan.Operation, Aggregation: a.plan.Aggregation}
		if a.plan.Operation == plan.OperationWindows {
			shape.Windows = a.plan.Windows.ExtractPhase()
		}
		a.cacheQuery = string(plan.AppendRequest(nil, &shape, plan.Assignment{}))
	}
	return a.cacheQuery
}

// aggregateThroughCache adds the groups of one shard, from the result cache where it can.
func (a *aggregator) aggregateThroughCache(task *shardTask) error {
	result := &shardResult{revision: a.snapshot.Revision(), times: a.plan.Range}
	key := resultKey{generation: result.revision.Generation, query: a.encodeCacheQuery()}
	recorded := &GroupTable{Memory: resources.Reservation{Budget: a.executor.budget}}
	a.shardGroups = recorded
	defer recorded.Memory.Release()

	cached, _ := a.executor.results.Get(key)
	reused, missing := a.evaluator.SplitPlan(a.findValidRange(cached))
	for index := 0; reused.Min <= reused.Max && index < len(cached.groups); index++ {
		current := cached.groups[index]
		if err := a.WriteGroup(current.Key, current.Name, selectBuckets(current.Buckets, reused)); err != nil {
			return err
		}
	}
	defer a.setPart(a.plan.Evaluation)
	for _, part := range missing {
		a.setPart(part)
		if err := a.processSources(task); err != nil {
			return err
		}
	}
	if a.shardGroups == nil {
		return nil
	}
	result.sizeBytes = recorded.Memory.Bytes + aggregate.GroupBytes + int64(len(key.query))
	var err error
	result.groups, err = a.releaseShardGroups()
	if err != nil {
		return err
	}
	a.executor.results.Put(key, result, result.sizeBytes)
	return nil
}

// selectBuckets returns those of the ascending buckets that start within times.
func selectBuckets(buckets []aggregate.Bucket, times row.TimeRange) []aggregate.Bucket {
	compareStart := func(bucket aggregate.Bucket, timestamp int64) int { return cmp.Compare(bucket.Start, timestamp) }
	start, _ := slices.BinarySearchFunc(buckets, times.Min, compareStart)
	end, isAtMax := slices.BinarySearchFunc(buckets, times.Max, compareStart)
	if isAtMax {
		end++
	}
	return buckets[start:end]
}

// releaseShardGroups moves the current shard's groups to those of the worker, which then takes further buckets itself.
func (a *aggregator) releaseShardGroups() ([]*aggregate.Group, error) {
	recorded := a.shardGroups
	a.shardGroups = nil
	defer recorded.Memory.Release()
	groups := recorded.Table.TakeGroups()
	return groups, VisitGroups(groups, func(series *pages.Series, buckets []aggregate.Bucket) error {
		return a.WriteGroup(series.Key, series.Name, buckets)
	})
}
