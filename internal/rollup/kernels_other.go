//go:build !amd64 || purego

package rollup

var hasVectorKernels = false

func sumIntervalsAVX512(*intervalSums, []int64, []float64, int64, int64) int {
	panic("sumIntervalsAVX512 requires hasVectorKernels")
}

func sumDirectionsAVX512([]float64) (float64, float64, bool) {
	panic("sumDirectionsAVX512 requires hasVectorKernels")
}
