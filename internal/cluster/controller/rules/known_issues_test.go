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
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A move promotes the new replica and removes the old one in separate changes. Between them, one zone has two of four voters.
func TestKnownIssueMoveLetsOneZoneBlockTheMajority(t *testing.T) {
	current := placementtest.NewMap(4, 3, 1, 1) // Nodes 1 and 4 share a zone.
	group := current.Group(0)
	group.Replicas, group.Move = []topology.ReplicaID{2, 3, 1}, clustermap.Move{Add: topology.NewReplicaID(4, 7), Remove: 1}
	leader := &observation.ReplicaReport{ID: 2, IsLeader: true, Voters: []topology.ReplicaID{1, 2, 3}, Learners: []topology.ReplicaID{group.Move.Add}}
	state, task, now := NewState(time.Minute), &Task{}, time.Now()
	state.StepTask(task, Result{}, current, now)
	state.StepTask(task, Result{Reply: replicaops.Reply{Report: leader}}, current, now)
	action := state.StepTask(task, Result{Reply: replicaops.Reply{Replica: group.Move.Add}}, current, now)
	if action.Operation != replicaops.Promote {
		t.Fatalf("the action is %+v, expected a promotion", action)
	}
	voters, failedZone := append(slices.Clone(leader.Voters), action.Replica), current.Node(1).Zone
	survivors := slices.DeleteFunc(slices.Clone(voters), func(id topology.ReplicaID) bool { return current.Node(id.Node()).Zone == failedZone })
	var result error
	if len(survivors) <= len(voters)/2 {
		result = fmt.Errorf("%v of the voters %v are outside %s, expected a majority", survivors, voters, failedZone)
	}
	knownissue.ExpectFailure(t, result)
}
