//go:build !purego && !race

package store

import (
	"sync/atomic"
	"unsafe"
)

// storeRelease publishes value after all earlier stores. On amd64 every store does that. Store would also wait
// for the earlier ones to leave the processor, which takes a cache miss per row.
func storeRelease(target *atomic.Uint32, value uint32) { *(*uint32)(unsafe.Pointer(target)) = value }
