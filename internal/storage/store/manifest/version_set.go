package manifest

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Options are what a VersionSet needs of its store.
type Options struct {
	// Mutex guards the current version and all reference counts. It is the store's own, so that a snapshot gets the
	// segments and the memtables of one moment. It is never held during I/O.
	Mutex *sync.Mutex
	// Format limits the versions of the manifests that are written.
	Format *topology.ClusterFormat
	// ClusterID selects the listings that count.
	ClusterID string
	// IsFull reports whether merges no longer replace a segment, so that it can move to the manifest's base.
	IsFull func(*Segment) bool
	// PrepareVersion is called with each version before it becomes the current one.
	PrepareVersion func(*Version)
	// ManifestBytes and RollupManifestBytes count the bytes that are written to each manifest.
	ManifestBytes, RollupManifestBytes *atomic.Int64
}

// VersionSet holds the current version of a store, changes it durably, and deletes the files that no version or pin uses.
// A method takes Options.Mutex by itself, unless its comment requires it.
type VersionSet struct {
	*Directory
	RollupTerm TermFile
	// LostSegments holds, by file name, the manifest's entries for the segments that Open could not use. It is immutable.
	LostSegments map[string]segment.Result
	// HasDamagedRollups is set by whoever finds damage in a rollup file, and cleared by the background job that drops the file.
	HasDamagedRollups atomic.Bool

	options   Options
	manifests manifestFiles // Its mutex is taken first.

	mutex          *sync.Mutex // Options.Mutex.
	current        *Version    // A writer holds both mutexes, and a reader either.
	lastFileNumber uint64
	files          map[uint64]*segment.File // By number: every file on disk, also those that only older versions and pins use.
	obsolete       []*StoredFile            // Unreferenced, and still on disk.
}

// Current returns the current version. It requires Options.Mutex.
func (s *VersionSet) Current() *Version { return s.current }

// PinCurrent returns the current version, whose files stay on disk until ReleaseVersion. It requires Options.Mutex.
func (s *VersionSet) PinCurrent() *Version {
	s.current.references++
	return s.current
}

// PinVersion adds a reference to a version that is pinned. It requires Options.Mutex.
func (s *VersionSet) PinVersion(pinned *Version) { pinned.references++ }

// PinFile keeps a file of a pinned or the current version on disk until UnpinFile. It requires Options.Mutex.
func (s *VersionSet) PinFile(stored *StoredFile) { stored.references++ }

// HasObsoleteFiles reports whether RemoveObsolete has work. It requires Options.Mutex.
func (s *VersionSet) HasObsoleteFiles() bool { return len(s.obsolete) > 0 }

// Close releases the descriptors of all files. Later reads of them fail.
func (s *VersionSet) Close() {
	s.mutex.Lock()
	files := slices.Collect(maps.Values(s.files))
	s.mutex.Unlock()
	for _, file := range files {
		file.Retire()
	}
}

func (s *VersionSet) newVersion(segments []*Segment, rollups *RollupSet, pending pendingTombstones) *Version {
	next := &Version{
		Segments: segments, pendingTombstones: pending,
		Floors: segment.NoFloors, PurgedFloors: segment.NoFloors, NewestTimestamp: math.MinInt64,
	}
	timeBound := int64(math.MinInt64)
	for rank, stored := range segments {
		next.BatchTimes = next.BatchTimes.AddSegment(rank, &stored.Info, stored.RecentSpan)
		timeBound = max(timeBound, stored.Times.Max, stored.ArchiveTimes.Max)
		next.TimeBounds = append(next.TimeBounds, timeBound)
		next.Durable, next.Floors = stored.Last, next.Floors.Raise(stored.Floors)
		next.PurgedFloors, next.PurgedIndex = next.PurgedFloors.Raise(stored.PurgedFloors), max(next.PurgedIndex, stored.PurgedIndex)
		next.NewestTimestamp = max(next.NewestTimestamp, stored.Times.Max)
		next.SizeBytes += stored.Size
		next.LargestFileBytes = max(next.LargestFileBytes, stored.Size)
		next.ReadingCount += stored.ReadingCount
	}
	next.BatchTimes.Sort()
	next.addRollups(rollups)
	next.Objects = buildObjectList(next, s.options.ClusterID)
	s.options.PrepareVersion(next)
	return next
}

// CommitSegment durably adds a synced segment to the manifest. It then calls publish, which must call makeCurrent once under
// Options.Mutex, so that the owner can change its own state in the same step. The caller holds a reference to added.
func (s *VersionSet) CommitSegment(added *Segment, publish func(makeCurrent func())) error {
	s.manifests.mutex.Lock()
	defer s.manifests.mutex.Unlock()
	previous := s.current
	if added.First > previous.Durable.Index+1 {
		panic(fmt.Sprintf("segment [%d, %d] leaves a gap after index %d", added.First, added.Last.Index, previous.Durable.Index))
	}
	segments := insertSegment(previous.Segments, added)
	pending, err := updateTombstones(previous, segments, previous.Rollups, added, added.CleanedIndex.Load())
	if err != nil {
		return err
	}
	next := s.newVersion(segments, previous.Rollups, pending)
	if err := s.manifests.writeManifest(next.Segments); err != nil {
		return err
	}
	publish(func() {
		s.setVersion(next)
		s.ReleaseVersion(previous)
	})
	return nil
}

