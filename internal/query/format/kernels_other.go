//go:build !amd64 || purego

package format

import "github.com/juniper-grid/sensorlog/internal/row"

var hasKernels = false

func printShortNumbers(*byte, *uint32, *row.Kind, *uint64, int) {
	panic("printShortNumbers requires hasKernels")
}

func joinSeries(*byte, *latestBlock) int { panic("joinSeries requires hasKernels") }
