//go:build !amd64 || purego || race

package store

import "sync/atomic"

// storeRelease publishes value after all earlier stores.
func storeRelease(target *atomic.Uint32, value uint32) { target.Store(value) }
