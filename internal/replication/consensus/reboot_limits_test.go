package consensus

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// A and B see the same whether B's disk is current, or is an old copy that lacks a write which only the dead C has.
func TestUncleanRebootBesideADeadPeerWaitsForAVouch(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B)
	c.reboot(B)
	c.tick(10*electionTicks, A, B)
	if awaited := c.nodes[B].AwaitedPeers(); len(awaited) != 1 || awaited[0] != C {
		t.Fatalf("B awaits %v, expected C", awaited)
	}
	c.vouch(B)
	c.requireProgress(A, B)
}

// The copy of B has promised nothing. But the disks would be the same if it had committed a write with C alone.
func TestAbandonedCopyCountsAsALostDiskUntilAVouch(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	original := c.copyDisk(B)
	c.reboot(B)
	c.runHolding(MessageReport, A, B, C)
	c.dropMessages()
	c.start(B, original)
	c.tick(electionTicks, A, B)
	c.wipe(C)
	c.tick(10*electionTicks, A, B, C)
	if !c.nodes[B].IsMajorityLost() {
		t.Fatalf("B awaits %v, expected a lost majority", c.nodes[B].AwaitedPeers())
	}
	c.vouch(B)
	c.requireProgress(A, B, C)
}

func newClusterWithLearnerOfFourVoters(t *testing.T) *testCluster {
	c := newCluster(t)
	c.proposeChange(A, AddLearner, D)
	c.commit(A, B, C, D)
	c.proposeChange(A, Promote, D)
	c.commit(A, B, C, D)
	c.proposeChange(A, AddLearner, E)
	c.commit(A, B, C, D, E)
	return c
}

func TestLearnerOfFourVotersRecoversBesideADeadOne(t *testing.T) {
	c := newClusterWithLearnerOfFourVoters(t)
	c.reboot(E)
	c.tick(10*electionTicks, A, B, D, E)
	if c.nodes[E].IsRecovering() {
		t.Fatalf("E awaits %v, expected it to have recovered", c.nodes[E].AwaitedPeers())
	}
}

// A alone holds the promotion of E, so E and one voter would elect it. E forgets its vote, and recovers without A.
func TestForgottenVoteOfALearnerOfFourVotersElectsNoOldLog(t *testing.T) {
	for _, voter := range []topology.ReplicaID{B, C, D} {
		t.Run(fmt.Sprint(voter), func(t *testing.T) {
			c := newClusterWithLearnerOfFourVoters(t)
			disk := c.copyDisk(E)
			c.proposeChange(A, Promote, E)
			c.run(A)
			c.dropMessages()
			c.elect(B, C, D)
			c.commit(B, C, D)
			c.campaign(A, E)
			c.restore(E, disk)
			c.tick(2*electionTicks, B, C, D, E)
			if c.nodes[E].IsPolling() {
				t.Fatalf("E awaits %v, expected the end of its poll", c.nodes[E].AwaitedPeers())
			}
			c.campaign(A, voter, E) // The cluster checks each leader's log.
			c.requireProgress(A, B, C, D, E)
		})
	}
}
