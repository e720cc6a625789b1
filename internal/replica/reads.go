package replica

import "github.com/juniper-grid/sensorlog/internal/topology"

// Read is a request for snapshots of local replicas.
type Read struct {
	Shards []topology.ShardID
	// IsLinearizable requires each replica to lead and to confirm that with a
	// heartbeat round that starts after StartRead.
	IsLinearizable bool
	// Done is called once, with one result per shard.
	Done func([]ReadResult)

	results      []ReadResult
	pendingCount int
}

type pendingRead struct {
	read  *Read
	slot  int
	round uint64
}

// StartRead starts read. It always completes, since a leader without a majority steps down.
func (h *Host) StartRead(read *Read) {
	read.results, read.pendingCount = make([]ReadResult, len(read.Shards)), len(read.Shards)+1
	for slot, shard := range read.Shards {
		g := h.groups[shard]
		switch {
		case read.IsLinearizable && g != nil && g.isLeader():
			g.reads = append(g.reads, pendingRead{read, slot, g.core.RequestRead()})
			h.touch(g)
		case read.IsLinearizable:
			read.complete(slot, ReadResult{Err: ErrNotLeader})
		case g != nil && g.core.IsRecovering():
			read.complete(slot, ReadResult{Err: ErrRecovering})
		case g == nil || !g.core.Membership().IsVoter(g.core.ID()):
			read.complete(slot, ReadResult{Err: ErrNoReplica})
		default:
			read.complete(slot, g.takeSnapshot())
		}
	}
	read.decrement()
}

func (read *Read) complete(slot int, result ReadResult) {
	read.results[slot] = result
	read.decrement()
}

func (read *Read) decrement() {
	if read.pendingCount--; read.pendingCount == 0 {
		read.Done(read.results)
	}
}

func (g *group) serveConfirmedReads() {
	confirmed := g.core.ConfirmedReadRound()
	count := 0
	for ; count < len(g.reads) && g.reads[count].round <= confirmed; count++ {
		g.reads[count].read.complete(g.reads[count].slot, g.takeSnapshot())
	}
	remaining := copy(g.reads, g.reads[count:])
	clear(g.reads[remaining:])
	g.reads = g.reads[:remaining]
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
	if index < snapshot.MinReadableIndex() {
		snapshot.Release()
		return ReadResult{Err: ErrRecovering}
	}
	return ReadResult{Snapshot: snapshot, Index: index}
}
