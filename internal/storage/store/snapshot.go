package store

import (
	"context"
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
)

// Snapshot is the state of a store at one log index. It is safe for concurrent use.
type Snapshot struct {
	store        *Store
	state        layers.State
	floors       Floors
	loggedFloors Floors
	directions   Directions
	keep         *keep.Rules
	cache        *cacheGeneration // Nil if the snapshot has no memtables.
	seals        []sealRecord
	// definitionStep precedes the definitions that the snapshot has no rows of.
	definitionStep *definitionStep
	// ordinal grows with the rows of a store. It affects speed only.
	ordinal uint64

	memtableArray [2]memtable.View // Saves an allocation in the usual case.
	mutex         sync.Mutex
	readers       []*Reader
	released      bool
}

// Snapshot returns the state after the last Apply. The caller must release it.
func (s *Store) Snapshot() *Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := s.newSnapshot(s.floors)
	if s.cache == nil {
		s.cache = newCacheGeneration(s.shared)
	}
	snapshot.cache, snapshot.seals, snapshot.state.Memtables = s.cache, s.seals, snapshot.memtableArray[:0]
	snapshot.definitionStep = s.definitionStep
	for _, table := range s.frozen {
		snapshot.addMemtable(table)
	}
	snapshot.addMemtable(s.active)
	snapshot.ordinal = uint64(s.active.First)<<24 + uint64(s.active.RowCount)
	return snapshot
}

// Clone returns a snapshot of the same state, with readers of its own. s must not be released yet, and the caller must release both.
func (s *Snapshot) Clone() *Snapshot {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	s.store.snapshotCount++
	s.store.versions.PinVersion(s.state.Version)
	return &Snapshot{
		store: s.store, state: s.state, floors: s.floors, loggedFloors: s.loggedFloors, directions: s.directions, keep: s.keep,
		cache: s.cache, seals: s.seals, definitionStep: s.definitionStep, ordinal: s.ordinal,
	}
}

// pinDurable returns the state that the segments hold. Its catalog has all of their series.
func (s *Store) pinDurable() *Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := s.newSnapshot(s.versions.Current().Floors)
	for _, table := range append(slices.Clip(s.frozen), s.active) {
		for _, tombstone := range table.Tombstones {
			// After a repair, the segments can end within a memtable, and define series that follow its earlier drops.
			if tombstone.Index > s.versions.Current().Durable.Index && len(tombstone.Dropped) > 0 {
				snapshot.state.Catalog = tombstone.PreviousCatalog
				return snapshot
			}
		}
	}
	return snapshot
}

// newSnapshot requires Store.mutex.
func (s *Store) newSnapshot(floors segment.Floors) *Snapshot {
	s.snapshotCount++
	// A received segment can lack data below a floor that this replica has not applied yet.
	return &Snapshot{
		store: s, state: layers.State{Version: s.versions.PinCurrent(), Catalog: s.catalog.Load(), Tombstones: s.versions.Current().Tombstones},
		directions: s.directions, keep: s.keep,
		floors: Floors(floors.Raise(s.versions.Current().PurgedFloors)), loggedFloors: Floors(floors),
	}
}

func (s *Snapshot) addMemtable(table *memtable.Table) {
	s.state.Memtables = append(s.state.Memtables, table.View())
	for _, tombstone := range table.Tombstones {
		if tombstone.Index > s.state.Version.Durable.Index {
			s.state.Tombstones = append(slices.Clip(s.state.Tombstones), tombstone.Tombstone)
		}
	}
}

// Catalog returns the shard's catalog. It may define series that have no readings in the snapshot; see FindLaterSeries.
func (s *Snapshot) Catalog() *catalog.Catalog { return s.state.Catalog }

// Floors returns the retention floors. Reads hide everything below them, except for kept series; see FindFloors.
func (s *Snapshot) Floors() Floors { return s.floors }

// LoggedFloors returns the floors of the applied entries. After a forced recovery they can be lower than Floors.
func (s *Snapshot) LoggedFloors() Floors { return s.loggedFloors }

// DurableFloors returns the floors of the state that the snapshot's segments hold. Floors can stem from a later entry.
func (s *Snapshot) DurableFloors() Floors {
	return Floors(s.state.Version.Floors.Raise(s.state.Version.PurgedFloors))
}

