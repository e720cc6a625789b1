package consensus

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// DiskLevel says how much of its disk reserve a node has left. A heartbeat response has it in Position.Term.
// It only decides what a leader appends and when it sends that, so the protocol's safety does not depend on it.
type DiskLevel uint8

const (
	// DiskAmple means that the node has room for new batches.
	DiskAmple DiskLevel = iota
	// DiskLow means that the node follows its leaders, but no new batch may depend on it.
	DiskLow
	// DiskExhausted means that further batches would take the space that a deletion needs. It requires topology.Format6.
	DiskExhausted
	// diskOverflowing is DiskExhausted for a replica that has dropped a batch, and would do so again. It requires topology.Format7.
	diskOverflowing
)

// slowCommitFactor extends the pause of an exhausted follower while the others are only slow, as with a large batch.
const slowCommitFactor = 20

// NeedsDiskReserve reports whether this replica leads, and a new batch would depend on a voter whose disk is low.
func (r *Replica) NeedsDiskReserve() bool {
	return r.dependsOnLowDisk(r.config.DiskLevel, func(*progress) bool { return false })
}

func (r *Replica) dependsOnLowDisk(ownLevel DiskLevel, lacksCredit func(*progress) bool) bool {
	if r.role != Leader {
		return false
	}
	membership := r.Membership()
	lowCount, usable := 0, append(make([]topology.ReplicaID, 0, 8), r.id)
	switch ownLevel {
	case DiskLow:
		lowCount, usable = 1, usable[:0]
	case DiskExhausted:
		return true
	}
	for _, follower := range r.leadership.followers {
		switch {
		case !membership.IsVoter(follower.id) || !r.isActive(follower) || follower.isRecovering:
		case follower.disk.statedLevel != DiskAmple || lacksCredit(follower):
			lowCount++
		case follower.state < stateSealing && (!follower.declinesTransfer || follower.isOnlySlow):
			usable = append(usable, follower.id)
		}
	}
	return lowCount > 0 && !membership.hasMajority(usable)
}

// followerDisk is a leader's knowledge of one follower's disk.
type followerDisk struct {
	// level is statedLevel, or DiskExhausted while the credit is insufficient.
	level, statedLevel DiskLevel
	credit             followerCredit
	// isPaused withholds batches, and the entries after them.
	isPaused bool
	// The leader has had uncommitted entries and this commit index since waitTick.
	commit   topology.LogIndex
	waitTick uint64
}

// recordDiskLevel pauses an exhausted follower, unless commits have stopped without it and it can store the next batch.
// A longer pause would block the elections and the deletion behind that batch. Of several such followers, the most advanced resumes first.
func (r *Replica) recordDiskLevel(p *progress, level DiskLevel) {
	disk := &p.disk
	disk.statedLevel = level
	if disk.credit.isInsufficient || level == diskOverflowing {
		level = DiskExhausted
	}
	if disk.level != DiskExhausted || disk.commit != r.commit || r.commit == r.log.lastIndex() {
		disk.commit, disk.waitTick = r.commit, r.now
	}
	disk.level = level
	if level != DiskAmple {
		p.currentSince = r.now
	}
	timeoutTicks := r.config.ElectionTicks / 2
	if level == DiskExhausted && slices.ContainsFunc(r.leadership.followers, func(other *progress) bool { return other.match > p.match }) {
		timeoutTicks *= 2
	}
	if level == DiskExhausted && r.expectsCommitWithout(p) {
		timeoutTicks *= slowCommitFactor
	}
	disk.isPaused = level == DiskExhausted && (r.now-disk.waitTick < timeoutTicks || disk.statedLevel == diskOverflowing || !r.Membership().IsVoter(p.id))
}

// expectsCommitWithout reports whether a majority without excluded works, and receives the first uncommitted entry.
func (r *Replica) expectsCommitWithout(excluded *progress) bool {
	return r.hasQuorumOfFollowers(r.Membership(), func(p *progress) bool {
		isWorking := r.isActive(p) && !p.isRecovering && (!p.declinesTransfer || p.isOnlySlow)
		return p != excluded && isWorking && p.state == stateStreaming && (!p.disk.isPaused || p.next > r.commit+1)
	})
}

// isWithheld reports whether the entry at index must not be sent to p.
func (r *Replica) isWithheld(p *progress, index topology.LogIndex) bool {
	isUncovered := p.disk.credit.totalBytes != UnlimitedCredit && p.disk.level != DiskExhausted && index > p.disk.credit.grantedIndex
	return (p.disk.isPaused || isUncovered) && r.config.IsBatch(&r.log.slice(index-1, index)[0])
}

// findLastSendable returns the index before the first unsent entry that is withheld from p, or the last index.
func (r *Replica) findLastSendable(p *progress) topology.LogIndex {
	isLimited := p.disk.isPaused || p.disk.credit.totalBytes != UnlimitedCredit
	for index := p.next; isLimited && index <= r.log.lastIndex(); index++ {
		if r.isWithheld(p, index) {
			return index - 1
		}
	}
	return r.log.lastIndex()
}
