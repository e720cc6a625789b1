package zerocopy

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// regionPageCount bounds the pages of all pools of a process.
	regionPageCount = 512
	// retryDelay is the time for which no page is requested after the kernel has had no huge page.
	retryDelay = 10 * time.Second
)

// addressRegion is the range of addresses that holds all pages. An unused page has no memory.
type addressRegion struct {
	start     uintptr
	freePages chan []byte
	senders   [regionPageCount]pageSenders

	mutex     sync.Mutex
	retryTime time.Time
}

// region is nil until the first request for a page, and if the process cannot splice.
var region atomic.Pointer[addressRegion]

var reserveRegion = sync.OnceFunc(func() {
	if !canSplice() {
		return
	}
	reserved, err := unix.Mmap(-1, 0, (regionPageCount+1)*PageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return
	}
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE) // mapPage detects a kernel without huge pages.
	aligned := reserved[-findAddress(reserved)%PageBytes:]
	created := &addressRegion{start: findAddress(aligned), freePages: make(chan []byte, regionPageCount)}
	for index := range regionPageCount {
		created.freePages <- aligned[index*PageBytes:][:PageBytes:PageBytes]
	}
	region.Store(created)
})

func findAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// Contains reports whether data is a non-empty part of a Buffer.
func Contains(data []byte) bool {
	r := region.Load()
	return r != nil && len(data) > 0 && findAddress(data)-r.start < regionPageCount*PageBytes
}

// CountResidentBytes returns the memory of all pools of the process.
func CountResidentBytes() int64 {
	if r := region.Load(); r != nil {
		return int64(regionPageCount-len(r.freePages)) * PageBytes
	}
	return 0
}

// mapPage returns a new huge page, or nil.
func mapPage() (data []byte) {
	reserveRegion()
	r := region.Load()
	if r == nil || r.isBackingOff() {
		return nil
	}
	select {
	case data = <-r.freePages:
	default:
		return nil
	}
	if touchHugePage(data) {
		return data
	}
	r.mutex.Lock()
	r.retryTime = time.Now().Add(retryDelay)
	r.mutex.Unlock()
	// A new mapping also drops the page table of the small page, which would prevent a huge one at this address.
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&data[0]), PageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE|unix.MAP_FIXED)
	if err == nil {
		_ = unix.Madvise(data, unix.MADV_HUGEPAGE)
		r.freePages <- data
	}
	return nil
}

func (r *addressRegion) isBackingOff() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Now().Before(r.retryTime)
}

// touchHugePage writes to the start of data, and reports whether that has also mapped its end.
func touchHugePage(data []byte) bool {
	data[0] = 0
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, findAddress(data[PageBytes-os.Getpagesize():]), 1, uintptr(unsafe.Pointer(&residency)))
	return errno == 0 && residency&1 != 0
}

// unmapPage makes the next access to data get new memory. If that fails, as it does for locked memory, the address is never used again.
func unmapPage(data []byte) {
	if unix.Madvise(data, unix.MADV_DONTNEED) == nil {
		region.Load().freePages <- data
	}
}
