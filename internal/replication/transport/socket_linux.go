package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setUserTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// measureBacklog returns the bytes that a socket has not transmitted, and by how much its recent round trips exceed the shortest.
// It ignores the bytes in flight, which a distant peer has on an idle network too.
func measureBacklog(descriptor int) (unsentBytes int, queueDelay time.Duration) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return int(info.Notsent_bytes), (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond
}

// readLeastRoundTrip returns the shortest recent round trip of a socket, which no load on either machine lengthens.
func readLeastRoundTrip(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}

func readSendProgress(descriptor int) sendProgress {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return sendProgress{}
	}
	hasUnsentBytes := info.Notsent_bytes > 0
	return sendProgress{acknowledgedBytes: info.Bytes_acked, hasUnsentBytes: hasUnsentBytes, isWindowClosed: hasUnsentBytes && info.Unacked == 0}
}
