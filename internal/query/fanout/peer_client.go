package fanout

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

// The paths of the exchanges between nodes.
const (
	PeerPath  = "/query"
	RelayPath = "/query/relay"
)

// A node that computes or waits sends keepalives, so silence means that it is paused or cut off.
// The failure detector extends both timeouts for a node that is only slow.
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
	source := &idleReader{timeout: headerIdleTimeout, watch: d.Config.Transport.NewWatch(node, func() { cancel(errPeerSilent) })}
	source.watch.Start(headerIdleTimeout)
	defer source.watch.Stop()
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

// idleReader runs watch only during a Read, so that a slow sink does not count against the peer.
type idleReader struct {
	reader  io.Reader
	watch   *transport.Watch
	timeout time.Duration
}

func (r *idleReader) Read(dst []byte) (int, error) {
	r.watch.Start(r.timeout)
	defer r.watch.Stop()
	return r.reader.Read(dst)
}
