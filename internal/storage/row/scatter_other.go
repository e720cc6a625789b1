//go:build !amd64 || purego

package row

var hasScatterKernel = false

func scatterNumbers(Row, *int64, *Kind, *uint64, int) (bool, bool) {
	panic("scatterNumbers requires hasScatterKernel")
}
