package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// An exchange is like a call, on an upgraded connection that the calling goroutine reads and writes itself.
// That saves the headers and the goroutine hand-offs of net/http, which cost more than a small query.

const (
	// exchangeFlushBytes is the size from which a reply's buffer is sent as a frame.
	exchangeFlushBytes = 128 << 10
	// maxExchangeDials bounds the connections that are being opened to one peer. It applies per path, so that queries cannot starve the directory.
	maxExchangeDials = 2
)

var exchangeBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, 2*exchangeFlushBytes)) }}

// ExchangeHandler answers one request, which is valid only during the call. ctx ends when the
// Transport closes or a write fails. So a handler notices a caller's departure only if it flushes regularly.
type ExchangeHandler func(ctx context.Context, request []byte, reply *Reply)

// Reply is the streamed answer of an exchange. Only Abort may be called concurrently with another method.
type Reply struct {
	socket net.Conn
	cancel context.CancelFunc
	buffer []byte // Room for a frame header, then the unsent bytes.
}

// Write buffers data.
func (reply *Reply) Write(data []byte) (int, error) {
	reply.buffer = append(reply.buffer, data...)
	if len(reply.buffer) < exchangeFlushBytes {
		return len(data), nil
	}
	return len(data), reply.Flush()
}

// Flush sends what was written so far.
func (reply *Reply) Flush() error { return reply.sendBuffer(false) }

// Abort ends the connection, and with it a Write that blocks. The caller never sees a complete reply.
func (reply *Reply) Abort() {
	reply.cancel()
	unwrapSocket(reply.socket).Close()
}

func (reply *Reply) sendBuffer(isLast bool) error {
	appendFrameHeader(reply.buffer[:0], replyStream, reply.buffer[frameHeaderBytes:])
	if isLast {
		reply.buffer = appendFrameHeader(reply.buffer, controlStream, nil)
	}
	err := WriteCoalesced(reply.socket, reply.buffer)
	reply.buffer = reply.buffer[:frameHeaderBytes]
	if err != nil {
		reply.Abort()
	}
	return err
}

// HandleExchange registers handler for exchanges on path with nodes of this cluster.
func (transport *Transport) HandleExchange(path string, handler ExchangeHandler) {
	transport.routes.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
		socket, self := transport.hijackConnection(writer, request)
		if socket == nil {
			return
		}
		ctx, cancel := context.WithCancel(transport.lifetime)
		reply := &Reply{socket: socket, cancel: cancel}
		defer reply.Abort()
		context.AfterFunc(ctx, reply.Abort)
		if transport.confirmUpgrade(socket) != nil {
			return
		}
		requests := frameReader{source: socket}
		expiry := transport.findSocketExpiry(socket)
		for {
			_, body, err := requests.readFrame()
			if err != nil || self != *transport.identity.Load() || expiry.hasPassed() {
				return
			}
			isComplete := reply.answerRequest(ctx, handler, body)
			if !isComplete {
				return
			}
		}
	})
}

// answerRequest reports whether the reply was sent completely.
func (reply *Reply) answerRequest(ctx context.Context, handler ExchangeHandler, request []byte) bool {
	pooled := exchangeBuffers.Get().(*[]byte)
	reply.buffer = (*pooled)[:frameHeaderBytes]
	handler(ctx, request, reply)
	isComplete := ctx.Err() == nil && reply.sendBuffer(true) == nil // A canceled handler may have stopped early.
	reply.buffer = nil
	exchangeBuffers.Put(pooled)
	return isComplete
}

type exchangeConnection struct {
	route     upgradeRoute
	socket    net.Conn
	idleSince time.Time
}

// Exchange sends body to the handler that node registered for path. The caller must close the reply. Reading it yields
// only verified bytes, and io.EOF only after the handler has returned. The first exchange after a restart of node may fail.
func (transport *Transport) Exchange(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error) {
	if len(body) > MaxFrameBytes {
		return nil, fmt.Errorf("request body of %d bytes exceeds limit %d", len(body), MaxFrameBytes)
	}
	remote := transport.findPeer(node)
	link, err := remote.acquireExchangeConnection(ctx, path)
	if err != nil {
		return nil, err
	}
	route := link.route
	reply := &exchangeReader{ctx: ctx, remote: remote, link: link, pooled: exchangeBuffers.Get().(*[]byte)}
	reply.frames = frameReader{source: link.socket, buffer: (*reply.pooled)[:cap(*reply.pooled)]}
	reply.stopClosing = context.AfterFunc(ctx, link.close)
	_, reply.err = link.socket.Write(append(appendFrameHeader((*reply.pooled)[:0], replyStream, body), body...))
	if reply.err != nil {
		reply.Close()
		return nil, fmt.Errorf("exchange %s with node %d at %q: %w", path, node, route.address, reply.err)
	}
	return reply, nil
}

func (transport *Transport) dialExchange(node topology.NodeID, route upgradeRoute) (*exchangeConnection, error) {
	ctx := transport.lifetime
	plain, err := dialSocket(ctx, newCallDialer(), route.address)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { plain.Close() })
	socket := transport.encryptDialedSocket(plain, route.address)
	_, err = transport.requestUpgrade(socket, node, route)
	isOpen := stopClosing()
	if !isOpen || err != nil {
		plain.Close()
		return nil, errors.Join(ctx.Err(), err)
	}
	return &exchangeConnection{route: route, socket: socket}, nil
}

