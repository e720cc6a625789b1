package consensus

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/knownissue"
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
func TestKnownIssueOriginalDiskOfARepeatedSurvivorAcceptsSegments(t *testing.T) {
	c, originalDisk := recoverTwiceOnOneReplica(t, 1)
	c.nodes[D].log.compact(c.nodes[D].Applied())
	n := c.runOnOriginalDisk(originalDisk)
	var result error
	if _, isOffered := n.TakeSegmentOffer(); isOffered && !n.HasDiverged() && n.CanInstall(n.Applied()+1, c.nodes[D].Term()) {
		result = fmt.Errorf("replica %v would append the leader's segments to its %d entries of another history", A, n.Applied())
	}
	knownissue.ExpectFailure(t, result)
}
