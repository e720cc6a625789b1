package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func setUserTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// The two functions below use raw system calls, which is safe because the socket
// never blocks. An ordinary call wakes the runtime's monitor thread on a mostly
// idle node, which doubles the CPU time per frame: journal/transport.md.

// writeNonblocking returns the number of bytes written, which is 0 on an error.
func writeNonblocking(descriptor uintptr, buffers *[2][]byte) int {
	var vectors [len(buffers)]unix.Iovec
	for index, buffer := range buffers {
		vectors[index].Base = unsafe.SliceData(buffer)
		vectors[index].SetLen(len(buffer))
	}
	count, _, errno := unix.RawSyscall(unix.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vectors)), uintptr(len(vectors)))
	if errno != 0 {
		return 0
	}
	return int(count)
}

func readNonblocking(descriptor uintptr, dst []byte) (int, error) {
	count, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(dst))), uintptr(len(dst)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
