// Package http1 serves plain keep-alive HTTP/1.1 requests with fewer thread wake-ups than net/http,
// which starts a goroutine and resets several timers for each (journal/wake-ups.md).
//
// net/http parses any request that is not a scannedRequest. At the first one that is malformed or unusual
// (see isPlainRequest), it takes over the connection for good.
package http1

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const (
	// sweepInterval is the resolution of deadlines, and the time after which a request notices a disconnect.
	sweepInterval = 250 * time.Millisecond
	// shutdownPollInterval is the time between two checks for running requests.
	shutdownPollInterval = 5 * time.Millisecond
)

// Server serves one listener.
type Server struct {
	handler http.Handler
	// net/http serves HTTP/2 with a server of its own, for its lower header limit.
	standard, http2         *http.Server
	handover, http2Handover *handoverListener
	baseContext             context.Context
	isClosing               atomic.Bool
	refuser                 atomic.Pointer[Refuser]

	budget          *memory.Budget
	connectionBytes int64
	largeHeaderRate *rate.Limiter
	evictionMutex   sync.Mutex
	nextEviction    time.Time

	mutex       sync.Mutex
	connections map[*connection]struct{}
	handedOver  map[net.Conn]*connection // By the socket that net/http received.
}

// NewServer returns a server with the Handler, ReadHeaderTimeout, IdleTimeout and ErrorLog of standard, which must all be set.
// It takes standard over. listener must come from poller.NewListener, with TLS through transport.NewTLSListener.
// Connections and headers are charged to budget, which may be nil.
func NewServer(listener net.Listener, standard *http.Server, budget *memory.Budget) *Server {
	s := &Server{
		handler: standard.Handler, standard: standard, baseContext: context.WithValue(context.Background(), http.ServerContextKey, standard),
		http2: &http.Server{
			ReadHeaderTimeout: standard.ReadHeaderTimeout, IdleTimeout: standard.IdleTimeout, ErrorLog: standard.ErrorLog, MaxHeaderBytes: MaxHTTP2HeaderBytes,
		},
		handover: newHandoverListener(listener), http2Handover: newHandoverListener(listener),
		budget: budget, connectionBytes: computeConnectionBytes(budget),
		largeHeaderRate: rate.NewLimiter(rate.Limit(budget.LimitBytes(memory.Connections)), http.DefaultMaxHeaderBytes),
		connections:     map[*connection]struct{}{}, handedOver: map[net.Conn]*connection{},
	}
	s.trackHandovers(s.standard)
	s.trackHandovers(s.http2)
	return s
}

// Serve is http.Server.Serve.
func (s *Server) Serve() error {
	go s.acceptConnections()
	go s.sweepConnections()
	go s.http2.Serve(s.http2Handover) //nolint:errcheck // Its listener fails only once it is closed.
	return s.standard.Serve(s.handover)
}

func (s *Server) acceptConnections() {
	for {
		socket, err := s.handover.Listener.Accept()
		if err == nil {
			s.startConnection(socket)
		} else if !s.handover.deliver(acceptResult{err: err}) { // net/http decides whether to back off or stop.
			return
		}
	}
}

func (s *Server) startConnection(socket net.Conn) {
	accepted := newConnection(s, socket)
	sizeBytes := s.connectionBytes
	if _, isEncrypted := socket.(*tls.Conn); isEncrypted {
		sizeBytes += tlsExtraBytes
	}
	if err := accepted.charge(sizeBytes, false); err != nil {
		refuseConnection(socket, err)
		return
	}
	s.mutex.Lock()
	s.connections[accepted] = struct{}{}
	s.mutex.Unlock()
	go accepted.serve()
}

func (s *Server) listConnections(includesHandedOver bool) []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	listed := slices.Collect(maps.Keys(s.connections))
	if includesHandedOver {
		listed = slices.AppendSeq(listed, maps.Values(s.handedOver))
	}
	return listed
}

// handOver passes owner's connection to net/http as successor, and reports whether that has accepted it.
func (s *Server) handOver(owner *connection, successor net.Conn) bool {
	s.mutex.Lock()
	s.handedOver[successor] = owner
	s.mutex.Unlock()
	listener := s.handover
	if _, isHTTP2 := successor.(*tls.Conn); isHTTP2 {
		listener = s.http2Handover
	}
	isAccepted := listener.deliver(acceptResult{socket: successor})
	if !isAccepted {
		s.endHandover(successor)
	}
	return isAccepted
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
			for _, current := range s.listConnections(false) {
				current.sweep(now)
			}
			s.closeStalledConnections(now)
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
	for _, server := range []*http.Server{s.standard, s.http2} {
		standard.Go(func() {
			if server.Shutdown(ctx) != nil {
				server.Close()
			}
		})
	}
	for remaining := s.listConnections(false); len(remaining) > 0; remaining = s.listConnections(false) {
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

func newHandoverListener(listener net.Listener) *handoverListener {
	return &handoverListener{Listener: listener, results: make(chan acceptResult), closed: make(chan struct{})}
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

// replaySocket is a connection whose first bytes have already been read. It charges headers as they arrive.
type replaySocket struct {
	net.Conn
	owner  *connection
	unread []byte
}

func (s *replaySocket) Read(dst []byte) (int, error) {
	if len(s.unread) == 0 {
		count, err := s.Conn.Read(dst)
		if count > 0 && !s.owner.usage.isInHandler.Load() && s.owner.chargeHeader(count) != nil {
			s.Close()
			return 0, net.ErrClosed
		}
		if errors.Is(err, os.ErrDeadlineExceeded) && !s.owner.usage.isAnswering.Load() {
			s.owner.usage.isHeaderTimedOut.Store(true)
		}
		return count, err
	}
	count := copy(dst, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// Write drops the 400 with which net/http answers a header that times out in mid-line, because collectors discard their batch on it.
func (s *replaySocket) Write(data []byte) (int, error) {
	if s.owner.usage.isHeaderTimedOut.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	return s.Conn.Write(data)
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
