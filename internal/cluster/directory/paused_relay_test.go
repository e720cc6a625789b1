package directory

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

// clusterWithPausedNode is a fakeCluster whose calls to pausedNode go through a real transport, to a socket that nobody reads.
type clusterWithPausedNode struct {
	*fakeCluster
	pausedNode  topology.NodeID
	environment *nodeEnvironment
}

func (c clusterWithPausedNode) Call(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	if node == c.pausedNode {
		return c.environment.sendCall(node, request, deadline.Add(time.Hour)) // Only the failure detector can end it.
	}
	return c.fakeCluster.Call(node, request, deadline)
}

// causeRecorder keeps the reason for which its last exchange was canceled.
type causeRecorder struct {
	*transport.Transport
	cause error
}

func (r *causeRecorder) Exchange(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error) {
	defer func() { r.cause = context.Cause(ctx) }()
	return r.Transport.Exchange(ctx, node, path, body)
}

func TestLookupLeavesAPausedRelay(t *testing.T) {
	// A write has 2 s after a slow upload, and must be able to try a second relay in that time.
	if limit := time.Second; relaySilenceTimeout > limit {
		t.Fatalf("relaySilenceTimeout = %v, expected at most %v", relaySilenceTimeout, limit)
	}
	const node = 2
	cluster := newFakeCluster(maxDirectNodes+1, 1)
	relay := findRelay(cluster.ListNodes(), node, 0)
	pausedListener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer pausedListener.Close()
	peers, err := transport.Listen(transport.Config{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer peers.Close()
	peers.SetIdentity("cluster", node)
	peers.SetAddress(relay, pausedListener.Addr().String())
	recorder := &causeRecorder{Transport: peers}
	environment := clusterWithPausedNode{cluster, relay, &nodeEnvironment{NodeConfig: NodeConfig{Transport: recorder}, node: node}}
	router := NewRouter(Config{Layout: cluster.layout, Environment: environment, Node: node})
	request := &lookupRequest{demands: []sharding.Demand{{Key: sharding.Key{Turbine: hashTurbine(0), Farm: 1}, Weight: 1}}}
	if _, err := router.resolve(request, false, time.Now().Add(time.Minute)); err != nil || !errors.Is(recorder.cause, transport.ErrUnresponsive) {
		t.Fatalf("resolve returned %v after the call to the relay ended with %v, expected nil after %v", err, recorder.cause, transport.ErrUnresponsive)
	}
}
