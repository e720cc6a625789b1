//go:build !purego

package store

import (
	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// The kernel needs only AVX-512F, but processors older than VBMI2 lower their clock for it.
var hasLaneKernel = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VBMI2

// scatterLanes decodes the leading numbers of laneCount rows side by side. It stores value i of row j in the
// cell i*stride + j, and advances offsets. It stops after maxCount values, or before any row's end, string or
// jump, and returns the number of values per row. data extends rowPaddingBytes past each of ends.
//
//go:noescape
func scatterLanes(data *byte, offsets, ends *[laneCount]int, kinds *row.Kind, bits *uint64, stride, maxCount int) (count int)

// compressPresent is compressPresentPortable for processors with hasLaneKernel.
//
//go:noescape
func compressPresent(outputKinds []row.Kind, outputBits []uint64, positions []uint16, kinds []row.Kind, bits []uint64, rowPositions []uint16)
