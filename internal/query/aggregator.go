package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/store"
)

// maxDashboardSpan is the longest range, in nanoseconds, that the store keeps decoded.
const maxDashboardSpan = uint64(time.Hour)

// aggregator turns a worker's series into buckets.
type aggregator struct {
	*worker
	locator     bucketLocator
	scanner     store.Scanner
	recentStart int64         // A range from here on is short, even if it has no end.
	pieceReader *store.Reader // For reads nested in a call of the worker's reader.

	// The current series. The last of buckets is still open, and covers bounds.
	field    row.FieldIndex
	hasField bool
	buckets  []Bucket
	bounds   row.TimeRange
	// The previous numeric reading, for the time-weighted functions.
	hasPrevious       bool
	previousTimestamp int64
	previousValue     float64
	floats            []float64 // The values of the current chunk.
	refusal           refusal   // Why the last record was refused.

	pointMemory reservation // Of a callEvaluator.

	groups              groupTable
	groupKey, groupName []byte
	shardGroups         *groupTable // Those of the current shard, if they are to be cached.
	cacheQuery          string      // See resultKey.

	// The state of processThroughCache.
	cacheableBuckets int64
	recorded         seriesRecords // Unless nil, it takes the buckets in place of the encoder.
	sendRecorded     func([]Bucket) error
	recordMemory     reservation
	recordBuffers    decoderBuffers
}

func newAggregator(owner *worker) *aggregator {
	p := owner.plan
	a := &aggregator{
		worker:  owner,
		locator: bucketLocator{Bucketing: p.aggregation.Bucketing, location: p.location},
		groups:  groupTable{statistics: p.statistics, memory: reservation{budget: &owner.service.memory}},
	}
	a.recentStart = time.Now().UnixNano() - 2*int64(maxDashboardSpan)
	a.pointMemory.budget, a.recordMemory.budget = &owner.service.memory, &owner.service.memory
	a.cacheableBuckets = a.countCacheableBuckets()
	a.scanner = store.Scanner{VisitReadings: a.addReadings, VisitRecords: a.addRecords, MaxWidth: a.chooseRollupWidth(), Omitted: p.statistics.listOmittedFields()}
	if p.statistics&(statisticDirection|statisticIntegral) != 0 {
		a.scanner.VisitReadings = a.addEachReading
		a.scanner.VisitRecords = a.addEachRecord
	}
	return a
}

func (a *aggregator) releaseMemory() {
	a.groups.memory.release()
	a.pointMemory.release()
}

// chooseRollupWidth returns the widest level of which some rollups lie within one bucket.
// The choice affects speed only, since addRecords refuses a record that straddles two buckets.
func (a *aggregator) chooseRollupWidth() int64 {
	switch a.locator.Calendar {
	case CalendarNone:
		return chooseRollupWidth(cmp.Or(a.locator.Step, math.MaxInt64), findCommonDivisor(a.locator.Step, a.locator.Offset), 1)
	case CalendarDay:
		sample := min(a.plan.Range.Max, time.Now().UnixNano())
		if a.locator.locate(sample).Min%segment.Day != 0 && a.locator.locate(addClamped(sample, -182*segment.Day)).Min%segment.Day != 0 {
			return segment.Hour
		}
	}
	return segment.Day
}

// chooseRollupWidth returns the widest level that suits buckets of the given length whose edges are multiples
// of alignment, or 0. Both are in units of unitNanoseconds.
func chooseRollupWidth(length, alignment, unitNanoseconds int64) int64 {
	for _, nanoseconds := range segment.LevelWidths {
		if width := nanoseconds / unitNanoseconds; length >= 2*width || length >= width && alignment%width == 0 {
			return nanoseconds
		}
	}
	return 0
}

func (a *aggregator) selectGroup(source row.SourceID) {
	if grouping := a.plan.aggregation.Grouping; grouping != nil {
		a.groupKey = appendGroupKey(a.groupKey[:0], a.catalog.SourceKey(source), grouping)
	}
}