// CommitRollups durably changes the set of rollup files, and publishes the new version. The caller holds a
// reference to each file that edit adds.
func (s *VersionSet) CommitRollups(edit func(next *RollupSet, current *Version)) error {
	s.manifests.mutex.Lock()
	defer s.manifests.mutex.Unlock()
	previous := s.current
	rollups := previous.Rollups.clone()
	edit(rollups, previous)
	isListed := map[*Rollup]bool{}
	for _, stored := range previous.Rollups.ListFiles() {
		isListed[stored] = true
	}
	cleanedIndex := topology.LogIndex(math.MaxUint64)
	for _, stored := range rollups.ListFiles() {
		if !isListed[stored] {
			cleanedIndex = min(cleanedIndex, stored.CleanedIndex.Load())
		}
	}
	if previous.Objects.PendingStubIndex > 0 { // The files may be a peer's, whose records any later tombstone can cut.
		cleanedIndex = min(cleanedIndex, rollups.Index)
	}
	pending, err := updateTombstones(previous, previous.Segments, rollups, nil, cleanedIndex)
	if err != nil {
		return err
	}
	next := s.newVersion(previous.Segments, rollups, pending)
	if err := s.manifests.writeRollupManifest(rollups); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setVersion(next)
	s.ReleaseVersion(previous)
	return nil
}

// ReleaseTombstones publishes a version without the tombstones that stopped being pending without a new segment.
func (s *VersionSet) ReleaseTombstones() {
	s.manifests.mutex.Lock()
	defer s.manifests.mutex.Unlock()
	previous := s.current
	pending := pendingTombstones{selectPendingTombstones(previous.Tombstones, previous.Segments, previous.Rollups), previous.LacksTombstones}
	if len(pending.Tombstones) == len(previous.Tombstones) {
		return
	}
	next := s.newVersion(previous.Segments, previous.Rollups, pending)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setVersion(next)
	s.ReleaseVersion(previous)
}

// setVersion makes next the current version, and references its files. It requires Options.Mutex.
func (s *VersionSet) setVersion(next *Version) {
	for _, stored := range next.Files {
		stored.references++
	}
	s.current, next.references = next, 1
}

// ReleaseVersion drops a reference to a version. It requires Options.Mutex.
func (s *VersionSet) ReleaseVersion(released *Version) {
	released.references--
	if released.references == 0 {
		for _, stored := range released.Files {
			s.releaseFile(stored)
		}
	}
}

// CreateSegment makes a durable file with the contents that write gives it. The caller unpins the result.
func (s *VersionSet) CreateSegment(flushSeconds int64, write func(vfs.File) (segment.Result, error)) (*Segment, error) {
	number, err := s.AllocateFileNumber()
	if err != nil {
		return nil, err
	}
	file, err := s.FileSystem.Create(s.LocateSegment(number))
	if err != nil {
		return nil, s.RecreateDirectory(err)
	}
	result, err := write(file)
	if err = errors.Join(err, file.Close()); err == nil {
		err = s.FileSystem.SyncDirectory(s.Path)
	}
	stored := s.NewSegment(number, result, flushSeconds)
	s.AdoptFile(&stored.StoredFile)
	if err != nil {
		s.UnpinFile(&stored.StoredFile)
		return nil, err
	}
	return stored, nil
}

// AllocateFileNumber returns an unused segment number. The manifest precedes the first segment, so that
// segments without a manifest prove damage.
func (s *VersionSet) AllocateFileNumber() (uint64, error) {
	if err := s.settleManifest(); err != nil {
		return 0, s.RecreateDirectory(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastFileNumber++
	return s.lastFileNumber, nil
}

// AllocateRollupNumber returns an unused file number. The rollup manifest precedes the first rollup file, so
// that rollup files without it prove damage.
func (s *VersionSet) AllocateRollupNumber() (uint64, error) {
	s.manifests.mutex.Lock()
	s.manifests.areRollupsUncertain = s.manifests.areRollupsUncertain || !s.manifests.hasRollups
	s.manifests.mutex.Unlock()
	return s.AllocateFileNumber()
}

// settleManifest ensures that a manifest exists, and that a crash can bring up only the current version.
func (s *VersionSet) settleManifest() error {
	s.manifests.mutex.Lock()
	defer s.manifests.mutex.Unlock()
	if s.manifests.areRollupsUncertain {
		if err := s.manifests.writeRollupManifest(s.current.Rollups); err != nil {
			return err
		}
	}
	if s.manifests.exists && !s.manifests.uncertain {
		return nil
	}
	return s.manifests.writeManifest(s.current.Segments)
}

// AdoptFile gives a new file its first reference, which belongs to the caller.
func (s *VersionSet) AdoptFile(stored *StoredFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored.references, s.files[stored.Number] = 1, stored.File
}

// UnpinFile drops a reference that no version holds.
func (s *VersionSet) UnpinFile(stored *StoredFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseFile(stored)
}

// releaseFile drops a reference to a file, which becomes obsolete with the last one. It requires Options.Mutex.
func (s *VersionSet) releaseFile(stored *StoredFile) {
	stored.references--
	if stored.references == 0 {
		s.obsolete = append(s.obsolete, stored)
		for _, referenced := range stored.referencedFiles {
			s.releaseFile(referenced)
		}
	}
}

// RemoveObsolete deletes the files that nothing refers to. After an error they remain for the next call.
func (s *VersionSet) RemoveObsolete() error {
	s.mutex.Lock()
	obsolete := s.obsolete
	s.obsolete = nil
	s.mutex.Unlock()
	if len(obsolete) == 0 {
		return nil
	}
	err := s.settleManifest()
	for err == nil && len(obsolete) > 0 {
		obsolete[0].Retire()
		if err = s.RemoveFile(obsolete[0].Path()); err == nil {
			s.mutex.Lock()
			delete(s.files, obsolete[0].Number)
			s.mutex.Unlock()
			obsolete = obsolete[1:]
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.obsolete = append(s.obsolete, obsolete...)
	return err
}
