package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"time"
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

// findRawSocket returns nil if socket uses TLS.
func findRawSocket(socket net.Conn) syscall.RawConn {
	if plain, ok := socket.(*net.TCPConn); ok {
		if raw, err := plain.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

// newDirectWriter returns nil if socket uses TLS.
func newDirectWriter(socket net.Conn) *directWriter {
	raw := findRawSocket(socket)
	if raw == nil {
		return nil
	}
	writer := &directWriter{raw: raw}
	writer.write = func(descriptor uintptr) bool {
		writer.count = writeNonblocking(descriptor, &writer.buffers)
		return true
	}
	return writer
}

// tryWrite returns the number of bytes that the socket took without blocking.
// An error counts as 0: the write of the queued remainder reports it.
func (writer *directWriter) tryWrite(header, payload []byte) int {
	writer.buffers, writer.count = [2][]byte{header, payload}, 0
	_ = writer.raw.Write(writer.write)
	writer.buffers = [2][]byte{}
	return writer.count
}

// directReader is the io.Reader of a socket without TLS.
type directReader struct {
	raw   syscall.RawConn
	read  func(descriptor uintptr) bool // Built once, so that Read does not allocate.
	dst   []byte
	count int
	err   error
}

func newSocketReader(socket net.Conn) io.Reader {
	raw := findRawSocket(socket)
	if raw == nil {
		return socket
	}
	reader := &directReader{raw: raw}
	reader.read = func(descriptor uintptr) bool {
		reader.count, reader.err = readNonblocking(descriptor, reader.dst)
		return !errors.Is(reader.err, syscall.EAGAIN)
	}
	return reader
}

func (reader *directReader) Read(dst []byte) (int, error) {
	reader.dst = dst
	switch err := reader.raw.Read(reader.read); {
	case err != nil:
		return 0, err
	case errors.Is(reader.err, syscall.EINTR):
		return 0, nil
	case reader.err != nil:
		return 0, reader.err
	case reader.count == 0:
		return 0, io.EOF
	}
	return reader.count, nil
}
