package transport

import (
	"crypto/tls"
	"net"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/sys/poller"
)

// recordBufferBytes is the amount of ciphertext that one system call moves.
const recordBufferBytes = 256 << 10

type recordBuffer = [recordBufferBytes]byte

var recordBuffers = sync.Pool{New: func() any { return new(recordBuffer) }}

// recordSocket is the TCP connection below TLS. crypto/tls makes one system call per record
// of 16 KiB, which costs more than the cipher: journal/security.md. recordSocket reads and
// writes many records per call, and holds no buffer while it is idle.
type recordSocket struct {
	*poller.Socket

	// crypto/tls serializes the calls of Read, which use these fields.
	readBuffer *recordBuffer
	unread     []byte

	writeMutex sync.Mutex
	// unwritten is non-nil during WriteCoalesced.
	unwritten []byte
}

// fillBuffer may return without input.
func (s *recordSocket) fillBuffer() error {
	s.AwaitInput()
	buffer := recordBuffers.Get().(*recordBuffer)
	count, err := s.TryRead(buffer[:])
	if count == 0 {
		recordBuffers.Put(buffer)
		return err
	}
	s.readBuffer = buffer
	s.unread = buffer[:count]
	return nil
}

func (s *recordSocket) Read(dst []byte) (int, error) {
	for len(s.unread) == 0 {
		err := s.fillBuffer()
		if err != nil {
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
		return s.Socket.Write(record)
	}
	if len(s.unwritten)+len(record) > recordBufferBytes {
		if err := s.flushLocked(); err != nil {
			return 0, err
		}
	}
	s.unwritten = append(s.unwritten, record...)
	return len(record), nil
}

func (s *recordSocket) flushLocked() error {
	_, err := s.Socket.Write(s.unwritten)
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
	return &recordSocket{Socket: plain.(*poller.Socket)}, nil
}

// NewTLSListener is tls.NewListener for a listener from poller.NewListener, with fewer system calls.
func NewTLSListener(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(recordListener{listener}, config)
}
