package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// leadership is the state that exists only on a leader.
type leadership struct {
	followers []*progress
	// firstIndex is the index of this term's first entry.
	firstIndex topology.LogIndex
	// isReadOnly means that the entry at firstIndex is never appended.
	isReadOnly bool
	// lastEpoch is the greatest progress epoch of this term.
	lastEpoch uint64
	// readRound numbers heartbeat rounds; isHeartbeatDue starts the next one
	// with all followers, and isReadDue with just enough of them.
	readRound                 uint64
	isHeartbeatDue, isReadDue bool
	// sealIndex is the last seal entry of this term.
	sealIndex topology.LogIndex
	// barrierIndex is the entry whose append told the followers that the last membership entry has committed.
	barrierIndex topology.LogIndex

	transferTarget   topology.ReplicaID
	transferDeadline uint64
	isTimeoutNowSent bool
}

func (r *Replica) becomeLeader() {
	r.role = Leader
	r.leader = r.id
	r.endElection()
	r.confirmation = nil // The voters have checked the lineage.
	r.leadership = leadership{firstIndex: r.log.lastIndex() + 1}
	r.updateFollowers()
	r.log.append(Entry{Term: r.hard.Term, Kind: EntryNoop})
}

// updateFollowers makes the tracked followers equal the latest membership.
func (r *Replica) updateFollowers() {
	var followers []*progress
	for _, id := range r.Membership().Members() {
		if id == r.id {
			continue
		}
		follower := r.findFollower(id)
		if follower == nil {
			follower = &progress{id: id, next: r.log.lastIndex() + 1, lastContact: r.now, lastAdvance: r.now}
			r.restartReplication(follower, stateStreaming)
		}
		followers = append(followers, follower)
	}
	r.leadership.followers = followers
}

func (r *Replica) findFollower(id topology.ReplicaID) *progress {
	for _, follower := range r.leadership.followers {
		if follower.id == id {
			return follower
		}
	}
	return nil
}

// IsReady reports whether this replica accepts proposals: it leads, has applied
// an entry of its own term, and is not handing over.
func (r *Replica) IsReady() bool {
	return r.role == Leader && r.applied >= r.leadership.firstIndex && r.leadership.transferTarget == 0
}

// Propose appends a copy of data and returns its index. It requires IsReady.
func (r *Replica) Propose(kind EntryKind, data []byte) topology.LogIndex {
	r.log.append(Entry{Term: r.hard.Term, Kind: kind, Data: data})
	return r.log.lastIndex()
}

// ProposeSeal appends a seal entry unless one is waiting to be applied.
func (r *Replica) ProposeSeal() {
	if r.IsReady() && r.leadership.sealIndex <= r.applied {
		r.leadership.sealIndex = r.Propose(EntrySeal, nil)
	}
}

// advanceCommit commits what a majority has persisted, within the leader's own synced prefix.
func (r *Replica) advanceCommit() {
	index := min(r.log.synced, findMajorityValue(r, r.log.synced, func(p *progress) topology.LogIndex { return p.match }))
	if index > r.commit && index >= r.leadership.firstIndex {
		if r.IsForcedRecoveryPending() {
			r.unsyncedEpochCommit = index
			r.hardChanged = true // Persists the commit index.
		}
		r.commit = index
	}
}

// findMajorityValue returns the greatest value that a quorum has reached.
func findMajorityValue[Value ~uint64](r *Replica, own Value, valueOf func(*progress) Value) Value {
	membership := &r.log.memberships[len(r.log.memberships)-1]
	var buffer [8]Value
	values := buffer[:0]
	for _, id := range membership.Voters {
		value := own
		if id != r.id {
			value = valueOf(r.findFollower(id))
		}
		values = append(values, value)
	}
	var greatest Value
	for _, candidate := range values {
		hasReached := func(id topology.ReplicaID) bool { return values[slices.Index(membership.Voters, id)] >= candidate }
		if candidate > greatest && HasQuorum(membership.Voters, membership.Outgoing, membership.Incoming, hasReached) {
			greatest = candidate
		}
	}
	return greatest
}

// RequestRead returns a heartbeat round that starts after this call. It requires the leader role.
func (r *Replica) RequestRead() uint64 {
	r.leadership.isReadDue = true
	return r.leadership.readRound + 1
}

// HasAppliedAllCommitted reports whether this replica leads, and has applied every entry that was committed through its term.
func (r *Replica) HasAppliedAllCommitted() bool {
	return r.role == Leader && r.applied >= r.commit && (r.applied >= r.leadership.firstIndex || r.leadership.isReadOnly)
}

// ConfirmedReadRound returns the last round whose reads may be served from the applied state.
func (r *Replica) ConfirmedReadRound() uint64 {
	if !r.HasAppliedAllCommitted() {
		return 0
	}
	return findMajorityValue(r, r.leadership.readRound, func(p *progress) uint64 { return p.readRound })
}

func (r *Replica) isActive(follower *progress) bool {
	return r.now-max(follower.lastContact, follower.lastCongestion) <= r.config.ElectionTicks*3/2+r.config.ExtraElectionTicks
}

// hasActiveMajority reports whether a majority of membership responds. If excluded
// is not zero, it counts neither that replica nor those that wait for segments.
func (r *Replica) hasActiveMajority(membership Membership, excluded topology.ReplicaID) bool {
	return r.hasQuorumOfFollowers(membership, func(follower *progress) bool {
		return r.isActive(follower) && (excluded == 0 || follower.id != excluded && follower.state == stateStreaming)
	})
}

func (r *Replica) tickLeader() {
	if r.leadership.transferTarget != 0 && r.now >= r.leadership.transferDeadline {
		r.leadership.transferTarget = 0
	}
	if r.now%r.config.HeartbeatTicks != 0 {
		return
	}
	r.leadership.isHeartbeatDue = true
	for _, follower := range r.leadership.followers {
		if !r.IsFollowerCurrent(follower.id) {
			follower.currentSince = r.now
		}
	}
	r.abandonDroppedBatch()
	if !r.hasActiveMajority(r.Membership(), 0) {
		r.StepDown()
	}
}

// StepDown gives up leadership without naming a successor.
func (r *Replica) StepDown() {
	if r.role == Leader {
		r.becomeFollower(r.hard.Term, 0)
	}
}

// TransferLeadership stops proposals and asks target to campaign once it holds
// the whole log. It reports whether target is a voter that is fit to lead.
func (r *Replica) TransferLeadership(target topology.ReplicaID) bool {
	if r.role != Leader || !r.Membership().IsVoter(target) || !r.IsFollowerCurrent(target) {
		return false
	}
	if l := &r.leadership; l.transferTarget == 0 {
		l.transferTarget = target
		l.transferDeadline = r.now + r.config.ElectionTicks
		l.isTimeoutNowSent = false
	}
	return true
}

// continueTransfer hands over once the proposals in flight have been applied and
// answered, or after half of the transfer's time if the leader's disk is stalled.
func (r *Replica) continueTransfer() {
	l := &r.leadership
	if l.transferTarget == 0 || l.isTimeoutNowSent {
		return
	}
	isDrained := r.applied == r.log.lastIndex() || r.now+r.config.ElectionTicks/2 >= l.transferDeadline
	if target := r.findFollower(l.transferTarget); isDrained && target != nil && target.match == r.log.lastIndex() {
		l.isTimeoutNowSent = true
		r.send(Message{Kind: MessageTimeoutNow, To: target.id})
	}
}
