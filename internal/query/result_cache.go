package query

import (
	"cmp"
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/store"
)

const (
	// resultCacheDivisor is the ratio of Config.MemoryBytes to the capacity of the result cache.
	resultCacheDivisor = 4
	// maxShardResultBytes bounds the groups of one query and shard that are cached.
	maxShardResultBytes = 1 << 20
)

// resultCache holds each shard's part of recent grouped aggregates. A repeated query reuses the buckets that
// precede everything written since, so a year-long panel reads only its last day. It is emptied when it is full.
type resultCache struct {
	capacityBytes int64
	mutex         sync.Mutex
	results       map[resultKey]*shardResult
	sizeBytes     int64
}

type resultKey struct {
	generation uint64 // It identifies the shard too.
	query      string // The encoded plan without its range and limits.
}

// shardResult is immutable once cached.
type shardResult struct {
	revision  store.Revision
	times     row.TimeRange
	groups    []group // Their buckets ascend.
	sizeBytes int64
}

func (c *resultCache) findResult(key resultKey) *shardResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.results[key]
}

func (c *resultCache) storeResult(key resultKey, result *shardResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.results[key]; previous != nil {
		c.sizeBytes -= previous.sizeBytes
		delete(c.results, key)
	}
	if result.sizeBytes > c.capacityBytes {
		return
	}
	if c.results == nil || c.sizeBytes+result.sizeBytes > c.capacityBytes {
		c.results, c.sizeBytes = map[resultKey]*shardResult{}, 0
	}
	c.results[key], c.sizeBytes = result, c.sizeBytes+result.sizeBytes
}

// isCacheable reports whether the query has groups whose buckets depend only on their own readings.
func (a *aggregator) isCacheable() bool {
	aggregation := &a.plan.aggregation
	return a.plan.operation == operationAggregate && aggregation.Grouping != nil &&
		aggregation.Bucketing != Bucketing{} && a.plan.parts&partIntegral == 0
}

// findReusableRange returns the whole buckets of cached that lie in the query's range and have not changed, or an empty range.
func (a *aggregator) findReusableRange(cached *shardResult) row.TimeRange {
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
	if valid.Min >= valid.Max {
		return segment.NoTime
	}
	first, last := a.locator.locate(valid.Min), a.locator.locate(valid.Max)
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

// aggregateThroughCache adds the groups of one shard, from the result cache where it can.
func (a *aggregator) aggregateThroughCache(task *shardTask) error {
	if a.cacheQuery == "" {
		shape := plan{Request: Request{Selectors: a.plan.Selectors}, operation: a.plan.operation, aggregation: a.plan.aggregation}
		a.cacheQuery = string(appendRequest(nil, &shape, assignment{}))
	}
	result := &shardResult{revision: a.snapshot.Revision(), times: a.plan.Range}
	key := resultKey{result.revision.Generation, a.cacheQuery}
	recorded := &groupTable{parts: a.plan.parts, memory: reservation{budget: &a.service.memory}}
	a.shardGroups = recorded
	defer recorded.memory.release()

	cached, missing := a.service.results.findResult(key), []row.TimeRange{a.plan.Range}
	if reused := a.findReusableRange(cached); reused.Min <= reused.Max {
		if missing = missing[:0]; a.plan.Range.Min < reused.Min {
			missing = append(missing, row.TimeRange{Min: a.plan.Range.Min, Max: reused.Min - 1})
		}
		if reused.Max < a.plan.Range.Max {
			missing = append(missing, row.TimeRange{Min: reused.Max + 1, Max: a.plan.Range.Max})
		}
		for _, current := range cached.groups {
			if err := a.addToGroup(current.key, current.name, selectBuckets(current.buckets, reused)); err != nil {
				return err
			}
		}
	}
	for _, a.times = range missing {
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
	a.service.results.storeResult(key, result)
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
	switch {
	case len(buckets) == 0:
	case a.shardGroups != nil:
		if a.shardGroups.add(key, name, buckets) != nil || a.shardGroups.memory.bytes > maxShardResultBytes {
			return a.releaseShardGroups()
		}
	case a.groups.add(key, name, buckets) != nil: // The memory is full.
		return a.flushGroups()
	}
	return nil
}
