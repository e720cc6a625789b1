package http1

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const (
	// maxDrainBytes is the unread request body up to which a connection is reused.
	maxDrainBytes = 256 << 10
	// maxStrayLineBytes is how many line terminators may follow a POST, as in net/http (RFC 9112, section 2.2).
	maxStrayLineBytes = 4
	// lingerTime lets the client read a response before the reset that unread data causes.
	lingerTime = 500 * time.Millisecond
)

// connection is one client connection. serve runs its requests; sweep and interrupt come from other goroutines.
type connection struct {
	server        *Server
	baseContext   context.Context // Of its requests.
	socket        net.Conn
	remoteAddress string
	tlsState      *tls.ConnectionState
	reader        *bufio.Reader
	header        http.Header // Of the response; reused.
	usage         usage
	scanned       scannedRequest // The current request, if it is ordinary.

	mutex                       sync.Mutex
	readDeadline, writeDeadline deadline
	// request is nil between requests.
	request *runningRequest
}

// runningRequest is the part of a request that sweep uses. connection.mutex guards sweepCount and watchEnded.
type runningRequest struct {
	body       requestBody
	cancel     context.CancelFunc
	sweepCount int
	watchEnded chan struct{} // Not nil once watchDisconnect has started.
}

// deadline is passed on to the socket only once it has expired.
type deadline struct {
	due       time.Time
	isExpired bool
	apply     func(time.Time) error // It fails only on a closed socket.
}

func (d *deadline) set(due time.Time) {
	d.due = due
	if d.isExpired {
		d.isExpired = false
		_ = d.apply(time.Time{})
	}
}

func (d *deadline) expire() {
	d.isExpired = true
	_ = d.apply(time.Unix(1, 0))
}

func (d *deadline) expireIfDue(now time.Time) {
	if !d.isExpired && !d.due.IsZero() && now.After(d.due) {
		d.expire()
	}
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{
		server: server, socket: socket, remoteAddress: socket.RemoteAddr().String(), header: http.Header{},
		readDeadline: deadline{apply: socket.SetReadDeadline}, writeDeadline: deadline{apply: socket.SetWriteDeadline},
	}
	c.baseContext = context.WithValue(context.WithValue(server.baseContext, http.LocalAddrContextKey, socket.LocalAddr()), connectionKey{}, c)
	c.reader = bufio.NewReader(socket)
	c.usage.memory = server.budget.NewReservation(memory.Connections)
	c.usage.waitStart.Store(time.Now().UnixNano())
	return c
}

func (c *connection) setDeadlines(read, write time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline.set(read)
	c.writeDeadline.set(write)
}

func (c *connection) sweep(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request := c.request; request != nil && request.watchEnded == nil {
		request.sweepCount++
		if request.sweepCount > 1 && request.body.isComplete.Load() {
			request.watchEnded = make(chan struct{})
			c.readDeadline.set(time.Time{})
			go c.watchDisconnect(request)
		}
	}
	c.readDeadline.expireIfDue(now)
	c.writeDeadline.expireIfDue(now)
}

// watchDisconnect cancels a long request if its client closes the connection.
func (c *connection) watchDisconnect(request *runningRequest) {
	defer close(request.watchEnded)
	if _, err := c.reader.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		request.cancel()
	}
}

// interrupt ends an idle connection, or with isForced any.
func (c *connection) interrupt(isForced bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.request == nil || isForced {
		c.readDeadline.expire()
	}
	if c.request != nil && isForced {
		c.request.cancel()
		c.writeDeadline.expire()
	}
}

func (c *connection) serve() {
	successor := c.serveRequests()
	c.server.removeConnection(c)
	if successor != nil {
		c.setDeadlines(time.Time{}, time.Time{})
	}
	if successor == nil || !c.server.handOver(c, successor) {
		c.usage.release()
		c.socket.Close()
	}
}

// serveRequests returns the socket with which net/http continues, or nil.
func (c *connection) serveRequests() (successor net.Conn) {
	timeout := c.server.standard.ReadHeaderTimeout
	if encrypted, ok := c.socket.(*tls.Conn); ok {
		c.setDeadlines(time.Now().Add(timeout), time.Now().Add(timeout))
		err := encrypted.HandshakeContext(c.server.baseContext)
		c.tlsState = new(encrypted.ConnectionState())
		if err != nil || c.tlsState.NegotiatedProtocol == "h2" {
			if refusePlainPost(err) || c.charge(MaxHTTP2HeaderBytes, false) != nil {
				return nil
			}
			return encrypted // net/http gets the same error again, and reports it.
		}
	}
	for skippableBytes := 0; !c.server.isClosing.Load(); timeout = c.server.standard.IdleTimeout {
		c.setDeadlines(time.Now().Add(timeout), time.Time{})
		if _, err := c.reader.Peek(1); err != nil {
			return nil
		}
		received, _ := c.reader.Peek(c.reader.Buffered())
		if skippableBytes > 0 && (received[0] == '\r' || received[0] == '\n') {
			_, _ = c.reader.Discard(1) // It is buffered.
			skippableBytes--
			continue
		}
		isPost := received[0] == http.MethodPost[0]
		isHandled, isReusable := c.handleRequest(received)
		if !isHandled {
			return c.newReplaySocket(received)
		}
		if !isReusable {
			return nil
		}
		skippableBytes = countSkippableBytes(isPost)
	}
	return nil
}

