package consensus

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// checkElectionBesideSlowVoter stops the leader A, and delays each message that C sends after a sync of its vote by syncTicks.
func checkElectionBesideSlowVoter(t *testing.T, syncTicks int) error {
	const tickCount = 100 * electionTicks
	c := newCluster(t)
	c.commit(A, B, C)
	now, syncedTicks := 0, map[uint64]int{} // By the nonce of the ballot.
	c.isHeld = func(m *Message) bool {
		if m.From != C || m.Kind != MessageVote && m.Kind != MessageVoteResponse {
			return false
		}
		if _, isStarted := syncedTicks[m.Nonce]; !isStarted {
			syncedTicks[m.Nonce] = now + syncTicks
		}
		return now < syncedTicks[m.Nonce]
	}
	for ; now < tickCount; now++ {
		c.tick(1, B, C)
		if c.nodes[B].Role() == Leader || c.nodes[C].Role() == Leader {
			return nil
		}
	}
	return fmt.Errorf("with syncs of %d ticks, no leader was elected in %d ticks and %d terms", syncTicks, tickCount, c.nodes[B].Term())
}

func TestElectionSucceedsBesideAVoterWithDelayedVotes(t *testing.T) {
	for _, syncTicks := range []int{electionTicks / 2, 2 * electionTicks} {
		if err := checkElectionBesideSlowVoter(t, syncTicks); err != nil {
			t.Error(err)
		}
	}
}

// slowDisk completes each write of a testNode after syncTicks.
type slowDisk struct {
	syncTicks, remainingTicks int
	receipt                   Receipt
	afterSync                 []Message
}

func (d *slowDisk) tick(c *testCluster, n *testNode) {
	if d.remainingTicks--; d.remainingTicks == 0 {
		n.HandleSynced(d.receipt)
		for index := range d.afterSync {
			c.send(&d.afterSync[index])
		}
	}
	if d.remainingTicks <= 0 && n.HasWrite() {
		var write Write
		write, d.afterSync = n.TakeWrite(nil)
		d.receipt, d.remainingTicks = write.Receipt, d.syncTicks
	}
}

func TestSlowSyncsCostNoFurtherTerms(t *testing.T) {
	for _, syncTicks := range []int{electionTicks + 3, 3 * electionTicks, 20 * electionTicks} {
		for _, candidate := range []topology.ReplicaID{B, C} {
			c := newCluster(t)
			c.commit(A, B, C)
			initialTerm := c.nodes[B].Term()
			c.nodes[C].isSyncHeld = true
			disk := slowDisk{syncTicks: syncTicks}
			c.startCampaign(candidate, B, C)
			for range 2*syncTicks + electionTicks { // One sync for the vote, and one for the term's first entry.
				c.tick(1, B, C)
				disk.tick(c, c.nodes[C])
			}
			if n := c.nodes[candidate]; !n.IsReady() || n.Term() != initialTerm+1 {
				t.Errorf("syncs of %d ticks: replica %v is %v of term %d, expected the ready leader of term %d", syncTicks, candidate, n.Role(), n.Term(), initialTerm+1)
			}
		}
	}
}

func TestVoterWithAStalledSyncBlocksNoOtherMajority(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	c.nodes[C].isSyncHeld = true
	c.startCampaign(B, A, C)
	c.tick(10*electionTicks, B, C)
	c.dropMessages()
	c.requireProgress(A, B)
}
