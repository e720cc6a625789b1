//go:build !amd64 || purego || race

package publish

import "sync/atomic"

// Uint32 stores value after all earlier stores.
func Uint32(target *atomic.Uint32, value uint32) { target.Store(value) }

// Uint64 stores value after all earlier stores.
func Uint64(target *atomic.Uint64, value uint64) { target.Store(value) }
