package rules

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A forced recovery has lost the addition of shard 1. Node 1 then returns on its original disk, with one replica of three.
func TestKnownIssueOriginalDiskActivatesAnAbandonedShard(t *testing.T) {
	next := placementtest.NewMap(3, 1, 1, 1)
	next.Version = 1 << clustermap.EpochVersionShift
	original := observation.ReplicaReport{Shard: 1, ID: 1, Term: 1, LastIndex: 5, Voters: []topology.ReplicaID{1, 2, 3}}
	observed := observation.NewSnapshot(next.Clone(), map[topology.NodeID]*observation.NodeReport{
		1: {LoggedShardCount: 2, Replicas: []observation.ReplicaReport{original}}, 2: {}, 3: {},
	})
	adoptKnownShards(next, observed)
	var result error
	if activeCount := next.CountActiveShards(); activeCount != 1 {
		result = fmt.Errorf("%d shards are active, expected 1: shard 1 has no majority, so queries of all shards fail", activeCount)
	}
	knownissue.ExpectFailure(t, result)
}
