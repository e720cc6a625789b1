package aggregate

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// refusal is the reason why a record cannot stand for its readings.
type refusal uint8

const (
	refusalNone refusal = iota
	refusalEdge
	refusalFuture
	refusalNoDirections
	refusalNoIntegrals
	refusalLongGap
)

// refusalMessages explains the refusals that are not an edge within a rollup.
var refusalMessages = map[refusal]string{
	refusalNoDirections: "they lack the sums for circular_mean, because the series was not declared with retention set --directions when its readings expired",
	refusalNoIntegrals:  "they lack integrals, because an earlier release wrote them",
	refusalLongGap:      "they cannot resolve a max_gap below " + time.Duration(rollup.MaxFinestGap).String(),
}

// scanEach computes the buckets of a query with circular means or time-weighted functions.
func (e *Evaluator) scanEach(selection catalog.Selection) error {
	floors := e.floors
	times := e.plan.Range
	if times.Min < floors.Readings && e.hasEdgesOfWindows() { // checkRecord refuses a record that such an edge would split.
		times = segment.Widen(times, segment.TenMinutes)
	} else if err := cmp.Or(floors.CheckAggregate(times), e.checkStepRetained()); err != nil {
		return err
	}
	if e.plan.statistics&StatisticIntegral != 0 && times.Min <= times.Max {
		times = e.plan.addMargins(times)
		if times.Min < floors.Readings || uint64(times.Max-times.Min) > maxDashboardSpan { // The margins then need no readings.
			times = segment.Widen(times, segment.TenMinutes)
		}
	}
	e.refusal = refusalNone
	err := e.reader.Scan(selection, times, &e.scanner)
	if message := refusalMessages[e.refusal]; message != "" && errors.Is(err, store.ErrSplitsRollup) {
		return fmt.Errorf("%w: only rollups of %s are retained before %s, and %s", ErrInvalid,
			e.catalog.FieldName(e.source, e.field), time.Unix(0, floors.Readings).UTC().Format(time.RFC3339), message)
	}
	return err
}

// hasEdgesOfWindows reports whether the buckets of a circular mean begin one millisecond after those of rollups, as the aligned
// windows of PromQL do. Rollups keep that millisecond apart.
func (e *Evaluator) hasEdgesOfWindows() bool {
	bucketing, times := e.locator.Bucketing, e.plan.Range
	return e.plan.statistics&StatisticIntegral == 0 && isWindowEdge(times.Min) &&
		(times.Max >= e.floors.Readings || isWindowEdge(times.Max+1)) &&
		(bucketing == Bucketing{} || bucketing.Step%segment.TenMinutes == 0 && isWindowEdge(bucketing.Offset))
}

// addMargins widens times to the readings whose intervals cross its edges. Those count in part, so adjoining ranges add up.
func (p *Plan) addMargins(times row.TimeRange) row.TimeRange {
	times.Min = AddClamped(times.Min, -int64(p.aggregation.MaxGap))
	if p.aggregation.Linear {
		times.Max = AddClamped(times.Max, int64(p.aggregation.MaxGap))
	}
	return times
}

// checkRecord returns why a record that overlaps the range cannot stand for its readings, or refusalNone.
func (e *Evaluator) checkRecord(record *rollup.Record) refusal {
	p := e.plan
	times := record.Times()
	bounds := e.bounds
	if len(e.buckets) == 0 || times.Min > bounds.Max {
		bounds = e.locator.locate(times.Min)
	}
	switch {
	case times.Min < p.Range.Min || times.Max > min(bounds.Max, p.Range.Max):
		return refusalEdge
	case p.statistics&StatisticDirection != 0 && !record.HasDirections:
		return refusalNoDirections
	case p.statistics&StatisticIntegral == 0 || record.Count == 1:
		return refusalNone
	case !record.HasIntegrals:
		return refusalNoIntegrals
	case record.LongestGap > int64(p.aggregation.MaxGap):
		return refusalLongGap
	case !p.aggregation.Linear && times.Max > p.now:
		return refusalFuture
	}
	return refusalNone
}

// addEachRecord is addRecords for circular means and time-weighted functions. It also takes records outside the range.
func (e *Evaluator) addEachRecord(field row.FieldIndex, records []rollup.Record) (count int, err error) {
	if err = e.switchField(field); err != nil {
		return 0, err
	}
	for ; count < len(records); count++ {
		record := &records[count]
		if record.IsTerminator {
			if err := e.endPreviousValue(record.FirstTimestamp); err != nil {
				return count, err
			}
			continue
		}
		isInRange := e.plan.Range.Overlaps(record.Times())
		if isInRange {
			e.refusal = e.checkRecord(record)
			if e.refusal != refusalNone {
				break
			}
		}
		if e.plan.statistics&StatisticIntegral != 0 {
			if err := e.integrateAcrossBuckets(record.FirstTimestamp, record.First.Float64()); err != nil {
				return count, err
			}
			e.previousTimestamp = record.LastTimestamp
			e.previousValue = record.Last.Float64()
		}
		if !isInRange {
			continue
		}
		bucket, err := e.openBucket(record.FirstTimestamp)
		if err != nil {
			return count, err
		}
		bucket.addRecord(record, e.plan.statistics, e.plan.aggregation.Linear)
	}
	return count, e.output.ChargeWork(BucketCost * count)
}

