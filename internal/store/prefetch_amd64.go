//go:build !purego

package store

import "unsafe"

// prefetch starts to load length bytes from address into the processor's cache. It does not wait and cannot fault.
//
//go:noescape
func prefetch(address unsafe.Pointer, length int)
