package codec

import (
	"math"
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
	totalBits    int // The sum of the codes' bit lengths.
}

// choosePrediction compares the fixed predictors on a sample of at least two values.
// Its parameters are medians, which an outlier or a counter reset does not move.
func (e *Encoder) choosePrediction(values []uint64) prediction {
	last := len(values) - 1
	var levels, deltas [3]int64
	for group := range levels {
		low, middle, high := 3*group*last/9, (3*group+1)*last/9, (3*group+2)*last/9
		levels[group] = computeMedian(int64(values[low]), int64(values[middle]), int64(values[high]))
		deltas[group] = computeMedian(
			int64(values[low+1]-values[low]), int64(values[middle+1]-values[middle]), int64(values[high+1]-values[high]))
	}
	center := uint64(computeMedian(levels[0], levels[1], levels[2]))
	drift := uint64(computeMedian(deltas[0], deltas[1], deltas[2]))

	stride := last/maxPredictorSamples[e.Effort] | 1
	var sampleCount, centerBits, deltaBits, driftBits int
	for index := last; index > 0; index -= stride {
		delta := values[index] - values[index-1]
		centerBits += measureResidual(values[index] - center)
		deltaBits += measureResidual(delta)
		driftBits += measureResidual(delta - drift)
		sampleCount++
	}
	// Each alternative to predictDelta pays for its additional bytes.
	centerBits += 8 * measureSigned(values[0]-center) * sampleCount / last
	driftBits += 8*measureSigned(drift)*sampleCount/last + sampleCount/8
	switch {
	case centerBits < min(deltaBits, driftBits):
		return prediction{predictor: predictCenter, first: values[0], offset: center}
	case driftBits < deltaBits:
		return prediction{predictor: predictDrift, first: values[0], offset: drift}
	default:
		return prediction{predictor: predictDelta, first: values[0]}
	}
}

var maxPredictorSamples = [...]int{Fast: 8, Compact: 64}

func computeMedian(a, b, c int64) int64 { return max(min(a, b), min(max(a, b), c)) }

// measureResidual returns the bit length of the residual's zigzag code.
func measureResidual(residual uint64) int { return bits.Len64(encodeZigzag(residual)) }

// computeResiduals applies a fixed predictor to values.
func (e *Encoder) computeResiduals(values []uint64, p prediction) residualCodes {
	if p.predictor == predictCenter {
		return computeCodes(e.arena.words.allocate(len(values)), values, values, 0, p.offset)
	}
	return computeCodes(e.arena.words.allocate(len(values)-1), values[1:], values, math.MaxUint64, p.offset)
}

func computeCodes(codes, values, previous []uint64, previousMask, offset uint64) residualCodes {
	nonzeroCount, totalBits := kernels.subtractPredictions(codes, values, previous, previousMask, offset)
	return residualCodes{codes: codes, nonzeroCount: nonzeroCount, totalBits: totalBits}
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
