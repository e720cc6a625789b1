//go:build !purego

package columnar

import (
	"math/bits"

	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var (
	hasLaneKernel = true
	hasAVX2       = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasPOPCNT
	// Processors older than VBMI2 lower their clock for AVX-512.
	hasCellKernels = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2
)

// scatterLanes is the loop of matrix.addRows. Each value's offset waits for the previous tag, so it takes turns
// between the rows of several lanes. data extends PaddingBytes past each row.
//
//go:noescape
func scatterLanes(m *matrix, data *byte, lanes *[laneCount]lane) bool

// tagSizes holds the size of each tag with its payload.
var tagSizes = func() (sizes [256]uint64) { //nolint:unused // Used by the assembly kernel.
	for tag, layout := range tagLayouts {
		sizes[tag] = uint64(1 + bits.Len64(layout.mask)/8)
	}
	return sizes
}()

// decodeCells is decodeCellsPortable for processors with hasCellKernels. Both arrays have compressPaddingCells spare
// capacity, because the next load would wait for a masked store.
//
//go:noescape
func decodeCells(kinds []row.Kind, bits []uint64)

// decodeCellsAVX2 is decodeCellsPortable for a multiple of 4 cells.
//
//go:noescape
func decodeCellsAVX2(kinds []row.Kind, bits []uint64)

// compressPresent is compressPresentPortable for processors with hasCellKernels.
//
//go:noescape
func compressPresent(outputKinds []row.Kind, outputBits, rows []uint64, kinds []row.Kind, bits []uint64) (count int)

// compressPresentAVX2 is compressPresentPortable for processors with hasAVX2.
//
//go:noescape
func compressPresentAVX2(outputKinds []row.Kind, outputBits, rows []uint64, kinds []row.Kind, bits []uint64) (count int)

// depositCells is interleaver.depositValues for processors with hasCellKernels.
//
//go:noescape
func depositCells(v *interleaver, rows []rowWord, kinds []row.Kind, values []uint64)

// byteSelections holds, for each mask of eight bytes, the indexes of the selected ones. wordSelections holds the indexes
// of the selected doublewords for each mask of four quadwords.
var byteSelections, wordSelections = func() (bytes [256][8]byte, words [16][8]uint32) { //nolint:unused // Used by the assembly kernel.
	for mask := range bytes {
		for ordinal, rest := 0, uint8(mask); rest != 0; ordinal, rest = ordinal+1, rest&(rest-1) {
			index := bits.TrailingZeros8(rest)
			bytes[mask][ordinal] = byte(index)
			if mask < len(words) {
				words[mask][2*ordinal] = uint32(2 * index)
				words[mask][2*ordinal+1] = uint32(2*index + 1)
			}
		}
	}
	return bytes, words
}()
