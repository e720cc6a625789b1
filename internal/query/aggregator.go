package query

import (
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/store"
)

// rollupSteps lists the steps that the store can answer from rollups, longest first.
var rollupSteps = [...]int64{int64(24 * time.Hour), int64(time.Hour), int64(10 * time.Minute)}

// aggregator turns a worker's series into buckets.
type aggregator struct {
	*worker
	locator bucketLocator
	// summaryStep is the step requested from the store, or -1 if buckets are built from readings.
	summaryStep int64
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

	groups              groupTable
	groupKey, groupName []byte
	shardGroups         *groupTable // Those of the current shard, if they are to be cached.
	cacheQuery          string      // See resultKey.
}

func newAggregator(owner *worker) *aggregator {
	p := owner.plan
	a := &aggregator{
		worker:  owner,
		locator: bucketLocator{Bucketing: p.aggregation.Bucketing, location: p.location},
		groups:  groupTable{parts: p.parts, memory: reservation{budget: &owner.service.memory}},
	}
	a.summaryStep = a.chooseSummaryStep()
	return a
}

// chooseSummaryStep decides how buckets are built. The choice affects speed only,
// since addSummary splits a summary that straddles two buckets.
func (a *aggregator) chooseSummaryStep() int64 {
	length, phases := a.locator.Step, []int64{a.locator.Offset}
	switch {
	case a.plan.parts&(partDirection|partIntegral) != 0:
		return -1
	case a.locator.Calendar != CalendarNone:
		sample := min(a.plan.Range.Max, time.Now().UnixNano())
		length = rollupSteps[0]
		phases = []int64{a.locator.locate(sample).Min, a.locator.locate(addClamped(sample, -182*length)).Min}
	case length == 0 || a.locator.Offset%length == 0:
		return length
	}
	for _, step := range rollupSteps {
		if length%step == 0 && !slices.ContainsFunc(phases, func(phase int64) bool { return phase%step != 0 }) {
			return step
		}
	}
	for _, step := range rollupSteps {
		if length >= 48*step || step == rollupSteps[len(rollupSteps)-1] && length >= 6*step {
			return step
		}
	}
	return -1
}

func (a *aggregator) selectGroup(source row.SourceID) {
	if grouping := a.plan.aggregation.Grouping; grouping != nil {
		a.groupKey = appendGroupKey(a.groupKey[:0], a.catalog.SourceKey(source), grouping)
	}
}

func (a *aggregator) openPieceReader() *store.Reader {
	if a.pieceReader == nil {
		a.pieceReader = a.snapshot.NewReader()
	}
	return a.pieceReader
}

func (a *aggregator) aggregateSource(selection catalog.Selection) (err error) {
	a.selectGroup(selection.Source)
	if a.summaryStep >= 0 {
		err = a.reader.Summarize(selection, a.plan.Range, a.summaryStep, a.addSummary)
	} else if err = a.checkReadingsRetained(); err == nil {
		// The intervals that cross the edges of the range count in part, so adjoining ranges add up.
		var margin int64
		if a.plan.parts&partIntegral != 0 {
			margin = int64(a.plan.aggregation.MaxGap)
		}
		times := row.TimeRange{Min: addClamped(a.plan.Range.Min, -margin), Max: addClamped(a.plan.Range.Max, margin)}
		err = a.reader.Read(selection, times, a.addReadings)
	}
	if err != nil {
		return err
	}
	a.hasField = false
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
	if err := a.flushBuckets(); err != nil {
		return err
	}
	a.field, a.hasField, a.hasPrevious = field, true, false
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
		a.buckets = append(a.buckets, Bucket{Start: start})
	}
	return &a.buckets[len(a.buckets)-1], nil
}

func (a *aggregator) flushBuckets() error {
	buckets := a.buckets
	if len(buckets) == 0 {
		return nil
	}
	a.buckets = buckets[:0]
	if a.plan.aggregation.Grouping == nil {
		if err := a.encoder.appendBuckets(buckets, a.plan.parts); err != nil {
			return err
		}
	} else if err := a.addToGroup(a.groupKey, a.groupName, buckets); err != nil {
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

func (a *aggregator) addSummary(field row.FieldIndex, _ int64, summary *rollup.Summary) error {
	if err := a.switchField(field); err != nil {
		return err
	}
	bucket, err := a.openBucket(summary.FirstTimestamp)
	if err != nil {
		return err
	}
	if summary.LastTimestamp > a.bounds.Max {
		return a.splitSummary(field, summary.FirstTimestamp)
	}
	bucket.mergeSummary(summary, a.plan.parts)
	return a.charge(bucketCost)
}

// splitSummary summarizes again, on each side of the open bucket's end, the store's bucket that contains timestamp.
func (a *aggregator) splitSummary(field row.FieldIndex, timestamp int64) error {
	storeBuckets := bucketLocator{Bucketing: Bucketing{Step: a.summaryStep}}
	whole := intersectRanges(storeBuckets.locate(timestamp), a.plan.Range)
	selection := catalog.Selection{Source: a.source, Fields: []row.FieldIndex{field}}
	for piece := intersectRanges(a.bounds, whole); ; piece = intersectRanges(a.locator.locate(piece.Max+1), whole) {
		if err := a.openPieceReader().Summarize(selection, piece, 0, a.addSummary); err != nil {
			return err
		}
		if piece.Max == whole.Max {
			return a.charge(seriesCost)
		}
	}
}

func (a *aggregator) addReadings(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
	if err := a.switchField(field); err != nil {
		return err
	}
	needsIntegral, needsDirection := a.plan.parts&partIntegral != 0, a.plan.parts&partDirection != 0
	if needsIntegral || needsDirection {
		a.floats = values.AppendFloats(a.floats[:0])
	}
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
		end, lastTimestamp := start+1, min(a.bounds.Max, a.plan.Range.Max)
		for end < len(timestamps) && timestamps[end] <= lastTimestamp {
			end++
		}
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

// integrateWithinBucket adds the intervals that end at the readings [start, end), all of which lie in bucket.
func (a *aggregator) integrateWithinBucket(bucket *Bucket, timestamps []int64, values *codec.Column, start, end int) {
	maxGap, isLinear := uint64(a.plan.aggregation.MaxGap), a.plan.aggregation.Linear
	firstTimestamp, firstValue := a.previousTimestamp, a.previousValue
	var coveredNanoseconds uint64
	bucket.integrate(func(scale float64) (integral float64) {
		origin, originValue, covered := firstTimestamp, firstValue, uint64(0)
		for index := start; index < end; index++ {
			if !rollup.IsNumeric(values.Kinds[index], values.Bits[index]) {
				continue
			}
			if duration := uint64(timestamps[index] - origin); duration <= maxGap {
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
	if !hasOrigin || uint64(timestamp-origin) > uint64(a.plan.aggregation.MaxGap) {
		return nil
	}
	last := min(timestamp-1, a.plan.Range.Max)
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
