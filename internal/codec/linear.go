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
	regressorAverage // An exponential moving average minus the previous value.
	regressorCount
)

const (
	coefficientFractionBits = 12
	averageFractionBits     = 3
	averageDecayShift       = 3 // Each value has the weight 1/8 in the average.
	// minLinearCount is the number of values below which fitting does not repay the coefficients.
	minLinearCount = 256
	// A fit uses windows of consecutive values, each after a warm-up of the average.
	fitWindowLength = 48
	fitWarmupLength = 16
	maxFitWindows   = 6
)

// linearModel predicts the next delta as the sum of coefficient times regressor,
// in fixed-point arithmetic.
type linearModel [regressorCount]int64

// linearState holds the regressors that depend on earlier deltas.
type linearState struct{ delta1, delta2, delta3, average int64 }

func (s linearState) addDelta(delta int64) linearState {
	gap := s.average - delta<<averageFractionBits
	return linearState{delta, s.delta1, s.delta2, gap - gap>>averageDecayShift}
}

func (m *linearModel) predictDelta(level int64, s linearState) int64 {
	return (m[regressorConstant] + m[regressorDelta2]*s.delta2 + m[regressorDelta3]*s.delta3 +
		m[regressorLevel]*level + m[regressorDelta1]*s.delta1 + m[regressorAverage]*s.average) >> coefficientFractionBits
}

// subtractPredictions sets residuals to the signed residuals of values[1:].
func (m *linearModel) subtractPredictions(residuals, values []uint64) {
	var state linearState
	var level int64
	for index := range residuals {
		delta := int64(values[index+1] - values[index])
		residuals[index] = uint64(delta - m.predictDelta(level, state))
		state, level = state.addDelta(delta), level+delta
	}
}

// addPredictions replaces the signed residuals with the values that follow first.
func (m *linearModel) addPredictions(residuals []uint64, first uint64) {
	var state linearState
	var level int64
	for index, residual := range residuals {
		delta := int64(residual) + m.predictDelta(level, state)
		state, level = state.addDelta(delta), level+delta
		residuals[index] = first + uint64(level)
	}
}

// normalEquations is the upper triangle of the sums of products of the
// regressors and, in the last row and column, the delta to predict.
type normalEquations [regressorCount + 1][regressorCount + 1]float64

// fitLinearModel fits a model to a sample of values by least squares, and reports
// whether it is clearly better there than the fixed prediction. It skips
// outliers: values whose residual under that prediction exceeds outlierBits.
func fitLinearModel(values []uint64, fixed prediction, outlierBits int) (linearModel, bool) {
	var sums normalEquations
	var fixedSquaredError float64
	// Regressors are centered, so that a large offset does not cancel their variance.
	levelOrigin, deltaOrigin := values[len(values)/2], int64(0)
	if fixed.predictor == predictDrift {
		deltaOrigin = int64(fixed.offset)
	}
	windowCount := min(2+len(values)/1024, maxFitWindows)
	for window := range windowCount {
		start := 1 + window*(len(values)-1-fitWarmupLength-fitWindowLength)/(windowCount-1)
		var state linearState
		firstSample := start + fitWarmupLength
		for index := start; index < start+fitWarmupLength+fitWindowLength; index++ {
			delta := int64(values[index]-values[index-1]) - deltaOrigin
			residual := uint64(delta)
			if fixed.predictor == predictCenter {
				residual = values[index] - fixed.offset
			}
			if measureResidual(residual) > outlierBits {
				state, firstSample = linearState{}, index+fitWarmupLength/2
				continue
			}
			if index >= firstSample {
				fixedSquaredError += float64(int64(residual)) * float64(int64(residual))
				sums.addSample(int64(values[index-1]-levelOrigin), state, delta)
			}
			state = state.addDelta(delta)
		}
	}
	sampleCount := sums[regressorConstant][regressorConstant]
	if sampleCount < fitWindowLength {
		return linearModel{}, false
	}
	means := sums[regressorConstant]
	coefficients, squaredError := sums.solveCoefficients()
	// A fit to noise removes about regressorCount/sampleCount of the squared error.
	if squaredError > fixedSquaredError*(0.95-2*regressorCount/sampleCount) {
		return linearModel{}, false
	}

	// The constant is computed last, so that it absorbs the origins, the
	// rounding of the other coefficients, and the rounding of the prediction.
	const one = 1 << coefficientFractionBits
	origin := float64(deltaOrigin)
	origins := [regressorCount]float64{
		regressorLevel:  float64(int64(levelOrigin - values[0])),
		regressorDelta1: origin, regressorDelta2: origin, regressorDelta3: origin,
		regressorAverage: -origin * (1<<averageDecayShift - 1) * (1 << averageFractionBits),
	}
	var model linearModel
	constant := (means[regressorCount]/sampleCount + origin + 0.5) * one
	for regressor := regressorLevel; regressor < regressorCount; regressor++ {
		model[regressor] = int64(math.Round(coefficients[regressor] * one))
		constant -= float64(model[regressor]) * (means[regressor]/sampleCount + origins[regressor])
	}
	model[regressorConstant] = int64(constant)
	return model, true
}

func (n *normalEquations) addSample(level int64, state linearState, delta int64) {
	sample := [regressorCount + 1]float64{
		1, float64(level), float64(state.delta1), float64(state.delta2), float64(state.delta3),
		float64(state.average), float64(delta),
	}
	for row, factor := range &sample {
		for column := row; column < len(sample); column++ {
			n[row][column] += factor * sample[column]
		}
	}
}

// solveCoefficients destroys n by Gaussian elimination. It returns the least-squares
// coefficients and their squared error. A collinear regressor gets the coefficient 0.
func (n *normalEquations) solveCoefficients() (coefficients [regressorCount]float64, squaredError float64) {
	for pivot := range regressorCount {
		n[pivot][pivot] += n[pivot][pivot]*1e-9 + 1e-3 // Ridge term: keeps the pivot positive.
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
