// Package prefetch starts loads into the processor's cache, so that their latencies overlap.
package prefetch

import "unsafe"

// Slice is Bytes for the memory of data.
func Slice(data []byte) { Bytes(unsafe.Pointer(unsafe.SliceData(data)), len(data)) }
