package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// setDiskLevel gives id its own Config with level, until its next start. At DiskExhausted, id drops every batch of proposeBatch.
func (c *testCluster) setDiskLevel(id topology.ReplicaID, level DiskLevel) {
	c.config.IsBatch = func(entry *Entry) bool { return len(entry.Data) > maxUncheckedBatchBytes }
	config := c.config
	config.DiskLevel = level
	config.MeasureDiskLimit = func() int64 {
		if level == DiskExhausted {
			return 1
		}
		return UnlimitedCredit
	}
	c.nodes[id].config = &config
}

// proposeBatch exhausts the disks of fullFollowers, and lets A send a batch before it learns of that. It returns the batch's position.
func (c *testCluster) proposeBatch(fullFollowers ...topology.ReplicaID) Position {
	c.t.Helper()
	for _, id := range fullFollowers {
		c.setDiskLevel(id, DiskExhausted)
	}
	batch := Position{Index: c.nodes[A].Propose(EntryCommand, make([]byte, maxUncheckedBatchBytes+1)), Term: c.nodes[A].Term()}
	c.run(append(fullFollowers, A)...)
	for _, id := range fullFollowers {
		if actual := c.nodes[id].computeStatedLevel(); actual != diskOverflowing {
			c.t.Fatalf("replica %v states disk level %d, expected %d after dropping the batch", id, actual, diskOverflowing)
		}
	}
	return batch
}

// checkDeletionCommits connects ids, and returns nil if their leader then commits a small entry, which represents a deletion.
func (c *testCluster) checkDeletionCommits(ids ...topology.ReplicaID) error {
	c.tick(10*electionTicks, ids...)
	leaderIndex := slices.IndexFunc(ids, func(id topology.ReplicaID) bool { return c.nodes[id].IsReady() })
	if leaderIndex < 0 {
		return fmt.Errorf("none of %v is a ready leader", ids)
	}
	leader := c.nodes[ids[leaderIndex]]
	deletionIndex := c.propose(leader.id)
	c.tick(10*electionTicks, ids...)
	if leader.Commit() < deletionIndex {
		return fmt.Errorf("leader %v has commit index %d, expected the deletion's index %d", leader.id, leader.Commit(), deletionIndex)
	}
	return nil
}

func (c *testCluster) requireDeletionCommits(ids ...topology.ReplicaID) {
	c.t.Helper()
	if err := c.checkDeletionCommits(ids...); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) requireNoTimeoutNow() {
	c.t.Helper()
	if index := slices.IndexFunc(c.delivered, func(m Message) bool { return m.Kind == MessageTimeoutNow }); index >= 0 {
		c.t.Fatalf("replica %v has received MessageTimeoutNow, expected no election", c.delivered[index].To)
	}
}

// B could win, because C has not yet acknowledged the batch.
func TestDroppedBatchCausesNoElectionWhileAMajorityCanStoreIt(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	c.nodes[C].isSyncHeld = true
	batch := c.proposeBatch(B)
	c.tick(3*electionTicks, A, B, C)
	c.requireNoTimeoutNow()
	if leader := c.nodes[A]; leader.Commit() >= batch.Index || !leader.canWinWithoutLeader(leader.findFollower(B)) {
		t.Fatalf("the commit index is %d, expected less than %d, and B to be able to win", leader.Commit(), batch.Index)
	}
	c.nodes[C].isSyncHeld = false
	c.tick(electionTicks, A, B, C)
	if !c.nodes[C].log.contains(batch) || c.nodes[C].Commit() < batch.Index {
		t.Fatalf("replica C has commit index %d, expected the batch at %+v to be committed", c.nodes[C].Commit(), batch)
	}
}

// B cannot win without a second vote, so its campaign would only depose a leader that serves reads.
func TestDroppedBatchCausesNoElectionThatTheFollowerCannotWin(t *testing.T) {
	t.Run("two voters", func(t *testing.T) {
		c := newClusterWithVoters(t, A, B)
		c.proposeBatch(B)
		c.tick(5*electionTicks, A, B)
		c.requireNoTimeoutNow()
	})
	t.Run("recovering follower", func(t *testing.T) {
		c := newCluster(t)
		c.commit(A, B, C)
		c.proposeBatch(B, C)
		c.reboot(C)
		c.setDiskLevel(C, DiskExhausted)
		c.tick(5*electionTicks, A, B, C)
		c.requireNoTimeoutNow()
	})
}

func TestDroppedBatchCausesAnElectionOnlyAfterTheElectionTimeout(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	batch := c.proposeBatch(B, C)
	c.tick(electionTicks-1, A, B, C)
	c.requireNoTimeoutNow()
	c.tick(electionTicks, A, B, C)
	if c.nodes[A].log.contains(batch) {
		t.Fatalf("replica A still has the batch at %+v, expected an election to truncate it", batch)
	}
	c.requireDeletionCommits(A, B, C)
}