// addEachReading is addReadings for percentiles, circular means and time-weighted functions. It also takes readings outside the range.
func (e *Evaluator) addEachReading(field row.FieldIndex, timestamps []int64, column *codec.Column, first, limit int) error {
	timestamps = timestamps[first:limit]
	values := &codec.Column{Kinds: column.Kinds[first:limit], Bits: column.Bits[first:limit], Text: column.Text}
	if err := e.switchField(field); err != nil {
		return err
	}
	needsIntegral := e.plan.statistics&StatisticIntegral != 0
	needsDirection := e.plan.statistics&StatisticDirection != 0
	e.floats = values.AppendFloats(e.floats[:0])
	for start := 0; start < len(timestamps); start++ {
		if rollup.IsStalenessMarker(values.Kinds[start], values.Bits[start]) {
			if err := e.endPreviousValue(timestamps[start]); err != nil {
				return err
			}
		}
		if !rollup.IsNumeric(values.Kinds[start], values.Bits[start]) {
			continue
		}
		if needsIntegral {
			if err := e.integrateAcrossBuckets(timestamps[start], e.floats[start]); err != nil {
				return err
			}
		}
		if !e.plan.Range.Contains(timestamps[start]) {
			continue
		}
		bucket, err := e.openBucket(timestamps[start])
		if err != nil {
			return err
		}
		end := start + countThrough(timestamps[start:], min(e.bounds.Max, e.plan.Range.Max))
		end = findStalenessMarker(values, start, end)
		bucket.AddColumn(timestamps, values, start, end)
		if e.plan.statistics&StatisticSketch != 0 {
			e.sketchBytes += bucket.addToSketch(e.floats, values, start, end)
			if err := e.sketchMemory.raiseTo(e.sketchBytes, e.output); err != nil {
				return err
			}
		}
		for index := start; index < end && needsDirection; index++ {
			if rollup.IsNumeric(values.Kinds[index], values.Bits[index]) {
				bucket.addDirection(e.floats[index])
			}
		}
		if needsIntegral {
			e.integrateWithinBucket(bucket, timestamps, values, start+1, end)
		}
		start = end - 1
	}
	return e.output.ChargeWork(len(timestamps))
}

// findStalenessMarker returns the index of the first staleness marker in [start, end), or end.
func findStalenessMarker(values *codec.Column, start, end int) int {
	for start < end && !rollup.IsStalenessMarker(values.Kinds[start], values.Bits[start]) {
		start++
	}
	return start
}

// endPreviousValue holds the previous reading until timestamp at most. Nothing is interpolated from it.
func (e *Evaluator) endPreviousValue(timestamp int64) (err error) {
	if e.hasPrevious && !e.plan.aggregation.Linear {
		err = e.integrateAcrossBuckets(timestamp, 0)
	}
	e.hasPrevious = false
	return err
}

// measureCoverage returns the nanoseconds from origin on that a reading at origin covers, if the next one is at next.
func (p *Plan) measureCoverage(origin, next int64) uint64 {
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
func (e *Evaluator) integrateWithinBucket(bucket *Bucket, timestamps []int64, values *codec.Column, start, end int) {
	isLinear := e.plan.aggregation.Linear
	firstTimestamp := e.previousTimestamp
	firstValue := e.previousValue
	var coveredNanoseconds uint64
	bucket.integrate(func(scale float64) (integral float64) {
		origin := firstTimestamp
		originValue := firstValue
		covered := uint64(0)
		for index := start; index < end; index++ {
			if !rollup.IsNumeric(values.Kinds[index], values.Bits[index]) {
				continue
			}
			if duration := e.plan.measureCoverage(origin, timestamps[index]); duration > 0 {
				originValue *= scale
				if isLinear {
					originValue = (originValue + e.floats[index]*scale) / 2
				}
				integral += originValue * float64(int64(duration))
				covered += duration
			}
			origin = timestamps[index]
			originValue = e.floats[index]
		}
		e.previousTimestamp = origin
		e.previousValue = originValue
		coveredNanoseconds = covered
		return integral / 1e9
	})
	bucket.CoveredNanoseconds += float64(coveredNanoseconds)
}

// integrateAcrossBuckets spreads the interval from the previous reading to this one over its buckets.
func (e *Evaluator) integrateAcrossBuckets(timestamp int64, value float64) error {
	origin := e.previousTimestamp
	originValue := e.previousValue
	hasOrigin := e.hasPrevious
	e.previousTimestamp = timestamp
	e.previousValue = value
	e.hasPrevious = true
	covered := e.plan.measureCoverage(origin, timestamp)
	if !hasOrigin || covered == 0 {
		return nil
	}
	last := min(origin+int64(covered)-1, e.plan.Range.Max)
	for first := max(origin, e.plan.Range.Min); first <= last; {
		bucket, err := e.openBucket(first)
		if err != nil {
			return err
		}
		duration := min(last, e.bounds.Max) - first + 1
		bucket.integratedSpan.addValue(originValue)
		if e.plan.aggregation.Linear {
			bucket.integratedSpan.addValue(value)
		}
		bucket.integrate(func(scale float64) float64 {
			mean := originValue * scale
			switch {
			case !e.plan.aggregation.Linear:
			case rollup.IsFinite(mean):
				mean += (value*scale - mean) * (float64(first-origin) + float64(duration)/2) / float64(timestamp-origin)
			default: // The slope from an infinite originValue would give NaN, unlike an interval within a bucket or a record.
				mean += value * scale
			}
			return mean * float64(duration) / 1e9
		})
		bucket.CoveredNanoseconds += float64(duration)
		first += duration
	}
	return nil
}
