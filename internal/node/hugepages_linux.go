package node

import (
	"bytes"
	"os"
	"reflect"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

// adviseHugePages asks the kernel to back the next sizeBytes of heap with huge
// pages, which the Go runtime does not do by itself. It allocates that range without
// touching it, marks it, and frees it for the heap to reuse. journal/huge-pages.md has the gain.
// It returns a function that runs prefaultHeap on the range.
func adviseHugePages(sizeBytes int64) (prefault func()) {
	start := adviseNewRange(sizeBytes)
	debug.FreeOSMemory()
	return func() { prefaultHeap(start, uintptr(sizeBytes)) }
}

// adviseNewRange returns the address of the range, which keeps nothing alive.
func adviseNewRange(sizeBytes int64) uintptr {
	heap := allocateUntouched(sizeBytes)
	// The advice fails only on a kernel without transparent huge pages.
	_ = unix.Madvise(heap, unix.MADV_HUGEPAGE)
	return uintptr(unsafe.Pointer(&heap[0]))
}

// collapseProgram asks the kernel to map the executable's code and constants with huge pages of the page cache. A request runs
// code from all over the program once, so with small pages it keeps missing the TLB. journal/huge-pages.md has the gain.
// It takes about 0.1 s, and does nothing where the kernel or the file system cannot do that.
func collapseProgram() {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || bytes.Contains(setting, []byte("[never]")) { // MADV_COLLAPSE ignores the setting.
		return
	}
	for _, mapping := range listReadOnlyProgramMappings() {
		// After the first advice, the kernel may collapse the pages later if the second fails.
		for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, advice)
		}
	}
}

// listReadOnlyProgramMappings returns nil if /proc cannot be read.
func listReadOnlyProgramMappings() []*procfs.ProcMap {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, err := process.ProcMaps()
	codeAddress := reflect.ValueOf(prefaultHeap).Pointer()
	index := slices.IndexFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.StartAddr <= codeAddress && codeAddress < mapping.EndAddr
	})
	if err != nil || index < 0 {
		return nil
	}
	code := mappings[index]
	return slices.DeleteFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.Dev != code.Dev || mapping.Inode != code.Inode || mapping.Perms.Write
	})
}

const (
	prefaultInterval = 50 * time.Millisecond
	// After idlePollCount polls with little growth, an idle node polls at idlePrefaultInterval to save wake-ups.
	idlePollCount        = 40
	idlePrefaultInterval = 10 * prefaultInterval
	// prefaultStepBytes bounds one system call, which blocks changes to the address space.
	prefaultStepBytes = 2 << 20
	// The prefaulted range leads the heap by its growth in prefaultLeadIntervals, up to maxPrefaultLeadBytes.
	prefaultLeadIntervals = 8
	maxPrefaultLeadBytes  = 128 << 20
	// A lead that the heap never reaches is wasted time, and a node with few cores has none to spare for it in an overload.
	maxPrefaultLeadBytesPerCore = 16 << 20
)

// prefaultHeap populates the page tables ahead of a growing heap, until the end of the range. On a virtual machine
// a first touch costs milliseconds per MiB, and most would happen under the replicas' lock (journal/series-creation.md).
// The runtime allocates from the lowest free address, so the heap's size locates its end. A wrong estimate
// changes no content.
func prefaultHeap(start, sizeBytes uintptr) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	readHeapBytes := func() (total uintptr) {
		metrics.Read(samples)
		for _, sample := range samples {
			total += uintptr(sample.Value.Uint64())
		}
		return total
	}
	maxLeadBytes := min(maxPrefaultLeadBytes, uintptr(admission.CountCores())*maxPrefaultLeadBytesPerCore, sizeBytes/32)
	unchangedCount := 0
	for peakBytes, offset := readHeapBytes(), uintptr(0); offset+prefaultStepBytes <= sizeBytes; {
		unchangedCount++
		if unchangedCount <= idlePollCount {
			time.Sleep(prefaultInterval)
		} else {
			time.Sleep(idlePrefaultInterval)
		}
		heapBytes := readHeapBytes()
		if heapBytes <= peakBytes {
			continue
		}
		if heapBytes-peakBytes >= prefaultStepBytes/4 {
			unchangedCount = 0
		}
		end := min(heapBytes+min(prefaultLeadIntervals*(heapBytes-peakBytes), maxLeadBytes), sizeBytes)
		for peakBytes, offset = heapBytes, max(offset, heapBytes&^(prefaultStepBytes-1)); offset+prefaultStepBytes <= end; offset += prefaultStepBytes {
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start+offset, prefaultStepBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
				return // The kernel is older than 5.14, or memory is short.
			}
		}
	}
}
