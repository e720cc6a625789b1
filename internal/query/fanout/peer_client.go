package fanout

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// The paths of the exchanges between nodes.
const (
	PeerPath  = "/query"
	RelayPath = "/query/relay"
)

// A node that computes or waits sends keepalives, so silence means that it is paused or cut off.
const (
	// headerIdleTimeout applies until the header, while a retry is cheap; streamIdleTimeout after it.
	headerIdleTimeout = time.Second
	streamIdleTimeout = 4 * time.Second
)

var errPeerSilent = errors.New("no data or keepalive within the idle timeout")

// callPeer has node execute assigned, and passes its answer to sink.
func (d *Dispatcher) callPeer(ctx context.Context, node topology.NodeID, p *plan.Plan, assigned plan.Assignment, sink pages.Sink) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	source := &idleReader{timeout: headerIdleTimeout, timer: runqueue.AfterFunc(headerIdleTimeout, func() { cancel(errPeerSilent) })}
	defer source.timer.Stop()
	path := PeerPath
	if assigned.IsRelayed {
		path = RelayPath
	}
	body, err := d.Config.Transport.Exchange(ctx, node, path, plan.AppendRequest(make([]byte, 0, 256), p, assigned))
	if err == nil {
		defer body.Close()
		source.reader = body
		err = pages.ReadAnswer(source, sink, func() { source.timeout = streamIdleTimeout })
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// idleReader runs timer only during a Read, so that a slow sink does not count against the peer.
type idleReader struct {
	reader  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r *idleReader) Read(dst []byte) (int, error) {
	runqueue.ResetTimer(r.timer, r.timeout)
	defer r.timer.Stop()
	return r.reader.Read(dst)
}
