//go:build !purego

package rollup

import (
	"math"

	"golang.org/x/sys/cpu"
)

// AVX-512 would gain little more: see journal/column-at-a-time.md.
var hasVectorKernels = cpu.X86.HasAVX2 && cpu.X86.HasFMA

// sumIntervalsAVX2 is sumIntervals for whole vectors of intervals. It stops before the first that has any reason to stop.
//
//go:noescape
func sumIntervalsAVX2(sums *intervalSums, timestamps []int64, floats []float64, limit, maxGap int64) (count int)

// sumDirectionsAVX2 takes whole vectors. It reports false if an angle is too large for its reduction, or NaN.
//
//go:noescape
func sumDirectionsAVX2(degrees []float64) (sineSum, cosineSum float64, isExact bool)

// angleConstants reduce an angle to a quadrant and x within [-π/4, π/4]. Each fills a vector.
type angleConstants struct { //nolint:unused // Used by the assembly kernel.
	maxDegrees, inverseQuadrant, quadrant, radiansPerDegree, roundingOffset [vectorLanes]float64
	// The Taylor coefficients of sin(x)/x and cos(x) in x², highest first. The next terms are below 1e-17.
	sine, cosine [9][vectorLanes]float64
}

var angles = func() angleConstants { //nolint:unused // Used by the assembly kernel.
	fill := func(value float64) [vectorLanes]float64 { return [...]float64{value, value, value, value} }
	constants := angleConstants{
		maxDegrees: fill(1 << 40), inverseQuadrant: fill(1.0 / 90), quadrant: fill(90), radiansPerDegree: fill(math.Pi / 180),
		roundingOffset: fill(3 << 51),
	}
	signedFactorial := 1.0
	for degree := range len(constants.sine) {
		index := len(constants.sine) - 1 - degree
		constants.cosine[index] = fill(1 / signedFactorial)
		signedFactorial *= float64(2*degree + 1)
		constants.sine[index] = fill(1 / signedFactorial)
		signedFactorial *= -float64(2*degree + 2)
	}
	return constants
}()
