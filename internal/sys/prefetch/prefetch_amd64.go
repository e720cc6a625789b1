//go:build !purego

package prefetch

import "unsafe"

// Bytes starts to load length bytes from address. It does not wait and cannot fault.
//
//go:noescape
func Bytes(address unsafe.Pointer, length int)
