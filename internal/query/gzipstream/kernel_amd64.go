//go:build !purego

package gzipstream

import "golang.org/x/sys/cpu"

var (
	hasKernel     = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2
	hasWideKernel = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ
)

// encodeText is bitWriter.writeText. Beyond paddingBytes, which text needs too, writer must have room for twice the text.
//
//go:noescape
func encodeText(writer *bitWriter, tables *codeTables, text []byte, hints []Hint)

// foldText sets residue to bytes that take a CRC register from zero to where text takes it from state. text has two or more steps of foldBytes.
//
//go:noescape
func foldText(residue *[foldBytes]byte, state uint32, text []byte, factors *[2]uint64)
