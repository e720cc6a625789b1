package rules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The metadata group grows to five voters one at a time. Its fourth replaces no voter, so that promotion is not joint.
func TestKnownIssueGrowingMetadataGroupLetsOneZoneBlockTheMajority(t *testing.T) {
	current := placementtest.NewMap(4, 3, 1, 1) // Nodes 1 and 4 share a zone.
	group := current.Group(topology.MetadataShard)
	group.Replicas, group.Move = []topology.ReplicaID{2, 3, 1}, clustermap.Move{Add: topology.NewReplicaID(4, 7)}
	leader := &observation.ReplicaReport{ID: 2, IsLeader: true, Voters: []topology.ReplicaID{1, 2, 3}, Learners: []topology.ReplicaID{group.Move.Add}}
	state, task, now := NewState(time.Minute), &Task{Shard: group.Shard}, time.Now()
	state.StepTask(task, Result{}, current, now)
	state.StepTask(task, Result{Reply: replicaops.Reply{Report: leader}}, current, now)
	action := state.StepTask(task, Result{Reply: replicaops.Reply{Replica: group.Move.Add}}, current, now)
	if action.Operation != replicaops.Promote {
		t.Fatalf("the action is %+v, expected a promotion", action)
	}
	membership, failedZone := consensus.Membership{Voters: append(slices.Clone(leader.Voters), action.Replica)}, current.Node(1).Zone
	var result error
	if !membership.HasQuorum(func(id topology.ReplicaID) bool { return current.Node(id.Node()).Zone != failedZone }) {
		result = fmt.Errorf("the voters %v have no quorum outside %s", membership.Voters, failedZone)
	}
	knownissue.ExpectFailure(t, result)
}