// handleRequest answers the request at the start of received, which is buffered, unless it is not plain.
func (c *connection) handleRequest(received []byte) (isHandled, isReusable bool) {
	isOrdinary := c.scanned.scan(received)
	if isOrdinary {
		isRefused, err := c.refuseRequest()
		if isRefused {
			return true, err == nil
		}
		defer c.scanned.releaseRequest()
		var request http.Request
		isValid := c.scanned.readRequest(c.reader, &request)
		return isValid, isValid && c.serveRequest(&request)
	}
	// With the whole header in the buffer, ReadRequest neither blocks nor overwrites received.
	if !bytes.Contains(received, []byte("\r\n\r\n")) {
		return false, false
	}
	request, err := http.ReadRequest(c.reader)
	isPlain := err == nil && isPlainRequest(request)
	return isPlain, isPlain && c.serveRequest(request)
}

func (c *connection) newReplaySocket(unread []byte) net.Conn {
	replay := replaySocket{Conn: c.socket, owner: c, unread: unread}
	if c.tlsState != nil {
		return &encryptedReplaySocket{replay, c.tlsState}
	}
	return &replay
}

func countSkippableBytes(followsPost bool) int {
	if followsPost {
		return maxStrayLineBytes
	}
	return 0
}

// isPlainRequest excludes all that response does not implement, and all that http.Server checks beyond http.ReadRequest.
func isPlainRequest(request *http.Request) bool {
	for name, values := range request.Header {
		if name == "Expect" || name == "Upgrade" || !httpguts.ValidHeaderFieldName(name) {
			return false
		}
		for _, value := range values {
			if !httpguts.ValidHeaderFieldValue(value) {
				return false
			}
		}
	}
	return request.Proto == "HTTP/1.1" && (request.Method == http.MethodGet || request.Method == http.MethodPost) && !request.Close &&
		strings.HasPrefix(request.RequestURI, "/") && request.Host != "" && httpguts.ValidHostHeader(request.Host)
}

// serveRequest reports whether the connection can serve another request.
func (c *connection) serveRequest(parsed *http.Request) (isReusable bool) {
	ctx, cancel := context.WithCancel(c.baseContext)
	running := &runningRequest{cancel: cancel, body: requestBody{reader: parsed.Body, usage: &c.usage}}
	if parsed.ContentLength == 0 {
		running.body.markComplete()
	}
	c.usage.beginRequest()
	request := parsed.WithContext(ctx)
	request.RemoteAddr = c.remoteAddress
	request.TLS = c.tlsState
	request.Body = &running.body
	c.mutex.Lock()
	c.request = running
	c.readDeadline.set(time.Time{})
	c.mutex.Unlock()
	clear(c.header)
	reply := &response{connection: c, body: &running.body, declaredBytes: -1}
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // It is compared as net/http does.
			c.server.standard.ErrorLog.Printf("http: panic serving %s: %v\n%s", c.remoteAddress, cause, debug.Stack())
		}
		if request.MultipartForm != nil {
			_ = request.MultipartForm.RemoveAll() // There is no one to tell of a leftover temporary file.
		}
		c.endRequest(running)
	}()
	c.server.handler.ServeHTTP(reply, request)
	isReusable = reply.finish()
	if !running.body.isComplete.Load() && closeWrite(c.socket) == nil {
		time.Sleep(lingerTime)
	}
	return isReusable
}

func (c *connection) endRequest(request *runningRequest) {
	request.cancel()
	request.body.endRequest()
	c.mutex.Lock()
	c.request = nil
	if request.watchEnded != nil {
		c.readDeadline.expire()
	}
	c.mutex.Unlock()
	if request.watchEnded != nil {
		<-request.watchEnded
	}
}

// requestBody records whether the connection's reader is at the next request.
type requestBody struct {
	reader     io.Reader
	err        error
	usage      *usage
	isComplete atomic.Bool
}

// markComplete protects the connection from eviction until endRequest.
func (b *requestBody) markComplete() {
	if !b.isComplete.Swap(true) {
		b.usage.busyCount.Add(1)
	}
}

func (b *requestBody) endRequest() {
	b.usage.waitStart.Store(time.Now().UnixNano())
	b.usage.pauseStart.Store(0)
	if b.isComplete.Swap(true) {
		b.usage.busyCount.Add(-1)
	}
}

func (b *requestBody) Read(dst []byte) (count int, err error) {
	if b.err == nil {
		b.usage.endPause()
		count, b.err = b.reader.Read(dst)
		if b.err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncated body.
			b.markComplete()
		} else if b.err == nil && !b.isComplete.Load() {
			b.usage.pauseStart.Store(time.Now().UnixNano())
		}
	}
	return count, b.err
}

// Close leaves the rest of the body to drain.
func (b *requestBody) Close() error { return nil }

// drain reports whether the body has ended within maxDrainBytes.
func (b *requestBody) drain() bool {
	if !b.isComplete.Load() {
		_, _ = io.CopyN(io.Discard, b, maxDrainBytes+1) // isComplete has the result.
	}
	return b.isComplete.Load()
}
