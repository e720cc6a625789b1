package store

import (
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/storage/store/window"
)

// Writes never touch the read caches. An entry records its log position, and the next query applies only the rows
// that are newer. That is valid as long as the log only adds readings, so a deletion or an install starts a new generation.

// cacheGeneration is the cached state of a store between two such events.
type cacheGeneration struct {
	id      uint64 // Unique within the node.
	latest  latest.Cache
	windows window.Cache
	// newestOrdinal is the greatest Snapshot.ordinal that IsOutdated has seen.
	newestOrdinal atomic.Uint64
}

func newCacheGeneration(shared *Shared) *cacheGeneration {
	return &cacheGeneration{
		id:      shared.lastGeneration.Add(1),
		latest:  latest.NewCache(shared.options.Memory),
		windows: window.NewCache(&shared.windowOptions),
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
	reader.latest.AdvanceCache(table.First)
	reader.windows.AdvanceCache(table.First)
}
