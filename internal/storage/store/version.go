package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
)

const segmentSuffix = ".segment"

// storedFile is what segments and rollup files have in common.
type storedFile struct {
	*segment.File
	number uint64
	hash   [16]byte
	// cleanedIndex is at least Last.Index. No tombstone up to it hides data in the file.
	cleanedIndex atomicIndex
	references   int // Versions and pins, under Store.mutex.
}

// atomicIndex is a log index that is safe for concurrent use.
type atomicIndex struct{ value atomic.Uint64 }

func (a *atomicIndex) Load() topology.LogIndex { return topology.LogIndex(a.value.Load()) }

func (a *atomicIndex) Store(index topology.LogIndex) { a.value.Store(uint64(index)) }

// storedSegment is a segment file and what this replica knows about it.
type storedSegment struct {
	storedFile
	flushSeconds int64 // The Unix time at which its newest entries were flushed.
	recentSpan   dedup.Span
	isFast       bool                           // This process wrote the file with codec.Fast.
	outliers     atomic.Pointer[[]row.SourceID] // See findOutliers.

	failedCleanup atomic.Pointer[cleanupScope] // See hasCleanupFailed.
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%012d%s", number, segmentSuffix) }

func (s *Store) locateSegment(number uint64) string {
	return filepath.Join(s.directory, formatSegmentName(number))
}

func (s *Store) newSegment(number uint64, file segment.Result, flushSeconds int64) *storedSegment {
	stored := &storedSegment{flushSeconds: flushSeconds}
	stored.File = segment.NewFile(s.shared.cache, s.fileSystem, s.locateSegment(number), file.Size, file.Info)
	stored.number = number
	stored.hash = file.Hash
	stored.cleanedIndex.Store(stored.Last.Index)
	return stored
}

// version is an immutable list of segments that together cover the log from index 1 without a gap.
// They ascend by last index, and a later one overwrites an earlier one. Their ranges may overlap.
type version struct {
	segments []*storedSegment
	rollups  *rollupSet
	files    []*storedFile // Of segments and rollups.
	pendingTombstones
	batchTimes dedup.TimeIndex
	// timeBounds[i] is the greatest timestamp of the readings and archives in segments[:i+1].
	timeBounds              []int64
	durable                 Position
	floors, purgedFloors    segment.Floors
	purgedIndex             topology.LogIndex
	sizeBytes, readingCount int64
	newestTimestamp         int64
	directions              string // In force at durable.
	// finalFloor is the timestamp below which final rollups have replaced the readings.
	finalFloor                         int64
	rollupBytes, newestRollupTimestamp int64
	largestFileBytes                   int64
	hasArchives                        bool
	pendingArchiveTimes                segment.TimeSet // Of the segments that the derived rollups may not reflect.

	needsMerge, needsIdleMerge atomic.Bool
	updateDueSeconds           atomic.Int64 // The Unix time at which the rollups need an update.
	references                 int          // Under Store.mutex.
}

func (s *Store) newVersion(segments []*storedSegment, rollups *rollupSet, pending pendingTombstones) *version {
	next := &version{
		segments: segments, pendingTombstones: pending,
		floors: segment.NoFloors, purgedFloors: segment.NoFloors, newestTimestamp: math.MinInt64,
	}
	timeBound := int64(math.MinInt64)
	for rank, stored := range segments {
		next.batchTimes = next.batchTimes.AddSegment(rank, &stored.Info, stored.recentSpan)
		timeBound = max(timeBound, stored.Times.Max, stored.ArchiveTimes.Max)
		next.timeBounds = append(next.timeBounds, timeBound)
		next.durable, next.floors = stored.Last, next.floors.Raise(stored.Floors)
		next.purgedFloors, next.purgedIndex = next.purgedFloors.Raise(stored.PurgedFloors), max(next.purgedIndex, stored.PurgedIndex)
		next.newestTimestamp = max(next.newestTimestamp, stored.Times.Max)
		next.sizeBytes += stored.Size
		next.largestFileBytes = max(next.largestFileBytes, stored.Size)
		next.readingCount += stored.ReadingCount
	}
	next.batchTimes.Sort()
	next.addRollups(rollups)
	s.updateMergeNeeds(next)
	return next
}

// addRollups completes a version whose segments are set.
func (v *version) addRollups(rollups *rollupSet) {
	v.rollups = rollups
	v.finalFloor = rollups.findFinalEnd()
	v.newestRollupTimestamp = math.MinInt64
	for _, stored := range v.segments {
		v.files = append(v.files, &stored.storedFile)
		v.directions = stored.Directions
		v.finalFloor = max(v.finalFloor, stored.FinalFloor())
		v.hasArchives = v.hasArchives || stored.ArchiveTimes != segment.NoTime
		if stored.Last.Index > rollups.index {
			v.pendingArchiveTimes = v.pendingArchiveTimes.Add(stored.ArchiveTimes)
		}
	}
	for _, stored := range rollups.listFiles() {
		v.files = append(v.files, &stored.storedFile)
		v.rollupBytes += stored.Size
		v.largestFileBytes = max(v.largestFileBytes, stored.Size)
		v.newestRollupTimestamp = max(v.newestRollupTimestamp, stored.info.Times.Bounds().Max)
		// A received file reflects the sender's state.
		v.purgedIndex = max(v.purgedIndex, stored.info.Index)
	}
	v.purgedFloors.Readings = max(v.purgedFloors.Readings, v.finalFloor)
}

// findRankAfter returns the rank of the first segment that ends after index.
func (v *version) findRankAfter(index topology.LogIndex) int {
	return sort.Search(len(v.segments), func(rank int) bool { return v.segments[rank].Last.Index > index })
}

// findUncoveredIndex returns the first index from subject.First on that no other intact segment covers.
// Those segments ascend by first index as well, unless one of them is redundant.
func findUncoveredIndex(segments []*storedSegment, subject *storedSegment) topology.LogIndex {
	index := subject.First
	for _, other := range segments {
		if other.First <= index && index <= other.Last.Index && other != subject && !other.Damaged() {
			index = other.Last.Index + 1
		}
	}
	return index
}

// insertSegment returns a new list with added, and without the segments that intact ones make redundant.
// added itself is the last to be dropped.
func insertSegment(segments []*storedSegment, added *storedSegment) []*storedSegment {
	rank := len(segments)
	for rank > 0 && segments[rank-1].Last.Index > added.Last.Index {
		rank--
	}
	result := slices.Insert(slices.Clone(segments), rank, added)
	for _, stored := range append(slices.Clip(segments), added) {
		affected := stored.Damaged() || stored.First <= added.Last.Index && added.First <= stored.Last.Index
		if affected && findUncoveredIndex(result, stored) > stored.Last.Index {
			result = slices.DeleteFunc(result, func(other *storedSegment) bool { return other == stored })
		}
	}
	return result
}

// commitSegment durably adds a synced segment to the manifest, and publishes the new version. It drops the
// frozen memtables that the segment covers. If install is not nil, it runs in between under catalogState.mutex, and returns a function
// that runs under Store.mutex with the publication. The caller holds a reference to added.
func (s *Store) commitSegment(added *storedSegment, install func() (publish func())) error {
	s.manifest.mutex.Lock()
	defer s.manifest.mutex.Unlock()
	previous := s.version // Writers of this field hold both locks.
	if added.First > previous.durable.Index+1 {
		panic(fmt.Sprintf("segment [%d, %d] leaves a gap after index %d", added.First, added.Last.Index, previous.durable.Index))
	}
	segments := insertSegment(previous.segments, added)
	pending, err := updateTombstones(previous, segments, previous.rollups, added, added.cleanedIndex.Load())
	if err != nil {
		return err
	}
	next := s.newVersion(segments, previous.rollups, pending)
	if err := s.writeManifest(next.segments); err != nil {
		return err
	}
	publish := func() {}
	if install != nil {
		s.catalogState.mutex.Lock()
		defer s.catalogState.mutex.Unlock()
		publish = install()
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setVersion(next)
	s.releaseVersion(previous)
	s.frozen = slices.DeleteFunc(slices.Clone(s.frozen), func(table *memtable.Table) bool {
		return table.Last.Index <= next.durable.Index
	})
	publish()
	return nil
}

// setVersion requires Store.mutex.
func (s *Store) setVersion(next *version) {
	for _, stored := range next.files {
		stored.references++
	}
	s.version, next.references, s.floors = next, 1, s.floors.Raise(next.floors)
}

// releaseVersion requires Store.mutex.
func (s *Store) releaseVersion(released *version) {
	released.references--
	if released.references == 0 {
		for _, stored := range released.files {
			s.releaseFile(stored)
		}
	}
}

// releaseFile requires Store.mutex.
func (s *Store) releaseFile(stored *storedFile) {
	stored.references--
	if stored.references == 0 {
		s.obsolete = append(s.obsolete, stored)
	}
}

// adoptFile gives a new file its first reference, which belongs to the caller.
func (s *Store) adoptFile(stored *storedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored.references, s.files[stored.number] = 1, stored.File
}

// unpinFile drops a reference that no version holds.
func (s *Store) unpinFile(stored *storedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseFile(stored)
}

// removeObsolete deletes the files that nothing refers to. After an error they remain for the next call.
func (s *Store) removeObsolete() error {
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
		if err = s.removeFile(obsolete[0].Path()); err == nil {
			s.mutex.Lock()
			delete(s.files, obsolete[0].number)
			s.mutex.Unlock()
			obsolete = obsolete[1:]
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.obsolete = append(s.obsolete, obsolete...)
	return err
}

func (s *Store) removeFile(path string) error {
	if err := s.fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// sortByFirst returns a copy of segments in an order in which every prefix covers the log without a gap.
func sortByFirst(segments []*storedSegment) []*storedSegment {
	return slices.SortedStableFunc(slices.Values(segments), func(left, right *storedSegment) int {
		return cmp.Compare(left.First, right.First)
	})
}
