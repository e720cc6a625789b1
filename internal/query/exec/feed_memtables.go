package exec

import (
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// defaultMemtableRetention is how long a memtable stays in memory after the last round of the change feed that saw it unflushed.
const defaultMemtableRetention = time.Second

// feedMemtables lets a subscriber that keeps up read the last entries of a memtable that was flushed between two of its
// rounds. Otherwise it would receive that memtable's whole segment again. Only spare memory is used.
type feedMemtables struct {
	budget *resources.Budget

	mutex   sync.Mutex
	byShard map[topology.ShardID][]*retainedMemtable // The timer runs while it is not empty.
}

type retainedMemtable struct {
	reference  store.MemtableReference
	expiryTime time.Time
	charge     resources.SpareCharge
	isCharged  bool
}

// RetainMemtables keeps the memtables of snapshot as a round of the change feed does, for a subscriber that waits without rounds.
func (e *Executor) RetainMemtables(shard topology.ShardID, snapshot *store.Snapshot) {
	e.feedMemtables.retain(shard, snapshot, e.MemtableRetention)
}

// retain adds the memtables of snapshot, and returns the shard's other ones.
func (m *feedMemtables) retain(shard topology.ShardID, snapshot *store.Snapshot, retention time.Duration) (others []store.MemtableReference) {
	expiryTime := time.Now().Add(retention)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.byShard) == 0 {
		m.byShard = map[topology.ShardID][]*retainedMemtable{}
		runqueue.AfterFunc(PinCheckInterval, m.releaseExpired)
	}
	tables := m.byShard[shard]
	for reference := range snapshot.IterateMemtables() {
		index := slices.IndexFunc(tables, func(table *retainedMemtable) bool { return table.reference == reference })
		if index < 0 {
			index, tables = len(tables), append(tables, &retainedMemtable{reference: reference, charge: resources.SpareCharge{Budget: m.budget}})
		}
		tables[index].expiryTime = expiryTime
	}
	m.byShard[shard] = tables
	for _, table := range tables {
		if table.expiryTime != expiryTime {
			others = append(others, table.reference)
		}
	}
	return others
}

// releaseExpired also charges the memtables that have been flushed, and releases those that do not fit.
func (m *feedMemtables) releaseExpired() {
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for shard, tables := range m.byShard {
		tables = slices.DeleteFunc(tables, func(table *retainedMemtable) bool {
			if now.After(table.expiryTime) {
				table.charge.Release()
				return true
			}
			sizeBytes := table.reference.MeasureFlushedBytes()
			if sizeBytes == 0 || table.isCharged {
				return false
			}
			table.isCharged = table.charge.TryGrow(int(sizeBytes))
			return !table.isCharged
		})
		if m.byShard[shard] = tables; len(tables) == 0 {
			delete(m.byShard, shard)
		}
	}
	if len(m.byShard) > 0 {
		runqueue.AfterFunc(PinCheckInterval, m.releaseExpired)
	}
}
