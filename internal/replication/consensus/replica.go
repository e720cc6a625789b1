package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Replica is one member of a group.
//
// Invariant: log.base.Index <= applied <= commit <= log.lastIndex().
type Replica struct {
	id       topology.ReplicaID
	config   *Config
	segments SegmentIndex

	hard        HardState
	hardChanged bool
	syncedTerm  topology.Term
	// isDiskRecovering is the synced value of hard.Recovering.
	isDiskRecovering bool
	log              entryLog
	commit           topology.LogIndex
	applied          topology.LogIndex

	role   Role
	leader topology.ReplicaID
	// now counts ticks. Missed ticks are never replayed.
	now              uint64
	leaderContact    uint64
	electionDeadline uint64
	// ballot has the votes for this replica in the present term. It stays open during later pre-votes, so that slow votes count.
	ballot, preBallot ballot
	// unsyncedVoteTerm is the term of a vote that is not durable yet, or zero.
	unsyncedVoteTerm topology.Term
	// leaderlessVoteCount is the number of terms in which this replica has voted since it last knew a leader.
	leaderlessVoteCount int

	acknowledgment acknowledgment
	lastNotice     commitNotice
	offer          SegmentOffer
	leadership     leadership
	recovery       *recovery
	confirmation   *confirmation
	shutdown       *shutdown
	claims         []claim
	// firstTerm is that of SetFirstTerm.
	firstTerm topology.Term
	// isContested means that a peer has addressed another replica on this node since the latest Placement.
	isContested bool
	hasDiverged bool
	// hasLostJoiningTerm means that the WAL was lost at this start, and that the segments end before this replica joined.
	hasLostJoiningTerm bool
	// isWithholdingReports is set between WithholdReports and ResumeReports.
	isWithholdingReports bool
	// forcedRecoveryDeadline is when a pending forced recovery is canceled.
	forcedRecoveryDeadline uint64
	// unsyncedEpochCommit is the index at which a forced recovery has committed, until the disk records that.
	unsyncedEpochCommit topology.LogIndex

	messages          []Message
	messagesAfterSync []Message
	unansweredPolls   []Message
}

// New returns a follower with the given durable state, and takes ownership of its entries.
// Set state.HardState.Recovering unless the disk is known to be current, and DataLoss if it is known not to be.
func New(id topology.ReplicaID, config *Config, segments SegmentIndex, state DurableState, now uint64) *Replica {
	r := &Replica{id: id, config: config, segments: segments, hard: state.HardState, hardChanged: true, now: now}
	r.log.reset(state.Base, state.Membership)
	for _, entry := range state.Entries {
		r.log.appendOwned(entry)
	}
	last := r.log.last()
	r.log.synced = last.Index
	r.log.unwritten = last.Index + 1
	r.applied = state.Base.Index
	r.commit = min(max(state.Commit, state.Base.Index), last.Index)
	if r.hard.Term < last.Term { // The segments outlived the WAL.
		r.hard.Term = last.Term
		r.hard.Vote = spentVote
		r.hasLostJoiningTerm = !r.Membership().Contains(id)
	}
	r.resetElectionDeadline()
	r.recordMemberLineages()
	switch {
	case r.IsForcedRecoveryPending():
		r.revertForcedRecovery()
	case r.hard.Recovering:
		r.startRecovery(r.hard.DataLoss)
	case r.hard.OwnShutdownToken != ShutdownToken{}:
		r.awaitShutdownTokenHolder()
	default:
		r.hard.Machine = config.Machine
		r.confirmation = &confirmation{nonce: config.Random.Uint64()}
		r.tickConfirmation()
	}
	return r
}

// ID returns this replica's identifier.
func (r *Replica) ID() topology.ReplicaID { return r.id }

// Term returns the current term.
func (r *Replica) Term() topology.Term { return r.hard.Term }

// Role returns the role in the current term.
func (r *Replica) Role() Role { return r.role }

// Leader returns the leader of the current term, or zero if it is unknown.
func (r *Replica) Leader() topology.ReplicaID {
	if r.IsForcedRecoveryPending() {
		return 0
	}
	return r.leader
}

// Commit returns the highest index known to be committed.
func (r *Replica) Commit() topology.LogIndex { return r.commit }

// Applied returns the last index that NextCommitted returned or a segment covered.
func (r *Replica) Applied() topology.LogIndex { return r.applied }

// Base returns the last entry that is no longer in memory.
func (r *Replica) Base() Position { return r.log.base }

// LastIndex returns the index of the last logical entry.
func (r *Replica) LastIndex() topology.LogIndex { return r.log.lastIndex() }

// LastTerm returns the term of the last logical entry.
func (r *Replica) LastTerm() topology.Term { return r.log.last().Term }

// Entries returns the entries after index, which must be at least Base().Index.
// The slice is valid until the next call that changes the log.
func (r *Replica) Entries(after topology.LogIndex) []Entry {
	return r.log.slice(after, r.log.lastIndex())
}

// BytesAfter returns the memory of the entries after index.
func (r *Replica) BytesAfter(index topology.LogIndex) int64 {
	return r.log.sizeBytes(index, r.log.lastIndex())
}

// Membership returns the latest membership in the log, committed or not.
func (r *Replica) Membership() Membership { return r.log.memberships[len(r.log.memberships)-1] }

// AppliedState returns the position of the last applied entry and the membership at it.
func (r *Replica) AppliedState() (Position, Membership) {
	return r.log.position(r.applied), r.log.memberships[r.log.findMembership(r.applied)]
}

