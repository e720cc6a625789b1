package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
)

// ErrCorruption is wrapped by every error that damaged or missing data causes.
var ErrCorruption = segment.ErrCorruption

// Position identifies a log entry and the membership in force at it.
type Position = segment.Position

// IndexRange is the closed interval of log indexes that a segment covers.
type IndexRange struct{ First, Last topology.LogIndex }

// Store is the state of one replica of a shard.
type Store struct {
	directory  *manifest.Directory
	versions   *manifest.VersionSet // Its Options.Mutex is Store.mutex.
	quarantine quarantine
	// shrinkIndex ends the segments that BeginDownloadOrMakeRoom has compared with a peer's in its present pass.
	shrinkIndex topology.LogIndex
	shared      *Shared
	// catalog changes under catalogState.mutex. A change that drops series also holds Store.mutex.
	catalog atomic.Pointer[catalog.Catalog]
	batches *dedup.Index
	tiering tiering.Worker

	// The locks are taken in the order of their declaration. The mutex of a commit of versions follows scrub's.
	maintenance  maintenance
	flushMutex   sync.Mutex // Held by Flush and Install, which consume frozen memtables.
	scrub        scrubState
	catalogState catalogState

	mutex          sync.Mutex
	active         *memtable.Table
	frozen         []*memtable.Table // Oldest first, and all newer than the segments. Never modified in place.
	floors         segment.Floors    // In force at the last applied entry.
	directions     Directions        // In force at the last applied entry.
	keep           *keep.Rules       // In force at the last applied entry.
	cache          *cacheGeneration  // Nil until the next snapshot.
	definitionStep *definitionStep   // The last extension of the catalog whose rows snapshots see.
	seals          []sealRecord      // Oldest first. Never modified in place.
	partial        partialDownload
	blockedFlush   blockedFlush
	snapshotCount  int // The number of unreleased snapshots.
	// expiredSeries is the result of CountExpiredSeries, without the series that were written since.
	expiredSeries      series.Set
	expiredSeriesCount int
	// unlistedBatches has the last maxUnlistedBatches that this process has applied, oldest first.
	unlistedBatches []unlistedBatch
}

// Seal freezes what was applied since the last seal as a pending segment that ends at last, even if it is
// empty. It does nothing if last.Index is already sealed.
func (s *Store) Seal(last Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := s.active
	if last.Index < table.First {
		return
	}
	table.Seal(last, s.catalog.Load().Mark(), s.floors, string(s.directions), s.keep.Encoded())
	s.frozen = append(slices.Clip(s.frozen), table)
	s.recordSeal(table)
	s.active = memtable.New(last.Index+1, table.EndMark)
}

// MemtableBytes returns the memory that the entries since the last seal occupy.
func (s *Store) MemtableBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.active.SizeBytes
}

// FrozenBytes returns the memory of the sealed memtables that await Flush.
func (s *Store) FrozenBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sumFrozenBytes()
}

func (s *Store) sumFrozenBytes() (total int64) {
	for _, table := range s.frozen {
		total += table.SizeBytes
	}
	return total
}

// FrozenCount returns the number of sealed memtables that await Flush.
func (s *Store) FrozenCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.frozen)
}

// Durable returns the position through which the manifest covers the log. Its membership must not be modified.
func (s *Store) Durable() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.versions.Current().Durable
}

// DamagedRanges returns the log ranges of the segments in which corruption was found and that intact ones
// do not cover yet. Where an intact segment covers the start of such a range, only the rest is returned.
func (s *Store) DamagedRanges() []IndexRange {
	if !s.shared.cache.HasSeenDamage() { // Each replica polls several times per second, and a node may have thousands of segments.
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var ranges []IndexRange
	for _, stored := range s.versions.Current().Segments {
		if stored.Damaged() {
			first := manifest.FindUncoveredIndex(s.versions.Current().Segments, stored)
			ranges = append(ranges, IndexRange{First: min(first, stored.Last.Index), Last: stored.Last.Index})
		}
	}
	return ranges
}

// NeedsRepair reports whether the store lacks data that only a peer can supply.
func (s *Store) NeedsRepair() bool {
	_, lacksRollups := s.FindMissingRollups()
	return lacksRollups || len(s.DamagedRanges()) > 0
}

// Stats describes the size of a store.
type Stats struct {
	SegmentCount, FrozenCount, SeriesCount int
	// WidestLabel is the label with the most values.
	WidestLabel                              catalog.Cardinality
	SegmentBytes, MemtableBytes, FrozenBytes int64
	// StoredReadings counts the readings in segments. One that several segments hold counts once for each.
	StoredReadings  int64
	RollupFileCount int
	RollupBytes     int64
	// ShardCount is the result of FindShardCount.
	ShardCount int
}

// Stats returns the current sizes.
func (s *Store) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Stats{
		SegmentCount:    len(s.versions.Current().Segments),
		FrozenCount:     len(s.frozen),
		WidestLabel:     s.catalog.Load().FindWidestLabel(),
		SeriesCount:     s.catalog.Load().SeriesCount(),
		SegmentBytes:    s.versions.Current().SizeBytes,
		MemtableBytes:   s.active.SizeBytes,
		FrozenBytes:     s.sumFrozenBytes(),
		StoredReadings:  s.versions.Current().ReadingCount,
		RollupFileCount: len(s.versions.Current().Files) - len(s.versions.Current().Segments),
		RollupBytes:     s.versions.Current().RollupBytes,
		ShardCount:      s.FindShardCount(),
	}
}

// MeasureFiles returns the total size of the segments and rollup files, and the size of the largest.
func (s *Store) MeasureFiles() (totalBytes, largestBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.versions.Current().SizeBytes + s.versions.Current().RollupBytes, s.versions.Current().LargestFileBytes
}

// Close releases the file descriptors. It flushes nothing. Background calls must have returned.
// Snapshots and pinned segments then fail where they need a file.
func (s *Store) Close() {
	s.catalogState.mutex.Lock()
	s.catalogState.isClosed = true
	s.setDropIndex(0)
	s.chargeCatalog()
	s.catalogState.mutex.Unlock()
	s.versions.Close()
}

// FindMissingRollups returns the first timestamp of which the final rollups are damaged or lost. Installing a
// peer's file for it repairs that.
func (s *Store) FindMissingRollups() (timestamp int64, isMissing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.versions.Current().FindMissingFinal()
}
