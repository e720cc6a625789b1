package exec

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

var (
	errSessionUnknown  = errors.New("the node has restarted, or the lease of the snapshot has expired")
	errSnapshotEvicted = errors.New("the snapshot exceeded the memory for queries, and its time range has been written since; " +
		"end the range before the current writes, select fewer turbines, or raise --memory-limit")
)

// sessionTable holds the snapshots that this node keeps between the reads of a session (journal/statement-snapshots.md).
type sessionTable struct {
	mutex    sync.Mutex
	sessions map[uint64]*heldSession
}

type heldSession struct {
	shards     map[topology.ShardID]*heldShard
	expiryTime time.Time
	timer      *time.Timer // Runs checkSession.
	pins       []store.FlushedMemtable
}

type heldShard struct {
	replica.ReadResult
	// lastOrdinal is that of the latest read. It tells this snapshot from one that a delayed request takes after its loss.
	lastOrdinal uint64
	// changed bounds the readings in which Snapshot differs from the session's first, which it has replaced to free memory.
	changed row.TimeRange
}

// readSessionShards is readShards for a read of a session. Each result is a clone of the held snapshot.
func (x *Executor) readSessionShards(ctx context.Context, p *plan.Plan, assigned plan.Assignment) []replica.ReadResult {
	unbound := assigned
	unbound.Shards = slices.DeleteFunc(slices.Clone(assigned.Shards), func(shard topology.ShardID) bool { return p.Session.FirstOrdinals[shard] != 0 })
	var taken []replica.ReadResult
	if len(unbound.Shards) > 0 {
		taken = x.readShards(ctx, unbound)
	}
	x.held.mutex.Lock()
	defer x.held.mutex.Unlock()
	session := x.openSession(p.Session.ID)
	results := make([]replica.ReadResult, len(assigned.Shards))
	for index, shard := range assigned.Shards {
		held, firstOrdinal := session.shards[shard], p.Session.FirstOrdinals[shard]
		if firstOrdinal == 0 {
			if results[index], taken = taken[0], taken[1:]; results[index].Err != nil {
				continue
			}
			if held == nil || held.lastOrdinal < p.Session.Ordinal { // The coordinator has used nothing of an earlier read of this shard.
				held = session.replaceShard(shard, results[index])
			} else {
				results[index].Snapshot.Release()
			}
		}
		switch {
		case held == nil || held.lastOrdinal < firstOrdinal:
			results[index] = replica.ReadResult{Err: errSessionUnknown}
		case held.changed.Min <= held.changed.Max && held.changed.Overlaps(p.Range):
			results[index] = replica.ReadResult{Err: errSnapshotEvicted}
		default:
			held.lastOrdinal = max(held.lastOrdinal, p.Session.Ordinal)
			results[index] = held.ReadResult
			results[index].Snapshot = held.Snapshot.Clone()
		}
	}
	return results
}

func (s *heldSession) replaceShard(shard topology.ShardID, result replica.ReadResult) *heldShard {
	if replaced := s.shards[shard]; replaced != nil {
		replaced.Snapshot.Release()
	}
	s.shards[shard] = &heldShard{ReadResult: result, changed: segment.NoTime}
	return s.shards[shard]
}

// openSession creates the session or renews its lease. It requires the table's mutex.
func (x *Executor) openSession(id uint64) *heldSession {
	session := x.held.sessions[id]
	if session == nil {
		session = &heldSession{shards: map[topology.ShardID]*heldShard{}}
		session.timer = runqueue.AfterFunc(PinCheckInterval, func() { x.checkSession(id) })
		x.held.sessions[id] = session
	}
	session.expiryTime = time.Now().Add(x.SessionLease)
	return session
}

// RenewSession extends the lease of a session's snapshots.
func (x *Executor) RenewSession(id uint64) {
	x.held.mutex.Lock()
	defer x.held.mutex.Unlock()
	x.openSession(id)
}

// CloseSession releases a session's snapshots.
func (x *Executor) CloseSession(id uint64) {
	x.held.mutex.Lock()
	defer x.held.mutex.Unlock()
	x.removeSession(id)
}

// removeSession requires the table's mutex.
func (x *Executor) removeSession(id uint64) {
	session := x.held.sessions[id]
	if session == nil {
		return
	}
	delete(x.held.sessions, id)
	session.timer.Stop()
	x.exchangePins(session.pins, nil)
	for _, held := range session.shards {
		held.Snapshot.Release()
	}
}

// checkSession ends an expired session. Otherwise it charges the flushed memtables that the snapshots keep in memory, and
// renews snapshots until those fit in the memory of one query. Only a later read of what has changed then fails.
func (x *Executor) checkSession(id uint64) {
	x.held.mutex.Lock()
	defer x.held.mutex.Unlock()
	session := x.held.sessions[id]
	if session == nil || time.Now().After(session.expiryTime) {
		x.removeSession(id)
		return
	}
	remainingBytes := min(x.budget.LimitBytes/2, x.budget.GetLargeLimitBytes()-x.budget.ReadUsedBytes()+sumMemtableBytes(session.pins))
	// The shards of the latest reads are the likeliest to be read again.
	shards := slices.SortedFunc(maps.Keys(session.shards), func(a, b topology.ShardID) int {
		return cmp.Or(cmp.Compare(session.shards[b].lastOrdinal, session.shards[a].lastOrdinal), cmp.Compare(a, b))
	})
	var pins []store.FlushedMemtable
	for _, shard := range shards {
		held := session.shards[shard]
		flushed := held.Snapshot.AppendFlushedMemtables(nil)
		if sizeBytes := sumMemtableBytes(flushed); sizeBytes <= max(0, remainingBytes) {
			pins, remainingBytes = append(pins, flushed...), remainingBytes-sizeBytes
		} else if !held.renewSnapshot() {
			held.Snapshot.Release()
			delete(session.shards, shard)
		}
	}
	x.exchangePins(session.pins, pins)
	session.pins = pins
	session.timer.Reset(PinCheckInterval)
}

func (h *heldShard) renewSnapshot() (isRenewed bool) {
	earlier := h.Snapshot.Revision()
	renewed := h.Snapshot.Renew()
	if renewed != nil {
		h.Snapshot, h.changed = renewed, segment.Union(h.changed, renewed.BoundChanges(earlier))
	}
	return renewed != nil
}

func sumMemtableBytes(tables []store.FlushedMemtable) (sizeBytes int64) {
	for _, table := range tables {
		sizeBytes += table.SizeBytes
	}
	return sizeBytes
}
