package query

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/store"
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
	refusalNoIntegrals:  "they lack integrals, because an earlier release wrote them or the readings exceed 1e290",
	refusalLongGap:      "they cannot resolve a max_gap below " + time.Duration(rollup.MaxFinestGap).String(),
}

// scanEach computes the buckets of a query with circular means or time-weighted functions.
func (a *aggregator) scanEach(selection catalog.Selection) error {
	floors := a.snapshot.Floors()
	times := a.plan.Range
	if err := cmp.Or(floors.CheckAggregate(times), a.checkStepRetained()); err != nil {
		return err
	}
	// The intervals that cross the edges of the range count in part, so adjoining ranges add up.
	if a.plan.statistics&statisticIntegral != 0 && times.Min <= times.Max {
		times.Min = addClamped(times.Min, -int64(a.plan.aggregation.MaxGap))
		if a.plan.aggregation.Linear {
			times.Max = addClamped(times.Max, int64(a.plan.aggregation.MaxGap))
		}
		if times.Min < floors.Readings || uint64(times.Max-times.Min) > maxDashboardSpan { // The margins then need no readings.
			times = segment.Widen(times, segment.TenMinutes)
		}
	}
	a.refusal = refusalNone
	err := a.reader.Scan(selection, times, &a.scanner)
	if message := refusalMessages[a.refusal]; message != "" && errors.Is(err, store.ErrSplitsRollup) {
		return fmt.Errorf("%w: only rollups of %s are retained before %s, and %s", ErrInvalid,
			a.catalog.FieldName(a.source, a.field), time.Unix(0, floors.Readings).UTC().Format(time.RFC3339), message)
	}
	return err
}

// checkRecord returns why a record that overlaps the range cannot stand for its readings, or refusalNone.
func (a *aggregator) checkRecord(record *rollup.Record) refusal {
	p, times := a.plan, record.Times()
	bounds := a.bounds
	if len(a.buckets) == 0 || times.Min > bounds.Max {
		bounds = a.locator.locate(times.Min)
	}
	switch {
	case times.Min < p.Range.Min || times.Max > min(bounds.Max, p.Range.Max):
		return refusalEdge
	case p.statistics&statisticDirection != 0 && !record.HasDirections:
		return refusalNoDirections
	case p.statistics&statisticIntegral == 0 || record.Count == 1:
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
func (a *aggregator) addEachRecord(field row.FieldIndex, records []rollup.Record) (count int, err error) {
	if err = a.switchField(field); err != nil {
		return 0, err
	}
	for ; count < len(records); count++ {
		record := &records[count]
		isInRange := a.plan.Range.Overlaps(record.Times())
		if isInRange {
			a.refusal = a.checkRecord(record)
			if a.refusal != refusalNone {
				break
			}
		}
		if a.plan.statistics&statisticIntegral != 0 {
			if err := a.integrateAcrossBuckets(record.FirstTimestamp, record.First.Float64()); err != nil {
				return count, err
			}
			a.previousTimestamp = record.LastTimestamp
			a.previousValue = record.Last.Float64()
		}
		if !isInRange {
			continue
		}
		bucket, err := a.openBucket(record.FirstTimestamp)
		if err != nil {
			return count, err
		}
		bucket.addRecord(record, a.plan.statistics, a.plan.aggregation.Linear)
	}
	return count, a.charge(bucketCost * count)
}

// addRecord adds the readings of record and the intervals between them.
func (b *Bucket) addRecord(record *rollup.Record, needed statistics, isLinear bool) {
	b.mergeSummary(&record.Summary, needed)
	b.SineSum += record.SineSum
	b.CosineSum += record.CosineSum
	if needed&statisticIntegral == 0 || record.Count == 1 {
		return
	}
	b.CoveredNanoseconds += float64(record.LastTimestamp - record.FirstTimestamp)
	if isLinear {
		b.addIntegral(record.LinearIntegral, false)
	} else {
		b.addIntegral(record.HeldIntegral, false)
	}
}

// addEachReading is addReadings for circular means and time-weighted functions. It also takes readings outside the range.
func (a *aggregator) addEachReading(field row.FieldIndex, timestamps []int64, column *codec.Column, first, limit int) error {
	timestamps = timestamps[first:limit]
	values := &codec.Column{Kinds: column.Kinds[first:limit], Bits: column.Bits[first:limit], Text: column.Text}
	if err := a.switchField(field); err != nil {
		return err
	}
	needsIntegral := a.plan.statistics&statisticIntegral != 0
	needsDirection := a.plan.statistics&statisticDirection != 0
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
	firstTimestamp := a.previousTimestamp
	firstValue := a.previousValue
	var coveredNanoseconds uint64
	bucket.integrate(func(scale float64) (integral float64) {
		origin := firstTimestamp
		originValue := firstValue
		covered := uint64(0)
		for index := start; index < end; index++ {
			if !rollup.IsNumeric(values.Kinds[index], values.Bits[index]) {
				continue
			}
			if duration := a.plan.measureCoverage(origin, timestamps[index]); duration > 0 {
				originValue *= scale
				if isLinear {
					originValue = (originValue + a.floats[index]*scale) / 2
				}
				integral += originValue * float64(int64(duration))
				covered += duration
			}
			origin, originValue = timestamps[index], a.floats[index]
		}
		a.previousTimestamp = origin
		a.previousValue = originValue
		coveredNanoseconds = covered
		return integral / 1e9
	})
	bucket.CoveredNanoseconds += float64(coveredNanoseconds)
}

// integrateAcrossBuckets spreads the interval from the previous reading to this one over its buckets.
func (a *aggregator) integrateAcrossBuckets(timestamp int64, value float64) error {
	origin := a.previousTimestamp
	originValue := a.previousValue
	hasOrigin := a.hasPrevious
	a.previousTimestamp = timestamp
	a.previousValue = value
	a.hasPrevious = true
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
			switch {
			case !a.plan.aggregation.Linear:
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