func (a *aggregator) aggregateSource(selection catalog.Selection) error {
	return a.processThroughCache(selection, a.computeBuckets, func(buckets []Bucket) error { return a.encoder.appendBuckets(buckets, a.plan.statistics) })
}

func (a *aggregator) computeBuckets(selection catalog.Selection) (err error) {
	a.selectGroup(selection.Source)
	times := a.plan.Range
	bucketing := &a.locator.Bucketing
	switch {
	case a.plan.statistics&(statisticDirection|statisticIntegral) != 0:
		err = a.scanEach(selection)
	// Summarize keeps the short and recent ranges that dashboards repeat in a cache.
	case *bucketing == Bucketing{} || a.locator.locate(times.Min).Max >= times.Max:
		err = a.reader.Summarize(selection, times, 0, a.addSummary)
	case bucketing.Step > 0 && bucketing.Offset == 0 && (uint64(times.Max-times.Min) <= maxDashboardSpan || times.Max == row.AllTime.Max && times.Min > a.recentStart):
		err = a.reader.Summarize(selection, times, bucketing.Step, a.addSummary)
	default:
		err = a.checkStepRetained()
		if err == nil {
			err = a.reader.Scan(selection, times, &a.scanner)
		}
	}
	if err != nil {
		return err
	}
	a.hasField = false
	return a.finishBuckets()
}

// finishBuckets ends the current series. Its last value holds as if the next reading never came.
func (a *aggregator) finishBuckets() error {
	if a.hasPrevious && !a.plan.aggregation.Linear {
		if err := a.integrateAcrossBuckets(math.MaxInt64, 0); err != nil {
			return err
		}
	}
	a.hasPrevious = false
	return a.flushBuckets()
}

// checkStepRetained refuses buckets of a fixed step that split rollups where only those are left.
func (a *aggregator) checkStepRetained() error {
	if a.locator.Step%segment.TenMinutes != 0 || a.locator.Offset%segment.TenMinutes != 0 {
		return a.checkReadingsRetained()
	}
	return nil
}

// checkReadingsRetained refuses a query that needs readings where only rollups are left.
func (w *worker) checkReadingsRetained() error {
	if floors := w.snapshot.Floors(); max(floors.Rollups, w.plan.Range.Min) < floors.Readings && w.plan.Range.Max >= floors.Rollups {
		return fmt.Errorf("%w: the query needs single readings, but only rollups are retained before %s; set a later start",
			ErrInvalid, time.Unix(0, floors.Readings).UTC().Format(time.RFC3339))
	}
	return nil
}

func (a *aggregator) switchField(field row.FieldIndex) error {
	if a.hasField && a.field == field {
		return nil
	}
	if err := a.finishBuckets(); err != nil {
		return err
	}
	a.field = field
	a.hasField = true
	if grouping := a.plan.aggregation.Grouping; grouping == nil {
		a.selectField(field)
	} else if grouping.keepsLabel(row.FieldLabel) {
		a.groupName = append(a.groupName[:0], a.catalog.FieldName(a.source, field)...)
	}
	return nil
}

// openBucket returns the bucket of timestamp. Timestamps of a series must not decrease.
func (a *aggregator) openBucket(timestamp int64) (*Bucket, error) {
	if len(a.buckets) == 0 || timestamp > a.bounds.Max {
		if len(a.buckets) == maxChunkBuckets {
			if err := a.flushBuckets(); err != nil {
				return nil, err
			}
		}
		a.bounds = a.locator.locate(timestamp)
		start := a.bounds.Min
		if a.locator.Bucketing == (Bucketing{}) {
			start = a.plan.Range.Min
			if start == row.AllTime.Min {
				start = 0
			}
		}
		if a.locator.Calendar != CalendarNone && a.splitsRollup(a.bounds) {
			return nil, a.snapshot.Floors().ReportSplitRollup()
		}
		return a.appendBucket(start), nil
	}
	return &a.buckets[len(a.buckets)-1], nil
}

