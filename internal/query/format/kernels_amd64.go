//go:build !purego

package format

import (
	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/row"
)

var hasKernels = cpu.X86.HasAVX2

// printShortNumbers writes the text of each of count values to a word of texts, and its length to lengths. The length is 0 unless the
// value is an integer or a decimal whose text fits. count must be at least laneCount.
//
//go:noescape
func printShortNumbers(texts *byte, lengths *uint32, kinds *row.Kind, bits *uint64, count int)

// joinSeries is latestBlock.appendSeries. It returns the number of bytes written, and reads and writes up to copyBlockBytes past each piece.
//
//go:noescape
func joinSeries(dst *byte, block *latestBlock) int
