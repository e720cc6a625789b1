package codec

import (
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// IntegerSums describes the Bits of some values as int64. The sums are of the
// offsets from the first value, and wrap on overflow.
type IntegerSums struct{ Min, Max, Offsets, SquaredOffsets int64 }

// FloatSums describes some floats. The sums are of the offsets from an origin.
// Negative zero is less than zero. With a NaN, Min and Max are unspecified.
type FloatSums struct{ Min, Max, Offsets, SquaredOffsets float64 }

// FindKindRange returns the least and greatest kind at the non-empty indexes [start, end).
func (c *Column) FindKindRange(start, end int) (minKind, maxKind row.Kind) {
	kinds := kernels.collectKinds(c.Kinds[start:end])
	return kinds.minKind(), kinds.maxKind()
}

// SumIntegers returns the sums of the non-empty indexes [start, end), whatever their kinds.
func (c *Column) SumIntegers(start, end int) (sums IntegerSums) {
	sums.Min, sums.Max, sums.Offsets, sums.SquaredOffsets = kernels.sumIntegers(c.Bits[start:end], int64(c.Bits[start]))
	return sums
}

// SumFloats returns the sums of the non-empty indexes [start, end), whose values are all of row.TypeFloat.
func (c *Column) SumFloats(start, end int, origin float64) FloatSums {
	minKey, maxKey, offsets, squares := kernels.sumFloats(c.Bits[start:end], c.Kinds[start:end], origin)
	return FloatSums{
		Min: math.Float64frombits(uint64(flipNegative(minKey))), Max: math.Float64frombits(uint64(flipNegative(maxKey))),
		Offsets: offsets, SquaredOffsets: squares,
	}
}

// flipNegative converts the bits of a float64 to a key with the same order, and back.
func flipNegative(word int64) int64 { return word ^ int64(uint64(word>>63)>>1) }

func sumIntegers(words []uint64, origin int64) (least, greatest, offsets, squares int64) {
	least = origin
	greatest = origin
	for _, word := range words {
		least = min(least, int64(word))
		greatest = max(greatest, int64(word))
		offset := int64(word) - origin
		offsets += offset
		squares += offset * offset
	}
	return least, greatest, offsets, squares
}

// floatLanes holds sums by vector lane, so that all kernel sets round alike.
type floatLanes struct {
	offsets, squares [vectorLanes]float64
	minKey, maxKey   int64
}

func sumFloats(words []uint64, kinds []row.Kind, origin float64) (minKey, maxKey int64, offsets, squares float64) {
	lanes := floatLanes{minKey: math.MaxInt64, maxKey: math.MinInt64}
	return lanes.finish(words, kinds, origin)
}

// finish adds more values from lane 0 on, and returns the results of sumFloats.
func (l *floatLanes) finish(words []uint64, kinds []row.Kind, origin float64) (minKey, maxKey int64, offsets, squares float64) {
	minKey = l.minKey
	maxKey = l.maxKey
	for index, kind := range kinds {
		value := row.ToFloat64(kind, words[index])
		key := flipNegative(int64(math.Float64bits(value)))
		offset := value - origin
		minKey = min(minKey, key)
		maxKey = max(maxKey, key)
		l.offsets[index%vectorLanes] += offset
		l.squares[index%vectorLanes] += float64(offset * offset) // The conversion prevents fusing.
	}
	return minKey, maxKey, sumLanes(&l.offsets), sumLanes(&l.squares)
}

func sumLanes(lanes *[vectorLanes]float64) float64 {
	return (lanes[0] + lanes[4] + (lanes[2] + lanes[6])) + (lanes[1] + lanes[5] + (lanes[3] + lanes[7]))
}
