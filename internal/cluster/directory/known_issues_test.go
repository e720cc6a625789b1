package directory

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// clusterWithPausedNode is a fakeCluster in which calls to pausedNode time out.
type clusterWithPausedNode struct {
	*fakeCluster
	pausedNode topology.NodeID
}

func (c clusterWithPausedNode) Call(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	if node == c.pausedNode {
		time.Sleep(time.Until(deadline))
		return nil, context.DeadlineExceeded
	}
	return c.fakeCluster.Call(node, request, deadline)
}

func TestKnownIssuePausedRelayFailsASlowUpload(t *testing.T) {
	const node, timeoutAfterSlowUpload = 2, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(maxDirectNodes+1, 1)
		resolveTurbine := func(pausedNode topology.NodeID) error {
			router := NewRouter(Config{Layout: cluster.layout, Environment: clusterWithPausedNode{cluster, pausedNode}, Node: node})
			request := &lookupRequest{demands: []sharding.Demand{{Key: sharding.Key{Turbine: hashTurbine(0), Farm: 1}, Weight: 1}}}
			_, err := router.resolve(request, false, time.Now().Add(timeoutAfterSlowUpload))
			return err
		}
		if err := resolveTurbine(0); err != nil {
			t.Fatal(err)
		}
		knownissue.ExpectFailure(t, resolveTurbine(findRelay(cluster.ListNodes(), node, 0)))
		time.Sleep(callTimeout) // The call's goroutine must end before the test.
	})
}
