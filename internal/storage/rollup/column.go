package rollup

import (
	"math"
	"math/bits"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Within these limits, codec.IntegerSums cannot overflow.
const (
	maxRunLength    = 1 << 13
	maxRunMagnitude = 1 << 49
	maxRunRange     = 1 << 25
)

// AddColumn adds the readings at indexes [start, end) of column and of the
// strictly ascending timestamps.
func (s *Summary) AddColumn(timestamps []int64, column *codec.Column, start, end int) {
	for ; start < end; start += maxRunLength {
		runEnd := min(start+maxRunLength, end)
		var run Summary
		if !run.summarizeValues(column, start, runEnd) {
			for index := start; index < runEnd; index++ {
				s.Add(timestamps[index], column.Value(index))
			}
			continue
		}
		last := runEnd - 1
		run.Count = uint64(runEnd - start)
		run.First, run.FirstTimestamp = Number{column.Kinds[start], column.Bits[start]}, timestamps[start]
		run.Last, run.LastTimestamp = Number{column.Kinds[last], column.Bits[last]}, timestamps[last]
		s.Merge(&run)
	}
}

// summarizeValues sets Sum, M2, Min and Max from the indexes [start, end) of column. It
// returns false for mixed types, strings, non-finite values and unsigned values from 2^63.
func (s *Summary) summarizeValues(column *codec.Column, start, end int) bool {
	minKind, kind := column.FindKindRange(start, end)
	isFloat := kind.Type() == row.TypeFloat
	if minKind != kind || kind == row.KindFloat64 || kind == row.KindFloat32 {
		return isFloat && s.summarizeFloats(column, start, end)
	}
	sums := column.SumIntegers(start, end)
	if kind == row.KindString || kind == row.KindUint && sums.Min < 0 {
		return false
	}
	s.Min, s.Max = Number{kind, uint64(sums.Min)}, Number{kind, uint64(sums.Max)}
	switch {
	case sums.Min > -maxRunMagnitude && sums.Max < maxRunMagnitude && sums.Max-sums.Min < maxRunRange:
		s.setExactMoments(sums, kind, int64(column.Bits[start]), int64(end-start))
	case isFloat:
		return s.summarizeFloats(column, start, end)
	default:
		s.setIntegerMoments(column.Bits[start:end])
	}
	return true
}

// setExactMoments sets Sum and M2 from sums that did not overflow, whose origin is first.
func (s *Summary) setExactMoments(sums codec.IntegerSums, kind row.Kind, first, count int64) {
	power := 1.0
	if kind <= row.MaxScale {
		power = row.PowersOfTen[kind]
	}
	// count*M2 = count*SquaredOffsets - Offsets^2 exactly, in 128 bits.
	high, low := bits.Mul64(uint64(count), uint64(sums.SquaredOffsets))
	magnitude := uint64(max(sums.Offsets, -sums.Offsets))
	squareHigh, squareLow := bits.Mul64(magnitude, magnitude)
	low, borrow := bits.Sub64(low, squareLow, 0)
	s.M2 = (float64(high-squareHigh-borrow)*(1<<64) + float64(low)) / float64(count) / (power * power)
	s.Sum = float64(first*count+sums.Offsets) / power
}

// setIntegerMoments sets Sum and M2 of int64 values of any magnitude, in two passes.
func (s *Summary) setIntegerMoments(words []uint64) {
	var sum, offsets, squares float64
	for _, word := range words {
		sum += float64(int64(word))
	}
	mean := sum / float64(len(words))
	for _, word := range words {
		offset := float64(int64(word)) - mean
		offsets += offset
		squares += offset * offset
	}
	s.Sum, s.M2 = sum, s.correctSquares(offsets, squares, len(words))
}

// summarizeFloats sets Sum, M2, Min and Max in two passes, and reports whether the sums are finite.
func (s *Summary) summarizeFloats(column *codec.Column, start, end int) bool {
	sum := column.SumFloats(start, end, 0).Offsets
	sums := column.SumFloats(start, end, sum/float64(end-start))
	s.Min, s.Max = Number{row.KindFloat64, math.Float64bits(sums.Min)}, Number{row.KindFloat64, math.Float64bits(sums.Max)}
	s.Sum, s.M2 = sum, s.correctSquares(sums.Offsets, sums.SquaredOffsets, end-start)
	return sums.SquaredOffsets <= math.MaxFloat64
}

// correctSquares returns M2, given Min, Max and the sums of the offsets from the
// rounded mean and of their squares. The first sum measures that rounding.
func (s *Summary) correctSquares(offsets, squares float64, count int) float64 {
	if s.Min.Float64() == s.Max.Float64() {
		return 0
	}
	return max(squares-offsets*(offsets/float64(count)), 0)
}
