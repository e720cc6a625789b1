package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// unwrapSocket returns the TCP connection below an optional TLS layer.
func unwrapSocket(socket net.Conn) *net.TCPConn {
	if encrypted, ok := socket.(*tls.Conn); ok {
		return encrypted.NetConn().(*recordSocket).TCPConn
	}
	return socket.(*net.TCPConn)
}

// buildTimeoutControl returns a net.Dialer.Control function that makes the
// kernel end a connection whose data stays unacknowledged for timeout.
func buildTimeoutControl(timeout time.Duration) func(network, address string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		var optionError error
		err := raw.Control(func(descriptor uintptr) { optionError = setUserTimeout(int(descriptor), timeout) })
		return errors.Join(err, optionError)
	}
}

// configureAcceptedSocket gives an upgraded socket the options of a dialed one.
func configureAcceptedSocket(socket net.Conn, timeout time.Duration) error {
	plain := unwrapSocket(socket)
	raw, err := plain.SyscallConn()
	if err != nil {
		return err
	}
	return errors.Join(plain.SetKeepAlive(false), buildTimeoutControl(timeout)("", "", raw))
}

// directWriter writes to a socket from the sender's goroutine, which saves a
// copy and a goroutine wake-up per frame. It is not safe for concurrent use.
type directWriter struct {
	raw     syscall.RawConn
	write   func(descriptor uintptr) bool // Built once, so that tryWrite does not allocate.
	buffers [2][]byte
	count   int
}

// newDirectWriter returns nil if socket uses TLS.
func newDirectWriter(socket net.Conn) *directWriter {
	plain, isPlain := socket.(*net.TCPConn)
	if !isPlain {
		return nil
	}
	raw, err := plain.SyscallConn()
	if err != nil {
		return nil
	}
	writer := &directWriter{raw: raw}
	writer.write = func(descriptor uintptr) bool {
		count, _ := unix.Writev(int(descriptor), writer.buffers[:])
		writer.count = max(0, count)
		return true
	}
	return writer
}

// tryWrite returns the number of bytes that the socket took without blocking.
// An error counts as 0: the write of the queued remainder reports it.
func (writer *directWriter) tryWrite(header, payload []byte) int {
	writer.buffers = [2][]byte{header, payload}
	writer.count = 0
	_ = writer.raw.Write(writer.write)
	writer.buffers = [2][]byte{}
	return writer.count
}
