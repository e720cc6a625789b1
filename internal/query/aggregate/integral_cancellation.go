package aggregate

import (
	"math"
	"math/big"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// hasIntegralCancellation reports whether values of opposite signs may have made the rounding of bucket.Integral substantial.
func hasIntegralCancellation(bucket *Bucket) bool {
	span := bucket.integratedSpan
	if bucket.Count > 0 {
		span.addSpan(findSpan(&bucket.Summary))
	}
	return !bucket.IsIntegralScaled && span.mayCancelMean(bucket.computeTimeWeightedMean())
}

// integrator computes the integrals of consecutive buckets of one series again, with compensation.
type integrator struct {
	plan *Plan
	// bounds and sums are parallel, and hold the buckets with cancellation. The sums are in value-nanoseconds.
	bounds []row.TimeRange
	sums   []rollup.CompensatedSum
	next   int // The first bucket that later input can reach.

	hasOrigin   bool
	origin      int64
	originValue float64
}

// integrateBuckets replaces the integrals with cancellation among consecutive buckets of the current series.
func (e *Evaluator) integrateBuckets(buckets []Bucket) error {
	exact := integrator{plan: e.plan}
	var targets []*Bucket
	for index := range buckets {
		if bucket := &buckets[index]; hasIntegralCancellation(bucket) {
			targets = append(targets, bucket)
			exact.bounds = append(exact.bounds, e.locateReadings(bucket))
		}
	}
	exact.sums = make([]rollup.CompensatedSum, len(targets))
	times := e.plan.addMargins(row.TimeRange{Min: exact.bounds[0].Min, Max: exact.bounds[len(targets)-1].Max})
	if err := e.visitFinestRecords(times, 0, exact.addRecord); err != nil {
		return err
	}
	exact.endValue(math.MaxInt64)
	for index, bucket := range targets {
		if total := exact.sums[index].Total(); rollup.IsFinite(total) {
			bucket.Integral = total / 1e9
		}
	}
	return nil
}

// endValue is Evaluator.endPreviousValue.
func (i *integrator) endValue(timestamp int64) {
	if !i.plan.aggregation.Linear {
		i.addInterval(timestamp, 0)
	}
	i.hasOrigin = false
}

func (i *integrator) addRecord(record *rollup.Record) {
	if record.IsTerminator {
		i.endValue(record.FirstTimestamp)
		return
	}
	i.addInterval(record.FirstTimestamp, record.First.Float64())
	for i.next < len(i.bounds) && i.bounds[i.next].Max < record.FirstTimestamp {
		i.next++
	}
	if record.Count > 1 && i.next < len(i.bounds) && i.bounds[i.next].Contains(record.FirstTimestamp) {
		integral := record.HeldIntegral
		if i.plan.aggregation.Linear {
			integral = record.LinearIntegral
		}
		if record.IsIntegralScaled {
			integral /= rollup.OverflowScale
		}
		i.sums[i.next].AddProduct(integral, 1e9)
	}
	i.hasOrigin, i.origin, i.originValue = true, record.LastTimestamp, record.Last.Float64()
}

// addInterval adds the interval from the previous reading to one at timestamp.
func (i *integrator) addInterval(timestamp int64, value float64) {
	covered := i.plan.measureCoverage(i.origin, timestamp)
	if !i.hasOrigin || covered == 0 {
		return
	}
	last := i.origin + int64(covered) - 1
	for index := i.next; index < len(i.bounds) && i.bounds[index].Min <= last; index++ {
		first := max(i.origin, i.bounds[index].Min)
		duration := min(last, i.bounds[index].Max) - first + 1
		sum := &i.sums[index]
		switch {
		case duration <= 0:
		case !i.plan.aggregation.Linear:
			sum.AddProduct(i.originValue, float64(duration))
		case uint64(duration) == covered || !rollup.IsFinite(i.originValue+value):
			sum.AddProduct(i.originValue, float64(duration)/2)
			sum.AddProduct(value, float64(duration)/2)
		default:
			// The weight of value is duration times the relative position of the part's midpoint.
			var weight, rest big.Rat
			weight.Add(big.NewRat(first-i.origin, 1), big.NewRat(duration, 2))
			weight.Mul(&weight, big.NewRat(duration, int64(covered)))
			addRationalProduct(sum, value, &weight)
			addRationalProduct(sum, i.originValue, rest.Sub(big.NewRat(duration, 1), &weight))
		}
	}
}

// addRationalProduct adds value times weight, which it splits into two floats.
func addRationalProduct(sum *rollup.CompensatedSum, value float64, weight *big.Rat) {
	high, _ := weight.Float64()
	var rest big.Rat
	low, _ := rest.Sub(weight, rest.SetFloat64(high)).Float64()
	sum.AddProduct(value, high)
	sum.AddProduct(value, low)
}
