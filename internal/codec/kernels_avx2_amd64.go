//go:build !purego

package codec

import (
	"math"

	"github.com/juniper-grid/sensorlog/internal/row"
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
	set.subtractPredictions = subtractPredictionsInParts
	return set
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
