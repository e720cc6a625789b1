package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// ballot counts the grants of one pre-vote or vote round.
type ballot struct {
	// nonce is random, so a grant for a request of an earlier process is never counted.
	nonce  uint64
	grants []topology.ReplicaID
}

// disconnectStaggerTicks separates the campaigns of voters that lost the connection to their leader.
const disconnectStaggerTicks = 3

func (r *Replica) resetElectionDeadline() {
	ticks := r.config.ElectionTicks
	r.electionDeadline = r.now + ticks + r.config.Random.Uint64N(ticks/4+1)
}

func (r *Replica) hasRecentLeader() bool {
	return r.role == Leader || r.leader != 0 && r.now-r.leaderContact < r.config.ElectionTicks+r.config.ExtraElectionTicks
}

// HandleDisconnect brings the next election forward if node hosts the leader. It
// only saves time: the pre-vote fails unless a majority has lost the leader too.
// Voters take turns in an order that rotation varies between groups.
func (r *Replica) HandleDisconnect(node topology.NodeID, rotation uint64) {
	if r.role != Follower || r.leader.Node() != node {
		return
	}
	others := slices.DeleteFunc(slices.Clone(r.Membership().Voters), func(id topology.ReplicaID) bool { return id == r.leader })
	r.leader = 0
	if rank := slices.Index(others, r.id); rank >= 0 {
		r.electionDeadline = r.now + 1 + (uint64(rank)+rotation)%uint64(len(others))*disconnectStaggerTicks
	}
}

// CampaignSoon starts a pre-vote at the next tick unless a leader is known.
func (r *Replica) CampaignSoon() {
	if r.role <= PreCandidate && r.leader == 0 {
		r.electionDeadline = r.now
	}
}

func (r *Replica) canCampaign() bool {
	return r.recovery == nil && !r.config.IsCampaignDisabled && r.Membership().IsVoter(r.id)
}

func (r *Replica) startPreVote() {
	r.becomeFollower(r.hard.Term, 0)
	if r.canCampaign() {
		r.role = PreCandidate
		r.requestVotes(Message{Kind: MessagePreVote, Term: r.hard.Term + 1}, r.send)
	}
}

func (r *Replica) campaign(isTransfer bool) {
	r.becomeFollower(max(r.hard.Term, r.config.RestoredTerm)+1, 0)
	r.role = Candidate
	r.hard.Vote = r.id
	r.requestVotes(Message{Kind: MessageVote, Flag: isTransfer}, r.sendAfterSync)
}

func (r *Replica) requestVotes(request Message, send func(Message)) {
	r.ballot = ballot{nonce: r.config.Random.Uint64(), grants: []topology.ReplicaID{r.id}}
	request.Nonce = r.ballot.nonce
	request.Position = r.log.last()
	for _, voter := range r.Membership().Voters {
		if voter != r.id {
			request.To = voter
			send(request)
		}
	}
	r.countVotes()
}

func (r *Replica) handleVoteRequest(m *Message) {
	isCurrent := !m.Position.IsOlderThan(r.log.last()) && (r.recovery == nil || !m.Position.IsOlderThan(r.recovery.floor))
	if m.Kind == MessagePreVote {
		response := Message{Kind: MessagePreVoteResponse, To: m.From, Nonce: m.Nonce}
		if isCurrent && m.Term > r.hard.Term && !r.hasRecentLeader() {
			response.Flag = true
			response.Term = m.Term
			// Yield to this candidate, so that two concurrent pre-votes do not split the vote.
			if r.role == PreCandidate && (m.From < r.id || m.Position != r.log.last()) {
				r.role = Follower
			}
			r.electionDeadline = max(r.electionDeadline, r.now+r.config.HeartbeatTicks)
		}
		if r.leader == 0 && r.role <= PreCandidate && m.Position.IsOlderThan(r.log.last()) {
			// The candidate has lost the leader too, and would now grant what it may have refused before.
			r.electionDeadline = min(r.electionDeadline, r.now+1)
		}
		r.send(response)
		return
	}
	if isCurrent && (r.hard.Vote == 0 || r.hard.Vote == m.From) {
		r.hard.Vote = m.From
		r.hard.Candidate = CandidateRecord{r.hard.Term, r.findPeerLineage(m.From)}
		r.hardChanged = true
		r.resetElectionDeadline()
		r.sendAfterSync(Message{Kind: MessageVoteResponse, To: m.From, Nonce: m.Nonce, Flag: true})
	}
}

func (r *Replica) handleVoteResponse(m *Message) {
	if m.Flag && m.Nonce == r.ballot.nonce && r.Membership().IsVoter(m.From) && !slices.Contains(r.ballot.grants, m.From) {
		r.ballot.grants = append(r.ballot.grants, m.From)
		r.countVotes()
	}
}

// countRequiredVotes returns a majority, or every voter for the group's first leader.
// Once any log exists, a voter that is in term 0 has therefore lost its disk.
func (r *Replica) countRequiredVotes() int {
	if r.log.last().Term <= r.config.RestoredTerm {
		return len(r.Membership().Voters)
	}
	return r.Membership().majority()
}

func (r *Replica) countVotes() {
	switch {
	case r.role != PreCandidate && r.role != Candidate, len(r.ballot.grants) < r.countRequiredVotes():
	case r.role == PreCandidate:
		r.campaign(false)
	case r.syncedTerm == r.hard.Term: // The candidate's own vote is durable.
		r.becomeLeader()
	}
}
