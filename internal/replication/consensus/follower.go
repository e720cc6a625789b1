package consensus

import "github.com/juniper-grid/sensorlog/internal/cluster/topology"

// acknowledgment is the prefix that matches the current term's leader. It is
// sent with the next write, so one response covers every append since the last.
type acknowledgment struct {
	isPending bool
	leader    topology.ReplicaID
	index     topology.LogIndex
	epoch     uint64
	dropped   droppedBatch // Why the prefix is not longer.
}

// SegmentOffer is a leader's request to fetch the segment after the applied index.
type SegmentOffer struct {
	From topology.ReplicaID
	// IsUrgent means that the group cannot commit without this replica.
	IsUrgent bool
	// CompactedIndex is the last index that the leader has only in segments. Until it has applied that, the replica needs no further offer.
	CompactedIndex topology.LogIndex
}

// TakeSegmentOffer returns the latest offer once. The leader repeats it while it applies.
func (r *Replica) TakeSegmentOffer() (SegmentOffer, bool) {
	offer := r.offer
	r.offer = SegmentOffer{}
	return offer, offer.From != 0
}

// HasDiverged reports whether the replica has stopped because a leader's log has, or may have, another history than its own.
// That takes more lost disks than the fault model allows.
func (r *Replica) HasDiverged() bool { return r.hasDiverged }

func (r *Replica) stopAsDiverged() {
	r.hasDiverged = true
	r.becomeFollower(r.hard.Term, 0)
}

// hasMissedForcedRecovery reports whether a member of the group in groupTerm has committed entries that a forced recovery may have discarded.
// A recovery removes all members but its survivor, and later ones have the new epoch's term before their first entry. So this is
// another disk of the survivor, and segments state no term by which to check its log. It must not adopt groupTerm, or a restart would hide that.
func (r *Replica) hasMissedForcedRecovery(groupTerm topology.Term) bool {
	return EpochOf(groupTerm) > EpochOf(r.hard.Term) && r.commit > 0 && !r.hasLostJoiningTerm
}

// contradictsCommit reports whether another entry than the one at position is committed at its index.
func (r *Replica) contradictsCommit(position Position) bool {
	if position.Index < r.log.base.Index {
		return EpochOf(position.Term) > EpochOf(r.log.base.Term)
	}
	return position.Index <= r.commit && !r.log.contains(position)
}

func (r *Replica) handleLeaderMessage(m *Message) {
	if r.role == Leader || r.contradictsCommit(m.Commit) || m.Kind == MessageAppend && r.contradictsCommit(m.Position) {
		r.stopAsDiverged()
		return
	}
	r.role = Follower
	r.leader = m.From
	r.leaderContact = r.now
	if r.leaderlessVoteCount > 0 {
		r.endElection()
	}
	if r.electionDeadline < r.now+r.config.ElectionTicks {
		r.resetElectionDeadline()
	}
	switch m.Kind {
	case MessageAppend:
		// A new leader would accept and stream batches until its first heartbeat. This response confirms no read.
		if m.Position.Term < r.hard.Term && (r.config.DiskLevel != DiskAmple || r.measureOwnCredit() != UnlimitedCredit) {
			r.sendHeartbeatResponse(m, 0)
		}
		r.handleAppend(m)
	case MessageHeartbeat:
		r.handleCommitNotice(m.Commit)
		r.sendHeartbeatResponse(m, m.Nonce)
	case MessageSegmentOffer:
		r.acknowledgment.epoch = m.Epoch
		if r.applied <= m.Position.Index { // Otherwise the offer predates an install.
			r.offer = SegmentOffer{From: m.From, IsUrgent: m.Flag, CompactedIndex: topology.LogIndex(m.Nonce)}
		}
	case MessageTimeoutNow:
		if r.canCampaign() {
			r.campaign(true)
		}
	}
}

func (r *Replica) sendHeartbeatResponse(m *Message, readRound uint64) {
	response := Message{
		Kind: MessageHeartbeatResponse, To: m.From, Nonce: readRound, Epoch: m.Epoch,
		Flag: r.recovery != nil, Commit: Position{Index: r.applied, Term: topology.Term(r.measureOwnCredit())},
	}
	if r.config.DeclinesTransfers {
		response.Position.Index = declinesAnyTransfer
		if r.config.IsOnlySlow {
			response.Position.Index = declinesAsSlow
		}
	}
	level := r.computeStatedLevel()
	response.Position.Term = topology.Term(level)
	if level != DiskAmple && response.Position.Index == 0 {
		response.Position.Index = declinesAsSlow
	}
	r.send(response)
}

func (r *Replica) handleAppend(m *Message) {
	index := m.Position.Index
	// Committed entries match every current leader's log, even if they are compacted here.
	if index >= r.commit && !r.log.contains(m.Position) {
		hint := r.commit
		if index > r.log.lastIndex() {
			hint = r.log.lastIndex()
		}
		r.send(Message{
			Kind: MessageAppendResponse, To: m.From, Flag: true, Epoch: m.Epoch,
			Position: Position{Index: hint}, Commit: Position{Index: r.applied},
		})
		return
	}
	for _, entry := range m.Entries {
		index++
		if index <= r.commit || r.log.contains(Position{Index: index, Term: entry.Term}) {
			continue
		}
		if index <= r.log.lastIndex() {
			r.log.truncate(index - 1)
		}
		r.log.append(entry)
		if entry.Kind == EntryMembership {
			r.recordMemberLineages()
		}
	}
	r.handleCommitNotice(m.Commit)
	r.acknowledge(max(index, r.commit), m.Epoch)
}

func (r *Replica) handleCommitNotice(notice Position) {
	if notice.Index > r.commit && r.log.contains(notice) {
		r.commit = notice.Index
		r.lastNotice = commitNotice{r.leader, notice.Index, r.findPeerLineage(r.leader)}
	}
}

func (r *Replica) acknowledge(index topology.LogIndex, epoch uint64) {
	r.acknowledgment = acknowledgment{isPending: true, leader: r.leader, index: max(index, r.acknowledgment.index), epoch: epoch, dropped: r.acknowledgment.dropped}
}
