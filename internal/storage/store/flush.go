package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Flush writes the oldest frozen memtable, if there is one, as a segment. It can be retried after an error.
func (s *Store) Flush() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	defer s.compactCatalog()
	err := s.flushOldest()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blockedFlush.lacksSpace = errors.Is(err, syscall.ENOSPC)
	return err
}

// flushOldest requires flushMutex.
func (s *Store) flushOldest() error {
	s.mutex.Lock()
	frozen := s.frozen
	s.mutex.Unlock()
	if len(frozen) == 0 {
		return nil
	}
	table := frozen[0]
	// A failure to delete is reported by Merge, which NeedsMerge then requests.
	defer func() { _ = s.versions.RemoveObsolete() }()
	stored, err := s.versions.CreateSegment(s.shared.options.Now().Unix(), func(file vfs.File) (segment.Result, error) {
		result, err := s.writeMemtable(file, table)
		s.shared.flushBytes.Add(result.Size)
		return result, err
	})
	if err != nil {
		return fmt.Errorf("flush log range [%d, %d]: %w", table.First, table.Last.Index, err)
	}
	defer s.versions.UnpinFile(&stored.StoredFile)
	stored.RecentSpan = table.Batches.Span()
	stored.IsFast = true
	s.advanceCaches(table)
	failpoint.Reach(failpoint.BeforeManifestSwitch)
	defer failpoint.Reach(failpoint.AfterManifestSwitch)
	return s.commitSegment(stored, nil)
}

// writeMemtable writes a frozen table as a segment. It requires flushMutex.
func (s *Store) writeMemtable(file vfs.File, table *memtable.Table) (segment.Result, error) {
	flusher := s.shared.flushWorkspaces.Get()
	result, err := flusher.WriteSegment(file, table, s.catalog.Load(), s.shared.options.BlockRows, s.shared.options.Format)
	s.shared.flushWorkspaces.Put(flusher, flusher.SumCapacity())
	return result, err
}

// commitSegment durably adds a synced segment to the store, and drops the frozen memtables that it covers. If install is not
// nil, it runs under catalogState.mutex once the segment is durable, and returns a function that runs under Store.mutex as
// readers get the segment. The caller holds a reference to added.
func (s *Store) commitSegment(added *manifest.Segment, install func() (publish func())) error {
	return s.versions.CommitSegment(added, func(makeCurrent func()) {
		publish := func() {}
		if install != nil {
			s.catalogState.mutex.Lock()
			defer s.catalogState.mutex.Unlock()
			publish = install()
		}

		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.versions.Current().Objects.OutdatedStubs) > 0 || added.IsStub() && len(added.Listing.RebuiltTimes) > 0 { // A rebuilt object changes readings.
			s.cache = nil
		}
		makeCurrent()
		current := s.versions.Current()
		s.floors = s.floors.Raise(current.Floors)
		s.frozen = slices.DeleteFunc(slices.Clone(s.frozen), func(table *memtable.Table) bool {
			return table.Last.Index <= current.Durable.Index
		})
		publish()
	})
}