func (link *exchangeConnection) close() { unwrapSocket(link.socket).Close() }

// acquireExchangeConnection returns the most recently used idle connection for path, or a new one. A slow peer
// completes dials slowly, so limiting those in progress keeps a backlog of exchanges from flooding it with connections.
func (remote *peer) acquireExchangeConnection(ctx context.Context, path string) (*exchangeConnection, error) {
	for ctx.Err() == nil { // A canceled exchange would close its connection.
		route, link, changed := remote.takeExchangeConnection(path)
		if link != nil {
			return link, nil
		}
		if changed == nil {
			return remote.awaitExchangeDial(ctx, route)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil, fmt.Errorf("exchange %s with node %d: waiting for a connection: %w", path, remote.node, ctx.Err())
}

// takeExchangeConnection returns an idle connection, or a channel to wait on, or neither if the caller must dial.
func (remote *peer) takeExchangeConnection(path string) (upgradeRoute, *exchangeConnection, chan struct{}) {
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	route := upgradeRoute{*remote.transport.identity.Load(), remote.address, path}
	for index, link := range slices.Backward(remote.idleExchanges) {
		if link.route == route {
			remote.idleExchanges = slices.Delete(remote.idleExchanges, index, index+1)
			return route, link, nil
		}
	}
	if remote.exchangeDialCounts[path] < maxExchangeDials {
		remote.exchangeDialCounts[path]++
		return route, nil, nil
	}
	if remote.exchangesChanged == nil {
		remote.exchangesChanged = make(chan struct{})
	}
	return route, nil, remote.exchangesChanged
}

// awaitExchangeDial leaves the dial running when ctx ends, and its connection then joins the pool.
// Otherwise no exchange would succeed while a handshake takes longer than the callers' timeout.
func (remote *peer) awaitExchangeDial(ctx context.Context, route upgradeRoute) (*exchangeConnection, error) {
	type dialResult struct {
		link *exchangeConnection
		err  error
	}
	results := make(chan dialResult)
	go func() {
		link, err := remote.completeExchangeDial(route)
		select {
		case results <- dialResult{link, err}:
		case <-ctx.Done():
			if err == nil {
				remote.keepExchangeConnection(link)
			}
		}
	}()
	select {
	case result := <-results:
		return result.link, result.err
	case <-ctx.Done():
		return nil, fmt.Errorf("exchange %s with node %d at %q: dialing: %w", route.path, remote.node, route.address, ctx.Err())
	}
}

func (remote *peer) completeExchangeDial(route upgradeRoute) (*exchangeConnection, error) {
	link, err := remote.transport.dialExchange(remote.node, route)
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	remote.exchangeDialCounts[route.path]--
	remote.wakeExchangeWaitersLocked()
	if err != nil {
		return nil, fmt.Errorf("exchange %s with node %d at %q: %w", route.path, remote.node, route.address, err)
	}
	return link, nil
}

// wakeExchangeWaitersLocked wakes all, since they may wait for different paths.
func (remote *peer) wakeExchangeWaitersLocked() {
	if remote.exchangesChanged != nil {
		close(remote.exchangesChanged)
		remote.exchangesChanged = nil
	}
}

func (remote *peer) keepExchangeConnection(link *exchangeConnection) {
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	if len(remote.idleExchanges) >= maxIdleCallsPerPeer || remote.transport.lifetime.Err() != nil {
		link.close()
		return
	}
	link.idleSince = time.Now()
	remote.idleExchanges = append(remote.idleExchanges, link)
	remote.wakeExchangeWaitersLocked()
}

// closeIdleExchanges closes the connections that have been idle for at least minIdle.
func (remote *peer) closeIdleExchanges(minIdle time.Duration) {
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	for len(remote.idleExchanges) > 0 && time.Since(remote.idleExchanges[0].idleSince) >= minIdle {
		remote.idleExchanges[0].close()
		remote.idleExchanges = slices.Delete(remote.idleExchanges, 0, 1)
	}
}

// exchangeReader is the reply of an exchange.
type exchangeReader struct {
	replyReader
	ctx         context.Context
	remote      *peer
	link        *exchangeConnection
	pooled      *[]byte // Nil once closed.
	stopClosing func() bool
}

// Close keeps the connection if the whole reply was read. It must not be called during a Read.
func (reader *exchangeReader) Close() error {
	if reader.pooled == nil {
		return nil
	}
	isOpen := reader.stopClosing()
	if isOpen && errors.Is(reader.err, io.EOF) {
		reader.remote.keepExchangeConnection(reader.link)
	} else {
		reader.link.close()
		if reader.err != nil && reader.ctx.Err() == nil {
			reader.remote.closeIdleExchanges(0) // The peer may have restarted, and then all of them are broken.
		}
	}
	exchangeBuffers.Put(reader.pooled)
	reader.pooled = nil
	reader.unread = nil
	reader.err = net.ErrClosed
	return nil
}
