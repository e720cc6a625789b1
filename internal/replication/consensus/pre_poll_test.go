package consensus

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// newClusterWithoutTwoFounders returns a group of the voters A and D, which A leads. B and C no longer exist.
func newClusterWithoutTwoFounders(t *testing.T) *testCluster {
	c := newClusterWithVoters(t, A)
	c.applyChanges([]topology.ReplicaID{A, D}, Change{Kind: AddLearner, Replica: D}, Change{Kind: Promote, Replica: D})
	c.commit(A, D)
	c.placement = Placement{Replicas: []topology.ReplicaID{A, D, E}, Epoch: EpochOf(c.nodes[A].Term())}
	return c
}

// emptyFounderAndTarget empties the disks of A and E. Only A addresses E, and its own membership is the founding one.
func (c *testCluster) emptyFounderAndTarget() {
	c.config.Machine = 1
	c.wipe(A)
	c.startOnEmptyDisk(E)
}

// The cluster map lists E, and no log does. So D has every committed entry.
func TestEmptiedFounderRecoversBesideTheEmptiedTargetOfAMove(t *testing.T) {
	c := newClusterWithoutTwoFounders(t)
	c.emptyFounderAndTarget()
	c.tick(10*electionTicks, A, D, E)
	c.requireProgress(A, D)
}

func TestEmptiedFounderBesideAnEmptiedLearnerReportsALostMajority(t *testing.T) {
	c := newClusterWithoutTwoFounders(t)
	c.applyChanges([]topology.ReplicaID{A, D, E}, Change{Kind: AddLearner, Replica: E})
	c.emptyFounderAndTarget()
	c.requireNoLeader(A, D, E)
	if founder := c.nodes[A]; !founder.IsMajorityLost() {
		t.Errorf("replica %v awaits %v, expected a lost majority", A, founder.AwaitedPeers())
	}
}
