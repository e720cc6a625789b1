//go:build !purego

package codec

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// avx2Kernels vectorizes the costliest loops for processors without AVX-512. The assembly takes whole
// groups of vectorLanes elements, and the portable function takes the rest.
var avx2Kernels = func() kernelSet {
	set := portableKernels
	set.collectKinds = func(kinds []row.Kind) kindSet {
		count := len(kinds) &^ (vectorLanes - 1)
		return collectKindsAVX2(kinds[:count]) | collectKinds(kinds[count:])
	}
	set.extractQuotients = func(quotients []byte, codes []uint64, shift, limit uint64) {
		count := len(codes) &^ (vectorLanes - 1)
		extractQuotientsAVX2(quotients[:count], codes[:count], shift, limit)
		extractQuotients(quotients[count:], codes[count:], shift, limit)
	}
	set.joinResiduals = func(residuals []uint64, quotients, remainders []byte, shift uint64) {
		count := len(residuals) &^ (vectorLanes - 1)
		if shift > 8 { // Eight remainders must fit a word.
			joinResiduals(residuals, quotients, remainders, shift)
			return
		}
		joinResidualsAVX2(residuals[:count], quotients[:count], remainders, shift)
		joinResiduals(residuals[count:], quotients[count:], remainders[count/8*int(shift):], shift)
	}
	set.splitFloat32s = func(mantissas, corrections []uint64, floats []float64, power, inversePower float64) uint64 {
		count := len(floats) &^ (vectorLanes - 1)
		return splitFloat32sAVX2(mantissas[:count], corrections[:count], floats[:count], power, inversePower) |
			splitFloat32s(mantissas[count:], corrections[count:], floats[count:], power, inversePower)
	}
	set.addOffset = func(values []uint64, offset uint64) {
		count := len(values) &^ (vectorLanes - 1)
		addOffsetAVX2(values[:count], offset)
		addOffset(values[count:], offset)
	}
	set.subtractPredictions = subtractPredictionsInParts
	set.sampleWindows = sampleWindowsInParts
	set.convertFloats = convertFloatsInParts
	set.sumIntegers = sumIntegersInParts
	set.sumFloats = sumFloatsInParts
	set.writeUnaryCodes = writeUnaryCodesAVX2
	set.listPositions = listPositionsAVX2
	set.sumProducts = sumProductsAVX2
	return set
}()

func sampleWindowsInParts(values []uint64) (center, drift uint64, centerBits, deltaBits, driftBits int) {
	windows := locateWindows(values)
	center, drift = windows.computeMedians()
	bitCounts, isValid := measureWindowsAVX2(&windows, center, drift)
	if !isValid {
		return sampleWindows(values)
	}
	return center, drift, int(uint16(bitCounts)), int(uint16(bitCounts >> 16)), int(bitCounts >> 32)
}

// findCommonKind returns the kind that all of kinds have, or else row.KindString.
func findCommonKind(kinds []row.Kind) row.Kind {
	if encoded := reinterpretSlice[byte](kinds); len(kinds) == 0 || !bytes.Equal(encoded[1:], encoded[:len(kinds)-1]) {
		return row.KindString
	}
	return kinds[0]
}

func convertFloatsInParts(floats []float64, words []uint64, kinds []row.Kind) {
	count := len(kinds) &^ (vectorLanes - 1)
	switch kind := findCommonKind(kinds[:count]); {
	case kind <= row.MaxScale:
		convertDecimalsAVX2(floats[:count], words[:count], row.PowersOfTen[kind])
	case kind == row.KindInt:
		convertDecimalsAVX2(floats[:count], words[:count], 1)
	case kind == row.KindFloat32:
		convertFloat32sAVX2(floats[:count], words[:count])
	default:
		count = 0
	}
	convertFloats(floats[count:], words[count:], kinds[count:])
}

func sumIntegersInParts(words []uint64, origin int64) (least, greatest, offsets, squares int64) {
	count := len(words) &^ (vectorLanes - 1)
	var lanes integerLanes
	sumIntegersAVX2(&lanes, words[:count], origin)
	least, greatest, offsets, squares = sumIntegers(words[count:], origin)
	for lane := range lanes.least {
		least = min(least, lanes.least[lane])
		greatest = max(greatest, lanes.greatest[lane])
		offsets += lanes.offsets[lane]
		squares += lanes.squares[lane]
	}
	return least, greatest, offsets, squares
}

