//go:build !purego

package store

import "unsafe"

// prefetch starts to load length bytes from address into the processor's cache. It does not wait and cannot fault.
//
//go:noescape
func prefetch(address unsafe.Pointer, length int)

// prefetchRows starts to load five evenly spaced bytes of each of the first count numbered rows.
//
//go:noescape
func prefetchRows(rows []*byte, count int)
