package metadata

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// The emptied survivor takes the founders for its membership, so its own poll never finds the loss.
func TestEmptiedSoleVoterBesideAnEmptyLearnerIsListed(t *testing.T) {
	for _, hasLostData := range []bool{true, false} {
		current := newTestMap(3, 1, 1, 1)
		voter, learner := topology.NewReplicaID(1, 0), topology.NewReplicaID(2, 7)
		current.Group(0).Replicas = []topology.ReplicaID{voter}
		current.Group(0).Move.Add = learner
		plan := planForcedRecovery(newObservation(current, map[topology.NodeID]*nodeReport{
			1: {Replicas: []replicaReport{{ID: voter, IsRecovering: true, IsPolling: true, HasLostData: hasLostData}}},
			2: {Replicas: []replicaReport{{ID: learner}}},
			3: {Replicas: []replicaReport{{Shard: topology.MetadataShard, ID: 3, IsLeader: true}}},
		}))
		if isListed := len(plan) == 1 && plan[0].Shard == "0" && plan[0].Node == "n1"; isListed != hasLostData {
			t.Errorf("with hasLostData = %t the plan is %+v", hasLostData, plan)
		}
	}
}

// Release 0.4.0 cannot check its files, so a former replica with data stays until the group has a second voter.
func TestSoleVoterOfAnEarlierReleaseAwaitsOnlyEmptyOrphans(t *testing.T) {
	current := newTestMap(3, 1, 1, 1)
	group := current.Group(0)
	group.Replicas = []topology.ReplicaID{1}
	for format, expected := range map[topology.FormatVersion][]topology.ReplicaID{topology.Format3: {2}, topology.NewestFormat: {2, 3}} {
		observed := newObservation(current, map[topology.NodeID]*nodeReport{
			1: {SupportedFormat: format, Replicas: []replicaReport{{ID: 1, IsLeader: true, Voters: group.Replicas}}},
			2: {Replicas: []replicaReport{{ID: 2}}},
			3: {Replicas: []replicaReport{{ID: 3, LastIndex: 5}}},
		})
		if actual := observed.findDroppableOrphans(group); !slices.Equal(actual, expected) {
			t.Errorf("format %d: the orphans to drop are %v, expected %v", format, actual, expected)
		}
	}
}
