package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// One node is lost, and the disk of another is full. That disk could recover with all its data, so the plan does not give it up.
func TestKnownIssueForcedRecoveryOmitsAShardBesideARunningNodeWithAFullDisk(t *testing.T) {
	checkListed := func(diskFailure string) error {
		if plan := planForcedRecovery(observeFailedDisk(2, 0, diskFailure)); !slices.ContainsFunc(plan, isShardKeptOnFirstNode) {
			return fmt.Errorf("with diskFailure = %q the plan is %+v, expected shard 0 on n1", diskFailure, plan)
		}
		return nil
	}
	if err := checkListed("input/output error"); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkListed("no space left on device"))
}

// A forced recovery has started shard 1 on n1 and n2, which are now empty. It is still pending in the map of n3, which was down.
func TestKnownIssueSecondForcedRecoveryOmitsAddedShards(t *testing.T) {
	clusterMap := placementtest.NewMap(3, 1, 1, 1)
	clusterMap.AddPendingShard(clustermap.Group{Replicas: clusterMap.Groups[0].Replicas})
	polling := observation.Recovering | observation.Polling
	reports := map[topology.NodeID]*observation.NodeReport{}
	for node := topology.NodeID(1); node <= 3; node++ {
		id := topology.NewReplicaID(node, 0)
		metadata := observation.ReplicaReport{Shard: topology.MetadataShard, ID: id, Conditions: polling | observation.LostData | observation.MajorityLost}
		if node == 3 {
			metadata = observation.ReplicaReport{Shard: topology.MetadataShard, ID: id, LastTerm: 1, LastIndex: 9}
		}
		reports[node] = &observation.NodeReport{Replicas: []observation.ReplicaReport{{Shard: 1, ID: id, Conditions: polling}, metadata}}
	}
	plan := planForcedRecovery(observation.NewSnapshot(clusterMap, reports))
	checkListed := func(shard topology.ShardID) error {
		if !slices.ContainsFunc(plan, func(recovery ForcedRecovery) bool { return recovery.group.Shard == shard }) {
			return fmt.Errorf("the plan is %+v, expected it to list shard %s", plan, clustermap.FormatShard(shard))
		}
		return nil
	}
	if err := checkListed(topology.MetadataShard); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkListed(1))
}
