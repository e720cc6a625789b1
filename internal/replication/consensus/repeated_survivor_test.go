package consensus

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// recoverTwiceOnOneReplica lets A survive a forced recovery, commit lostCount entries, and survive another one on an empty disk.
// The group regrows to A, D and E, and D leads it. The result includes A's disk of the first recovery.
func recoverTwiceOnOneReplica(t *testing.T, lostCount int) (*testCluster, DurableState) {
	c := newCluster(t)
	c.nodes[A].ForceRecovery(0)
	for range lostCount {
		c.commit(A)
	}
	originalDisk := c.copyDisk(A)
	c.replaceDisk(A)
	c.forgetHistory()
	c.nodes[A].ForceRecovery(NewEpochTerm(5, 0))
	c.commit(A)
	c.applyChanges([]topology.ReplicaID{A, D}, Change{Kind: AddLearner, Replica: D}, Change{Kind: Promote, Replica: D})
	c.applyChanges([]topology.ReplicaID{A, D, E}, Change{Kind: AddLearner, Replica: E}, Change{Kind: Promote, Replica: E})
	c.commit(A, D, E)
	c.elect(D, E)
	c.commit(D, E)
	return c, originalDisk
}

// runOnOriginalDisk restarts A on originalDisk while D commits entries. It bypasses the invariants for A, whose log is of another history.
func (c *testCluster) runOnOriginalDisk(originalDisk DurableState) *testNode {
	c.placement = Placement{Replicas: []topology.ReplicaID{A, D, E}, Epoch: 5}
	c.restore(A, originalDisk)
	c.nodes[A].hasOtherHistory = true
	for range 4 * electionTicks {
		limit := len(c.delivered) + 200 // A leader repeats a rejected probe at once.
		c.isHeld = func(*Message) bool { return len(c.delivered) > limit }
		c.propose(D)
		c.propose(D)
		c.tick(1, A, D, E)
	}
	c.isHeld = nil
	return c.nodes[A]
}

func TestOriginalDiskOfARepeatedSurvivorStopsAsDiverged(t *testing.T) {
	for _, lostCount := range []int{1, 40} {
		for _, isCompacted := range []bool{false, true} {
			c, originalDisk := recoverTwiceOnOneReplica(t, lostCount)
			if isCompacted {
				last := originalDisk.Entries[originalDisk.Commit-1]
				originalDisk.Base = Position{Index: originalDisk.Commit, Term: last.Term}
				originalDisk.Membership = Membership{Position: originalDisk.Base, Voters: []topology.ReplicaID{A}}
				originalDisk.Entries = originalDisk.Entries[originalDisk.Commit:]
			}
			if n := c.runOnOriginalDisk(originalDisk); !n.HasDiverged() || !n.IsRecovering() {
				t.Errorf("with lostCount = %d and isCompacted = %t, replica %v has diverged: %t, is recovering: %t; expected both",
					lostCount, isCompacted, A, n.HasDiverged(), n.IsRecovering())
			}
		}
	}
}

// The leader has only segments for the index at which the original disk ends, so no message states a term for it.
func TestOriginalDiskOfASurvivorRefusesSegments(t *testing.T) {
	for _, hasWitness := range []bool{false, true} {
		c, disk := recoverTwiceOnOneReplica(t, 1)
		c.nodes[D].log.compact(c.nodes[D].Applied())
		if hasWitness { // Without a poll, the first message of the new epoch is the leader's.
			disk.HardState.Lineage = c.nodes[A].hard.Lineage
		}
		for startCount := range 2 {
			if hasWitness {
				c.start(A, disk)
				c.nodes[A].hasOtherHistory = true
				c.tick(electionTicks, D, E, A)
			} else {
				c.runOnOriginalDisk(disk)
			}
			n := c.nodes[A]
			if !n.HasDiverged() || n.CanInstall(n.Applied()+1, c.nodes[D].Term()) {
				t.Fatalf("with hasWitness = %t and startCount = %d, replica %v has diverged: %t, and is in epoch %d; expected true and 1",
					hasWitness, startCount, A, n.HasDiverged(), EpochOf(n.Term()))
			}
			disk = c.copyDisk(A)
		}
	}
}

// A replica that was added after the recovery, or the survivor on an empty disk, first receives a segment of the earlier epoch.
func TestCatchUpThroughAnEarlierEpochDoesNotDiverge(t *testing.T) {
	for _, fault := range []string{"reboot", "lost WAL", "emptied survivor"} {
		t.Run(fault, func(t *testing.T) {
			c := newCluster(t)
			c.commit(A, B, C)
			base, membership := c.nodes[A].AppliedState()
			c.nodes[A].ForceRecovery(0)
			c.commit(A)
			c.applyChanges([]topology.ReplicaID{A, D}, Change{Kind: AddLearner, Replica: D}, Change{Kind: Promote, Replica: D})
			c.applyChanges([]topology.ReplicaID{A, D, E}, Change{Kind: AddLearner, Replica: E}, Change{Kind: Promote, Replica: E})
			c.commit(A, D, E)
			c.elect(D, A, E)
			c.commit(D, A, E)
			id := E
			if fault == "emptied survivor" {
				id = A
				c.wipe(A)
				c.requireProgress(A, D, E)
			}
			disk := DurableState{Base: base, Membership: membership}
			if fault != "lost WAL" {
				disk.HardState = c.copyDisk(id).HardState
			}
			c.restore(id, disk)
			c.requireProgress(A, D, E)
		})
	}
}
