//go:build !purego

package format

import (
	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// Processors older than VBMI2 lower their clock for AVX-512.
var hasKernels = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2

// printShortNumbers writes the text of each of count values to a word of texts, and its length to lengths. The length is 0 unless the
// value is an integer or a decimal whose text fits. It writes up to seven further elements.
//
//go:noescape
func printShortNumbers(texts *byte, lengths *uint32, kinds *row.Kind, bits *uint64, count int)

// joinSeries is latestBlock.appendSeries. It returns the number of bytes written, and reads and writes up to copyBlockBytes past each piece.
//
//go:noescape
func joinSeries(dst *byte, block *latestBlock) int
