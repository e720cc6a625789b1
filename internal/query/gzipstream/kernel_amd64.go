//go:build !purego

package gzipstream

import "golang.org/x/sys/cpu"

var hasKernel = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// encodeText is bitWriter.writeText. Beyond paddingBytes, which text needs too, writer must have room for twice the text.
//
//go:noescape
func encodeText(writer *bitWriter, tables *codeTables, text []byte, hints []hint)
