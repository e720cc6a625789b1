//go:build !amd64 || purego

package format

import "github.com/juniper-grid/sensorlog/internal/storage/row"

var hasKernels, hasWideKernels bool

func printShortNumbers(*byte, *uint32, *row.Kind, *uint64, int) {
	panic("printShortNumbers requires hasKernels")
}

func printNumbers(*valueTexts, *row.Kind, *uint64, int, *float64) bool {
	panic("printNumbers requires hasWideKernels")
}

func printLongIntegers(*valueTexts, *int64, int) bool {
	panic("printLongIntegers requires hasWideKernels")
}

func joinSeries(*byte, *SeriesPrinter, *byte, int) (int, int) {
	panic("joinSeries requires hasKernels")
}
