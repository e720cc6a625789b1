package aggregate

import (
	"math"
	"math/big"

	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// Summaries hold plain float64 sums. Where positive and negative readings cancel, the sum is computed again from the readings.
const (
	// maxCanceledRatio bounds the canceled part of a plain sum, relative to the sum. It costs up to 6 of 16 digits.
	maxCanceledRatio = 1e6
	// maxSafeMagnitude bounds the readings whose sum overflows in no order.
	maxSafeMagnitude = 1e290
)

// valueSpan holds the greatest finite magnitudes among the negative and among the positive readings of a set.
type valueSpan struct{ negative, positive float64 }

func findSpan(summary *rollup.Summary) (span valueSpan) {
	span.addValue(summary.Min.Float64())
	span.addValue(summary.Max.Float64())
	return span
}

func (s *valueSpan) addValue(number float64) {
	if rollup.IsFinite(number) {
		s.addSpan(valueSpan{negative: -number, positive: number})
	}
}

func (s *valueSpan) addSpan(other valueSpan) {
	s.negative, s.positive = max(s.negative, other.negative), max(s.positive, other.positive)
}

func (s *valueSpan) mayOverflow() bool { return max(s.negative, s.positive) > maxSafeMagnitude }

func (s *valueSpan) mayCancel(summary *rollup.Summary) bool {
	return math.Abs(summary.Mean()) < min(s.negative, s.positive)/maxCanceledRatio
}

// HasCancellation reports whether readings of opposite signs may have made the rounding of summary.Sum substantial.
func HasCancellation(summary *rollup.Summary) bool {
	span := findSpan(summary)
	return span.mayCancel(summary)
}

// HasImpreciseSum reports whether summary.Sum may overflow in another order of summation.
func HasImpreciseSum(summary *rollup.Summary) bool {
	span := findSpan(summary)
	return span.mayOverflow()
}

// compensatedSum is the summation of Prometheus.
type compensatedSum struct{ sum, compensation float64 }

func (s *compensatedSum) addValue(number float64) {
	s.sum, s.compensation = kahansum.Inc(number, s.sum, s.compensation)
}

// decimalSum adds decimals by their mantissas, as summaries do, so that 0.1, 0.2 and -0.3 give 0. Its index is the scale.
type decimalSum [row.MaxScale + 1]compensatedSum

func (s *decimalSum) addNumber(number rollup.Number, factor float64) {
	if number.Kind <= row.MaxScale {
		s[number.Kind].addValue(float64(int64(number.Bits)) * factor)
	} else {
		s[0].addValue(number.Float64() * factor)
	}
}

// computeTotal requires finite sums.
func (s *decimalSum) computeTotal() float64 {
	var exact, term, operand big.Rat
	for scale, part := range s {
		if part != (compensatedSum{}) {
			term.Add(term.SetFloat64(part.sum), operand.SetFloat64(part.compensation))
			exact.Add(&exact, term.Quo(&term, operand.SetFloat64(row.PowersOfTen[scale])))
		}
	}
	total, _ := exact.Float64()
	return total
}

// visitNumbers reads the numeric readings of the current series again.
func (e *Evaluator) visitNumbers(times row.TimeRange, visit func(timestamp int64, number rollup.Number)) error {
	if e.nestedReader == nil {
		e.nestedReader = e.snapshot.NewReader()
	}
	selection := catalog.Selection{Source: e.source, Fields: []row.FieldIndex{e.field}}
	return e.nestedReader.Read(selection, times, func(_ row.FieldIndex, timestamps []int64, values *codec.Column) error {
		for index, kind := range values.Kinds {
			if rollup.IsNumeric(kind, values.Bits[index]) {
				visit(timestamps[index], rollup.Number{Kind: kind, Bits: values.Bits[index]})
			}
		}
		return e.output.ChargeWork(values.Len())
	})
}

// correctSums replaces the sums with cancellation among consecutive buckets of the current series, where readings are retained.
func (e *Evaluator) correctSums(buckets []Bucket) error {
	for first := 0; first < len(buckets); first++ {
		if !HasCancellation(&buckets[first].Summary) || e.locateReadings(&buckets[first]).Min < e.snapshot.Floors().Readings {
			continue
		}
		// One read serves the buckets that may share a block.
		last := first
		for next, skippedCount := first+1, uint64(0); next < len(buckets) && skippedCount < codec.MaxBlockValues; next++ {
			skippedCount += buckets[next].Count
			if HasCancellation(&buckets[next].Summary) {
				last, skippedCount = next, 0
			}
		}
		if err := e.sumBuckets(buckets[first : last+1]); err != nil {
			return err
		}
		first = last
	}
	return nil
}

func (e *Evaluator) locateReadings(bucket *Bucket) row.TimeRange {
	bounds := e.locator.locate(bucket.Start)
	return row.TimeRange{Min: max(bounds.Min, e.plan.Range.Min), Max: min(bounds.Max, e.plan.Range.Max)}
}

func (e *Evaluator) sumBuckets(buckets []Bucket) error {
	bounds := e.locateReadings(&buckets[0])
	times := row.TimeRange{Min: bounds.Min, Max: e.locateReadings(&buckets[len(buckets)-1]).Max}
	var sum decimalSum
	var readingCount uint64
	return e.visitNumbers(times, func(timestamp int64, number rollup.Number) {
		for timestamp > bounds.Max {
			buckets = buckets[1:]
			bounds, sum, readingCount = e.locateReadings(&buckets[0]), decimalSum{}, 0
		}
		current := &buckets[0]
		if current.IsScaled {
			sum.addNumber(number, rollup.OverflowScale)
		} else {
			sum.addNumber(number, 1)
		}
		readingCount++
		if readingCount == current.Count && HasCancellation(&current.Summary) && rollup.IsFinite(sum[0].sum+sum[0].compensation) {
			current.Sum = sum.computeTotal()
		}
	})
}
