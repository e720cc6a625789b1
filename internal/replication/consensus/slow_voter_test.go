package consensus

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/test/knownissue"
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

// A candidate's deadline has no backoff, so it starts the next term before each vote arrives.
func TestKnownIssueNoElectionBesideAVoterWithSlowSyncs(t *testing.T) {
	if err := checkElectionBesideSlowVoter(t, electionTicks/2); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkElectionBesideSlowVoter(t, 2*electionTicks))
}
