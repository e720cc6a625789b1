// Package rollup computes, merges and encodes the aggregates of time buckets.
package rollup

import (
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Summary holds the aggregates of a set of numeric readings (see IsNumeric).
// The zero value is the empty set. Only the rounding of Sum and M2 depends on
// the order in which readings are added and summaries are merged.
type Summary struct {
	Count uint64
	Sum   float64
	// M2 is the sum of the squared deviations from the mean.
	M2 float64
	// Min and Max are NaN only if every reading is NaN.
	Min, Max Number
	// First and Last are the readings at FirstTimestamp and LastTimestamp.
	// Among readings of different series with equal timestamps, First is the
	// least and Last is the greatest.
	First, Last                   Number
	FirstTimestamp, LastTimestamp int64
	// IsScaled means that Sum and M2 are those of the readings times OverflowScale, because one of them would overflow.
	IsScaled bool
}

// OverflowScale keeps the sum and the M2 of 2^64 finite readings finite. What it
// underflows is below the rounding error of the readings that require it.
const OverflowScale = 0x1p-560

// IsFinite reports whether number is neither infinite nor NaN.
func IsFinite(number float64) bool { return number-number == 0 }

// Unscale divides number by OverflowScale. A result that exceeds the greatest float64 by no more than the tolerance of sums
// may owe that to rounding alone, and is that float.
func Unscale(number float64) float64 {
	const limit = math.MaxFloat64 * OverflowScale
	if magnitude := math.Abs(number); magnitude > limit && magnitude <= limit*(1+1e-10) {
		return math.Copysign(math.MaxFloat64, number)
	}
	return number / OverflowScale
}

func (s *Summary) unscale(number float64) float64 {
	if s.IsScaled {
		return Unscale(number)
	}
	return number
}

func (s *Summary) scaleMoments() (sum, m2 float64) {
	if s.IsScaled {
		return s.Sum, s.M2
	}
	return s.Sum * OverflowScale, s.M2 * OverflowScale * OverflowScale
}

// Total returns the sum of the readings.
func (s *Summary) Total() float64 { return s.unscale(s.Sum) }

// Variance returns the population variance, or NaN if s is empty.
func (s *Summary) Variance() float64 { return s.unscale(s.unscale(s.M2 / float64(s.Count))) }

// Mean returns the arithmetic mean, or NaN if s is empty.
func (s *Summary) Mean() float64 { return s.unscale(s.Sum / float64(s.Count)) }

// StandardDeviation returns the population standard deviation, or NaN if s is empty.
func (s *Summary) StandardDeviation() float64 { return s.unscale(math.Sqrt(s.M2 / float64(s.Count))) }

// Add adds one reading, unless its value is not numeric.
func (s *Summary) Add(timestamp int64, value row.Value) {
	number := Number{Kind: value.Kind, Bits: value.Bits}
	if IsNumeric(value.Kind, value.Bits) && !s.addInteriorReading(timestamp, number) {
		var single Summary
		single.SetReading(timestamp, number)
		s.Merge(&single)
	}
}

// addInteriorReading is Merge for a reading that lies strictly between Min and Max, and needs neither scaling nor a tie-break.
// For any other it reports false, and leaves s unchanged.
func (s *Summary) addInteriorReading(timestamp int64, number Number) (isAdded bool) {
	value := number.Float64()
	isInterior := s.Count > 0 && s.Min.Float64() < value && value < s.Max.Float64()
	if !isInterior || s.IsScaled || timestamp == s.FirstTimestamp || timestamp == s.LastTimestamp {
		return false
	}
	sum, m2 := mergeMoments(float64(s.Count), s.Sum, s.M2, 1, value, 0)
	if !IsFinite(sum + m2) {
		return false
	}
	s.Count, s.Sum, s.M2 = s.Count+1, sum, m2
	if timestamp < s.FirstTimestamp {
		s.First, s.FirstTimestamp = number, timestamp
	}
	if timestamp > s.LastTimestamp {
		s.Last, s.LastTimestamp = number, timestamp
	}
	return true
}

// Merge adds the readings of other, which must be disjoint from those of s.
func (s *Summary) Merge(other *Summary) {
	if other.Count == 0 {
		return
	}
	if s.Count == 0 {
		*s = *other
		return
	}
	count := float64(s.Count)
	otherCount := float64(other.Count)
	sum, m2 := mergeMoments(count, s.Sum, s.M2, otherCount, other.Sum, other.M2)
	if s.IsScaled || other.IsScaled || !IsFinite(sum+m2) {
		sum, m2 = s.scaleMoments()
		otherSum, otherM2 := other.scaleMoments()
		sum, m2 = mergeMoments(count, sum, m2, otherCount, otherSum, otherM2)
		s.IsScaled = IsFinite(sum)
	}
	s.Sum = sum
	s.M2 = m2
	s.Count += other.Count
	s.Min = selectExtremum(s.Min, other.Min, -1)
	s.Max = selectExtremum(s.Max, other.Max, 1)
	if other.FirstTimestamp < s.FirstTimestamp ||
		other.FirstTimestamp == s.FirstTimestamp && compareNumbers(other.First, s.First) < 0 {
		s.First, s.FirstTimestamp = other.First, other.FirstTimestamp
	}
	if other.LastTimestamp > s.LastTimestamp ||
		other.LastTimestamp == s.LastTimestamp && compareNumbers(other.Last, s.Last) > 0 {
		s.Last, s.LastTimestamp = other.Last, other.LastTimestamp
	}
	if !math.IsNaN(s.M2) && s.Min.Float64() == s.Max.Float64() {
		s.M2 = 0 // The rounding of Sum must not give a constant series a variance.
	}
}

// mergeMoments is the pairwise update of Chan, Golub and LeVeque. It subtracts means, never
// sums of squares, so a large offset does not cancel the variance.
func mergeMoments(count, sum, m2, otherCount, otherSum, otherM2 float64) (mergedSum, mergedM2 float64) {
	difference := otherSum/otherCount - sum/count
	return sum + otherSum, m2 + (otherM2 + difference*difference*(count*otherCount/(count+otherCount)))
}

// MergeSum is Merge for a caller that needs only Count, Total and Mean.
func (s *Summary) MergeSum(other *Summary) {
	sum := s.Sum + other.Sum
	if s.IsScaled || other.IsScaled || !IsFinite(sum) {
		sum, _ = s.scaleMoments()
		otherSum, _ := other.scaleMoments()
		sum += otherSum
		s.IsScaled = IsFinite(sum)
	}
	s.Sum = sum
	s.Count += other.Count
}

// MergeExtremes is MergeSum for a caller that also needs Min and Max.
func (s *Summary) MergeExtremes(other *Summary) {
	switch {
	case other.Count == 0:
	case s.Count == 0:
		s.Min, s.Max = other.Min, other.Max
	default:
		s.Min, s.Max = selectExtremum(s.Min, other.Min, -1), selectExtremum(s.Max, other.Max, 1)
	}
	s.MergeSum(other)
}

// SetReading makes the empty summary s that of one numeric reading.
func (s *Summary) SetReading(timestamp int64, number Number) {
	value := number.Float64()
	s.Count, s.Sum, s.M2 = 1, value, value*0*value // M2 is NaN if value is not finite.
	s.Min, s.Max, s.First, s.Last = number, number, number, number
	s.FirstTimestamp = timestamp
	s.LastTimestamp = timestamp
}

// BucketStart returns the greatest multiple of the positive step that does not
// exceed timestamp, or math.MinInt64 if that multiple is below the int64 range.
func BucketStart(timestamp, step int64) int64 {
	remainder := timestamp % step
	if remainder < 0 {
		remainder += step
	}
	if start := timestamp - remainder; start <= timestamp {
		return start
	}
	return math.MinInt64
}
