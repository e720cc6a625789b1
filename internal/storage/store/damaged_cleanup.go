package store

import (
	"context"
	"errors"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// A damaged segment is rewritten like any other once some of its data is deleted or has expired. The rewrite verifies
// every page that it reads, so it succeeds only if the damage lies in that data. A sole replica has no other repair.

// cleanupScope identifies the data that a rewrite of a segment leaves out.
type cleanupScope struct {
	tombstoneIndex topology.LogIndex
	floors         segment.Floors
}

func findCleanupScope(current *version, stored *storedSegment) cleanupScope {
	scope := cleanupScope{floors: choosePurgeFloors(current)}
	for _, tombstone := range findPendingTombstones(current, stored) {
		scope.tombstoneIndex = tombstone.Index
	}
	return scope
}

// hasCleanupFailed reports whether a rewrite of the segment has met its damage, and would do so again.
func hasCleanupFailed(current *version, stored *storedSegment) bool {
	failed := stored.failedCleanup.Load()
	return failed != nil && *failed == findCleanupScope(current, stored)
}

// runMerge is mergeSegments, except that known damage of a single input is no error.
func (s *Store) runMerge(ctx context.Context, snapshot *Snapshot, inputs []*storedSegment, effort codec.Effort) error {
	wasDamaged := len(inputs) == 1 && inputs[0].Damaged()
	err := s.mergeSegments(ctx, snapshot, inputs, effort)
	if !wasDamaged || !errors.Is(err, ErrCorruption) {
		return err
	}
	scope := findCleanupScope(snapshot.version, inputs[0])
	inputs[0].failedCleanup.Store(&scope)
	s.shared.options.Logger.Warn("a segment cannot be rewritten, because it is damaged outside its deleted and expired data", "error", err)
	return nil
}

// canSkipUnread reports whether the input is damaged, and all that the current source has within times is deleted or has expired.
func (s *segmentStream) canSkipUnread(times row.TimeRange) bool {
	if !s.reader.File().Damaged() {
		return false
	}
	return times.Max < s.job.floors.Readings || slices.ContainsFunc(s.tombstones, func(tombstone *segment.Tombstone) bool {
		deleted := tombstone.TimesOf(s.source)
		return deleted.Contains(times.Min) && deleted.Contains(times.Max) && tombstone.Series.FindCoverage(s.source&^segment.ArchiveSource) == series.AllFields
	})
}
