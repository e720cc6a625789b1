//go:build !purego

package rollup

import (
	"math"

	"golang.org/x/sys/cpu"
)

// Processors older than VBMI2 lower their clock for AVX-512.
var hasVectorKernels = cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2

//go:noescape
func sumIntervalsAVX512(sums *intervalSums, timestamps []int64, floats []float64, limit, maxGap int64) (count int)

// sumDirectionsAVX512 reports false if an angle is too large for its reduction, or NaN.
//
//go:noescape
func sumDirectionsAVX512(degrees []float64) (sineSum, cosineSum float64, isExact bool)

// angleConstants reduce an angle to a quadrant and x within [-π/4, π/4].
type angleConstants struct { //nolint:unused // Used by the assembly kernel.
	maxDegrees, inverseQuadrant, quadrant, radiansPerDegree float64
	// The Taylor coefficients of sin(x)/x and cos(x) in x², highest first. The next terms are below 1e-17.
	sine, cosine [9]float64
}

var angles = func() angleConstants { //nolint:unused // Used by the assembly kernel.
	constants := angleConstants{maxDegrees: 1 << 40, inverseQuadrant: 1.0 / 90, quadrant: 90, radiansPerDegree: math.Pi / 180}
	signedFactorial := 1.0
	for degree := range len(constants.sine) {
		index := len(constants.sine) - 1 - degree
		constants.cosine[index] = 1 / signedFactorial
		signedFactorial *= float64(2*degree + 1)
		constants.sine[index] = 1 / signedFactorial
		signedFactorial *= -float64(2*degree + 2)
	}
	return constants
}()
