package store

import (
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
)

// Writes never touch the read caches. An entry records its log position, and the next query applies only the rows
// that are newer. That is valid as long as the log only adds readings, so a deletion or an install starts a new generation.

// cacheGeneration is the cached state of a store between two such events.
type cacheGeneration struct {
	id      uint64 // Unique within the node.
	latest  latest.Cache[searchPosition]
	windows *cache.Cache[windowKey, *windowEntry]
	// newestOrdinal is the greatest Snapshot.ordinal that IsOutdated has seen.
	newestOrdinal atomic.Uint64
}

func newCacheGeneration(shared *Shared) *cacheGeneration {
	return &cacheGeneration{
		id:      shared.lastGeneration.Add(1),
		latest:  latest.NewCache[searchPosition](shared.options.Memory),
		windows: cache.New[windowKey, *windowEntry](shared.options.Memory, 1),
	}
}

// IsOutdated reports whether a later snapshot with more rows has had this call. Its reader moves cache
// entries past this snapshot, whose reads then bypass them. A caller that may use any later state should Renew.
func (s *Snapshot) IsOutdated() bool {
	for {
		newest := s.cache.newestOrdinal.Load()
		if s.ordinal <= newest || s.cache.newestOrdinal.CompareAndSwap(newest, s.ordinal) {
			return s.ordinal < newest
		}
	}
}

// searchPosition is the log position after the first rowCount rows of the memtable that starts at
// index first. The zero value is the start of the log.
type searchPosition struct {
	first    topology.LogIndex
	rowCount uint32
}

func (p searchPosition) IsAfter(other searchPosition) bool {
	return p.first > other.first || p.first == other.first && p.rowCount > other.rowCount
}

// listMemtablesFrom returns the memtable of position and all later ones, or nil if that one has been flushed.
func (s *Snapshot) listMemtablesFrom(position searchPosition) []memtable.View {
	for i := len(s.memtables) - 1; i >= 0; i-- {
		if s.memtables[i].Table.First == position.first {
			return s.memtables[i:]
		}
	}
	return nil
}

// advanceCaches moves the cache entries that are in use past a frozen memtable before its flush ends. Afterward, each
// would have to decode its source from the new segment, and could not tell which readings there it already has.
func (s *Store) advanceCaches(table *memtable.Table) {
	s.mutex.Lock()
	isUnused := s.cache == nil
	s.mutex.Unlock()
	if isUnused {
		return
	}
	snapshot := s.Snapshot()
	defer snapshot.Release()
	reader := snapshot.NewReader()
	snapshot.cache.latest.AdvanceEntries(latestSnapshot{reader}, func(position searchPosition) bool { return position.first == table.First })
	reader.advanceWindows(table.First)
}
