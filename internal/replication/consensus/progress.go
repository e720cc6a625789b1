package consensus

import (
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// replicationState says how a leader is feeding one follower.
type replicationState uint8

const (
	// stateStreaming sends entries as they are appended, within the window.
	stateStreaming replicationState = iota
	// stateProbing looks for the end of the matching prefix with empty appends.
	stateProbing
	// stateSealing waits for a seal, so that the gap can travel as a segment.
	stateSealing
	// stateSegments offers segments, which the follower fetches.
	stateSegments
)

// sealWaitElections bounds stateSealing, in election timeouts.
const sealWaitElections = 4

// The values of Position.Index in the heartbeat response of a follower that declines a transfer.
const (
	declinesAnyTransfer = 1
	declinesAsSlow      = 2
)

// progress is a leader's knowledge of one follower.
type progress struct {
	id    topology.ReplicaID
	state replicationState
	// match is the end of the follower's durable matching prefix; next is the first unsent index.
	match, next topology.LogIndex
	applied     topology.LogIndex
	// epoch changes whenever earlier responses become meaningless. Responses echo it.
	epoch                                      uint64
	readRound                                  uint64
	isRecovering, declinesTransfer, isOnlySlow bool
	disk                                       followerDisk
	// isAfterSeal means that the offered segments end with one that was sealed for this follower.
	isAfterSeal bool
	// The remaining fields are tick numbers.
	lastContact, lastCongestion, lastAdvance, currentSince, sealDeadline uint64
}

// FollowerStatus is a leader's view of one follower.
type FollowerStatus struct {
	ID         topology.ReplicaID
	MatchIndex topology.LogIndex
	// State is "current", "lagging", "catching-up" (by segments), "recovering" or "unreachable".
	State string
	// CurrentTicks is how long the follower has been current, and has had room for batches, without interruption.
	CurrentTicks uint64
	// These are the fields of the follower's Config.
	DeclinesTransfers, IsOnlySlow bool
}

// Followers returns the state of each other member. It is empty unless this replica leads.
func (r *Replica) Followers() []FollowerStatus {
	statuses := make([]FollowerStatus, len(r.leadership.followers))
	for i, follower := range r.leadership.followers {
		status := FollowerStatus{ID: follower.id, MatchIndex: follower.match, State: "lagging", DeclinesTransfers: follower.declinesTransfer, IsOnlySlow: follower.isOnlySlow}
		switch {
		case follower.isRecovering && r.isActive(follower):
			status.State = "recovering"
		case !r.isActive(follower):
			status.State = "unreachable"
		case follower.state >= stateSealing:
			status.State = "catching-up"
		case r.IsFollowerCurrent(follower.id):
			status.State = "current"
			status.CurrentTicks = r.now - follower.currentSince
		}
		statuses[i] = status
	}
	return statuses
}

// IsFollowerCurrent reports whether id is acknowledging this term's entries without a backlog.
func (r *Replica) IsFollowerCurrent(id topology.ReplicaID) bool {
	p := r.findFollower(id)
	recentTicks := r.config.ElectionTicks / 2
	return p != nil && p.state == stateStreaming && !p.isRecovering && p.match >= r.leadership.firstIndex &&
		p.next > r.commit && r.now-p.lastContact <= recentTicks && (p.match == p.next-1 || r.now-p.lastAdvance <= recentTicks)
}

// SlowestMatch returns the lowest match index of the followers, or the last index without any.
func (r *Replica) SlowestMatch() topology.LogIndex {
	slowest := r.log.lastIndex()
	for _, follower := range r.leadership.followers {
		slowest = min(slowest, follower.match)
	}
	return slowest
}

func (r *Replica) restartReplication(p *progress, state replicationState) {
	r.leadership.lastEpoch++
	p.state = state
	p.disk.credit.grantedIndex = 0
	p.epoch = r.leadership.lastEpoch
	p.lastAdvance = r.now
	p.currentSince = r.now
}

// replicate queues the appends and heartbeats that are due. Doing so only when
// messages are taken puts all entries proposed since then in one append.
func (r *Replica) replicate() {
	l := &r.leadership
	if l.isHeartbeatDue || l.isReadDue {
		l.readRound++
	}
	for _, p := range l.followers {
		if r.hasUnsentEntries(p) {
			r.sendEntries(p)
		}
		if l.isHeartbeatDue || l.isReadDue && r.isReadConfirmer(p) {
			r.send(Message{Kind: MessageHeartbeat, To: p.id, Nonce: l.readRound, Epoch: p.epoch, Commit: r.buildCommitNotice(p)})
		}
	}
	l.isHeartbeatDue = false
	l.isReadDue = false
	r.continueTransfer()
}

// isReadConfirmer picks the voters that answered the latest round, as many as a majority
// needs. If one fails, the next periodic heartbeat confirms the read and changes the choice.
// Ties go by node, so that all groups of a node ask the same peer and share a frame.
func (r *Replica) isReadConfirmer(p *progress) bool {
	membership := r.Membership()
	self := r.id.Node()
	return membership.IsVoter(p.id) && !r.hasQuorumOfFollowers(membership, func(other *progress) bool {
		return other.readRound > p.readRound || other.readRound == p.readRound && other.id.Node()-self < p.id.Node()-self
	})
}

func (r *Replica) hasUnsentEntries(p *progress) bool {
	return p.state == stateStreaming && p.next > r.log.base.Index && p.next <= r.log.lastIndex() && !r.isWithheld(p, p.next)
}

func (r *Replica) buildCommitNotice(p *progress) Position {
	if index := min(r.commit, p.next-1); index >= r.log.base.Index {
		return r.log.position(index)
	}
	return Position{}
}

// sendEntries fills the follower's window. One entry may exceed it.
func (r *Replica) sendEntries(p *progress) {
	previous := p.next - 1
	last := r.findLastSendable(p)
	acknowledged := p.match
	if acknowledged == 0 { // Nothing is confirmed in this term, and nothing before it is in flight.
		acknowledged = min(previous, r.leadership.firstIndex-1)
	}
	room := r.findWindowRoom(p, acknowledged, last)
	if room <= 0 {
		return
	}
	if r.log.sizeBytes(previous, last) > room {
		last = p.next + topology.LogIndex(sort.Search(int(last-p.next), func(i int) bool { return r.log.sizeBytes(previous, p.next+topology.LogIndex(i)) >= room }))
	}
	if p.match == previous {
		p.lastAdvance = r.now
	}
	p.next = last + 1
	r.send(Message{
		Kind: MessageAppend, To: p.id, Epoch: p.epoch, Commit: r.buildCommitNotice(p),
		Position: r.log.position(previous), Entries: r.log.slice(previous, last),
	})
}

// sendProbe sends an empty append, which the follower checks against its log like any other.
func (r *Replica) sendProbe(p *progress) {
	previous := r.log.position(max(p.next-1, r.log.base.Index))
	r.send(Message{Kind: MessageAppend, To: p.id, Epoch: p.epoch, Position: previous, Commit: r.buildCommitNotice(p)})
}

func (r *Replica) handleFollowerResponse(m *Message) {
	p := r.findFollower(m.From)
	if p == nil {
		return
	}
	isPeriodic := p.lastContact/r.config.HeartbeatTicks != r.now/r.config.HeartbeatTicks
	p.lastContact = r.now
	if m.Kind == MessageHeartbeatResponse {
		p.readRound = max(p.readRound, m.Nonce)
		// A lagging follower's rejection changes the epoch just before its first response to a new leader, who must not stream to a full disk.
		if m.Epoch != 0 { // The response of HandleCongestion says nothing about the disk.
			r.recordCredit(p, int64(m.Commit.Term))
			r.recordDiskLevel(p, DiskLevel(min(m.Position.Term, topology.Term(diskOverflowing))))
		}
	}
	if m.Epoch != p.epoch {
		return
	}
	p.applied = max(p.applied, m.Commit.Index)
	switch {
	case m.Kind == MessageHeartbeatResponse:
		p.isRecovering = m.Flag
		p.declinesTransfer = m.Position.Index != 0
		p.isOnlySlow = m.Position.Index == declinesAsSlow
		if isPeriodic {
			r.chooseCatchUp(p)
			r.resendLostAppends(p)
		}
	case m.Flag:
		r.handleRejection(p, min(m.Position.Index, r.log.lastIndex()))
	default:
		index := min(m.Position.Index, r.log.lastIndex())
		hasAdvanced := index > p.match
		if hasAdvanced {
			p.match = index
			p.next = max(p.next, index+1)
			p.lastAdvance = r.now
			r.advanceCommit()
		}
		if p.state == stateProbing {
			p.state = stateStreaming
			p.next = p.match + 1
			r.chooseCatchUp(p)
		} else if isPeriodic || p.state == stateSegments && hasAdvanced {
			r.chooseCatchUp(p)
		}
	}
}

func (r *Replica) handleRejection(p *progress, hint topology.LogIndex) {
	p.next = hint + 1
	p.match = min(p.match, hint)
	r.restartReplication(p, stateProbing)
	if p.next > r.log.base.Index {
		r.sendProbe(p)
	} else {
		r.chooseCatchUp(p)
	}
}

// resendLostAppends probes a follower that answers heartbeats but acknowledges nothing.
// Its rejection restarts replication; its acknowledgment replaces a lost one.
func (r *Replica) resendLostAppends(p *progress) {
	isStalled := p.match < r.log.lastIndex() && r.now-p.lastAdvance >= r.config.HeartbeatTicks
	if p.state == stateProbing || isStalled && (p.state == stateStreaming && p.match < p.next-1 || p.applied > p.match) {
		r.sendProbe(p)
	}
}

// chooseCatchUp decides by cost between entries and segments for the follower's unsent entries.
func (r *Replica) chooseCatchUp(p *progress) {
	previous := p.next - 1
	if previous < r.log.base.Index {
		r.offerSegments(p)
		return
	}
	if p.state == stateProbing {
		return
	}
	gapBytes := r.log.sizeBytes(previous, r.commit)
	if r.config.SegmentGapBytes > 0 && gapBytes >= r.config.SegmentGapBytes {
		last, segmentBytes, ok := r.segments.FindSegment(p.applied + 1)
		if ok && segmentBytes < r.log.sizeBytes(previous, min(last, r.commit)) {
			r.offerSegments(p)
			return
		}
		// The gap is in the memtable. A seal needs a commit, so it must not depend on this follower.
		// A second seal right after the first would only chase a shard that fills the gap faster than one download takes.
		if !ok && !p.isAfterSeal && r.hasActiveMajority(r.Membership(), p.id) {
			// The timeout starts once the seal is proposed.
			if p.state != stateSealing && r.now >= p.sealDeadline || r.awaitsSealProposal(p) {
				p.state = stateSealing
				p.sealDeadline = r.now + sealWaitElections*r.config.ElectionTicks
			}
			if p.state == stateSealing && r.now < p.sealDeadline {
				return
			}
		}
	}
	if p.state == stateSealing || p.isAfterSeal {
		// The seal is late, or its segment is installed. Use entries for as long again before the next one.
		p.sealDeadline = r.now + sealWaitElections*r.config.ElectionTicks
	}
	p.isAfterSeal = false
	p.state = stateStreaming
}

func (r *Replica) awaitsSealProposal(p *progress) bool {
	return p.state == stateSealing && r.leadership.sealIndex < p.next
}

// IsSealRequested reports whether a follower waits for ProposeSeal, and that call would append a seal.
func (r *Replica) IsSealRequested() bool {
	return r.IsReady() && r.leadership.sealIndex <= r.applied &&
		slices.ContainsFunc(r.leadership.followers, func(p *progress) bool { return r.awaitsSealProposal(p) && r.isActive(p) })
}

func (r *Replica) offerSegments(p *progress) {
	p.isAfterSeal = p.isAfterSeal || p.state == stateSealing
	p.state = stateSegments
	p.sealDeadline = 0
	isUrgent := r.Membership().IsVoter(p.id) && !r.hasActiveMajority(r.Membership(), p.id)
	r.send(Message{Kind: MessageSegmentOffer, To: p.id, Epoch: p.epoch, Flag: isUrgent, Position: Position{Index: p.applied}, Nonce: uint64(r.log.base.Index)})
}
