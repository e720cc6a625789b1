package replica

import (
	"errors"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

var errUnconfirmed = errors.New("the peer's state does not confirm the read")

// Read is a request for snapshots of local replicas.
type Read struct {
	Shards []topology.ShardID
	// IsLinearizable requires each replica to lead and to confirm that with a
	// heartbeat round that starts after StartRead.
	IsLinearizable bool
	// PeerStates, unless nil, makes the read linearizable without a round, on a leader or a follower. It holds, for each
	// shard, the state that another replica had after the read arrived. StartRead does not retain it.
	PeerStates []consensus.ReadState
	// Done is called once, with one result per shard.
	Done func([]ReadResult)

	results      []ReadResult
	pendingCount int
}

// pendingRead waits until round is confirmed and index is applied.
type pendingRead struct {
	read  *Read
	slot  int
	round uint64
	index topology.LogIndex
}

// StartRead starts read. A round always ends, since a leader without a majority steps down.
func (h *Host) StartRead(read *Read) {
	read.results = make([]ReadResult, len(read.Shards))
	read.pendingCount = len(read.Shards) + 1
	for slot, shard := range read.Shards {
		g := h.groups.find(shard)
		switch {
		case read.PeerStates != nil && g != nil:
			h.applyPeerState(g, read, slot)
		case read.IsLinearizable && g != nil && g.isLeader():
			g.reads = append(g.reads, pendingRead{read: read, slot: slot, round: g.core.RequestRead()})
			h.queueAdvance(g)
		case read.IsLinearizable:
			read.complete(slot, ReadResult{Err: ErrNotLeader})
		case g != nil && g.core.IsRecovering():
			read.complete(slot, ReadResult{Err: ErrRecovering})
		case g == nil || !g.core.Membership().IsVoter(g.core.ID()):
			read.complete(slot, ReadResult{Err: ErrNoReplica})
		case !g.core.IsConfirmed():
			read.complete(slot, ReadResult{Err: ErrRecovering})
		default:
			read.complete(slot, g.takeSnapshot())
		}
	}
	read.decrement()
}

func (h *Host) applyPeerState(g *group, read *Read, slot int) {
	index, ok := g.core.ConfirmRead(&read.PeerStates[slot])
	switch {
	case !ok:
		read.complete(slot, ReadResult{Err: errUnconfirmed})
	case g.core.Applied() >= index:
		read.complete(slot, g.takeSnapshot())
	default:
		g.reads = append(g.reads, pendingRead{read: read, slot: slot, index: index})
		h.queueAdvance(g)
	}
}

func (read *Read) complete(slot int, result ReadResult) {
	read.results[slot] = result
	read.decrement()
}

func (read *Read) decrement() {
	read.pendingCount--
	if read.pendingCount == 0 {
		read.Done(read.results)
	}
}

func (g *group) serveConfirmedReads() {
	confirmed := g.core.ConfirmedReadRound()
	waiting := g.reads[:0]
	for _, pending := range g.reads {
		if pending.round <= confirmed && pending.index <= g.core.Applied() {
			pending.read.complete(pending.slot, g.takeSnapshot())
		} else {
			waiting = append(waiting, pending)
		}
	}
	clear(g.reads[len(waiting):])
	g.reads = waiting
}

// cancelRead fails the part of read that waits in g, if any.
func (g *group) cancelRead(read *Read, err error) {
	g.reads = slices.DeleteFunc(g.reads, func(pending pendingRead) bool {
		if pending.read == read {
			read.complete(pending.slot, ReadResult{Err: err})
		}
		return pending.read == read
	})
}

func (g *group) failReads(err error) {
	for _, pending := range g.reads {
		pending.read.complete(pending.slot, ReadResult{Err: err})
	}
	g.reads = nil
}

func (g *group) takeSnapshot() ReadResult {
	snapshot := g.store.Snapshot()
	// An install shows in the store a moment before the log learns of it.
	index := max(g.core.Applied(), snapshot.DurableIndex())
	// A leader can lack that index only after a forced recovery, which discarded the entry.
	if index < snapshot.MinReadableIndex() && !g.core.HasAppliedAllCommitted() {
		snapshot.Release()
		return ReadResult{Err: ErrRecovering}
	}
	result := ReadResult{Snapshot: snapshot, Index: index, Term: g.core.Term()}
	if g.shard == topology.MetadataShard {
		result.VoterLineages = g.core.VoterLineages()
	}
	return result
}
