//go:build !amd64 || purego

package gzipstream

var hasKernel, hasWideKernel bool

func encodeText(*bitWriter, *codeTables, []byte, []Hint) { panic("encodeText requires hasKernel") }

func foldText(*[foldBytes]byte, uint32, []byte, *[2]uint64) { panic("foldText requires hasWideKernel") }
