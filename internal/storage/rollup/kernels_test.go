package rollup

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/guardtest"
)

func runWithPortableKernels(run func()) {
	defer func(isSupported bool) { hasVectorKernels = isSupported }(hasVectorKernels)
	hasVectorKernels = false
	run()
}

func isClose(actual, expected, tolerance float64) bool {
	return actual == expected || math.Abs(actual-expected) <= tolerance || math.IsNaN(actual) && math.IsNaN(expected)
}

func TestKernelsAgreeWithPortableLoops(t *testing.T) {
	const maxCount = 50
	guardedTimestamps, guardedFloats := guardtest.Allocate[int64](t, maxCount, 0), guardtest.Allocate[float64](t, maxCount, 0)
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		start := maxCount - 1 - random.IntN(maxCount)
		timestamps, floats := guardedTimestamps[start:], guardedFloats[start:]
		timestamp := random.Int64N(1e4) - 5e3
		for i := range timestamps {
			timestamp += 1 + random.Int64N(100)
			timestamps[i] = timestamp
			floats[i] = []float64{random.Float64()*2000 - 1000, float64(45 * (random.IntN(33) - 16))}[random.IntN(2)]
			if random.IntN(100) == 0 {
				floats[i] = []float64{math.NaN(), math.Inf(1), math.Inf(-1), 1e12 + 0.5, -1e18, math.Copysign(0, -1)}[random.IntN(6)]
			}
		}
		limit := timestamps[0] + random.Int64N(4000)
		maxGap := 95 + random.Int64N(10)
		var actual, expected intervalSums
		actualCount := sumIntervals(&actual, timestamps, floats, limit, maxGap)
		actualSine, actualCosine := sumDirections(floats)
		runWithPortableKernels(func() {
			expectedCount := sumIntervals(&expected, timestamps, floats, limit, maxGap)
			if actualCount != expectedCount || actual.longestGap != expected.longestGap ||
				!isClose(actual.leading, expected.leading, 1e-8+1e-13*math.Abs(expected.leading)) ||
				!isClose(actual.trailing, expected.trailing, 1e-8+1e-13*math.Abs(expected.trailing)) {
				t.Fatalf("seed %d: sums of %d readings = %+v, expected %+v of %d", seed, actualCount, actual, expected, expectedCount)
			}
			tolerance := 1e-15 * float64(len(floats))
			if sine, cosine := sumDirections(floats); !isClose(actualSine, sine, tolerance) || !isClose(actualCosine, cosine, tolerance) {
				t.Fatalf("seed %d: sums of directions = %v, %v, expected %v, %v", seed, actualSine, actualCosine, sine, cosine)
			}
		})
	}
}
