package transport

import (
	"context"
	"errors"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// probePath has no handler. Any release answers it with status 404, which proves that its process runs.
	probePath     = "/transport/v1/probe"
	probeInterval = 500 * time.Millisecond
	// unresponsiveTimeout ends a watched call whose peer has answered no probe for this long.
	// It is repeatedTimeout for a peer that has answered none since it last timed out.
	unresponsiveTimeout = 10 * time.Second
	repeatedTimeout     = 2 * time.Second
)

// ErrUnresponsive is the cause of a context from WatchPeer whose peer has stopped answering.
var ErrUnresponsive = errors.New("the node does not answer; it may be paused")

// WatchPeer returns a context for a call of unbounded length. It ends once node stops answering, as a paused process does.
func (transport *Transport) WatchPeer(parent context.Context, node topology.NodeID) (context.Context, context.CancelFunc) {
	return transport.watchPeer(parent, node, unresponsiveTimeout)
}

func (transport *Transport) watchPeer(parent context.Context, node topology.NodeID, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	firstTimeout := timeout
	if _, hasTimedOut := transport.unresponsivePeers.Load(node); hasTimedOut {
		firstTimeout = min(timeout, repeatedTimeout)
	}
	watchdog := time.AfterFunc(firstTimeout, func() {
		transport.unresponsivePeers.Store(node, nil)
		cancel(ErrUnresponsive)
	})
	go func() {
		defer watchdog.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(min(probeInterval, timeout/4)):
			}
			reply, err := transport.Call(ctx, node, probePath, nil)
			if err == nil {
				reply.Close()
			}
			if _, isAnswered := errors.AsType[*StatusError](err); isAnswered || err == nil {
				transport.unresponsivePeers.Delete(node)
				watchdog.Reset(timeout)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
