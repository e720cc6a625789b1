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

// addGrant does nothing to the zero ballot, which is closed.
func (b *ballot) addGrant(voter topology.ReplicaID) {
	if b.grants != nil && !slices.Contains(b.grants, voter) {
		b.grants = append(b.grants, voter)
	}
}

// disconnectStaggerTicks separates the campaigns of voters that lost the connection to their leader.
const disconnectStaggerTicks = 3

func (r *Replica) resetElectionDeadline() {
	ticks := r.config.ElectionTicks
	r.electionDeadline = r.now + ticks + r.config.Random.Uint64N(ticks/4+1)
}

// maxVoteBackoffShift limits the timeout after a vote to four election timeouts.
const maxVoteBackoffShift = 2

// castVote votes for candidate in the present term, after a reset of the election deadline. From the third vote without
// a leader on, it doubles that timeout, because the votes of other replicas may take longer than it.
func (r *Replica) castVote(candidate topology.ReplicaID) {
	if r.hard.Vote != candidate {
		r.hard.Vote = candidate
		r.unsyncedVoteTerm = r.hard.Term
		r.leaderlessVoteCount++
	}
	r.hardChanged = true
	r.electionDeadline = r.now + (r.electionDeadline-r.now)<<min(max(r.leaderlessVoteCount-2, 0), maxVoteBackoffShift)
}

// isSyncingVote reports whether the election of the present term waits for this replica's disk. It then neither starts nor
// grants a pre-vote: a further term would discard that vote, and would need another sync.
func (r *Replica) isSyncingVote() bool {
	return r.unsyncedVoteTerm != 0 && r.unsyncedVoteTerm == r.hard.Term && r.leaderlessVoteCount > 0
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
	openBallot := r.ballot
	r.becomeFollower(r.hard.Term, 0)
	if r.canCampaign() {
		r.ballot = openBallot
		r.role = PreCandidate
		r.requestVotes(Message{Kind: MessagePreVote, Term: r.hard.Term + 1}, r.send)
	}
}

// SetFirstTerm makes this replica campaign above term while its log is empty.
// A lost cluster map may have founded a group with the same shard and replica IDs, whose entries must not match this one's.
func (r *Replica) SetFirstTerm(term topology.Term) { r.firstTerm = term }

func (r *Replica) campaign(isTransfer bool) {
	term := max(r.hard.Term, r.config.RestoredTerm)
	if r.log.lastIndex() == 0 {
		term = max(term, r.firstTerm)
	}
	r.becomeFollower(term+1, 0)
	r.role = Candidate
	r.castVote(r.id)
	r.requestVotes(Message{Kind: MessageVote, Flag: isTransfer}, r.sendAfterSync)
}

func (r *Replica) requestVotes(request Message, send func(Message)) {
	round := &r.ballot
	if request.Kind == MessagePreVote {
		round = &r.preBallot
	}
	*round = ballot{nonce: r.config.Random.Uint64(), grants: []topology.ReplicaID{r.id}}
	request.Nonce = round.nonce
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
		if isCurrent && m.Term > r.hard.Term && !r.hasRecentLeader() && !r.isSyncingVote() {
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
		r.resetElectionDeadline()
		r.castVote(m.From)
		r.role = Follower // A pre-vote in progress would depose this candidate.
		r.hard.Candidate = CandidateRecord{r.hard.Term, r.findPeerLineage(m.From)}
		r.sendAfterSync(Message{Kind: MessageVoteResponse, To: m.From, Nonce: m.Nonce, Flag: true})
	}
}

func (r *Replica) handleVoteResponse(m *Message) {
	if !m.Flag || !r.Membership().IsVoter(m.From) {
		return
	}
	if m.Nonce == r.preBallot.nonce {
		r.preBallot.addGrant(m.From)
	}
	if m.Nonce == r.ballot.nonce {
		r.ballot.addGrant(m.From)
	}
	r.countVotes()
}

// hasRequiredVotes reports whether grants are a quorum, or every voter for the group's first leader.
// Once any log exists, a voter that is in term 0 has therefore lost its disk.
func (r *Replica) hasRequiredVotes(grants []topology.ReplicaID) bool {
	if r.log.last().Term <= r.config.RestoredTerm {
		return len(grants) >= len(r.Membership().Voters)
	}
	return r.Membership().hasMajority(grants)
}

func (r *Replica) hasWon(round *ballot) bool {
	return round.grants != nil && r.hasRequiredVotes(round.grants)
}

// endElection follows the first sign of the present term's leader.
func (r *Replica) endElection() {
	r.ballot = ballot{}
	r.leaderlessVoteCount = 0
	r.electionDeadline = min(r.electionDeadline, r.now+r.config.ElectionTicks*5/4)
}

func (r *Replica) countVotes() {
	switch {
	case r.hasWon(&r.ballot) && r.syncedTerm == r.hard.Term: // The candidate's own vote is durable.
		r.becomeLeader()
	case r.role == PreCandidate && r.hasWon(&r.preBallot):
		r.campaign(false)
	}
}
