package query

import (
	"cmp"
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/cache"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/store"
)

const (
	// maxShardResultBytes bounds the groups of one query and shard that are cached.
	maxShardResultBytes = 1 << 20
	// workerMemoryDivisor keeps the two group tables of all workers within a quarter of Config.MemoryBytes,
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
	groups    []group // Their buckets ascend.
	series    seriesRecords
	sizeBytes int64
}

// isCacheable reports whether the query has groups whose buckets depend only on their own readings.
func (a *aggregator) isCacheable() bool {
	p := a.plan
	return p.aggregation.Grouping != nil && p.statistics&statisticIntegral == 0 && (p.aggregation.Bucketing != Bucketing{} || p.windows.Count > 1)
}

// findValidRange returns a part of the query's range in which the readings are still those of cached.
func (a *aggregator) findValidRange(cached *shardResult) row.TimeRange {
	if cached == nil {
		return segment.NoTime
	}
	valid := intersectRanges(cached.times, a.plan.Range)
	if changed := a.snapshot.BoundChanges(cached.revision); changed.Overlaps(valid) {
		if changed.Min <= valid.Min {
			return segment.NoTime
		}
		valid.Max = changed.Min - 1
	}
	return valid
}

// splitPlan returns the range of the Bucket.Start that depend only on readings within valid, and the plans for the other buckets.
func (a *aggregator) splitPlan(valid row.TimeRange) (reused row.TimeRange, missing []*plan) {
	whole := a.plan
	if whole.operation == operationWindows {
		return a.splitWindows(valid)
	}
	reused = a.findWholeBuckets(valid)
	if reused.Min > reused.Max {
		return reused, []*plan{whole}
	}
	if whole.Range.Min < reused.Min {
		head := *whole
		head.Range.Max, missing = reused.Min-1, append(missing, &head)
	}
	if reused.Max < whole.Range.Max {
		tail := *whole
		tail.Range.Min, missing = reused.Max+1, append(missing, &tail)
	}
	return reused, missing
}

// splitWindows is splitPlan for operationWindows.
func (a *aggregator) splitWindows(valid row.TimeRange) (reused row.TimeRange, missing []*plan) {
	whole := a.plan
	windows := &a.plan.windows
	computeRange := func(index int) row.TimeRange {
		return convertWindow(windows.computeEnd(index)-windows.Length, windows.computeEnd(index))
	}
	start := sort.Search(windows.Count, func(index int) bool { return computeRange(index).Min >= valid.Min })
	end := sort.Search(windows.Count, func(index int) bool { return computeRange(index).Max > valid.Max })
	// At the ends of the timestamp range, a window's range is clamped and so does not identify it.
	if start >= end || valid.Min > valid.Max || valid.Min == row.AllTime.Min || valid.Max == row.AllTime.Max ||
		windows.Length == 0 || whole.Range.Min < a.snapshot.Floors().Readings {
		return segment.NoTime, []*plan{whole}
	}
	for _, indexes := range [][2]int{{0, start}, {end, windows.Count}} {
		if indexes[0] < indexes[1] {
			part := *whole
			part.windows.FirstEnd, part.windows.Count = windows.computeEnd(indexes[0]), indexes[1]-indexes[0]
			part.Range = row.TimeRange{Min: computeRange(indexes[0]).Min, Max: computeRange(indexes[1] - 1).Max}
			missing = append(missing, &part)
		}
	}
	return row.TimeRange{Min: windows.computeEnd(start), Max: windows.computeEnd(end - 1)}, missing
}

// findWholeBuckets returns the range of the buckets that lie within valid. It may be empty.
func (a *aggregator) findWholeBuckets(valid row.TimeRange) row.TimeRange {
	if valid.Min >= valid.Max {
		return segment.NoTime
	}
	first := a.locator.locate(valid.Min)
	last := a.locator.locate(valid.Max)
	if first == last && first != valid {
		return segment.NoTime
	}
	if first.Min < valid.Min {
		valid.Min = first.Max + 1
	}
	if last.Max > valid.Max {
		valid.Max = last.Min - 1
	}
	// Where only rollups are retained, the store refuses a range that splits one.
	if a.plan.Range.Min < a.snapshot.Floors().Readings && (valid.Min%segment.TenMinutes != 0 || (valid.Max+1)%segment.TenMinutes != 0) {
		return segment.NoTime
	}
	return valid
}

