package codec

import "math"

// The regressors of a linearModel. Together they describe a counter with a
// changing rate, a mean-reverting process, two oscillations, or noise around a
// slowly moving level.
const (
	regressorConstant = iota
	regressorLevel    // The previous value minus the first value.
	regressorDelta1   // The three previous deltas.
	regressorDelta2
	regressorDelta3
	regressorAverage // The sum of the history's differences from the previous value.
	regressorCount
)

const (
	coefficientFractionBits = 12
	// historyLength is the number of previous values that a prediction uses.
	// The first value stands in for those before it.
	historyLength = 8
	// minLinearCount is the number of values below which fitting does not repay the coefficients.
	minLinearCount = 256
	minFitSamples  = 128
	maxFitSamples  = 256
)

// linearModel predicts the next delta as the sum of coefficient times regressor,
// in fixed-point arithmetic.
type linearModel [regressorCount]int64

// linearFilter is a linearModel expanded to a coefficient for each value of the
// history, oldest first. The two are equal modulo 2^64.
type linearFilter struct {
	constant   uint64
	olderTap   uint64 // Of each of the first four values.
	recentTaps [4]uint64
}

func (m *linearModel) buildFilter(first uint64) linearFilter {
	level, average := uint64(m[regressorLevel]), uint64(m[regressorAverage])
	delta1, delta2, delta3 := uint64(m[regressorDelta1]), uint64(m[regressorDelta2]), uint64(m[regressorDelta3])
	return linearFilter{
		constant: uint64(m[regressorConstant]) - level*first,
		olderTap: average,
		recentTaps: [4]uint64{
			average - delta3, average + delta3 - delta2, average + delta2 - delta1,
			level + delta1 - (historyLength-1)*average,
		},
	}
}

func (f *linearFilter) predictValue(history *[historyLength]uint64) uint64 {
	sum := f.constant + f.olderTap*(history[0]+history[1]+history[2]+history[3]) +
		f.recentTaps[0]*history[4] + f.recentTaps[1]*history[5] + f.recentTaps[2]*history[6] + f.recentTaps[3]*history[7]
	return history[7] + uint64(int64(sum)>>coefficientFractionBits)
}

// predictPrefix predicts values[index], where 0 < index < historyLength.
func (f *linearFilter) predictPrefix(values []uint64, index int) uint64 {
	var history [historyLength]uint64
	for offset := range history {
		history[offset] = values[max(index-historyLength+offset, 0)]
	}
	return f.predictValue(&history)
}

// addPredictions replaces the signed residuals in values[1:] with the values.
func (m *linearModel) addPredictions(values []uint64) {
	filter := m.buildFilter(values[0])
	for index := 1; index < min(historyLength, len(values)); index++ {
		values[index] += filter.predictPrefix(values, index)
	}
	if len(values) <= historyLength {
		return
	}
	// This is predictValue, arranged so that each value waits for only one multiplication by the previous one. The three
	// latest values stay in registers, and the rest of each sum is computed an iteration early, or the compiler would reorder it.
	previous, second, third, olderSum := values[7], values[6], values[5], values[0]+values[1]+values[2]+values[3]
	sum := filter.constant + filter.olderTap*olderSum + filter.recentTaps[0]*values[4] + filter.recentTaps[1]*values[5] + filter.recentTaps[2]*values[6]
	for index := range len(values) - historyLength {
		window := (*[historyLength + 1]uint64)(values[index : index+historyLength+1])
		base := previous + window[8]
		product := sum + filter.recentTaps[3]*previous
		olderSum += window[4] - window[0]
		sum = filter.constant + filter.olderTap*olderSum + filter.recentTaps[0]*third + filter.recentTaps[1]*second + filter.recentTaps[2]*previous
		third, second, previous = second, previous, base+uint64(int64(product)>>coefficientFractionBits)
		window[8] = previous
	}
}

// tryLinearModel fits e.model to values. If its residuals are smaller than those
// of the fixed prediction, it replaces them and returns true.
func (e *Encoder) tryLinearModel(values []uint64, fixed prediction, best *residualCodes) bool {
	outlierCode := uint64(1) << min(best.totalBits/best.nonzeroCount+3, 63)
	if len(values) < minLinearCount || !isAutocorrelated(best.codes, outlierCode) ||
		!e.fitLinearModel(values, fixed, best.codes, outlierCode) {
		return false
	}
	e.filter = e.model.buildFilter(values[0])
	predictions := e.arena.words.allocate(len(values))
	for index := 1; index < historyLength; index++ {
		predictions[index] = e.filter.predictPrefix(values, index)
	}
	kernels.applyFilter(predictions[historyLength:], values, &e.filter)
	var residuals residualCodes
	residuals.compute(predictions[1:], values[1:], predictions[1:], math.MaxUint64, 0)
	const coefficientBits = 2 * 8 * regressorCount
	if residuals.totalBits+coefficientBits >= best.totalBits {
		return false
	}
	*best = residuals
	return true
}

