package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
)

// recordBufferBytes is the amount of ciphertext that one system call moves.
const recordBufferBytes = 256 << 10

type recordBuffer = [recordBufferBytes]byte

var recordBuffers = sync.Pool{New: func() any { return new(recordBuffer) }}

// recordSocket is the TCP connection below TLS. crypto/tls makes one system call per record
// of 16 KiB, which costs more than the cipher: journal/security.md. recordSocket reads and
// writes many records per call, and holds no buffer while it is idle.
type recordSocket struct {
	*net.TCPConn
	raw syscall.RawConn

	// crypto/tls serializes the calls of Read, which use these fields.
	fill       func(descriptor uintptr) bool // Built once, so that Read does not allocate.
	readBuffer *recordBuffer
	unread     []byte
	readError  error

	writeMutex sync.Mutex
	direct     *directWriter
	// unwritten is non-nil during WriteCoalesced.
	unwritten []byte
}

func newRecordSocket(plain *net.TCPConn) *recordSocket {
	raw, _ := plain.SyscallConn() // It fails only for a nil connection.
	socket := &recordSocket{TCPConn: plain, raw: raw, direct: newDirectWriter(plain)}
	socket.fill = socket.fillBuffer
	return socket
}

// fillBuffer returns false if the socket has nothing to read.
func (s *recordSocket) fillBuffer(descriptor uintptr) bool {
	buffer := recordBuffers.Get().(*recordBuffer)
	count, err := syscall.Read(int(descriptor), buffer[:])
	if count > 0 {
		s.readBuffer = buffer
		s.unread = buffer[:count]
		return true
	}
	recordBuffers.Put(buffer)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return false
	case err == nil:
		s.readError = io.EOF
	case !errors.Is(err, syscall.EINTR):
		s.readError = err
	}
	return true
}

func (s *recordSocket) Read(dst []byte) (int, error) {
	for len(s.unread) == 0 {
		if s.readError != nil {
			return 0, s.readError
		}
		if err := s.raw.Read(s.fill); err != nil {
			return 0, err
		}
	}
	count := copy(dst, s.unread)
	s.unread = s.unread[count:]
	if len(s.unread) == 0 {
		recordBuffers.Put(s.readBuffer)
		s.readBuffer = nil
		s.unread = nil
	}
	return count, nil
}

func (s *recordSocket) Write(record []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.unwritten == nil {
		return s.TCPConn.Write(record)
	}
	if len(s.unwritten)+len(record) > recordBufferBytes {
		if err := s.flushLocked(); err != nil {
			return 0, err
		}
	}
	s.unwritten = append(s.unwritten, record...)
	return len(record), nil
}

func (s *recordSocket) flushLocked() (err error) {
	writtenBytes := s.direct.tryWrite(nil, s.unwritten)
	if remainder := s.unwritten[writtenBytes:]; len(remainder) > 0 {
		_, err = s.TCPConn.Write(remainder)
	}
	s.unwritten = s.unwritten[:0]
	return err
}

// WriteCoalesced writes data to a socket with or without TLS. Calls for one socket must not overlap.
// A TLS socket must come from this package.
func WriteCoalesced(socket net.Conn, data []byte) error {
	encrypted, isEncrypted := socket.(*tls.Conn)
	if !isEncrypted {
		_, err := socket.Write(data)
		return err
	}
	s := encrypted.NetConn().(*recordSocket)
	buffer := recordBuffers.Get().(*recordBuffer)
	defer recordBuffers.Put(buffer)
	s.writeMutex.Lock()
	s.unwritten = buffer[:0]
	s.writeMutex.Unlock()
	_, err := encrypted.Write(data)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err == nil {
		err = s.flushLocked()
	}
	s.unwritten = nil
	return err
}

type recordListener struct{ net.Listener }

func (listener recordListener) Accept() (net.Conn, error) {
	plain, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newRecordSocket(plain.(*net.TCPConn)), nil
}

// NewTLSListener is tls.NewListener for a TCP listener, with fewer system calls.
func NewTLSListener(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(recordListener{listener}, config)
}
