package aggregate

import (
	"math"

	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Bucket holds the aggregates of one time bucket of a series or a group.
type Bucket struct {
	// Sketch is set for percentiles. It is never reused, so the receiver of a Bucket may keep and change it.
	Sketch *Sketch
	Start  int64
	rollup.Summary
	// SineSum and CosineSum treat the readings as angles in degrees.
	SineSum, CosineSum float64
	// Integral is in value-seconds, over the CoveredNanoseconds that readings cover.
	Integral, CoveredNanoseconds float64
	// IsIntegralScaled means that Integral was multiplied by rollup.OverflowScale, because it would overflow.
	IsIntegralScaled bool
	// The compensations are the rounding errors of Sum and Integral in mergeBucket. GroupTable.TakeGroups adds them.
	compensation, integralCompensation float64
	// integratedSpan covers the integrated values that Min and Max may not: those of other buckets' readings.
	integratedSpan valueSpan
}

func (b *Bucket) addIntegral(integral float64, isScaled bool) {
	if !b.IsIntegralScaled && (isScaled || !rollup.IsFinite(b.Integral+integral)) {
		b.Integral *= rollup.OverflowScale
		b.IsIntegralScaled = true
	}
	if b.IsIntegralScaled && !isScaled {
		integral *= rollup.OverflowScale
	}
	b.Integral += integral
	b.IsIntegralScaled = b.IsIntegralScaled && rollup.IsFinite(b.Integral)
}

// integrate adds an integral that compute returns for the readings times scale.
func (b *Bucket) integrate(compute func(scale float64) float64) {
	if integral := compute(1); rollup.IsFinite(integral) {
		b.addIntegral(integral, false)
	} else {
		b.addIntegral(compute(rollup.OverflowScale), true)
	}
}

func (b *Bucket) divideIntegral(seconds float64) float64 {
	if b.IsIntegralScaled {
		return rollup.Unscale(b.Integral / seconds)
	}
	return b.Integral / seconds
}

func (b *Bucket) computeTimeWeightedMean() float64 {
	return b.divideIntegral(b.CoveredNanoseconds / 1e9)
}

func (b *Bucket) mergeSummary(other *rollup.Summary, needed Statistics) {
	switch {
	case needed&(StatisticM2|StatisticFirst|StatisticLast) != 0:
		b.Merge(other)
	case needed&(StatisticMin|StatisticMax) != 0:
		b.MergeExtremes(other)
	default:
		b.MergeSum(other)
	}
}

func (b *Bucket) mergeBucket(other *Bucket, needed Statistics) {
	_, b.compensation = kahansum.Inc(other.Sum, b.Sum, b.compensation)
	b.mergeSummary(&other.Summary, needed)
	if needed&(StatisticDirection|StatisticIntegral|StatisticSketch) == 0 {
		return
	}
	if b.Sketch == nil {
		b.Sketch = other.Sketch
	} else if other.Sketch != nil {
		b.Sketch.mergeSketch(other.Sketch)
	}
	b.SineSum += other.SineSum
	b.CosineSum += other.CosineSum
	_, b.integralCompensation = kahansum.Inc(other.Integral, b.Integral, b.integralCompensation)
	b.addIntegral(other.Integral, other.IsIntegralScaled)
	b.CoveredNanoseconds += other.CoveredNanoseconds
}

// addToSketch adds the numeric ones of the values [start, end), which floats repeats, and returns the growth in bytes.
func (b *Bucket) addToSketch(floats []float64, values *codec.Column, start, end int) int {
	previousBytes := b.Sketch.EstimateBytes()
	if b.Sketch == nil {
		b.Sketch = new(Sketch)
	}
	for index, kind := range values.Kinds[start:end] {
		if kind != row.KindString { // A staleness marker is a NaN.
			b.Sketch.addNumber(floats[start+index])
		}
	}
	return b.Sketch.EstimateBytes() - previousBytes
}

func (b *Bucket) addDirection(degrees float64) {
	sine, cosine := rollup.ComputeDirection(degrees)
	b.SineSum += sine
	b.CosineSum += cosine
}

// computeDirection returns the mean angle in [0, 360), rounded to nine decimals.
func (b *Bucket) computeDirection() (degrees float64, defined bool) {
	if math.Hypot(b.SineSum, b.CosineSum) <= 1e-9*float64(b.Count) {
		return 0, false
	}
	nanodegrees := math.Round(math.Atan2(b.SineSum, b.CosineSum) * (180e9 / math.Pi))
	return math.Mod(nanodegrees+360e9, 360e9) / 1e9, true
}

// addRecord adds the readings of record and the intervals between them.
func (b *Bucket) addRecord(record *rollup.Record, needed Statistics, isLinear bool) {
	b.mergeSummary(&record.Summary, needed)
	b.SineSum += record.SineSum
	b.CosineSum += record.CosineSum
	if needed&StatisticIntegral == 0 || record.Count == 1 {
		return
	}
	integral, uncovered := record.HeldIntegral, record.HeldUncovered
	if isLinear {
		integral, uncovered = record.LinearIntegral, record.LinearUncovered
	}
	b.addIntegral(integral, record.IsIntegralScaled)
	b.CoveredNanoseconds += float64(record.LastTimestamp - record.FirstTimestamp - uncovered)
}
