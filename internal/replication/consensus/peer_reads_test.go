package consensus

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// requirePeerRead checks the index at which reader may serve a read with the present state of peer. 0 means a refusal.
func (c *testCluster) requirePeerRead(reader, peer topology.ReplicaID, expected topology.LogIndex) {
	c.t.Helper()
	state := c.nodes[peer].ReadState()
	index, ok := c.nodes[reader].ConfirmRead(&state)
	if ok != (expected != 0) || ok && index != expected {
		c.t.Fatalf("%v with the state of %v confirms index %d: %v, expected index %d", reader, peer, index, ok, expected)
	}
}

func TestLeaderAndVoterConfirmARead(t *testing.T) {
	c := newCluster(t)
	index := c.commit(A, B)
	c.requirePeerRead(A, B, index)
	c.requirePeerRead(A, C, index)
	c.requirePeerRead(B, A, index)
	if actual := c.nodes[B].Commit(); actual != index {
		t.Fatalf("the follower's commit index is %d after the read, expected %d", actual, index)
	}
	c.requirePeerRead(C, A, 0) // C lacks the entry.
	c.requirePeerRead(B, C, 0)
	c.requirePeerRead(A, A, 0)
}

func TestDeposedLeaderConfirmsNoPeerRead(t *testing.T) {
	c := newCluster(t)
	c.elect(B, C)
	index := c.commit(B, C)
	for _, id := range []topology.ReplicaID{B, C} {
		c.requirePeerRead(A, id, 0)
		c.requirePeerRead(id, A, 0)
	}
	c.requirePeerRead(C, B, index)
}

func TestForgottenVoteConfirmsNoPeerRead(t *testing.T) {
	c := newCluster(t)
	old := c.copyDisk(C)
	c.reboot(C) // C moves to another machine, and votes there.
	c.tick(6, A, B, C)
	c.elect(B, C)
	c.commit(B, C)
	c.start(C, old) // A stale witness.
	c.requirePeerRead(A, C, 0)
	c.requirePeerRead(C, A, 0)
	c.restore(C, old)
	c.requirePeerRead(A, C, 0)
	c.requirePeerRead(C, A, 0)
}

func TestOnlyAMajorityOfVotersConfirmsAPeerRead(t *testing.T) {
	c := newCluster(t)
	c.start(D, DurableState{})
	c.proposeChange(A, AddLearner, D)
	c.tick(6, A, B, C, D)
	c.requirePeerRead(B, A, c.nodes[A].Commit())
	c.requirePeerRead(A, D, 0)
	c.requirePeerRead(D, A, 0)
	c.proposeChange(A, Promote, D)
	c.tick(6, A, B, C, D)
	c.requirePeerRead(A, B, 0) // Two of four.
	c.requirePeerRead(B, A, 0)
}
