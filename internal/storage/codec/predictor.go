package codec

import (
	"math/bits"
)

// predictor says how an integer stream predicts each value. All arithmetic
// wraps, so every predictor is lossless for every input.
type predictor uint8

const (
	predictCenter predictor = iota // A constant.
	predictDelta                   // The previous value.
	predictDrift                   // The previous value plus a constant.
	predictLinear                  // A linearModel.
)

// prediction is a predictor with its parameters.
type prediction struct {
	predictor predictor
	first     uint64 // The first value. predictCenter does not store it.
	offset    uint64 // The constant of predictCenter and predictDrift.
}

// residualCodes holds the zigzag codes of the differences between values and predictions.
type residualCodes struct {
	codes        []uint64
	nonzeroCount int
	totalBits    int    // The sum of the codes' bit lengths.
	leastCode    uint64 // Of the nonzero codes.
}

// choosePrediction compares the fixed predictors on a sample of at least two values.
// Its parameters are medians, which an outlier or a counter reset does not move.
func (e *Encoder) choosePrediction(values []uint64) prediction {
	last := len(values) - 1
	if e.Effort == Fast && last >= vectorLanes && last < minStridedCount {
		center, drift, centerBits, deltaBits, driftBits := kernels.sampleWindows(values)
		return selectPrediction(values, center, drift, centerBits*last, deltaBits*last, driftBits*last, 3*vectorLanes)
	}
	// Each is the median of three medians of three evenly spaced elements.
	center, drift := computeMedians(values, 0, last/3)
	if step := last / 9; step > 0 {
		center2, drift2 := computeMedians(values, step, last/3)
		center3, drift3 := computeMedians(values, 2*step, last/3)
		center, drift = computeMedian(center, center2, center3), computeMedian(drift, drift2, drift3)
	}

	stride := (last>>predictorSampleBits[e.Effort] + 1) | 1 // Odd, so that it does not alias with alternating values.
	var centerBits, deltaBits, driftBits int
	for index := last; index > 0; index -= stride {
		delta := values[index] - values[index-1]
		centerBits += measureResidual(values[index] - center)
		deltaBits += measureResidual(delta)
		driftBits += measureResidual(delta - drift)
	}
	return selectPrediction(values, center, drift, centerBits*stride, deltaBits*stride, driftBits*stride, 1)
}

// selectPrediction takes an estimate of the residuals' bits under each fixed predictor, multiplied by weight.
func selectPrediction(values []uint64, center, drift uint64, centerBits, deltaBits, driftBits, weight int) prediction {
	// Each alternative to predictDelta pays for its additional bytes. A drift that
	// is only sampling noise must not win, so it also pays 1/8 bit per value.
	centerBits += weight * measureResidual(values[0]-center)
	driftBits += weight * (8*measureSigned(drift) + (len(values)-1)/8)
	// These conditions are unpredictable, and compile to conditional moves.
	chosen := uint64(predictDelta)
	var offset uint64
	if driftBits < deltaBits {
		chosen = uint64(predictDrift)
		offset = drift
	}
	if centerBits < min(deltaBits, driftBits) {
		chosen = uint64(predictCenter)
		offset = center
	}
	return prediction{predictor: predictor(chosen), first: values[0], offset: offset}
}

// predictorSampleBits is the base 2 logarithm of the greatest sample size.
var predictorSampleBits = [...]uint8{Fast: 5, Compact: 7}

// minStridedCount is the number of values from which an evenly spread sample repays its scalar loop.
const minStridedCount = 512

// computeMedians returns the medians of three values from start on, and of the deltas after them.
func computeMedians(values []uint64, start, step int) (level, delta uint64) {
	low := start
	middle := start + step
	high := start + 2*step
	return computeMedian(values[low], values[middle], values[high]),
		computeMedian(values[low+1]-values[low], values[middle+1]-values[middle], values[high+1]-values[high])
}

// computeMedian returns the median in two's complement order.
func computeMedian(a, b, c uint64) uint64 {
	return uint64(max(min(int64(a), int64(b)), min(max(int64(a), int64(b)), int64(c))))
}

// measureResidual returns the bit length of the residual's zigzag code.
func measureResidual(residual uint64) int { return bits.Len64(encodeZigzag(residual)) }

// computeResiduals applies a fixed predictor to values.
func (e *Encoder) computeResiduals(dst *residualCodes, values []uint64, p prediction) {
	start := min(uint64(p.predictor), 1) // predictCenter has a residual for the first value too.
	dst.compute(e.arena.words.allocate(len(values)-int(start)), values[start:], values, -start, p.offset)
}

func (r *residualCodes) compute(codes, values, previous []uint64, previousMask, offset uint64) {
	r.codes = codes
	r.nonzeroCount, r.totalBits, r.leastCode = kernels.subtractPredictions(codes, values, previous, previousMask, offset)
}

// appendHeader appends the header of an integer stream and the parameters of a fixed predictor.
func (p prediction) appendHeader(dst []byte, coder residualCoder) []byte {
	dst = append(dst, byte(p.predictor)<<coderBits|byte(coder))
	if p.predictor != predictCenter {
		dst = appendSigned(dst, p.first)
	}
	if p.predictor == predictCenter || p.predictor == predictDrift {
		dst = appendSigned(dst, p.offset)
	}
	return dst
}

// readPrediction reads the parameters that appendHeader wrote.
func (in *input) readPrediction(kind predictor) prediction {
	p := prediction{predictor: kind}
	if kind != predictCenter {
		p.first = in.readSigned()
	}
	if kind == predictCenter || kind == predictDrift {
		p.offset = in.readSigned()
	}
	return p
}

// addPredictions replaces the signed residuals of a fixed predictor with the values.
func (p prediction) addPredictions(residuals []uint64) {
	if p.predictor == predictCenter {
		kernels.addOffset(residuals, p.offset)
	} else {
		kernels.accumulateDeltas(residuals, p.first, p.offset)
	}
}
