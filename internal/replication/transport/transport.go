// Package transport connects the nodes of a cluster. One listener serves three
// kinds of traffic: frames, which are one-way messages on one long-lived
// connection per node pair; calls, which are HTTP requests with a streamed
// reply on connections of their own; and exchanges, which are cheaper calls.
// docs/formats/transport.md specifies them.
package transport

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/poller"
)

const (
	defaultMaxQueueBytes = 64 << 20
	defaultIdleTimeout   = time.Minute
	// closeFlushTimeout is how long Close waits for queued frames to be written.
	closeFlushTimeout = 200 * time.Millisecond
)

// Config configures a Transport.
type Config struct {
	// Address is the host and port to listen on. Port 0 picks a free port.
	Address string
	// TLS, if set, is used for listening and for dialing. Unless it says
	// otherwise, clients must present a certificate that RootCAs verifies.
	TLS    *tls.Config
	Logger *slog.Logger
	// MaxQueueBytes limits the unwritten frames per peer. An empty queue accepts
	// a frame of any legal size. Default: 64 MiB.
	MaxQueueBytes int
	// IdleTimeout is the time without frames after which a connection closes.
	// Default: 1 minute.
	IdleTimeout time.Duration
}

// Receiver handles incoming frames. Calls for one peer never overlap; calls for
// different peers do. A method may call Send, and must not call Close.
type Receiver interface {
	// HandleFrame receives one frame, which is valid only during the call.
	HandleFrame(from topology.NodeID, frame []byte)
	// HandleDisconnect reports that frames to or from peer may have been lost:
	// a connection was reset, ended or timed out, or a dial failed. It is not
	// called when an idle connection closes.
	HandleDisconnect(peer topology.NodeID)
}

// Transport is one node's endpoint. It is safe for concurrent use.
type Transport struct {
	config    Config
	clientTLS *tls.Config
	// instance distinguishes this process from an earlier one of the same node.
	instance string

	listener net.Listener
	routes   *http.ServeMux
	server   *http.Server
	client   *http.Client
	// firstDials paces the first frame connection to each peer.
	firstDials *rate.Limiter

	identity  atomic.Pointer[identity]
	format    topology.ClusterFormat
	receiver  atomic.Pointer[Receiver]
	admission atomic.Pointer[peerAdmission]
	// provisionalFormat is the argument of SetProvisionalFormat.
	provisionalFormat atomic.Uint32

	probeCount atomic.Int32 // In flight.

	lifetime   context.Context // Canceled by Close.
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex  sync.RWMutex // May be taken with a peer's mutex held, never the reverse.
	peers  map[topology.NodeID]*peer
	closed bool
}

// Listen starts a Transport. It serves only the HandleOpen paths until
// SetIdentity is called.
func Listen(config Config) (*Transport, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MaxQueueBytes = cmp.Or(config.MaxQueueBytes, defaultMaxQueueBytes)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false) // On by default, but it lacks some TCP socket options.
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("listen on peer address %s: %w", config.Address, err)
	}
	transport := &Transport{
		config: config, instance: rand.Text(), listener: listener,
		routes: http.NewServeMux(), peers: map[topology.NodeID]*peer{},
		firstDials: rate.NewLimiter(firstDialsPerSecond, firstDialBurst),
	}
	listener = poller.NewListener(listener, poller.Immediate)
	if config.TLS != nil {
		transport.clientTLS = config.TLS.Clone()
		transport.clientTLS.NextProtos = nil // An upgrade needs HTTP/1.1.
		serverTLS := transport.clientTLS.Clone()
		serverTLS.ClientAuth = cmp.Or(serverTLS.ClientAuth, tls.RequireAndVerifyClientCert)
		serverTLS.ClientCAs = cmp.Or(serverTLS.ClientCAs, serverTLS.RootCAs)
		listener = NewTLSListener(listener, serverTLS)
	}
	transport.identity.Store(&identity{})
	transport.lifetime, transport.cancel = context.WithCancel(context.Background())
	transport.client = newCallClient(transport.clientTLS)
	transport.routes.HandleFunc("GET "+framesPath, transport.acceptFrames)
	transport.server = &http.Server{
		Handler:           transport.routes,
		ReadHeaderTimeout: 2 * handshakeTimeout,
		IdleTimeout:       2 * callIdleTimeout, // The client closes first, so no request races with it.
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
		BaseContext:       func(net.Listener) context.Context { return transport.lifetime },
	}
	transport.goroutines.Go(func() {
		if err := transport.server.Serve(listener); transport.lifetime.Err() == nil {
			config.Logger.Error("peer listener stopped", "address", config.Address, "error", err)
		}
	})
	transport.goroutines.Go(transport.closeIdleConnections)
	return transport, nil
}

