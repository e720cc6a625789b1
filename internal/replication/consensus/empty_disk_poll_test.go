package consensus

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// A draws a lineage above its peers' record. They would distrust a lower one, and the new recovery would clear isFounding.
func TestFoundingProcessKeepsPollingAfterAReportWithATerm(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	c.reboot(B, C)
	c.restore(A, DurableState{HardState: HardState{Lineage: c.nodes[A].hard.Lineage}, Membership: Membership{Voters: []topology.ReplicaID{A, B, C}}})
	c.nodes[A].MarkFounding()
	c.isPlacementUnavailable = true
	c.run(A, B, C)
	founder := c.nodes[A]
	if _, isRequested := founder.RequestPlacement(); !isRequested || founder.Term() != 0 {
		t.Errorf("replica %v is in term %d (placement requested: %t), expected it to await the placement in term 0", A, founder.Term(), isRequested)
	}
}

// B has a membership change, and does not know that it has committed. Only term 0 shows the loss of the disk of the changed replica.
func TestEmptyDiskOfAVoterOfOnlyOneMembershipCountsAsLost(t *testing.T) {
	for name, test := range map[string]struct {
		voters []topology.ReplicaID
		change Change
	}{
		"voter of the committed membership": {[]topology.ReplicaID{A, B, C}, Change{Kind: Remove, Replica: C}},
		"voter of the latest membership":    {[]topology.ReplicaID{A, B}, Change{Kind: Promote, Replica: E}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithVoters(t, test.voters...)
			changed := test.change.Replica
			if test.change.Kind == Promote {
				c.applyChanges([]topology.ReplicaID{A, B, changed}, Change{Kind: AddLearner, Replica: changed})
			}
			c.proposeChange(A, test.change.Kind, changed)
			c.runHolding(MessageAppendResponse, A, B)
			c.dropMessages()
			if survivor := c.nodes[B]; survivor.Membership().IsVoter(changed) == survivor.committedMembership().IsVoter(changed) {
				t.Fatalf("replica %v has the membership %+v, expected an uncommitted change of replica %v", B, survivor.Membership(), changed)
			}
			c.startOnEmptyDisk(A)
			c.restore(changed, DurableState{})
			c.requireNoLeader(A, B, changed)
			if !c.nodes[A].IsMajorityLost() {
				t.Errorf("IsMajorityLost() = false on replica %v, expected true after the loss of replica %v", A, changed)
			}
		})
	}
}
