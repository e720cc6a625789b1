package consensus

import "github.com/juniper-grid/sensorlog/internal/cluster/topology"

// A leader exceeds the credit of a follower without which it commits nothing. That follower alone knows what all leaders have sent,
// so it drops the batches whose flush would not fit. For the protocol, the append was only shorter.

// maxUncheckedBatchBytes is the size up to which the batches of an append count as control records. They then block no deletion
// on a disk that another program has filled just after they were accepted.
const maxUncheckedBatchBytes = 64 << 10

// droppedBatch is the first entry that DropExcessBatches has last dropped, or the zero value.
type droppedBatch struct {
	position  Position
	sizeBytes int64
}

// hasEntry reports whether the entry at position is in the log or committed.
func (r *Replica) hasEntry(position Position) bool {
	return position.Index <= r.commit || r.log.contains(position)
}

// DropExcessBatches precedes HandleMessage. It ends the entries of m before the first new batch that exceeds Config.MeasureDiskLimit.
func (r *Replica) DropExcessBatches(m *Message) {
	if len(m.Entries) == 0 || m.Kind != MessageAppend || m.Term < r.hard.Term || r.config.MeasureDiskLimit == nil {
		return
	}
	limitBytes := r.config.MeasureDiskLimit()
	if limitBytes == UnlimitedCredit || !r.config.Format.Allows(topology.Format7) {
		return
	}
	var totalBytes int64
	for offset := range m.Entries {
		entry := &m.Entries[offset]
		position := Position{Index: m.Position.Index + 1 + topology.LogIndex(offset), Term: entry.Term}
		if r.hasEntry(position) || !r.config.IsBatch(entry) {
			continue
		}
		if totalBytes += int64(len(entry.Data)); totalBytes > max(limitBytes, maxUncheckedBatchBytes) {
			r.acknowledgment.dropped = droppedBatch{position: position, sizeBytes: int64(len(entry.Data))}
			clear(m.Entries[offset:])
			m.Entries = m.Entries[:offset]
			return
		}
	}
}

// computeStatedLevel returns the level for a heartbeat response.
func (r *Replica) computeStatedLevel() DiskLevel {
	if dropped := r.acknowledgment.dropped; dropped.sizeBytes > 0 && !r.hasEntry(dropped.position) {
		if limitBytes := r.config.MeasureDiskLimit(); limitBytes != UnlimitedCredit && limitBytes < dropped.sizeBytes {
			return diskOverflowing
		}
	}
	return r.config.DiskLevel
}

// abandonDroppedBatch makes a follower campaign that has dropped a batch which no majority can store, even once all failed voters have returned.
// Only a deletion could free space, and it waits behind that batch. The follower's election truncates the batch, which is uncommitted if it wins.
func (r *Replica) abandonDroppedBatch() {
	for _, p := range r.leadership.followers {
		isBlocked := p.disk.statedLevel == diskOverflowing && r.commit < r.log.lastIndex() && r.now-p.disk.waitTick >= r.config.ElectionTicks
		if isBlocked && !r.canMajorityStoreBatch() && r.canWinWithoutLeader(p) {
			r.send(Message{Kind: MessageTimeoutNow, To: p.id})
			return
		}
	}
}

// canMajorityStoreBatch counts failed voters too. It omits an exhausted follower that needs segments, which receives no batch to drop.
func (r *Replica) canMajorityStoreBatch() bool {
	return r.hasQuorumOfFollowers(r.Membership(), func(p *progress) bool {
		return p.disk.statedLevel < DiskExhausted || p.disk.statedLevel == DiskExhausted && p.state < stateSealing
	})
}

// canWinWithoutLeader reports whether candidate and the followers whose logs are no longer than its own are a working majority.
func (r *Replica) canWinWithoutLeader(candidate *progress) bool {
	membership := r.Membership()
	grantsVote := func(id topology.ReplicaID) bool {
		p := r.findFollower(id)
		return p != nil && r.isActive(p) && !p.isRecovering && p.match <= candidate.match
	}
	return membership.IsVoter(candidate.id) && grantsVote(candidate.id) && membership.HasQuorum(grantsVote)
}

// SumUnappliedBytes returns the size of the entries that are in the log and not yet in a memtable.
func (r *Replica) SumUnappliedBytes() int64 {
	return r.log.sizeBytes(max(r.applied, r.log.base.Index), r.log.lastIndex())
}
