package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks the kernel to back the next sizeBytes of heap with huge
// pages, which the Go runtime does not do by itself. It allocates that range without
// touching it, marks it, and frees it for the heap to reuse. journal/huge-pages.md has the gain.
func adviseHugePages(sizeBytes int64) {
	// The advice fails only on a kernel without transparent huge pages.
	_ = unix.Madvise(make([]byte, sizeBytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
