// Package guardtest allocates memory that ends at an inaccessible page, so that a test of an assembly kernel faults on an overrun.
package guardtest

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Allocate returns length zero elements with a further capacity of exactly padding. They are valid until the test ends.
// T must contain no pointers.
func Allocate[T any](t testing.TB, length, padding int) []T {
	t.Helper()
	var element T
	sizeBytes, pageBytes := (length+padding)*int(unsafe.Sizeof(element)), os.Getpagesize()
	end := (sizeBytes/pageBytes + 1) * pageBytes
	memory, err := unix.Mmap(-1, 0, end+pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		t.Cleanup(func() { _ = unix.Munmap(memory) })
		err = unix.Mprotect(memory[end:], unix.PROT_NONE)
	}
	if err != nil {
		t.Fatal(err)
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[end-sizeBytes])), length+padding)[:length]
}

// Clone is Allocate for a copy of elements.
func Clone[T any](t testing.TB, elements []T, padding int) []T {
	t.Helper()
	return append(Allocate[T](t, 0, len(elements)+padding), elements...)
}
