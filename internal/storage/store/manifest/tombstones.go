package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// A tombstone stays in its segment's file, for a follower that was away and for an older segment that a repair
// inserts. It is in memory, and costs reads anything, only while it is pending.

// isTombstonePending reports whether tombstone may hide data of segments or rollups, or the rollups have yet to
// recompute the buckets that it cuts.
func isTombstonePending(tombstone *segment.Tombstone, segments []*Segment, rollups *RollupSet) bool {
	return rollups.IsCutBy(tombstone) || slices.ContainsFunc(segments, func(stored *Segment) bool {
		return stored.CleanedIndex.Load() < tombstone.Index && overlapsSegment(tombstone, stored)
	}) || slices.ContainsFunc(rollups.ListFiles(), func(stored *Rollup) bool {
		return stored.CleanedIndex.Load() < tombstone.Index && stored.Info.Times.Overlaps(tombstone.Times)
	})
}

func overlapsSegment(tombstone *segment.Tombstone, stored *Segment) bool {
	return overlapsSource(tombstone, 0, stored.Times) || overlapsSource(tombstone, segment.ArchiveSource, stored.ArchiveTimes)
}

// selectPendingTombstones returns a new list of those of tombstones that are pending.
func selectPendingTombstones(tombstones []*segment.Tombstone, segments []*Segment, rollups *RollupSet) (pending []*segment.Tombstone) {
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

// ReadTombstones returns all tombstones in the files of segments, in log order.
func ReadTombstones(segments []*Segment) (tombstones []*segment.Tombstone, err error) {
	for _, stored := range segments {
		read, err := stored.ReadTombstones()
		if err != nil {
			return nil, err
		}
		tombstones = append(tombstones, read...)
	}
	return sortTombstones(tombstones), nil
}

// ErrLacksTombstones fails the reads of a version that has LacksTombstones.
var ErrLacksTombstones = fmt.Errorf("%w: the deletions in a damaged segment are unknown until its repair", segment.ErrCorruption)

// pendingTombstones are the tombstones that a version keeps in memory.
type pendingTombstones struct {
	Tombstones []*segment.Tombstone // In log order.
	// LacksTombstones means that a damaged segment may hold further ones. Until its repair, nothing reads or merges the version.
	LacksTombstones bool
}

// updateTombstones returns the pending tombstones of segments and rollups, which are those of previous with new files.
// It reads the tombstones of the segment added, which may be nil, and those after the new files' CleanedIndex.
func updateTombstones(previous *Version, segments []*Segment, rollups *RollupSet, added *Segment, cleanedIndex topology.LogIndex,
) (pendingTombstones, error) {
	updated := pendingTombstones{Tombstones: selectPendingTombstones(previous.Tombstones, segments, rollups)}
	for _, stored := range segments {
		if stored != added && stored.Last.Index <= cleanedIndex && !previous.LacksTombstones {
			continue
		}
		read, err := stored.ReadTombstones()
		if errors.Is(err, segment.ErrCorruption) {
			updated.LacksTombstones = true
		} else if err != nil {
			return updated, err
		}
		updated.Tombstones = append(updated.Tombstones, selectPendingTombstones(read, segments, rollups)...)
	}
	updated.Tombstones = sortTombstones(updated.Tombstones)
	return updated, nil
}

// FindPendingTombstones returns the durable tombstones that may hide data in the segment.
func (v *Version) FindPendingTombstones(stored *Segment) []*segment.Tombstone {
	return SelectOverlappingTombstones(SelectLaterTombstones(v.Tombstones, stored.CleanedIndex.Load()), stored)
}

// SelectOverlappingTombstones returns a new list of those of tombstones whose times overlap the segment's.
func SelectOverlappingTombstones(tombstones []*segment.Tombstone, stored *Segment) (overlapping []*segment.Tombstone) {
	for _, tombstone := range tombstones {
		if overlapsSegment(tombstone, stored) {
			overlapping = append(overlapping, tombstone)
		}
	}
	return overlapping
}

// FindPendingRollupTombstones returns the durable tombstones that may hide records of the file.
func (v *Version) FindPendingRollupTombstones(stored *Rollup) (pending []*segment.Tombstone) {
	for _, tombstone := range SelectLaterTombstones(v.Tombstones, stored.CleanedIndex.Load()) {
		if stored.Info.Times.Overlaps(tombstone.Times) {
			pending = append(pending, tombstone)
		}
	}
	return pending
}

// SelectLaterTombstones returns the suffix of tombstones, which are in log order, after index.
func SelectLaterTombstones(tombstones []*segment.Tombstone, index topology.LogIndex) []*segment.Tombstone {
	start := len(tombstones)
	for start > 0 && tombstones[start-1].Index > index {
		start--
	}
	return tombstones[start:]
}

func overlapsSource(tombstone *segment.Tombstone, source row.SourceID, times row.TimeRange) bool {
	return tombstone.TimesOf(source).Overlaps(times)
}

// HasDeletedSource reports whether a source of the file has data in the range of a tombstone that names it.
func (f *StoredFile) HasDeletedSource(pending []*segment.Tombstone) (bool, error) {
	var reader segment.Reader
	reader.Reset(f.File, nil, segment.SequentialAccess)
	for chunk := range f.SourceChunkCount() {
		entries, err := reader.ReadSources(chunk)
		if err != nil {
			return false, err
		}
		for _, entry := range entries {
			if slices.ContainsFunc(pending, func(tombstone *segment.Tombstone) bool {
				return overlapsSource(tombstone, entry.Source, entry.Times) && tombstone.HasSource(entry.Source)
			}) {
				return true, nil
			}
		}
	}
	return false, nil
}

// CollectDropped returns the series that tombstones drop.
func CollectDropped(tombstones []*segment.Tombstone) (dropped series.Set) {
	for _, tombstone := range tombstones {
		dropped = dropped.Union(tombstone.Dropped)
	}
	return dropped
}
