package consensus

import "github.com/juniper-grid/sensorlog/internal/cluster/topology"

// In a group of two or three voters, the leader and one other voter are a majority. If both were in the
// leader's term at some time after a read arrived, no later leader had been elected before that arrival, so
// the leader's commit index covers every acknowledged write. That is the ReadIndex round without its messages:
// either of the two fetches the other's ReadState, and can then serve the read.

// ReadState is what one replica contributes to the confirmation of a read. The zero value confirms nothing.
type ReadState struct {
	Term topology.Term
	// Commit is the commit index of a leader that has committed an entry of Term, and otherwise 0.
	Commit topology.LogIndex
	// Voters holds, from a leader, its responsive voters with the lineages that it has recorded.
	// From any other replica it holds that replica.
	Voters [2]Lineage
}

// ReadState returns the current state.
func (r *Replica) ReadState() ReadState {
	state := ReadState{Term: r.hard.Term}
	if r.recovery != nil || r.isFrozen() {
		return ReadState{}
	}
	if r.role != Leader {
		state.Voters[0] = Lineage{Replica: r.id, Number: r.hard.Lineage}
		return state
	}
	membership := &r.log.memberships[len(r.log.memberships)-1]
	if r.commit < r.leadership.firstIndex || len(membership.Voters) > len(state.Voters)+1 || !membership.IsVoter(r.id) {
		return ReadState{}
	}
	count := 0
	for _, follower := range r.leadership.followers {
		if follower.isRecovering || r.now-follower.lastContact > 2*r.config.HeartbeatTicks || !membership.IsVoter(follower.id) {
			continue
		}
		for _, recorded := range r.hard.PeerLineages {
			if recorded.Replica == follower.id {
				state.Voters[count] = recorded
				count++
				break
			}
		}
	}
	state.Commit = r.commit
	return state
}

// ConfirmRead takes the ReadState that another replica had after a read arrived. If the two replicas confirm the
// read and this one holds the committed entries, it returns the index from which the applied state may serve it.
func (r *Replica) ConfirmRead(peer *ReadState) (index topology.LogIndex, ok bool) {
	own := r.ReadState()
	leader := peer
	voter := &own
	if own.Commit != 0 {
		leader = &own
		voter = peer
	}
	id := voter.Voters[0]
	if leader.Commit == 0 || voter.Commit != 0 || voter.Term != leader.Term || id.Replica == 0 ||
		id != leader.Voters[0] && id != leader.Voters[1] {
		return 0, false
	}
	r.handleCommitNotice(Position{Index: leader.Commit, Term: leader.Term})
	return leader.Commit, r.commit >= leader.Commit
}