// Address returns the address of the listener.
func (transport *Transport) Address() string { return transport.listener.Addr().String() }

// SetIdentity sets the cluster and the node that this Transport belongs to. A
// change closes the connections that were made under the old identity.
func (transport *Transport) SetIdentity(clusterID string, self topology.NodeID) {
	updated := identity{clusterID: clusterID, node: self}
	previous := transport.identity.Swap(&updated)
	if *previous == updated {
		return
	}
	transport.visitConnections(func(link *connection) {
		if link.identity != updated {
			link.closeLocked(errIdentityChanged)
		}
	})
}

// SetAddress sets the peer address of node. Nothing is dialed until it is used.
func (transport *Transport) SetAddress(node topology.NodeID, address string) {
	transport.findPeer(node).setAddress(address)
}

// SetReceiver sets the handler of incoming frames. Earlier frames are dropped.
func (transport *Transport) SetReceiver(receiver Receiver) { transport.receiver.Store(&receiver) }

// Send sends frame to node. It never blocks and does not retain frame. Frames
// arrive in order and at most once, but any may be lost.
//
// A result of false means that frame will certainly not arrive: the queue is
// full, a dial failed in the last 100 ms, the identity or the address is
// unknown, frame exceeds MaxFrameBytes, or the Transport is closed.
func (transport *Transport) Send(node topology.NodeID, frame []byte) bool {
	return len(frame) <= MaxFrameBytes && transport.findPeer(node).sendFrame(frame)
}

func (transport *Transport) findPeer(node topology.NodeID) *peer {
	transport.mutex.RLock()
	found := transport.peers[node]
	transport.mutex.RUnlock()
	if found != nil {
		return found
	}
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	if transport.peers[node] == nil {
		transport.peers[node] = &peer{transport: transport, node: node, exchangeDialCounts: map[string]int{}}
	}
	return transport.peers[node]
}

func (transport *Transport) listPeers() []*peer {
	transport.mutex.RLock()
	defer transport.mutex.RUnlock()
	return slices.Collect(maps.Values(transport.peers))
}

// visitConnections calls visit for every open frame connection, with its peer locked.
func (transport *Transport) visitConnections(visit func(*connection)) {
	for _, remote := range transport.listPeers() {
		remote.mutex.Lock()
		for _, link := range slices.Clone(remote.connections) {
			visit(link)
		}
		remote.mutex.Unlock()
	}
}

// startGoroutine runs task unless Close was called. Close waits for it.
func (transport *Transport) startGoroutine(task func()) bool {
	transport.mutex.RLock()
	defer transport.mutex.RUnlock()
	if !transport.closed {
		transport.goroutines.Go(task)
	}
	return !transport.closed
}

func (transport *Transport) closeIdleConnections() {
	ticker := time.NewTicker(transport.config.IdleTimeout)
	defer ticker.Stop()
	for {
		select {
		case <-transport.lifetime.Done():
			return
		case <-ticker.C:
			transport.visitConnections((*connection).checkIdleLocked)
			for _, remote := range transport.listPeers() {
				remote.closeIdleExchanges(callIdleTimeout)
			}
		}
	}
}

// Close closes the listener and all connections, and cancels the contexts of
// running handlers. The Receiver is not called after Close returns.
func (transport *Transport) Close() error {
	transport.mutex.Lock()
	transport.closed = true
	transport.mutex.Unlock()
	for deadline := time.Now().Add(closeFlushTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		flushing := false
		transport.visitConnections(func(link *connection) { flushing = flushing || link.flushing })
		if !flushing {
			break
		}
	}
	transport.cancel()
	err := transport.server.Close()
	transport.visitConnections(func(link *connection) { link.closeLocked(net.ErrClosed) })
	transport.client.CloseIdleConnections()
	for _, remote := range transport.listPeers() {
		remote.closeIdleExchanges(0)
	}
	transport.goroutines.Wait()
	return err
}
