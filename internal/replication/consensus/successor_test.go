package consensus

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Every report names a predecessor on the learner's node that was no founder, as lagging or old disks do.
func TestPlacedLearnerIsNotReplacedByItsPredecessor(t *testing.T) {
	predecessor := topology.NewReplicaID(4, 1)
	learner := topology.NewReplicaID(4, 2)
	for placed, expected := range map[topology.ReplicaID]topology.ReplicaID{learner: 0, predecessor: predecessor} {
		c := newCluster(t)
		c.addVoters(predecessor)
		c.restore(learner, DurableState{})
		n := c.nodes[learner]
		n.HandleMisaddressed(A)
		request, _ := n.RequestPlacement()
		c.placement = Placement{Replicas: []topology.ReplicaID{A, B, C, placed}}
		n.ConfirmPlacement(request, c.placement)
		c.tick(2*electionTicks, A, B, C, learner)
		n.ConfirmPlacement(request, c.placement)
		if count := len(n.recovery.reports); count != 3 {
			t.Fatalf("the learner has %d reports, expected 3", count)
		}
		if actual := n.FindSuccessor(); actual != expected {
			t.Errorf("with %v in the placement, the successor is %v, expected %v", placed, actual, expected)
		}
	}
}
