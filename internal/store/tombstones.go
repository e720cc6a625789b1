package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/segment"
)

// A tombstone stays in its segment's file, for a follower that was away and for an older segment that a repair
// inserts. It is in memory, and costs reads anything, only while it is pending.

// isTombstonePending reports whether tombstone may hide data of segments.
func (s *Store) isTombstonePending(tombstone *segment.Tombstone, segments []*storedSegment) bool {
	return slices.ContainsFunc(segments, func(stored *storedSegment) bool {
		return stored.cleanedIndex.Load() < tombstone.Index && overlapsSegment(tombstone, stored)
	})
}

func overlapsSegment(tombstone *segment.Tombstone, stored *storedSegment) bool {
	return overlapsSource(tombstone, 0, stored.Times) || overlapsSource(tombstone, segment.ArchiveSource, stored.ArchiveTimes)
}

// selectPendingTombstones returns a new list of those of tombstones that are pending.
func (s *Store) selectPendingTombstones(tombstones []*segment.Tombstone, segments []*storedSegment) (pending []*segment.Tombstone) {
	for _, tombstone := range tombstones {
		if s.isTombstonePending(tombstone, segments) {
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

// updateTombstones returns the pending tombstones of segments, which are those of previous after the insertion of added.
// It reads the tombstones of added, and those that can apply to it.
func (s *Store) updateTombstones(previous *version, segments []*storedSegment, added *storedSegment) (pendingTombstones, error) {
	updated := pendingTombstones{tombstones: s.selectPendingTombstones(previous.tombstones, segments)}
	for _, stored := range segments {
		if stored != added && stored.Last.Index <= added.cleanedIndex.Load() && !previous.lacksTombstones {
			continue
		}
		read, err := stored.ReadTombstones()
		if errors.Is(err, ErrCorruption) {
			updated.lacksTombstones = true
		} else if err != nil {
			return updated, err
		}
		updated.tombstones = append(updated.tombstones, s.selectPendingTombstones(read, segments)...)
	}
	updated.tombstones = sortTombstones(updated.tombstones)
	return updated, nil
}

// releaseTombstones publishes a version without the tombstones that stopped being pending without a new segment.
func (s *Store) releaseTombstones() {
	s.manifest.mutex.Lock()
	defer s.manifest.mutex.Unlock()
	previous := s.version
	pending := pendingTombstones{s.selectPendingTombstones(previous.tombstones, previous.segments), previous.lacksTombstones}
	if len(pending.tombstones) == len(previous.tombstones) {
		return
	}
	next := s.newVersion(previous.segments, pending)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setVersion(next)
	s.releaseVersion(previous)
}
