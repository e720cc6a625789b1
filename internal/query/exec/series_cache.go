package exec

import (
	"math"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const (
	// The result cache takes ungrouped queries of more than largeSpan, on at most largeSeriesCount series of a node.
	// A shorter range is mostly in memtables, whose whole time range counts as changed.
	largeSpan        = 10 * time.Minute
	largeSeriesCount = 1000
	// maxCachedBuckets bounds the expected buckets of one source that the result cache takes.
	maxCachedBuckets = 64 << 10
	// maxRecordBytes estimates the transient memory per bucket with all functions.
	maxRecordBytes = 256
	// seriesRecordsBytes is the overhead of a series in a seriesRecords.
	seriesRecordsBytes = 64
)

// seriesRecords holds the ascending buckets of a source's series as records of a page, at about 11 bytes per
// mean. The result of a window is the Sum, or for WindowLatest the Last, of a bucket that starts at the window's end.
type seriesRecords map[row.FieldIndex][]byte

// seriesRecorder is the state of aggregateSource.
type seriesRecorder struct {
	cacheableBuckets  int64
	records           seriesRecords // Unless nil, it takes the results.
	isSending         bool          // The results also go to the encoder.
	memory            resources.Reservation
	lastSentTimestamp int64 // Of the current series, for WindowLatest.
	// Scratch memory.
	decoded    pages.DecoderBuffers
	buckets    []aggregate.Bucket
	timestamps []int64
	values     codec.Column
}

// countCacheableBuckets returns the buckets per series of an ungrouped query that is long enough to cache, or else 0.
func countCacheableBuckets(p *plan.Plan) int64 {
	span := uint64(min(p.Range.Max, time.Now().UnixNano()) - p.Range.Min)
	switch {
	case p.Aggregation.Grouping != nil || p.IsTimeWeighted() || p.Aggregation.IsAnalysis() || span <= uint64(largeSpan) || span > 1<<62:
		return 0
	case p.Operation == plan.OperationWindows && p.Windows.Function >= aggregate.WindowLatest && p.Windows.Count > 1:
		return int64(p.Windows.Count)
	case p.Aggregation.Step > 0:
		return min(int64(span)/p.Aggregation.Step+1, maxCachedBuckets+1)
	case p.Aggregation.Calendar != aggregate.CalendarNone:
		return int64(span)/segment.Day + 1
	}
	return 0
}

// recordBuckets adds buckets to the current series in the recorder.
func (a *aggregator) recordBuckets(buckets []aggregate.Bucket) error {
	recorder := &a.recorder
	needed := a.part.Statistics()
	if a.part.HasWindows() {
		needed = aggregate.StatisticSum
		if a.plan.Windows.Function == aggregate.WindowLatest {
			needed = aggregate.StatisticLast
		}
	}
	previous := recorder.records[a.field]
	records := pages.AppendBucketRecord(previous, buckets, needed)
	recorder.records[a.field] = records
	if err := recorder.memory.Grow(cap(records) - cap(previous)); err != nil || !recorder.isSending {
		return err
	}
	if !a.part.HasWindows() {
		return a.encoder.AppendBuckets(buckets, needed)
	}
	recorder.timestamps = recorder.timestamps[:0]
	recorder.values.Reset()
	for index := range buckets {
		switch bucket := &buckets[index]; {
		case needed == aggregate.StatisticSum:
			recorder.timestamps = append(recorder.timestamps, bucket.Start)
			recorder.values.Append(row.Value{Kind: row.KindFloat64, Bits: math.Float64bits(bucket.Sum)})
		case bucket.LastTimestamp != recorder.lastSentTimestamp:
			recorder.lastSentTimestamp = bucket.LastTimestamp
			recorder.timestamps = append(recorder.timestamps, bucket.LastTimestamp)
			recorder.values.Append(bucket.Last.Value())
		}
	}
	return a.encoder.AppendReadings(recorder.timestamps, &recorder.values)
}

// recordPoints is recordBuckets for the results of windows.
func (a *aggregator) recordPoints(timestamps []int64, values *codec.Column) error {
	buckets := a.recorder.buckets[:0]
	for index, timestamp := range timestamps {
		if rollup.IsNumeric(values.Kinds[index], values.Bits[index]) {
			buckets = append(buckets, aggregate.Bucket{Start: timestamp, Summary: rollup.Summary{Count: 1, Sum: values.Value(index).Float64()}})
		}
	}
	a.recorder.buckets = buckets
	if len(buckets) == 0 {
		return nil
	}
	return a.recordBuckets(buckets)
}

// aggregateSource sends the series of one source. It computes only the buckets that the result cache lacks.
// A large query bypasses the cache, because it would displace all other results.
func (a *aggregator) aggregateSource(selection catalog.Selection) error {
	recorder := &a.recorder
	count := recorder.cacheableBuckets * int64(len(selection.Fields))
	memory := a.executor.budget
	if count == 0 || count > maxCachedBuckets || a.seriesCount > largeSeriesCount ||
		memory.ReadUsedBytes()+count*maxRecordBytes > memory.LimitBytes/2 { // Streaming needs no memory, and so cannot be refused.
		return a.evaluator.EvaluateSource(selection)
	}
	result := &shardResult{revision: a.snapshot.Revision(), times: a.plan.Range, series: seriesRecords{}}
	key := resultKey{generation: result.revision.Generation, query: a.encodeCacheQuery(), source: selection.Source}
	cached, _ := a.executor.results.Get(key)
	reused, missing := a.evaluator.SplitPlan(a.findValidRange(cached))
	a.evaluator.SetRepeatsLatest(true)
	defer func() {
		a.evaluator.SetRepeatsLatest(false)
		recorder.memory.Release()
		recorder.records = nil
		recorder.isSending = false
	}()
	compute := a.evaluator.EvaluateSource
	if reused.Min <= reused.Max {
		head, tail, err := a.computeMissing(selection, missing)
		if err != nil {
			return err
		}
		compute = func(catalog.Selection) error {
			return a.joinRecords(selection.Fields, [...]seriesRecords{head, cached.series, tail}, reused)
		}
	}
	recorder.records = result.series
	recorder.isSending = true
	if err := compute(selection); err != nil {
		return err
	}
	result.sizeBytes = aggregate.GroupBytes + int64(len(key.query))
	for _, records := range result.series {
		result.sizeBytes += int64(cap(records) + seriesRecordsBytes)
	}
	a.executor.results.Put(key, result, result.sizeBytes)
	return nil
}

// computeMissing records the results of the plans that precede and that follow the reused buckets.
func (a *aggregator) computeMissing(selection catalog.Selection, missing []*aggregate.Plan) (head, tail seriesRecords, err error) {
	head = seriesRecords{}
	tail = seriesRecords{}
	defer a.setPart(a.plan.Evaluation)
	for index := 0; index < len(missing) && err == nil; index++ {
		a.setPart(missing[index])
		a.recorder.records = tail
		if a.part.Range.Min == a.plan.Range.Min {
			a.recorder.records = head
		}
		err = a.evaluator.EvaluateSource(selection)
	}
	return head, tail, err
}

// joinRecords outputs, for each field, a new head, the reused part of the cached buckets, and a new tail.
func (a *aggregator) joinRecords(fields []row.FieldIndex, pieces [3]seriesRecords, reused row.TimeRange) error {
	var piece int
	joined := a.recorder.buckets[:0]
	flushJoined := func() error {
		buckets := joined
		joined = joined[:0]
		a.recorder.buckets = joined
		if len(buckets) == 0 {
			return nil
		}
		if err := a.recordBuckets(buckets); err != nil {
			return err
		}
		return a.charge(aggregate.BucketCost * len(buckets))
	}
	decoder := pages.Decoder{DecoderBuffers: &a.recorder.decoded, VisitBuckets: func(_ *pages.Series, buckets []aggregate.Bucket) (err error) {
		if piece == 1 {
			buckets = selectBuckets(buckets, reused)
		}
		if len(joined)+len(buckets) > aggregate.MaxChunkBuckets {
			err = flushJoined()
		}
		joined = append(joined, buckets...)
		return err
	}}
	for _, field := range fields {
		a.BeginSeries(field)
		for piece = range pieces {
			if err := decoder.DecodePage(pieces[piece][field]); err != nil {
				return err
			}
		}
		if err := flushJoined(); err != nil {
			return err
		}
	}
	return nil
}
