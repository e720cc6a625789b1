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
		groups:  groupTable{parts: p.parts, memory: reservation{budget: &owner.service.memory}},
	}
	a.recentStart = time.Now().UnixNano() - 2*int64(maxDashboardSpan)
	a.pointMemory.budget, a.recordMemory.budget = &owner.service.memory, &owner.service.memory
	a.cacheableBuckets = a.countCacheableBuckets()
	a.scanner = store.Scanner{VisitReadings: a.addReadings, VisitSummaries: a.addSummaries, MaxWidth: a.chooseRollupWidth(), Omitted: p.parts.listOmittedFields()}
	return a
}

func (a *aggregator) releaseMemory() {
	a.groups.memory.release()
	a.pointMemory.release()
}

// chooseRollupWidth returns the widest level of which some rollups lie within one bucket.
// The choice affects speed only, since addSummaries refuses a summary that straddles two buckets.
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
	return a.processThroughCache(selection, a.computeBuckets, func(buckets []Bucket) error { return a.encoder.appendBuckets(buckets, a.plan.parts) })
}

func (a *aggregator) computeBuckets(selection catalog.Selection) (err error) {
	a.selectGroup(selection.Source)
	times, bucketing := a.plan.Range, &a.locator.Bucketing
	switch {
	case a.plan.parts&(partDirection|partIntegral) != 0:
		// The intervals that cross the edges of the range count in part, so adjoining ranges add up.
		if a.plan.parts&partIntegral != 0 {
			times.Min = addClamped(times.Min, -int64(a.plan.aggregation.MaxGap))
			if a.plan.aggregation.Linear {
				times.Max = addClamped(times.Max, int64(a.plan.aggregation.MaxGap))
			}
		}
		if err = a.checkReadingsRetained(); err == nil {
			err = a.reader.Read(selection, times, a.addEachReading)
		}
	// Summarize keeps the short and recent ranges that dashboards repeat in a cache.
	case *bucketing == Bucketing{} || a.locator.locate(times.Min).Max >= times.Max:
		err = a.reader.Summarize(selection, times, 0, a.addSummary)
	case bucketing.Step > 0 && bucketing.Offset == 0 && (uint64(times.Max-times.Min) <= maxDashboardSpan || times.Max == row.AllTime.Max && times.Min > a.recentStart):
		err = a.reader.Summarize(selection, times, bucketing.Step, a.addSummary)
	default:
		if bucketing.Step%segment.TenMinutes != 0 || bucketing.Offset%segment.TenMinutes != 0 {
			err = a.checkReadingsRetained()
		}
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
			if start = a.plan.Range.Min; start == row.AllTime.Min {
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
		err = a.encoder.appendBuckets(buckets, a.plan.parts)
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
		return a.encoder.appendBuckets(buckets, a.plan.parts)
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
	bucket.mergeSummary(summary, a.plan.parts)
	return a.charge(bucketCost)
}

// addSummaries takes the leading summaries that each lie within one bucket.
func (a *aggregator) addSummaries(field row.FieldIndex, summaries []rollup.Summary) (count int, err error) {
	if err = a.switchField(field); err != nil {
		return 0, err
	}
	for needed := a.plan.parts; count < len(summaries); count++ {
		summary := &summaries[count]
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
	low, high := 0, 8
	for high < len(timestamps) && timestamps[high-1] <= last {
		low, high = high, 4*high
	}
	_, count := segment.FindRows(timestamps[low:min(high, len(timestamps))], row.TimeRange{Min: math.MinInt64, Max: last})
	return low + count
}

// addEachReading is addReadings for the functions that no summary holds. It also takes readings outside the range.
func (a *aggregator) addEachReading(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
	if err := a.switchField(field); err != nil {
		return err
	}
	needsIntegral, needsDirection := a.plan.parts&partIntegral != 0, a.plan.parts&partDirection != 0
	a.floats = values.AppendFloats(a.floats[:0])
	for start := 0; start < len(timestamps); start++ {
		if !rollup.IsNumeric(values.Kinds[start], values.Bits[start]) {
			continue
		}
		if needsIntegral {
			if err := a.integrateAcrossBuckets(timestamps[start], a.floats[start]); err != nil {
				return err
			}
		}
		if !a.plan.Range.Contains(timestamps[start]) {
			continue
		}
		bucket, err := a.openBucket(timestamps[start])
		if err != nil {
			return err
		}
		end := start + countThrough(timestamps[start:], min(a.bounds.Max, a.plan.Range.Max))
		bucket.AddColumn(timestamps, values, start, end)
		for index := start; index < end && needsDirection; index++ {
			if rollup.IsNumeric(values.Kinds[index], values.Bits[index]) {
				bucket.addDirection(a.floats[index])
			}
		}
		if needsIntegral {
			a.integrateWithinBucket(bucket, timestamps, values, start+1, end)
		}
		start = end - 1
	}
	return a.charge(len(timestamps))
}

// measureCoverage returns the nanoseconds from origin on that a reading at origin covers, if the next one is at next.
func (p *plan) measureCoverage(origin, next int64) uint64 {
	maxGap := uint64(p.aggregation.MaxGap)
	switch {
	case p.aggregation.Linear && uint64(next-origin) <= maxGap:
		return uint64(next - origin)
	case p.aggregation.Linear || origin >= p.now:
		return 0
	default:
		return min(uint64(min(next, p.now)-origin), maxGap)
	}
}

// integrateWithinBucket adds the intervals that end at the readings [start, end), all of which lie in bucket.
func (a *aggregator) integrateWithinBucket(bucket *Bucket, timestamps []int64, values *codec.Column, start, end int) {
	isLinear := a.plan.aggregation.Linear
	firstTimestamp, firstValue := a.previousTimestamp, a.previousValue
	var coveredNanoseconds uint64
	bucket.integrate(func(scale float64) (integral float64) {
		origin, originValue, covered := firstTimestamp, firstValue, uint64(0)
		for index := start; index < end; index++ {
			if !rollup.IsNumeric(values.Kinds[index], values.Bits[index]) {
				continue
			}
			if duration := a.plan.measureCoverage(origin, timestamps[index]); duration > 0 {
				if originValue *= scale; isLinear {
					originValue = (originValue + a.floats[index]*scale) / 2
				}
				integral += originValue * float64(int64(duration))
				covered += duration
			}
			origin, originValue = timestamps[index], a.floats[index]
		}
		a.previousTimestamp, a.previousValue, coveredNanoseconds = origin, originValue, covered
		return integral / 1e9
	})
	bucket.CoveredNanoseconds += float64(coveredNanoseconds)
}

// integrateAcrossBuckets spreads the interval from the previous reading to this one over its buckets.
func (a *aggregator) integrateAcrossBuckets(timestamp int64, value float64) error {
	origin, originValue, hasOrigin := a.previousTimestamp, a.previousValue, a.hasPrevious
	a.previousTimestamp, a.previousValue, a.hasPrevious = timestamp, value, true
	covered := a.plan.measureCoverage(origin, timestamp)
	if !hasOrigin || covered == 0 {
		return nil
	}
	last := min(origin+int64(covered)-1, a.plan.Range.Max)
	for first := max(origin, a.plan.Range.Min); first <= last; {
		bucket, err := a.openBucket(first)
		if err != nil {
			return err
		}
		duration := min(last, a.bounds.Max) - first + 1
		bucket.integrate(func(scale float64) float64 {
			mean := originValue * scale
			if a.plan.aggregation.Linear {
				mean += (value*scale - mean) * (float64(first-origin) + float64(duration)/2) / float64(timestamp-origin)
			}
			return mean * float64(duration) / 1e9
		})
		bucket.CoveredNanoseconds += float64(duration)
		first += duration
	}
	return nil
}