// integerLanes holds the results of sumIntegers by vector lane.
type integerLanes struct{ least, greatest, offsets, squares [4]int64 }

func sumFloatsInParts(words []uint64, kinds []row.Kind, origin float64) (minKey, maxKey int64, offsets, squares float64) {
	lanes := floatLanes{minKey: math.MaxInt64, maxKey: math.MinInt64}
	var floats [64 * vectorLanes]float64
	for len(kinds) >= vectorLanes {
		count := min(len(kinds)&^(vectorLanes-1), len(floats))
		convertFloatsInParts(floats[:count], words[:count], kinds[:count])
		addFloatsAVX2(&lanes, floats[:count], origin)
		words = words[count:]
		kinds = kinds[count:]
	}
	return lanes.finish(words, kinds, origin)
}

// bitPositions holds, for each byte, the indexes of its set bits.
var bitPositions = func() (table [256][8]byte) { //nolint:unused // Used by the assembly kernels.
	for value := range table {
		for ordinal, rest := 0, uint8(value); rest != 0; ordinal, rest = ordinal+1, rest&(rest-1) {
			table[value][ordinal] = byte(bits.TrailingZeros8(rest))
		}
	}
	return table
}()

func subtractPredictionsInParts(codes, values, previous []uint64, previousMask, offset uint64) (nonzeroCount, totalBits int, leastCode uint64) {
	count := len(values) &^ (vectorLanes - 1)
	var sums codeSums
	subtractPredictionsAVX2(codes[:count], values[:count], previous[:count], previousMask, offset, &sums)
	nonzeroCount, totalBits, leastCode = subtractPredictions(codes[count:], values[count:], previous[count:], previousMask, offset)
	leastCode-- // So that 0, which stands for none, is the greatest.
	if sums.unions[0]|sums.unions[1]|sums.unions[2]|sums.unions[3] >= 1<<52 {
		for _, code := range codes[:count] {
			length := measureResidual(decodeZigzag(code))
			nonzeroCount += (length + 63) >> 6
			totalBits += length
			leastCode = min(leastCode, code-1)
		}
		return nonzeroCount, totalBits, leastCode + 1
	}
	nonzeroCount += count
	for lane, least := range sums.leastCodes {
		nonzeroCount, totalBits = nonzeroCount-sums.zeroCounts[lane], totalBits+sums.totalBits[lane]
		if least < math.MaxInt64 {
			leastCode = min(leastCode, uint64(int64(least))-1)
		}
	}
	return nonzeroCount, totalBits, leastCode + 1
}

// codeSums describes codes by vector lane. It measures them as floats, so it holds only if all are below 2^52.
type codeSums struct {
	unions                [4]uint64
	zeroCounts, totalBits [4]int
	leastCodes            [4]float64 // Of the nonzero codes, or infinity.
}

//go:noescape
func subtractPredictionsAVX2(codes, values, previous []uint64, previousMask, offset uint64, sums *codeSums)
func collectKindsAVX2(kinds []row.Kind) kindSet
func extractQuotientsAVX2(quotients []byte, codes []uint64, shift, limit uint64)
func joinResidualsAVX2(residuals []uint64, quotients, remainders []byte, shift uint64)
func writeUnaryCodesAVX2(buffer []byte, codes []uint64, shift uint64) (byteCount int, hasEscape bool)
func listPositionsAVX2(positions []uint16, bitmap []uint64) (count int)
func splitFloat32sAVX2(mantissas, corrections []uint64, floats []float64, power, inversePower float64) (union uint64)
func addOffsetAVX2(values []uint64, offset uint64)
func sumProductsAVX2(sums *normalEquations, samples []fitSample)

// measureWindowsAVX2 returns the three sums of sampleWindows in 16 bits each. They are valid if no residual reaches 2^51.
//
//go:noescape
func measureWindowsAVX2(windows *sampledWindows, center, drift uint64) (bitCounts uint64, isValid bool)

// convertDecimalsAVX2 divides signed integers by power.
//
//go:noescape
func convertDecimalsAVX2(floats []float64, words []uint64, power float64)

//go:noescape
func convertFloat32sAVX2(floats []float64, words []uint64)

//go:noescape
func sumIntegersAVX2(lanes *integerLanes, words []uint64, origin int64)

//go:noescape
func addFloatsAVX2(lanes *floatLanes, floats []float64, origin float64)
