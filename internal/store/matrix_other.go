//go:build !amd64 || purego

package store

import "github.com/juniper-grid/sensorlog/internal/row"

var hasLaneKernel = false

func scatterLanes(_ *byte, _, _ *[laneCount]int, _ *row.Kind, _ *uint64, _, _ int) int { return 0 }

func compressPresent([]row.Kind, []uint64, []uint16, []row.Kind, []uint64, []uint16) {
	panic("compressPresent requires hasLaneKernel")
}
