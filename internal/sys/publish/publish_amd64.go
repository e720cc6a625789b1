//go:build !purego && !race

package publish

import (
	"sync/atomic"
	"unsafe"
)

// Uint32 stores value after all earlier stores.
func Uint32(target *atomic.Uint32, value uint32) { *(*uint32)(unsafe.Pointer(target)) = value }

// Uint64 stores value after all earlier stores.
func Uint64(target *atomic.Uint64, value uint64) { *(*uint64)(unsafe.Pointer(target)) = value }
