//go:build !linux

package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// setUserTimeout does nothing, because TCP_USER_TIMEOUT is specific to Linux.
// Recovery from a partition then waits for the kernel's next retransmission.
func setUserTimeout(int, time.Duration) error { return nil }

// writeNonblocking returns the number of bytes written, which is 0 on an error.
func writeNonblocking(descriptor uintptr, buffers *[2][]byte) int {
	count, _ := unix.Writev(int(descriptor), buffers[:])
	return max(0, count)
}

func readNonblocking(descriptor uintptr, dst []byte) (int, error) {
	return unix.Read(int(descriptor), dst)
}
