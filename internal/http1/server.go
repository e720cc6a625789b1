// Package http1 serves plain keep-alive HTTP/1.1 requests with fewer thread wake-ups than net/http,
// which starts a goroutine and resets several timers for each (journal/wake-ups.md).
//
// net/http still parses every request. At the first one that is malformed or unusual
// (see isPlainRequest), it takes over the connection for good.
package http1

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sweepInterval is the resolution of deadlines, and the time after which a request notices a disconnect.
	sweepInterval = 250 * time.Millisecond
	// shutdownPollInterval is the time between two checks for running requests.
	shutdownPollInterval = 5 * time.Millisecond
)

// Server serves one listener.
type Server struct {
	standard    *http.Server
	baseContext context.Context
	handover    *handoverListener
	isClosing   atomic.Bool

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// NewServer returns a server with the Handler, ReadHeaderTimeout, IdleTimeout and ErrorLog of standard, which must all be set.
// A listener with TLS must come from transport.NewTLSListener.
func NewServer(listener net.Listener, standard *http.Server) *Server {
	return &Server{
		standard: standard, baseContext: context.WithValue(context.Background(), http.ServerContextKey, standard),
		handover:    &handoverListener{Listener: listener, results: make(chan acceptResult), closed: make(chan struct{})},
		connections: map[*connection]struct{}{},
	}
}

// Serve is http.Server.Serve.
func (s *Server) Serve() error {
	go s.acceptConnections()
	go s.sweepConnections()
	return s.standard.Serve(s.handover)
}

func (s *Server) acceptConnections() {
	for {
		socket, err := s.handover.Listener.Accept()
		if err == nil {
			accepted := newConnection(s, socket)
			s.mutex.Lock()
			s.connections[accepted] = struct{}{}
			s.mutex.Unlock()
			go accepted.serve()
		} else if !s.handover.deliver(acceptResult{err: err}) { // net/http decides whether to back off or stop.
			return
		}
	}
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

func (s *Server) removeConnection(removed *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, removed)
}

// sweepConnections replaces the timers of all connections with one.
func (s *Server) sweepConnections() {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			for _, current := range s.listConnections() {
				current.sweep(now)
			}
		case <-s.handover.closed:
			return
		}
	}
}

// Shutdown stops accepting connections, lets running requests finish until ctx ends, and closes all connections.
func (s *Server) Shutdown(ctx context.Context) {
	s.isClosing.Store(true)
	var standard sync.WaitGroup
	defer standard.Wait()
	standard.Go(func() {
		if s.standard.Shutdown(ctx) != nil {
			s.standard.Close()
		}
	})
	for remaining := s.listConnections(); len(remaining) > 0; remaining = s.listConnections() {
		isForced := ctx.Err() != nil
		for _, current := range remaining {
			current.sweep(time.Now())
			current.interrupt(isForced)
		}
		if isForced {
			return
		}
		time.Sleep(shutdownPollInterval)
	}
}

type acceptResult struct {
	socket net.Conn
	err    error
}

// handoverListener gives net/http the connections that it takes over, and the errors of Listener.
type handoverListener struct {
	net.Listener
	results   chan acceptResult
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *handoverListener) deliver(result acceptResult) (isDelivered bool) {
	select {
	case l.results <- result:
		return true
	case <-l.closed:
		return false
	}
}

func (l *handoverListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.socket, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *handoverListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

// replaySocket is a connection whose first bytes have already been read.
type replaySocket struct {
	net.Conn
	unread []byte
}

func (s *replaySocket) Read(dst []byte) (int, error) {
	if len(s.unread) == 0 {
		return s.Conn.Read(dst)
	}
	count := copy(dst, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// CloseWrite lets the client read a response before the reset that unread data causes.
func (s *replaySocket) CloseWrite() error { return closeWrite(s.Conn) }

func closeWrite(socket net.Conn) error {
	if halfCloser, ok := socket.(interface{ CloseWrite() error }); ok {
		return halfCloser.CloseWrite()
	}
	return errors.ErrUnsupported
}

// encryptedReplaySocket has the method from which net/http sets Request.TLS.
type encryptedReplaySocket struct {
	replaySocket
	state *tls.ConnectionState
}

func (s *encryptedReplaySocket) ConnectionState() tls.ConnectionState { return *s.state }