// isAutocorrelated reports whether a sample of the residuals, without outliers,
// correlates with the previous residual or the one before it. If not, a linear
// model cannot predict them, and fitting one would only cost time.
func isAutocorrelated(codes []uint64, outlierCode uint64) bool {
	var squares, products1, products2 float64
	for index, stride := 2, len(codes)/minFitSamples|1; index < len(codes); index += stride {
		if code, code1, code2 := codes[index], codes[index-1], codes[index-2]; code|code1|code2 < outlierCode {
			residual := float64(int64(decodeZigzag(code)))
			squares += residual * residual
			products1 += residual * float64(int64(decodeZigzag(code1)))
			products2 += residual * float64(int64(decodeZigzag(code2)))
		}
	}
	return max(math.Abs(products1), math.Abs(products2)) > 0.27*squares
}

// fitSample holds the regressors and the delta to predict, padded to a vector.
type fitSample [vectorLanes]float64

// normalEquations holds the sums of the products of the samples' elements.
type normalEquations [regressorCount + 1]fitSample

// fitLinearModel fits e.model to a sample of values by least squares, and reports
// whether it is clearly better there than the fixed prediction, whose codes it
// takes. It skips values with an outlier in their history.
func (e *Encoder) fitLinearModel(values []uint64, fixed prediction, codes []uint64, outlierCode uint64) bool {
	// Regressors are centered, so that a large offset does not cancel their variance.
	levelOrigin, drift := values[len(values)/2], uint64(0)
	if fixed.predictor == predictDrift {
		drift = fixed.offset
	}
	const averageDrifts = historyLength * (historyLength - 1) / 2
	values = values[len(values)-len(codes):]
	stride := len(codes)/min(max(len(codes)/16, minFitSamples), maxFitSamples) | 1
	samples := reinterpretSlice[fitSample](e.arena.floats.allocate((len(codes)/stride + 1) * vectorLanes))[:0]
	var fixedSquaredError float64
	for index := 0; index+historyLength < len(codes); index += stride {
		c, v := (*[historyLength + 1]uint64)(codes[index:]), (*[historyLength + 1]uint64)(values[index:])
		if c[0]|c[1]|c[2]|c[3]|c[4]|c[5]|c[6]|c[7]|c[8] >= outlierCode {
			continue
		}
		residual := convertSigned(decodeZigzag(c[8]))
		fixedSquaredError += residual * residual
		samples = samples[:len(samples)+1]
		sample := &samples[len(samples)-1]
		sample[regressorConstant] = 1
		sample[regressorLevel] = convertSigned(v[7] - levelOrigin)
		sample[regressorDelta1] = convertSigned(v[7] - v[6] - drift)
		sample[regressorDelta2] = convertSigned(v[6] - v[5] - drift)
		sample[regressorDelta3] = convertSigned(v[5] - v[4] - drift)
		sample[regressorAverage] = convertSigned(v[0] + v[1] + v[2] + v[3] + v[4] + v[5] + v[6] - 7*v[7] + averageDrifts*drift)
		sample[regressorCount], sample[regressorCount+1] = convertSigned(v[8]-v[7]-drift), 0
	}
	if len(samples) < minFitSamples/4 {
		return false
	}
	kernels.sumProducts(&e.equations, samples)
	sums, sampleCount := e.equations[regressorConstant], float64(len(samples))
	coefficients, squaredError := e.equations.solveCoefficients()
	// A fit to noise removes about regressorCount/sampleCount of the squared error.
	if squaredError > fixedSquaredError*(0.95-2*regressorCount/sampleCount) {
		return false
	}

	// The constant is computed last, so that it absorbs the origins, the
	// rounding of the other coefficients, and the rounding of the prediction.
	const one = 1 << coefficientFractionBits
	deltaOrigin := convertSigned(drift)
	origins := [regressorCount]float64{
		regressorDelta1: deltaOrigin, regressorDelta2: deltaOrigin, regressorDelta3: deltaOrigin,
		regressorAverage: -averageDrifts * deltaOrigin,
		regressorLevel:   convertSigned(levelOrigin - fixed.first),
	}
	model := &e.model
	constant := (sums[regressorCount]/sampleCount + deltaOrigin + 0.5) * one
	for regressor := regressorLevel; regressor < regressorCount; regressor++ {
		model[regressor] = int64(math.Round(coefficients[regressor] * one))
		constant -= float64(model[regressor]) * (sums[regressor]/sampleCount + origins[regressor])
	}
	model[regressorConstant] = int64(constant)
	return true
}

func convertSigned(value uint64) float64 { return float64(int64(value)) }

// solveCoefficients destroys n by Gaussian elimination. It returns the least-squares
// coefficients and their squared error.
func (n *normalEquations) solveCoefficients() (coefficients [regressorCount]float64, squaredError float64) {
	for pivot := range regressorCount {
		n[pivot][pivot] += n[pivot][pivot]*1e-9 + 1e-3 // Ridge term: keeps the pivots of collinear regressors positive.
	}
	for pivot := range regressorCount {
		for row := pivot + 1; row <= regressorCount; row++ {
			factor := n[pivot][row] / n[pivot][pivot]
			for column := row; column <= regressorCount; column++ {
				n[row][column] -= factor * n[pivot][column]
			}
		}
	}
	for row := regressorCount - 1; row >= 0; row-- {
		sum := n[row][regressorCount]
		for column := row + 1; column < regressorCount; column++ {
			sum -= n[row][column] * coefficients[column]
		}
		coefficients[row] = sum / n[row][row]
	}
	return coefficients, n[regressorCount][regressorCount]
}
