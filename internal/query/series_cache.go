package query

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

const (
	// The result cache takes ungrouped queries of more than largeSpan, on at most largeSeriesCount series of a node.
	largeSpan        = 24 * time.Hour
	largeSeriesCount = 1000
	// maxCachedBuckets bounds the expected buckets of one source that the result cache takes.
	maxCachedBuckets = 64 << 10
	// maxRecordBytes estimates the transient memory per bucket with all functions.
	maxRecordBytes = 256
	// seriesRecordsBytes is the overhead of a series in a seriesRecords.
	seriesRecordsBytes = 64
)

// seriesRecords holds the ascending buckets of a source's series as records of a page, at about 11 bytes per
// mean. The result of a window is the Sum of a bucket that starts at the window's end.
type seriesRecords map[row.FieldIndex][]byte

// countCacheableBuckets returns the buckets per series of an ungrouped query that is long enough to cache, or else 0.
func (a *aggregator) countCacheableBuckets() int64 {
	p := a.plan
	span := uint64(min(p.Range.Max, time.Now().UnixNano()) - p.Range.Min)
	switch {
	case p.aggregation.Grouping != nil || p.statistics&statisticIntegral != 0 || span <= uint64(largeSpan) || span > 1<<62:
		return 0
	case p.operation == operationWindows && p.windows.Function > WindowLatest && p.windows.Count > 1:
		return int64(p.windows.Count)
	case p.aggregation.Step > 0:
		return min(int64(span)/p.aggregation.Step+1, maxCachedBuckets+1)
	case p.aggregation.Calendar != CalendarNone:
		return int64(span) / segment.Day
	}
	return 0
}

func (a *aggregator) listRecordedStatistics() statistics {
	if a.plan.operation == operationWindows {
		return statisticSum
	}
	return a.plan.statistics
}

// recordBuckets adds buckets to the current series in a.recorded, and passes them to a.sendRecorded if that is set.
func (a *aggregator) recordBuckets(buckets []Bucket) error {
	previous := a.recorded[a.field]
	records := appendBucketRecord(previous, buckets, a.listRecordedStatistics())
	a.recorded[a.field] = records
	if err := a.recordMemory.grow(cap(records) - cap(previous)); err != nil || a.sendRecorded == nil {
		return err
	}
	return a.sendRecorded(buckets)
}

// processThroughCache sends the series of one source. compute produces those of a.plan, and send outputs
// a chunk of the current series. Only the buckets that the result cache lacks are computed.
// A large query bypasses the cache, because it would displace all other results.
func (a *aggregator) processThroughCache(selection catalog.Selection, compute func(catalog.Selection) error, send func([]Bucket) error) error {
	count := a.cacheableBuckets * int64(len(selection.Fields))
	memory := &a.service.memory
	if count == 0 || count > maxCachedBuckets || a.seriesCount > largeSeriesCount ||
		memory.readUsedBytes()+count*maxRecordBytes > memory.limitBytes/2 { // Streaming needs no memory, and so cannot be refused.
		return compute(selection)
	}
	result := &shardResult{revision: a.snapshot.Revision(), times: a.plan.Range, series: seriesRecords{}}
	key := resultKey{generation: result.revision.Generation, query: a.encodeCacheQuery(), source: selection.Source}
	cached, _ := a.service.results.Get(key)
	reused, missing := a.splitPlan(a.findValidRange(cached))
	defer a.recordMemory.release()
	defer func() { a.recorded, a.sendRecorded = nil, nil }()
	if reused.Min <= reused.Max {
		head, tail, err := a.computeMissing(selection, missing, compute)
		if err != nil {
			return err
		}
		compute = func(catalog.Selection) error {
			return a.joinRecords(selection.Fields, [...]seriesRecords{head, cached.series, tail}, reused)
		}
	}
	a.recorded = result.series
	a.sendRecorded = send
	if err := compute(selection); err != nil {
		return err
	}
	result.sizeBytes = groupBytes + int64(len(key.query))
	for _, records := range result.series {
		result.sizeBytes += int64(cap(records) + seriesRecordsBytes)
	}
	a.service.results.Put(key, result, result.sizeBytes)
	return nil
}

// computeMissing records the results of the plans that precede and that follow the reused buckets.
func (a *aggregator) computeMissing(selection catalog.Selection, missing []*plan, compute func(catalog.Selection) error) (head, tail seriesRecords, err error) {
	whole := a.plan
	head, tail = seriesRecords{}, seriesRecords{}
	for index := 0; index < len(missing) && err == nil; index++ {
		a.plan = missing[index]
		a.recorded = tail
		if a.plan.Range.Min == whole.Range.Min {
			a.recorded = head
		}
		err = compute(selection)
	}
	a.plan = whole
	return head, tail, err
}

// joinRecords outputs, for each field, a new head, the reused part of the cached buckets, and a new tail.
func (a *aggregator) joinRecords(fields []row.FieldIndex, pieces [3]seriesRecords, reused row.TimeRange) error {
	var piece int
	decoder := pageDecoder{decoderBuffers: &a.recordBuffers, visitBuckets: func(_ *Series, buckets []Bucket) (err error) {
		if piece == 1 {
			buckets = selectBuckets(buckets, reused)
		}
		if len(a.buckets)+len(buckets) > maxChunkBuckets {
			err = a.flushBuckets()
		}
		a.buckets = append(a.buckets, buckets...)
		return err
	}}
	for _, a.field = range fields {
		a.selectField(a.field)
		for piece = range pieces {
			if err := decoder.decodePage(pieces[piece][a.field]); err != nil {
				return err
			}
		}
		if err := a.flushBuckets(); err != nil {
			return err
		}
	}
	return nil
}
