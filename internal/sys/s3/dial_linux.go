package s3

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes does not limit the bytes in flight, and so not the throughput.
const maxUnsentBytes = 128 << 10

// limitUnsentBytes makes writes to a socket follow the link's progress. The kernel would otherwise accept several MiB at once, and the
// time that a slow link needs for them would count as the server's silence.
func limitUnsentBytes(_, _ string, connection syscall.RawConn) error {
	return connection.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // The connection works without it.
	})
}
