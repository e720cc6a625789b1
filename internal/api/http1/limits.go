package http1

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/poller"
)

const (
	// The memory of a connection: its goroutine's stack and its buffers.
	plainConnectionBytes = 16 << 10
	tlsExtraBytes        = 24 << 10
	// MaxHTTP2HeaderBytes is lower than the limit for HTTP/1.1, because such a header cannot be charged while it arrives.
	MaxHTTP2HeaderBytes = 64 << 10
	// headerCopyFactor is the memory per byte of a header that net/http is reading.
	headerCopyFactor = 3
	// An eviction frees 1/evictionDivisor of the limit, so that few new connections need one.
	evictionDivisor = 16
	// minEvictedWait spares the connections of clients that send at once. One with more than largeHeaderBytes is not spared.
	minEvictedWait   = time.Second
	largeHeaderBytes = 256 << 10
	// maxReadPause limits how long a handler that does not read its body protects the connection. It exceeds the timeout of a write.
	// The limit is for net/http, which waits for an unread body when the handler flushes its response.
	maxReadPause = 10 * time.Second
	// A client that accepts nothing of a response is disconnected after writeStallTimeout, and may be evicted after minEvictedStall.
	writeStallTimeout = time.Minute
	minEvictedStall   = 2 * time.Second
)

// computeConnectionBytes returns what a connection is charged. It is high enough to leave half of the descriptors to files and peers.
func computeConnectionBytes(budget *memory.Budget) int64 {
	var descriptors syscall.Rlimit
	if budget == nil || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) != nil {
		return plainConnectionBytes
	}
	return max(plainConnectionBytes, int64(uint64(budget.LimitBytes(memory.Connections))/max(1, descriptors.Cur/2)))
}

// usage is what a connection holds of memory.Connections. It outlasts a handover to net/http.
type usage struct {
	mutex       sync.Mutex
	memory      memory.Reservation
	headerBytes int64 // The part of memory that the current request's header takes.
	isReleased  bool

	// waitStart is when the connection began to wait for its next request or for a body, in Unix nanoseconds. Pauses advance it.
	waitStart atomic.Int64
	// pauseStart is when the handler last stopped reading its unfinished body, as a queued write does. Otherwise it is zero.
	pauseStart atomic.Int64
	// busyCount is the number of requests that have arrived completely and have no answer yet.
	busyCount atomic.Int64
	// isInHandler means that net/http reads a body, not a header.
	isInHandler atomic.Bool
	// isAnswering lasts from the start of a handler until net/http waits for the next request.
	isAnswering atomic.Bool
	// isHeaderTimedOut means that a read has timed out since net/http began to wait for the request, and before any handler.
	isHeaderTimedOut atomic.Bool
}

// beginRequest precedes a handler.
func (u *usage) beginRequest() {
	now := time.Now().UnixNano()
	u.pauseStart.Store(now)
	u.waitStart.Store(now)
}

// endPause precedes a read of the body. The pause does not count as a wait for the client.
func (u *usage) endPause() {
	if start := u.pauseStart.Load(); start != 0 {
		u.waitStart.Add(time.Now().UnixNano() - start)
		u.pauseStart.Store(0)
	}
}

func (u *usage) grow(sizeBytes int64, isHeader bool) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isReleased {
		return net.ErrClosed
	}
	err := u.memory.Grow(sizeBytes)
	if err == nil && isHeader {
		u.headerBytes += sizeBytes
	}
	return err
}

func (u *usage) releaseHeader() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.memory.Resize(u.memory.SizeBytes() - u.headerBytes)
	u.headerBytes = 0
}

func (u *usage) release() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.memory.Release()
	u.headerBytes = 0
	u.isReleased = true
}

func (u *usage) readSizeBytes() int64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.memory.SizeBytes()
}

// charge accounts for more memory of c. At the limit it first closes connections that wait for their clients.
func (c *connection) charge(sizeBytes int64, isHeader bool) error {
	if c.usage.grow(sizeBytes, isHeader) == nil {
		return nil
	}
	c.server.evictConnections()
	return c.usage.grow(sizeBytes, isHeader)
}

// chargeHeader accounts for byteCount more bytes of a header. Large ones together arrive at one
// limit per second, or the copies of evicted ones would pile up faster than they are collected.
func (c *connection) chargeHeader(byteCount int) error {
	if c.usage.readSizeBytes() > c.server.connectionBytes+largeHeaderBytes/2 {
		now := time.Now()
		time.Sleep(c.server.largeHeaderRate.ReserveN(now, min(byteCount, http.DefaultMaxHeaderBytes)).DelayFrom(now))
	}
	return c.charge(int64(headerCopyFactor*byteCount), true)
}

