package query_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
)

// uncanceledTransport lets no idle timeout of the coordinator end an exchange.
type uncanceledTransport struct{ query.Transport }

func (u uncanceledTransport) Exchange(ctx context.Context, node topology.NodeID, path string, request []byte) (io.ReadCloser, error) {
	return u.Transport.Exchange(context.WithoutCancel(ctx), node, path, request)
}

// The timer fires before the peer has written a frame, so the race detector reports an assignment of the timer outside its mutex.
func TestBlockedPeerSendsKeepalives(t *testing.T) {
	const keepaliveFrame = "\x03\x00\x00\x00\x00"
	const expected = keepaliveFrame + keepaliveFrame
	blocked, unblock := context.WithTimeout(t.Context(), 30*time.Second)
	defer unblock()
	actual := make([]byte, len(expected))
	readKeepalives := func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		body, err := call()
		if err == nil && blocked.Err() == nil {
			_, _ = io.ReadFull(body, actual) // A short read fails the comparison.
			unblock()
		}
		return body, err
	}
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 1, WrapTransport: func(_ topology.NodeID, base query.Transport) query.Transport {
		return interceptedTransport{uncanceledTransport{base}, readKeepalives}
	}})
	cluster.SetLeader(0, 1)
	written := writeSmallFleet(cluster)
	cluster.SetRefusal(func(topology.NodeID, topology.ShardID) error {
		<-blocked.Done()
		return nil
	})
	requireCompleteReadings(t, cluster.Services[1], written, makeRequest(t, `power`))
	if string(actual) != expected {
		t.Errorf("the answer begins with %q, expected two keepalives", actual)
	}
}
