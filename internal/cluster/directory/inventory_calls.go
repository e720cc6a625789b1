package directory

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// The time to list a catalog grows with the shard and with the node's load. So the node sends keep-alive bytes meanwhile,
// and the caller's timeout applies to silence. A keep-alive that cannot be sent cancels the listing.

const keepAliveInterval = inventoryTimeout / 8

var errInventorySilence = errors.New("the node has sent neither the inventory nor a keep-alive in time")

// replyStream is the part of transport.Reply that serveInventory uses.
type replyStream interface {
	io.Writer
	Flush() error
}

func isInventoryCall(request []byte) bool {
	return len(request) >= callHeaderBytes && request[callHeaderBytes-1] == callInventory
}

// computeInventory runs one listing of a shard at a time, so that its callers cannot multiply the memory.
func (e *nodeEnvironment) computeInventory(ctx context.Context, request []byte) []byte {
	stored, _ := e.inventoryMutexes.LoadOrStore(string(request), make(chan struct{}, 1))
	mutex := stored.(chan struct{})
	select {
	case mutex <- struct{}{}:
		defer func() { <-mutex }()
		return encodeReply(e.server.answerCall(ctx, request))
	case <-ctx.Done():
		return encodeReply(nil, ctx.Err())
	}
}

// serveInventory returns the reply to request, after writing any number of statusWorking to stream.
func (e *nodeEnvironment) serveInventory(ctx context.Context, request []byte, stream replyStream) []byte {
	if !e.server.config.Format.Allows(topology.Format7) { // The caller may not know statusWorking, and leaves after inventoryTimeout.
		ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
		defer cancel()
		return e.computeInventory(ctx, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan []byte, 1)
	go func() { result <- e.computeInventory(ctx, request) }()
	for ticks := time.Tick(keepAliveInterval); ; {
		select {
		case reply := <-result:
			return reply
		case <-ticks:
			if _, err := stream.Write([]byte{statusWorking}); err != nil || stream.Flush() != nil {
				cancel()
				return <-result
			}
		}
	}
}

// requestInventory returns the reply of node without its keep-alives. It fails once node has sent nothing for silenceTimeout.
func (e *nodeEnvironment) requestInventory(node topology.NodeID, request []byte, silenceTimeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	if node == e.node {
		return e.computeInventory(ctx, request), nil
	}
	timer := time.AfterFunc(silenceTimeout, func() { cancel(errInventorySilence) })
	defer timer.Stop()
	var reply []byte
	stream, err := e.Transport.Exchange(ctx, node, callPath, request)
	if err == nil {
		defer stream.Close()
		reply, err = io.ReadAll(&timerResettingReader{stream, timer, silenceTimeout})
	}
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %w", context.Cause(ctx), err)
	} else if err != nil {
		return nil, err
	}
	for len(reply) > 0 && reply[0] == statusWorking {
		reply = reply[1:]
	}
	return reply, nil
}

// timerResettingReader restarts timer after each read.
type timerResettingReader struct {
	source  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r *timerResettingReader) Read(buffer []byte) (int, error) {
	defer r.timer.Reset(r.timeout)
	return r.source.Read(buffer)
}
