//go:build !amd64 || purego

package row

var hasScatterKernel = false

func scatterNumbers(Row, *uint32, *int64, *Kind, *uint64, int) (bool, bool) {
	panic("scatterNumbers requires hasScatterKernel")
}