// encodeCacheQuery returns resultKey.query.
func (a *aggregator) encodeCacheQuery() string {
	if a.cacheQuery == "" {
		shape := plan{Request: Request{Selectors: a.plan.Selectors}, operation: a.plan.operation, aggregation: a.plan.aggregation}
		if windows := a.plan.windows; a.plan.operation == operationWindows {
			shape.windows = Windows{FirstEnd: floorModulo(windows.FirstEnd, windows.Step), Step: windows.Step, Length: windows.Length, Function: windows.Function, Call: windows.Call}
		}
		a.cacheQuery = string(appendRequest(nil, &shape, assignment{}))
	}
	return a.cacheQuery
}

// aggregateThroughCache adds the groups of one shard, from the result cache where it can.
func (a *aggregator) aggregateThroughCache(task *shardTask) error {
	result := &shardResult{revision: a.snapshot.Revision(), times: a.plan.Range}
	key := resultKey{generation: result.revision.Generation, query: a.encodeCacheQuery()}
	recorded := &groupTable{statistics: a.plan.statistics, memory: reservation{budget: &a.service.memory}}
	a.shardGroups = recorded
	defer recorded.memory.release()

	cached, _ := a.service.results.Get(key)
	reused, missing := a.splitPlan(a.findValidRange(cached))
	for index := 0; reused.Min <= reused.Max && index < len(cached.groups); index++ {
		current := &cached.groups[index]
		if err := a.addToGroup(current.key, current.name, selectBuckets(current.buckets, reused)); err != nil {
			return err
		}
	}
	defer func() { a.plan = a.execution.plan }()
	for _, a.plan = range missing {
		if err := a.processSources(task); err != nil {
			return err
		}
	}
	if a.shardGroups == nil {
		return nil
	}
	result.sizeBytes = recorded.memory.bytes + groupBytes + int64(len(key.query))
	for _, current := range recorded.groups { // releaseShardGroups sorts the buckets in place.
		result.groups = append(result.groups, group{key: current.key, name: current.name, buckets: current.buckets})
	}
	if err := a.releaseShardGroups(); err != nil {
		return err
	}
	a.service.results.Put(key, result, result.sizeBytes)
	return nil
}

// selectBuckets returns those of the ascending buckets that start within times.
func selectBuckets(buckets []Bucket, times row.TimeRange) []Bucket {
	compareStart := func(bucket Bucket, timestamp int64) int { return cmp.Compare(bucket.Start, timestamp) }
	start, _ := slices.BinarySearchFunc(buckets, times.Min, compareStart)
	end, isAtMax := slices.BinarySearchFunc(buckets, times.Max, compareStart)
	if isAtMax {
		end++
	}
	return buckets[start:end]
}

// releaseShardGroups moves the current shard's groups to those of the worker, which then takes further buckets itself.
func (a *aggregator) releaseShardGroups() error {
	recorded := a.shardGroups
	a.shardGroups = nil
	return recorded.drain(func(series *Series, buckets []Bucket) error { return a.addToGroup(series.Key, series.Name, buckets) })
}

// addToGroup merges buckets into the current shard's groups while those can be cached, and otherwise into the worker's.
func (a *aggregator) addToGroup(key, name []byte, buckets []Bucket) error {
	maxBytes := a.service.memory.limitBytes / workerMemoryDivisor
	switch {
	case len(buckets) == 0:
	case a.shardGroups != nil:
		if a.shardGroups.add(key, name, buckets) != nil || a.shardGroups.memory.bytes > min(maxBytes, maxShardResultBytes) {
			return a.releaseShardGroups()
		}
	case a.groups.add(key, name, buckets) != nil || a.groups.memory.bytes > maxBytes:
		return a.flushGroups()
	}
	return nil
}
