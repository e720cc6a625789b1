// Package rpc carries the JSON calls between the control planes of the nodes, and tells refusals from errors that call for a retry.
package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

// maxMessageBytes bounds a request and a reply.
const maxMessageBytes = 64 << 20

// CallTimeout is how long a node may be silent during a call that it answers from memory.
const CallTimeout = time.Second

// OperationTimeout bounds a call that waits for a disk or a commit.
const OperationTimeout = 10 * time.Second

// ErrStarting answers a call that needs an identity or open replicas before the node has them.
var ErrStarting = errors.New("node is starting")

// Endpoint is one node's end of the control calls. It is safe for concurrent use.
type Endpoint struct {
	transport *transport.Transport
	nodeID    atomic.Uint32
	// handlers maps a procedure's path to its handler, so that a call to the local node needs no connection.
	handlers sync.Map
}

// SetIdentity makes the endpoint and its transport act as a member of a cluster.
func (e *Endpoint) SetIdentity(clusterID string, node topology.NodeID) {
	e.transport.SetIdentity(clusterID, node)
	e.nodeID.Store(uint32(node))
}

// NodeID returns the local node's ID, or zero until it is a member of a cluster.
func (e *Endpoint) NodeID() topology.NodeID { return topology.NodeID(e.nodeID.Load()) }

// NewEndpoint returns an endpoint without an identity or handlers.
func NewEndpoint(peers *transport.Transport) *Endpoint { return &Endpoint{transport: peers} }

// RefusalError is a request that is invalid or unsafe. Unlike other errors, it does not call for a retry.
type RefusalError struct{ Message string }

func (e *RefusalError) Error() string { return e.Message }

// Refusef returns a RefusalError with a formatted message.
func Refusef(format string, arguments ...any) error {
	return &RefusalError{fmt.Sprintf(format, arguments...)}
}

// IsRefusal reports whether err is or wraps a RefusalError.
func IsRefusal(err error) bool {
	_, found := errors.AsType[*RefusalError](err)
	return found
}

// envelope is the JSON body of every reply.
type envelope[Reply any] struct {
	Reply     Reply  `json:"reply"`
	Error     string `json:"error,omitempty"`
	IsRefusal bool   `json:"is_refusal,omitempty"`
}

func (Procedure[Request, Reply]) exchange(request Request, send func([]byte) (io.ReadCloser, error)) (Reply, error) {
	var result envelope[Reply]
	body, err := json.Marshal(request)
	if err != nil {
		return result.Reply, err
	}
	reader, err := send(body)
	if err != nil {
		return result.Reply, err
	}
	defer reader.Close()
	body, err = io.ReadAll(io.LimitReader(reader, maxMessageBytes))
	if err == nil {
		err = json.Unmarshal(body, &result)
	}
	if result.IsRefusal {
		err = &RefusalError{result.Error}
	} else if result.Error != "" {
		err = errors.New(result.Error)
	}
	return result.Reply, err
}

// Procedure declares a JSON call between nodes. docs/formats/node.md lists all of them.
type Procedure[Request, Reply any] struct {
	Path string
	// IsOpen admits callers that are not members of the cluster.
	IsOpen bool
}

// Serve makes handle answer the procedure at endpoint. It replaces an earlier handler.
func (p Procedure[Request, Reply]) Serve(endpoint *Endpoint, handle func(context.Context, Request) (Reply, error)) {
	if _, isRegistered := endpoint.handlers.Swap(p.Path, handle); isRegistered {
		return
	}
	register := endpoint.transport.Handle
	if p.IsOpen {
		register = endpoint.transport.HandleOpen
	}
	register(p.Path, http.HandlerFunc(func(response http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		var result envelope[Reply]
		err := json.NewDecoder(io.LimitReader(httpRequest.Body, maxMessageBytes)).Decode(&request)
		if err == nil {
			result.Reply, err = p.callLocally(httpRequest.Context(), endpoint, request)
		}
		if err != nil {
			result.Error = err.Error()
			result.IsRefusal = IsRefusal(err)
		}
		_ = json.NewEncoder(response).Encode(result) // An error means that the caller has disconnected.
	}))
}

func (p Procedure[Request, Reply]) callLocally(ctx context.Context, endpoint *Endpoint, request Request) (reply Reply, err error) {
	handle, isServed := endpoint.handlers.Load(p.Path)
	if !isServed {
		return reply, ErrStarting
	}
	return handle.(func(context.Context, Request) (Reply, error))(ctx, request)
}

// Call runs the procedure on a member of the cluster, which may be the local node.
func (p Procedure[Request, Reply]) Call(
	ctx context.Context, endpoint *Endpoint, node topology.NodeID, timeout time.Duration, request Request,
) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if node == endpoint.NodeID() {
		return p.callLocally(ctx, endpoint, request)
	}
	return p.exchange(request, func(body []byte) (io.ReadCloser, error) { return endpoint.transport.Call(ctx, node, p.Path, body) })
}

// CallWatched is Call for a procedure that answers from memory. It tells a slow node from a failed one:
// it fails once node has been silent for timeout, and waits several times as long for one that shows signs of life.
func (p Procedure[Request, Reply]) CallWatched(
	ctx context.Context, endpoint *Endpoint, node topology.NodeID, timeout time.Duration, request Request,
) (Reply, error) {
	if node != endpoint.NodeID() {
		var stopWatch context.CancelFunc
		ctx, stopWatch = endpoint.transport.WatchCall(ctx, node, timeout)
		defer stopWatch()
	}
	return p.Call(ctx, endpoint, node, transport.LiveTimeoutFactor*timeout, request)
}

// CallAddress runs the procedure on whichever process listens at address.
func (p Procedure[Request, Reply]) CallAddress(
	ctx context.Context, endpoint *Endpoint, address string, timeout time.Duration, request Request,
) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.exchange(request, func(body []byte) (io.ReadCloser, error) {
		return endpoint.transport.CallAddress(ctx, address, p.Path, body)
	})
}
