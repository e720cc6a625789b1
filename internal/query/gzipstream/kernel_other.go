//go:build !amd64 || purego

package gzipstream

var hasKernel = false

func encodeText(*bitWriter, *codeTables, []byte, []hint) { panic("encodeText requires hasKernel") }