// splitsRollup reports whether an edge of bucket lies within the range, and within a rollup that has replaced its readings.
func (a *aggregator) splitsRollup(bucket row.TimeRange) bool {
	floors := a.snapshot.Floors()
	return bucket.Min < floors.Readings && (bucket.Min > max(floors.Rollups, a.plan.Range.Min) && bucket.Min%segment.TenMinutes != 0 ||
		bucket.Max < min(floors.Readings, a.plan.Range.Max) && (bucket.Max+1)%segment.TenMinutes != 0)
}

func (a *aggregator) appendBucket(start int64) *Bucket {
	a.buckets = slices.Grow(a.buckets, 1)[:len(a.buckets)+1]
	added := &a.buckets[len(a.buckets)-1]
	*added = Bucket{}
	added.Start = start
	return added
}

func (a *aggregator) flushBuckets() error {
	buckets := a.buckets
	if len(buckets) == 0 {
		return nil
	}
	a.buckets = buckets[:0]
	var err error
	switch {
	case a.recorded != nil:
		err = a.recordBuckets(buckets)
	case a.plan.aggregation.Grouping == nil:
		err = a.encoder.appendBuckets(buckets, a.plan.statistics)
	default:
		err = a.addToGroup(a.groupKey, a.groupName, buckets)
	}
	if err != nil {
		return err
	}
	return a.charge(bucketCost * len(buckets))
}

// flushGroups sends the partial groups, which the coordinator merges.
func (a *aggregator) flushGroups() error {
	return a.groups.drain(func(series *Series, buckets []Bucket) error {
		a.encoder.setSource(series.Key)
		a.encoder.setSeries(string(series.Name))
		return a.encoder.appendBuckets(buckets, a.plan.statistics)
	})
}

// addSummary takes a summary that lies within one bucket.
func (a *aggregator) addSummary(field row.FieldIndex, _ int64, summary *rollup.Summary) error {
	if err := a.switchField(field); err != nil {
		return err
	}
	bucket, err := a.openBucket(summary.FirstTimestamp)
	if err != nil {
		return err
	}
	bucket.mergeSummary(summary, a.plan.statistics)
	return a.charge(bucketCost)
}

// addRecords takes the leading records that each lie within one bucket.
func (a *aggregator) addRecords(field row.FieldIndex, records []rollup.Record) (count int, err error) {
	if err = a.switchField(field); err != nil {
		return 0, err
	}
	for needed := a.plan.statistics; count < len(records); count++ {
		summary := &records[count].Summary
		bucket, err := a.openBucket(summary.FirstTimestamp)
		if err != nil {
			return count, err
		}
		if summary.LastTimestamp > a.bounds.Max {
			break
		}
		bucket.mergeSummary(summary, needed)
	}
	return count, a.charge(bucketCost * count)
}

func (a *aggregator) addReadings(field row.FieldIndex, timestamps []int64, values *codec.Column, first, limit int) error {
	if err := a.switchField(field); err != nil {
		return err
	}
	for start := first; start < limit; {
		if !rollup.IsNumeric(values.Kinds[start], values.Bits[start]) {
			start++
			continue
		}
		bucket, err := a.openBucket(timestamps[start])
		if err != nil {
			return err
		}
		end := start + countThrough(timestamps[start:limit], a.bounds.Max)
		bucket.AddColumn(timestamps, values, start, end)
		start = end
	}
	return a.charge(limit - first)
}

// countThrough returns the number of leading timestamps up to last, in time logarithmic in that number.
func countThrough(timestamps []int64, last int64) int {
	low := 0
	high := 8
	for high < len(timestamps) && timestamps[high-1] <= last {
		low = high
		high = 4 * high
	}
	_, count := segment.FindRows(timestamps[low:min(high, len(timestamps))], row.TimeRange{Min: math.MinInt64, Max: last})
	return low + count
}