// evictConnections closes the idle connections, unfinished requests and unread responses that have held the most memory for the longest time.
func (s *Server) evictConnections() {
	s.evictionMutex.Lock()
	defer s.evictionMutex.Unlock()
	limitBytes := s.budget.LimitBytes(memory.Connections)
	targetBytes := limitBytes - limitBytes/evictionDivisor
	now := time.Now()
	if s.budget.UsedBytes(memory.Connections) <= targetBytes || now.Before(s.nextEviction) {
		return
	}
	type candidate struct {
		*connection
		cost float64
	}
	var candidates []candidate
	for _, current := range s.listConnections(true) {
		isPaused := now.Sub(time.Unix(0, current.usage.pauseStart.Load())) < maxReadPause
		wait := now.Sub(time.Unix(0, current.usage.waitStart.Load()))
		sizeBytes := current.usage.readSizeBytes()
		if current.usage.busyCount.Load() == 0 &&
			(sizeBytes > s.connectionBytes+largeHeaderBytes || wait >= minEvictedWait && !isPaused && current.isWaitingForClient()) {
			candidates = append(candidates, candidate{current, float64(sizeBytes) * max(wait, minEvictedWait).Seconds()})
		} else if stall := current.findTCPSocket().MeasureWriteStall(now); stall >= minEvictedStall {
			candidates = append(candidates, candidate{current, -1 / stall.Seconds()}) // These go last.
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.cost, a.cost) })
	for _, victim := range candidates {
		victim.usage.release()
		victim.findTCPSocket().Close() // Closing TLS can block, and until another goroutine runs a request may arrive.
		if s.budget.UsedBytes(memory.Connections) <= targetBytes {
			return
		}
	}
	s.nextEviction = now.Add(sweepInterval) // Another search would find no more.
}

// isWaitingForClient is false for a connection that waits for a thread: it has input in the kernel, or in the buffers of TLS or of its reader.
func (c *connection) isWaitingForClient() bool {
	socket := c.findTCPSocket()
	return socket.IsAwaitingInput() && !socket.HasUnreadInput()
}

// tcpSocket is a poller.Socket, or the wrapper below TLS.
type tcpSocket interface {
	net.Conn
	MeasureWriteStall(now time.Time) time.Duration
	IsClosedByPeer() bool
	IsAwaitingInput() bool
	HasUnreadInput() bool
}

func (c *connection) findTCPSocket() tcpSocket {
	if encrypted, isEncrypted := c.socket.(*tls.Conn); isEncrypted {
		return encrypted.NetConn().(tcpSocket)
	}
	return c.socket.(tcpSocket)
}

// closeStalledConnections covers every response, also one whose handler sets no deadline.
func (s *Server) closeStalledConnections(now time.Time) {
	for _, current := range s.listConnections(true) {
		if socket := current.findTCPSocket(); socket.MeasureWriteStall(now) >= writeStallTimeout {
			socket.Close()
		}
	}
}

// refusePlainPost reports whether handshakeErr is due to a POST without TLS, which it then answers. net/http would send 400, on which collectors discard a batch.
func refusePlainPost(handshakeErr error) bool {
	failure, isPlain := errors.AsType[tls.RecordHeaderError](handshakeErr)
	if !isPlain || failure.Conn == nil || string(failure.RecordHeader[:]) != "POST " {
		return false
	}
	_, err := io.WriteString(failure.Conn, formatClosingRefusal("this port expects TLS; use an https:// URL"))
	if err == nil && closeWrite(failure.Conn) == nil {
		time.Sleep(lingerTime)
	}
	return true
}

// formatClosingRefusal returns a response with status 503. message must need no escapes in JSON.
func formatClosingRefusal(message string) string {
	body := `{"code":"unavailable","outcome":"rejected","error":"` + message + `","message":"` + message + `"}`
	return fmt.Sprintf("HTTP/1.1 503 Service Unavailable\r\nContent-Length: %d\r\nConnection: close\r\nContent-Type: application/json\r\n\r\n%s", len(body), body)
}

// refuseConnection answers a connection that cannot be charged. The reset that unread data causes may overtake the answer.
func refuseConnection(socket net.Conn, cause error) {
	plain, isPlain := socket.(*poller.Socket)
	if isPlain { // The send buffer of a new connection is empty, so this does not block.
		_, _ = io.WriteString(plain, formatClosingRefusal(cause.Error()))
	}
	socket.Close()
}

type connectionKey struct{}

// trackHandovers makes standard report the requests and the end of the connections that it takes over.
func (s *Server) trackHandovers(standard *http.Server) {
	standard.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return context.WithValue(ctx, connectionKey{}, s.handedOver[socket])
	}
	standard.ConnState = func(socket net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			s.endHandover(socket)
		}
		if state == http.StateIdle {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if owner := s.handedOver[socket]; owner != nil {
				owner.usage.isAnswering.Store(false)
				owner.usage.isHeaderTimedOut.Store(false)
			}
		}
	}
	standard.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		owner := request.Context().Value(connectionKey{}).(*connection)
		body := &requestBody{reader: request.Body, usage: &owner.usage}
		if request.ContentLength == 0 {
			body.markComplete()
		}
		owner.usage.beginRequest()
		owner.usage.isInHandler.Store(true)
		owner.usage.isAnswering.Store(true)
		defer func() {
			body.endRequest()
			owner.usage.releaseHeader()
			owner.usage.isInHandler.Store(false)
		}()
		tracked := request.WithContext(request.Context()) // net/http inspects the body of the original.
		tracked.Body = body
		s.handler.ServeHTTP(response, tracked)
		request.MultipartForm = tracked.MultipartForm // net/http removes its files.
	})
}

func (s *Server) endHandover(socket net.Conn) {
	s.mutex.Lock()
	owner := s.handedOver[socket]
	delete(s.handedOver, socket)
	s.mutex.Unlock()
	owner.usage.release()
}
