package consensus

import (
	"errors"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// addVoters adds each of ids to the group that A leads.
func (c *testCluster) addVoters(ids ...topology.ReplicaID) {
	for _, id := range ids {
		for _, kind := range []ChangeKind{AddLearner, Promote} {
			c.proposeChange(A, kind, id)
			c.commit(A, c.nodes[A].Membership().Members()[1:]...)
		}
	}
}

// stopAndRemoveHolder makes B leave a token with C in a group of five, and A then remove C. It returns B's disk.
func (c *testCluster) stopAndRemoveHolder() DurableState {
	c.addVoters(D, E)
	c.nodes[B].BeginShutdown()
	c.run(B, C)
	disk := c.stop(B, A, C, D)
	if disk.HardState.OwnShutdownToken.Replica != C {
		c.t.Fatalf("the holder is %v, expected %v", disk.HardState.OwnShutdownToken.Replica, C)
	}
	c.tick(2, A, D, E)
	c.proposeChange(A, Remove, C)
	c.commit(A, D, E)
	return disk
}

func TestTokenWorksInGroupsOfAnySize(t *testing.T) {
	for name, test := range map[string]struct {
		voters  []topology.ReplicaID // Besides the founders.
		learner topology.ReplicaID
		owner   topology.ReplicaID
		alive   []topology.ReplicaID
	}{
		"four voters":           {[]topology.ReplicaID{D}, 0, B, []topology.ReplicaID{A, D}},
		"five voters":           {[]topology.ReplicaID{D, E}, 0, B, []topology.ReplicaID{A, C, D}},
		"five voters, two dead": {[]topology.ReplicaID{D, E}, 0, B, []topology.ReplicaID{A, E}},
		"dead learner":          {nil, D, B, []topology.ReplicaID{A, C}},
		"owner is a learner":    {nil, D, D, []topology.ReplicaID{A, B}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.addVoters(test.voters...)
			if test.learner != 0 {
				c.proposeChange(A, AddLearner, test.learner)
				c.commit(A, B, C, test.learner)
			}
			for range 2 {
				c.restore(test.owner, c.stop(test.owner, test.alive...))
				c.requireProgress(append(slices.Clone(test.alive), test.owner)...)
			}
		})
	}
}

// D has no entry when its node begins to stop. As a fourth voter without a token, it would leave A and B without a majority after its reboot.
func TestLearnerThatCannotLeaveATokenIsNotPromoted(t *testing.T) {
	c := newCluster(t)
	c.proposeChange(A, AddLearner, D)
	c.commit(A, B)
	c.nodes[D].BeginShutdown()
	c.commit(A, B, D)
	if _, err := c.nodes[A].ProposeChange(Change{Kind: Promote, Replica: D}); !errors.Is(err, ErrLearnerBehind) {
		t.Errorf("the promotion returned %v, expected %v", err, ErrLearnerBehind)
	}
	c.commit(A, B, D)
	c.reboot(D)
	c.tick(10*electionTicks, A, B, D)
	c.requireProgress(A, B, D)
}

// C has not heard of its removal, so B's rebuild has not voided the token.
func TestRemovedHolderRedeemsNoToken(t *testing.T) {
	for _, reachable := range [][]topology.ReplicaID{{B, C}, {B, C, D, E}} {
		c := newCluster(t)
		disk := c.stopAndRemoveHolder()
		c.wipe(B)
		c.requireProgress(A, B, D, E)
		c.dropMessages()
		disk.HardState.Lineage += 1 << 40 // Its next lineage may happen to exceed the record.
		c.restore(B, disk)
		c.tick(10*electionTicks, reachable...)
		if !c.nodes[B].IsPolling() {
			t.Fatalf("replica %v has ended its poll among %v", B, reachable)
		}
	}
}

func TestValidWitnessDoesNotAwaitARemovedHolder(t *testing.T) {
	c := newCluster(t)
	c.start(B, c.stopAndRemoveHolder())
	c.requireProgress(A, B, D)
}

// The only live peer, A, answers the poll and then the token more than an election timeout late.
func TestTokenIsLeftWithASlowPeer(t *testing.T) {
	c := newCluster(t)
	c.nodes[B].BeginShutdown()
	c.tick(electionTicks+1, B)
	c.run(A, B)
	c.tick(electionTicks+1, B)
	if c.nodes[B].IsShutdownDone() {
		t.Fatal("the shutdown has ended before the holder has the token")
	}
	c.run(A, B)
	if !c.nodes[B].IsShutdownDone() {
		t.Fatal("the shutdown continues after the holder has confirmed the token")
	}
	c.restore(B, c.copyDisk(B))
	c.requireProgress(A, B)
}

func TestShutdownWithoutPeersEnds(t *testing.T) {
	c := newCluster(t)
	c.nodes[B].BeginShutdown()
	c.tick(holderTimeoutElections*electionTicks, B)
	if !c.nodes[B].IsShutdownDone() {
		t.Fatalf("the shutdown continues after %d election timeouts", holderTimeoutElections)
	}
}

func TestCleanRebootBesideADeadAndASlowPeer(t *testing.T) {
	c := newCluster(t)
	c.nodes[B].BeginShutdown()
	// A's heartbeats arrive, while each of its answers takes twice the holder's timeout.
	for _, kind := range []MessageKind{MessageReport, MessageShutdownToken} {
		c.isHeld = func(m *Message) bool { return m.Kind == kind && m.From == A }
		c.tick(2*holderTimeoutElections*electionTicks, A, B)
		if c.nodes[B].IsShutdownDone() {
			t.Fatalf("the shutdown ended while it awaited message kind %d of a running peer", kind)
		}
	}
	c.isHeld = nil
	c.run(A, B)
	c.reboot(B)
	if err := c.checkRecovery(A, B); err != nil {
		t.Fatal(err)
	}
}
