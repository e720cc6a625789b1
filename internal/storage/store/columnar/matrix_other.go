//go:build !amd64 || purego

package columnar

import "github.com/juniper-grid/sensorlog/internal/storage/row"

var hasLaneKernel, hasCellKernels, hasAVX2 = false, false, false

func scatterLanes(*matrix, *byte, *[laneCount]lane) bool {
	panic("scatterLanes requires hasLaneKernel")
}

func compressPresent([]row.Kind, []uint64, []uint64, []row.Kind, []uint64) int {
	panic("compressPresent requires hasCellKernels")
}

func decodeCells([]row.Kind, []uint64) { panic("decodeCells requires hasCellKernels") }

func decodeCellsAVX2([]row.Kind, []uint64) { panic("decodeCellsAVX2 requires hasAVX2") }

func compressPresentAVX2([]row.Kind, []uint64, []uint64, []row.Kind, []uint64) int {
	panic("compressPresentAVX2 requires hasAVX2")
}

func depositCells(*interleaver, []rowWord, []row.Kind, []uint64) {
	panic("depositCells requires hasCellKernels")
}
