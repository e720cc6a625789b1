package consensus

import (
	"sort"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Write is the data to persist atomically. It says that the log consists of the
// prefix through Previous, followed by Entries.
type Write struct {
	// HardState is nil if it has not changed.
	HardState *HardState
	Previous  Position
	Entries   []Entry
	Commit    topology.LogIndex
	Receipt   Receipt
}

// Receipt identifies a Write when it has become durable.
type Receipt struct {
	Last         Position
	term         topology.Term
	commit       topology.LogIndex
	isRecovering bool
	// voteTerm is the term of the new vote in the Write, or zero.
	voteTerm topology.Term
}

// HasWrite reports whether TakeWrite has data or messages to return.
func (r *Replica) HasWrite() bool {
	return r.hardChanged || r.log.unwritten <= r.log.lastIndex() || r.acknowledgment.isPending ||
		len(r.messagesAfterSync) > 0 || len(r.unansweredPolls) > 0
}

// TakeWrite returns the changes since the previous call, and appends to
// afterSync the messages that may be sent only once they are durable. The caller
// encodes the Write before any other call, and calls HandleSynced before the next TakeWrite.
func (r *Replica) TakeWrite(afterSync []Message) (Write, []Message) {
	last := r.log.last()
	write := Write{
		Previous: r.log.position(r.log.unwritten - 1),
		Entries:  r.log.slice(r.log.unwritten-1, last.Index),
		Commit:   r.commit,
		Receipt:  Receipt{Last: last, term: r.hard.Term, commit: r.commit, isRecovering: r.hard.Recovering, voteTerm: r.unsyncedVoteTerm},
	}
	if r.hardChanged {
		write.HardState = &r.hard
	}
	r.log.unwritten = last.Index + 1
	r.hardChanged = false

	afterSync = append(afterSync, r.messagesAfterSync...)
	r.messagesAfterSync = r.messagesAfterSync[:0]
	if a := &r.acknowledgment; a.isPending {
		a.isPending = false
		afterSync = append(afterSync, r.address(Message{
			Kind: MessageAppendResponse, To: a.leader, Epoch: a.epoch,
			Position: Position{Index: a.index}, Commit: Position{Index: r.applied},
		}))
	}
	// Reports are built here so that they describe exactly the log that this write makes durable.
	for _, poll := range r.unansweredPolls {
		afterSync = append(afterSync, r.buildReport(&poll))
	}
	r.unansweredPolls = nil
	return write, afterSync
}

// HandleSynced records that the Write with this receipt is durable.
func (r *Replica) HandleSynced(receipt Receipt) {
	r.syncedTerm = receipt.term
	r.isDiskRecovering = receipt.isRecovering
	if receipt.voteTerm == r.unsyncedVoteTerm {
		r.unsyncedVoteTerm = 0
	}
	if receipt.commit >= r.unsyncedEpochCommit {
		r.unsyncedEpochCommit = 0
	}
	if r.log.contains(receipt.Last) {
		r.log.synced = max(r.log.synced, min(receipt.Last.Index, r.log.unwritten-1))
	}
	r.countVotes()
	r.checkCaughtUp()
	if r.role == Leader {
		r.advanceCommit()
	}
}

// RewriteAfter makes the next Write hold the hard state and every entry after index.
func (r *Replica) RewriteAfter(index topology.LogIndex) {
	r.hardChanged = true
	r.log.unwritten = min(r.log.unwritten, max(index, r.log.base.Index)+1)
}

// Compact frees the entries through index, which durable segments must cover,
// except for the last keepBytes of them.
func (r *Replica) Compact(index topology.LogIndex, keepBytes int64) {
	index = min(index, r.applied)
	base := r.log.base.Index
	if index <= base {
		return
	}
	count := sort.Search(int(index-base), func(i int) bool { return r.log.sizeBytes(base+topology.LogIndex(i), index) <= keepBytes })
	if count > 0 {
		r.log.compact(base + topology.LogIndex(count))
	}
}

// CanInstall reports whether a segment that starts at first, obtained from a
// replica in senderTerm, may be laid over the applied state. The sender's term
// must be durable here first, or an earlier leader could be acknowledged for it.
// A segment of an earlier epoch may hold entries that a forced recovery discarded.
func (r *Replica) CanInstall(first topology.LogIndex, senderTerm topology.Term) bool {
	return first-1 <= r.applied && senderTerm <= r.syncedTerm && EpochOf(senderTerm) == EpochOf(r.hard.Term)
}

// Install records that a durable segment ending at last is now part of the
// state. Entries after last are kept only if the entry at last matches.
func (r *Replica) Install(last Position, membership Membership) {
	if last.Index <= r.applied {
		return
	}
	if r.log.contains(last) {
		r.log.compact(last.Index)
	} else {
		r.log.reset(last, membership)
		if r.role != Follower || r.ballot.grants != nil { // Its grants were counted under another membership.
			r.becomeFollower(r.hard.Term, 0)
		}
	}
	r.applied = last.Index
	r.commit = max(r.commit, last.Index)
	r.recordMemberLineages()
	r.RewriteAfter(last.Index)
	if r.role == Follower && r.leader != 0 {
		r.acknowledge(last.Index, r.acknowledgment.epoch)
	}
}