// DurableIndex returns the index through which the snapshot's segments cover the log.
func (s *Snapshot) DurableIndex() topology.LogIndex { return s.state.Version.Durable.Index }

// MinReadableIndex returns the least log index at which the snapshot can be read. A received segment may
// already lack what a later deletion or retention floor hides. Until the replica has reached that entry, its
// state is that of no prefix of the log.
func (s *Snapshot) MinReadableIndex() topology.LogIndex { return s.state.Version.PurgedIndex }

// PinSegments returns the snapshot's segments, by ascending first index. Installing them in that order gives
// the state at the last one's last index. The caller must release each.
// In place of a stub it returns the segment in its object, whose reads end with ctx.
func (s *Snapshot) PinSegments(ctx context.Context) []*PinnedSegment {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	pinned := make([]*PinnedSegment, len(s.state.Version.Segments))
	for rank, stored := range manifest.SortByFirst(s.state.Version.Segments) {
		pinned[rank] = s.store.pinSegment(stored)
		if stored.IsStub() {
			pinned[rank].file, pinned[rank].objectCtx = s.store.shared.cache.OpenObject(ctx, stored.Listing), ctx
			pinned[rank].descriptor.Files = []FileInfo{FileInfo(stored.Listing.Object)}
		}
	}
	return pinned
}

// PinStubs returns the snapshot's stubs themselves. The caller must release each.
func (s *Snapshot) PinStubs() (pinned []*PinnedSegment) {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	for _, stored := range s.state.Version.Segments {
		if stored.IsStub() {
			pinned = append(pinned, s.store.pinSegment(stored))
		}
	}
	return pinned
}

// PinRollups returns the snapshot's final rollup files, by ascending days. They must be installed before the
// segments. The caller must release each.
func (s *Snapshot) PinRollups() ([]*PinnedSegment, error) {
	// The list precedes the check, because a file can become damaged at any moment.
	intact := slices.DeleteFunc(slices.Clone(s.state.Version.Rollups.Finals), (*manifest.Rollup).Damaged)
	if timestamp, isMissing := s.state.Version.FindMissingFinal(); isMissing {
		return nil, s.store.directory.ReportMissingRollups(timestamp)
	}
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	var pinned []*PinnedSegment
	for _, stored := range intact {
		pinned = append(pinned, s.store.pinRollup(stored))
	}
	return pinned, nil
}

// NewReader returns a reader for one goroutine. It is valid until Release, which recycles its memory.
func (s *Snapshot) NewReader() *Reader {
	reader := readers.Get().(*Reader)
	reader.attach(s)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readers = append(s.readers, reader)
	return reader
}

// Release ends the use of the snapshot and of its readers. Further calls do nothing.
func (s *Snapshot) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.released {
		return
	}
	for _, reader := range s.readers {
		s.store.shared.recycleReader(reader)
	}
	s.readers, s.released = nil, true
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	s.store.snapshotCount--
	s.store.versions.ReleaseVersion(s.state.Version)
}

// HasSnapshots reports whether a snapshot has not been released yet. Close would make its reads fail.
func (s *Store) HasSnapshots() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.snapshotCount > 0
}

// FlushedMemtable identifies a memtable that only snapshots keep in memory. It is comparable, and does not retain it.
type FlushedMemtable struct {
	store     *Store
	first     topology.LogIndex
	SizeBytes int64
}

// AppendFlushedMemtables appends the snapshot's memtables that its store has dropped.
func (s *Snapshot) AppendFlushedMemtables(dst []FlushedMemtable) []FlushedMemtable {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	oldest := s.store.active
	if len(s.store.frozen) > 0 {
		oldest = s.store.frozen[0]
	}
	for i := range s.state.Memtables {
		if table := s.state.Memtables[i].Table; table.First < oldest.First {
			dst = append(dst, FlushedMemtable{s.store, table.First, table.SizeBytes})
		}
	}
	return dst
}

// Renew releases a readable snapshot and returns the current state of its store. If that state may not be
// readable yet (see MinReadableIndex), it does nothing and returns nil.
func (s *Snapshot) Renew() *Snapshot {
	renewed := s.store.Snapshot()
	if renewed.MinReadableIndex() > max(s.MinReadableIndex(), renewed.DurableIndex()) {
		renewed.Release()
		return nil
	}
	s.Release()
	return renewed
}