// NextCommitted returns the next entry to apply, or nil. Only entries that are
// committed and locally durable are applied, so segments never hold any others.
func (r *Replica) NextCommitted() *Entry {
	if r.applied >= min(r.commit, r.log.synced) || !r.IsEpochDurable() {
		return nil
	}
	r.applied++
	entry := r.log.entry(r.applied)
	if entry.Kind == EntryMembership {
		// Persist the commit index, and make a majority do so: a later poll must not wait for a replica that this entry removed.
		r.hardChanged = true
		if r.role == Leader && !r.leadership.isReadOnly {
			r.leadership.barrierIndex = r.Propose(EntryNoop, nil)
		}
	}
	return entry
}

// Tick advances the logical clock by one tick.
func (r *Replica) Tick() {
	r.now++
	if r.now >= r.forcedRecoveryDeadline && r.IsForcedRecoveryPending() {
		r.revertForcedRecovery()
	}
	if r.shutdown != nil {
		r.tickShutdown()
	}
	if r.isFrozen() {
		return
	}
	if r.recovery != nil {
		r.tickRecovery()
	}
	if r.confirmation != nil {
		r.tickConfirmation()
	}
	switch {
	case r.role == Leader:
		r.tickLeader()
	case r.isSyncingVote():
		r.electionDeadline++
	case r.now >= r.electionDeadline && (r.leader == 0 || r.now >= r.electionDeadline+r.config.ExtraElectionTicks):
		r.startPreVote()
	}
}

// HandleMessage processes a message. It copies what it retains of the entries.
func (r *Replica) HandleMessage(m *Message) {
	if r.IsForcedRecoveryPending() || r.isWithholdingReports && m.Kind == MessagePoll {
		return
	}
	if r.shutdown != nil {
		r.postponeShutdown(m)
	}
	if r.isFrozen() && m.Kind != MessageShutdownToken {
		return
	}
	switch m.Kind {
	case MessageShutdownToken:
		r.handleShutdownToken(m)
		return
	case MessagePoll:
		r.handlePoll(m)
		return
	case MessageReport:
		r.handleReport(m)
		return
	case MessageDistrust:
		r.handleDistrust(m)
		return
	}
	if r.IsPolling() {
		r.addPollTarget(m.From)
		return
	}
	isFromLeader := m.Kind == MessageAppend || m.Kind == MessageHeartbeat || m.Kind == MessageSegmentOffer || m.Kind == MessageTimeoutNow
	// A member of an earlier epoch gets no reply, so it never learns a term that could outrank ours.
	if EpochOf(m.Term) < EpochOf(r.hard.Term) {
		return
	}
	isAccepted := isFromLeader || r.checkLineage(m)
	if !isAccepted {
		return
	}
	if r.hasMissedForcedRecovery(m.Term) {
		r.stopAsDiverged()
		return
	}
	shouldProcess := r.reconcileTerm(m, isFromLeader)
	if !shouldProcess {
		return
	}
	if isFromLeader {
		r.handleLeaderMessage(m)
		return
	}
	switch m.Kind {
	case MessagePreVote, MessageVote:
		r.handleVoteRequest(m)
	case MessagePreVoteResponse, MessageVoteResponse:
		r.handleVoteResponse(m)
	default:
		r.handleFollowerResponse(m)
	}
}

// reconcileTerm adopts a higher term and reports whether m should be processed.
func (r *Replica) reconcileTerm(m *Message, isFromLeader bool) bool {
	switch {
	case m.Kind == MessagePreVote, m.Kind == MessagePreVoteResponse && m.Flag:
		return true // Their term is one that nobody has entered yet.
	case m.Term < r.hard.Term:
		if isFromLeader {
			r.send(Message{Kind: MessageHeartbeatResponse, To: m.From})
		}
		return false
	case m.Term > r.hard.Term:
		if m.Kind == MessageVote && !m.Flag && r.hasRecentLeader() {
			return false
		}
		r.becomeFollower(m.Term, 0)
	}
	return true
}

func (r *Replica) becomeFollower(term topology.Term, leader topology.ReplicaID) {
	if term > r.hard.Term {
		r.hard.Term = term
		r.hard.Vote = 0
		r.hardChanged = true
		r.acknowledgment = acknowledgment{}
	}
	r.role = Follower
	r.leader = leader
	r.leadership = leadership{}
	r.ballot = ballot{}
	r.resetElectionDeadline()
}

// address completes the sender's fields of m.
func (r *Replica) address(m Message) Message {
	m.From = r.id
	if m.Kind != MessageAppend && m.Kind != MessageHeartbeat {
		m.Lineage = r.hard.Lineage
	}
	if m.Term == 0 {
		m.Term = r.hard.Term
	}
	return m
}

func (r *Replica) send(m Message) { r.messages = append(r.messages, r.address(m)) }

func (r *Replica) sendAfterSync(m Message) {
	r.messagesAfterSync = append(r.messagesAfterSync, r.address(m))
}

// HasMessages reports whether TakeMessages may have anything to pass.
func (r *Replica) HasMessages() bool {
	l := &r.leadership
	return len(r.messages) > 0 || l.isHeartbeatDue || l.isReadDue || l.transferTarget != 0 || slices.ContainsFunc(l.followers, r.hasUnsentEntries)
}

// TakeMessages passes to send every message that does not wait for a sync. The
// message and its entries are valid only during the call.
func (r *Replica) TakeMessages(send func(*Message)) {
	if r.role == Leader {
		r.replicate()
	}
	for i := range r.messages {
		m := &r.messages[i]
		send(m)
		m.Entries = nil
	}
	r.messages = r.messages[:0]
}
