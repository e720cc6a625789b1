package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setUserTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// countUntransmittedBytes omits the bytes in flight, which a distant peer has on a fast network too.
func countUntransmittedBytes(descriptor int) int {
	count, _ := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQNSD) // It is zero after an error.
	return int(count)
}
