package http1

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// The range of SO_RCVLOWAT while a body is incomplete. A shorter remainder probably arrives in one packet.
const (
	minWakeUpBytes = 4 << 10
	maxWakeUpBytes = 256 << 10
)

// socketReader reads a connection. While a body of a known size arrives over plain TCP, the
// kernel wakes the reader for all of it, or for maxWakeUpBytes, instead of for every packet.
type socketReader struct {
	socket net.Conn
	raw    syscall.RawConn // Nil unless socket is a TCP connection.
	// expectedBytes is the least that the client will still send; wakeUpBytes is the current SO_RCVLOWAT.
	expectedBytes int64
	wakeUpBytes   int

	read  func(descriptor uintptr) bool // Built once, so that Read does not allocate.
	dst   []byte
	count int
	err   error
}

func newSocketReader(socket net.Conn) *socketReader {
	r := &socketReader{socket: socket, wakeUpBytes: 1}
	if plain, ok := socket.(*net.TCPConn); ok {
		r.raw, _ = plain.SyscallConn() // It fails only for a nil connection.
	}
	r.read = func(descriptor uintptr) bool {
		for r.err = unix.EINTR; errors.Is(r.err, unix.EINTR); {
			r.count, r.err = unix.Read(int(descriptor), r.dst)
		}
		if !errors.Is(r.err, unix.EAGAIN) {
			return true
		}
		r.updateWakeUpBytes(descriptor)
		return false
	}
	return r
}

func (r *socketReader) expectBytes(count int64) { r.expectedBytes = count }

// updateWakeUpBytes precedes every wait. The kernel signals at once if that much has arrived meanwhile.
func (r *socketReader) updateWakeUpBytes(descriptor uintptr) {
	size := 1
	if r.expectedBytes >= minWakeUpBytes {
		size = int(min(r.expectedBytes, maxWakeUpBytes))
	}
	if size != r.wakeUpBytes && unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, size) == nil {
		r.wakeUpBytes = size
	}
}

// restoreWakeUps precedes the use of the socket by another reader.
func (r *socketReader) restoreWakeUps() {
	r.expectedBytes = 0
	if r.raw != nil {
		_ = r.raw.Control(r.updateWakeUpBytes) // It fails only on a closed socket.
	}
}

func (r *socketReader) Read(dst []byte) (int, error) {
	if r.raw == nil {
		return r.socket.Read(dst)
	}
	r.dst = dst
	r.count = 0
	err := r.raw.Read(r.read)
	if errors.Is(err, os.ErrDeadlineExceeded) && r.wakeUpBytes > 1 { // A slow upload has made progress without a wake-up.
		if r.raw.Control(func(descriptor uintptr) { r.read(descriptor) }) == nil && r.count > 0 {
			err = nil
		}
	}
	switch r.dst = nil; {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, r.err
	case r.count == 0:
		return 0, io.EOF
	}
	r.expectedBytes -= int64(r.count)
	return r.count, nil
}
