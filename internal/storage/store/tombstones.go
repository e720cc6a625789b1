package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// A tombstone stays in its segment's file, for a follower that was away and for an older segment that a repair
// inserts. It is in memory, and costs reads anything, only while it is pending.

// isTombstonePending reports whether tombstone may hide data of segments or rollups, or the rollups have yet to
// recompute the buckets that it cuts.
func isTombstonePending(tombstone *segment.Tombstone, segments []*storedSegment, rollups *rollupSet) bool {
	return rollups.isCutBy(tombstone) || slices.ContainsFunc(segments, func(stored *storedSegment) bool {
		return stored.cleanedIndex.Load() < tombstone.Index && overlapsSegment(tombstone, stored)
	}) || slices.ContainsFunc(rollups.listFiles(), func(stored *storedRollup) bool {
		return stored.cleanedIndex.Load() < tombstone.Index && stored.info.Times.Overlaps(tombstone.Times)
	})
}

// isCutBy reports whether tombstone may cover part of a derived record that has not been recomputed since.
func (r *rollupSet) isCutBy(tombstone *segment.Tombstone) bool {
	return tombstone.Index > r.index && !isAligned(tombstone.Times, segment.Day) &&
		slices.ContainsFunc(r.derived[segment.LevelDay], func(stored *storedRollup) bool { return stored.info.Times.Overlaps(tombstone.Times) })
}

func overlapsSegment(tombstone *segment.Tombstone, stored *storedSegment) bool {
	return overlapsSource(tombstone, 0, stored.Times) || overlapsSource(tombstone, segment.ArchiveSource, stored.ArchiveTimes)
}

// selectPendingTombstones returns a new list of those of tombstones that are pending.
func selectPendingTombstones(tombstones []*segment.Tombstone, segments []*storedSegment, rollups *rollupSet) (pending []*segment.Tombstone) {
	for _, tombstone := range tombstones {
		if isTombstonePending(tombstone, segments, rollups) {
			pending = append(pending, tombstone)
		}
	}
	return pending
}

// sortTombstones puts tombstones in log order, without repetitions.
func sortTombstones(tombstones []*segment.Tombstone) []*segment.Tombstone {
	slices.SortStableFunc(tombstones, func(left, right *segment.Tombstone) int { return cmp.Compare(left.Index, right.Index) })
	return slices.CompactFunc(tombstones, func(left, right *segment.Tombstone) bool { return left.Index == right.Index })
}

// readTombstones returns all tombstones in the files of segments, in log order.
func readTombstones(segments []*storedSegment) (tombstones []*segment.Tombstone, err error) {
	for _, stored := range segments {
		read, err := stored.ReadTombstones()
		if err != nil {
			return nil, err
		}
		tombstones = append(tombstones, read...)
	}
	return sortTombstones(tombstones), nil
}

var errLacksTombstones = fmt.Errorf("%w: the deletions in a damaged segment are unknown until its repair", ErrCorruption)

// pendingTombstones are the tombstones that a version keeps in memory.
type pendingTombstones struct {
	tombstones []*segment.Tombstone // In log order.
	// lacksTombstones means that a damaged segment may hold further ones. Until its repair, nothing reads or merges the version.
	lacksTombstones bool
}

// updateTombstones returns the pending tombstones of segments and rollups, which are those of previous with new files.
// It reads the tombstones of the segment added, which may be nil, and those after the new files' cleanedIndex.
func updateTombstones(previous *version, segments []*storedSegment, rollups *rollupSet, added *storedSegment, cleanedIndex topology.LogIndex,
) (pendingTombstones, error) {
	updated := pendingTombstones{tombstones: selectPendingTombstones(previous.tombstones, segments, rollups)}
	for _, stored := range segments {
		if stored != added && stored.Last.Index <= cleanedIndex && !previous.lacksTombstones {
			continue
		}
		read, err := stored.ReadTombstones()
		if errors.Is(err, ErrCorruption) {
			updated.lacksTombstones = true
		} else if err != nil {
			return updated, err
		}
		updated.tombstones = append(updated.tombstones, selectPendingTombstones(read, segments, rollups)...)
	}
	updated.tombstones = sortTombstones(updated.tombstones)
	return updated, nil
}

// releaseTombstones publishes a version without the tombstones that stopped being pending without a new segment.
func (s *Store) releaseTombstones() {
	s.manifest.mutex.Lock()
	defer s.manifest.mutex.Unlock()
	previous := s.version
	pending := pendingTombstones{selectPendingTombstones(previous.tombstones, previous.segments, previous.rollups), previous.lacksTombstones}
	if len(pending.tombstones) == len(previous.tombstones) {
		return
	}
	next := s.newVersion(previous.segments, previous.rollups, pending)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setVersion(next)
	s.releaseVersion(previous)
}
