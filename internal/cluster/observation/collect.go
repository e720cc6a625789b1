package observation

import (
	"context"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

// A new controller has no connections. Opening hundreds at once stalls a small machine for long enough to cost it its
// leadership, and the next controller does the same: journal/cluster-formation.md. So it asks only unpacedNodeCount nodes at once.
const (
	unpacedNodeCount       = 64
	ControllerCallInterval = 5 * time.Millisecond
)

// ComputeFirstDelay returns how long a new controller waits before it collects reports. In a large
// cluster, its node first pushes the map and audits the directory, which also connects it to every node.
func ComputeFirstDelay(clusterMap *clustermap.Map) time.Duration {
	if len(clusterMap.Nodes) <= unpacedNodeCount {
		return 0
	}
	return clusterMap.ScaleInterval(2*time.Second, 3*time.Millisecond)
}

// Collect asks the given nodes of Map for their reports.
func Collect(ctx context.Context, endpoint *rpc.Endpoint, clusterMap *clustermap.Map, nodes []topology.NodeID) *Snapshot {
	return CollectPaced(ctx, endpoint, clusterMap, nodes, 0)
}

// CollectPaced is Collect with callInterval between the calls after the first unpacedNodeCount.
func CollectPaced(ctx context.Context, endpoint *rpc.Endpoint, clusterMap *clustermap.Map, nodes []topology.NodeID, callInterval time.Duration) *Snapshot {
	startTime := time.Now()
	var mutex sync.Mutex
	var expiredNodes []topology.NodeID
	reports := map[topology.NodeID]*NodeReport{}
	timeout := clusterMap.ScaleInterval(rpc.CallTimeout, 2*time.Millisecond)
	rpc.ForEachConcurrently(nodes, func(index int, node topology.NodeID) {
		rpc.Sleep(ctx, time.Until(startTime.Add(time.Duration(index-unpacedNodeCount)*callInterval)))
		report, err := ReportProcedure.CallWatched(ctx, endpoint, node, timeout, struct{}{})
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && report != nil {
			reports[node] = report
		} else if transport.IsPeerCertificateExpired(err) {
			expiredNodes = append(expiredNodes, node)
		}
	})
	snapshot := NewSnapshot(clusterMap, reports)
	snapshot.ExpiredNodes = expiredNodes
	return snapshot
}
