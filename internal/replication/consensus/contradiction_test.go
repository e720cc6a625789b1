package consensus

import "testing"

// A follower has no terms below the base of its log. Terms ascend, so only an epoch above that of the base proves another history there.
func TestCommitBelowTheBaseDivergesOnlyInALaterEpoch(t *testing.T) {
	for _, commitEpoch := range []uint32{0, 1} {
		c := newCluster(t)
		c.commit(A, B, C)
		c.commit(A, B, C)
		c.tick(electionTicks, A, B, C)
		n := c.nodes[B]
		n.log.compact(n.Applied())
		commit := Position{Index: n.log.base.Index - 1, Term: n.log.base.Term}
		if commitEpoch > 0 {
			commit.Term = NewEpochTerm(commitEpoch, 0)
		}
		n.handleLeaderMessage(&Message{Kind: MessageHeartbeat, From: A, To: B, Term: n.Term(), Commit: commit})
		if expected := commitEpoch > 0; n.HasDiverged() != expected {
			t.Errorf("HasDiverged() = %t after commit %+v below base %+v, expected %t", n.HasDiverged(), commit, n.log.base, expected)
		}
	}
}
