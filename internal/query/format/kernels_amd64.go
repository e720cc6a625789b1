//go:build !purego

package format

import (
	"golang.org/x/sys/cpu"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var (
	hasKernels     = cpu.X86.HasAVX2 && cpu.X86.HasBMI2
	hasWideKernels = hasKernels && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VPOPCNTDQ
)

// The kinds, for the assembly kernels.
//
//nolint:unused // They reach the kernels through go_asm.h.
const (
	kindInt     = row.KindInt
	kindUint    = row.KindUint
	kindBool    = row.KindBool
	kindFloat32 = row.KindFloat32
	kindFloat64 = row.KindFloat64
)

// printShortNumbers writes the text of each of count values to a word of texts, and its length to lengths. The length is 0 unless the
// value is an integer or a decimal whose text fits. count must be at least laneCount.
//
//go:noescape
func printShortNumbers(texts *byte, lengths *uint32, kinds *row.Kind, bits *uint64, count int)

// printNumbers writes 1 to blockValues values to slots of dst.text, which must have room for blockValues. It gives the
// length 0 to those that are neither booleans, zero, nor numbers from 1e-6 to 2^52, and reports whether there are any.
//
//go:noescape
func printNumbers(dst *valueTexts, kinds *row.Kind, bits *uint64, count int, powersOfTen *float64) (hasRest bool)

// printLongIntegers is printNumbers for positive integers of 19 digits.
//
//go:noescape
func printLongIntegers(dst *valueTexts, integers *int64, count int) (hasRest bool)

// joinSeries writes the pieces of count series, and returns their size and that of their names. It returns zeros if a
// name needs escaping or has 128 bytes or more. It reads and writes up to piecePaddingBytes past each piece.
//
//go:noescape
func joinSeries(dst *byte, printer *SeriesPrinter, names *byte, count int) (textBytes, nameBytes int)
