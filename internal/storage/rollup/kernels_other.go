//go:build !amd64 || purego

package rollup

var hasVectorKernels = false

func sumIntervalsAVX2(*intervalSums, []int64, []float64, int64, int64) int {
	panic("sumIntervalsAVX2 requires hasVectorKernels")
}

func sumDirectionsAVX2([]float64) (float64, float64, bool) {
	panic("sumDirectionsAVX2 requires hasVectorKernels")
}
