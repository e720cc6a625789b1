package store

import (
	"context"
	"errors"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

func findCleanupScope(current *manifest.Version, stored *manifest.Segment) manifest.CleanupScope {
	scope := manifest.CleanupScope{Floors: current.ChoosePurgeFloors()}
	for _, tombstone := range current.FindPendingTombstones(stored) {
		scope.TombstoneIndex = tombstone.Index
	}
	return scope
}

// hasCleanupFailed reports whether a rewrite of the segment has met its damage, and would do so again.
func hasCleanupFailed(current *manifest.Version, stored *manifest.Segment) bool {
	failed := stored.FailedCleanup.Load()
	return failed != nil && *failed == findCleanupScope(current, stored)
}

// runMerge is mergeSegments, except that known damage of a single input is no error.
func (s *Store) runMerge(ctx context.Context, snapshot *Snapshot, inputs []*manifest.Segment, effort codec.Effort) error {
	wasDamaged := len(inputs) == 1 && inputs[0].Damaged()
	err := s.mergeSegments(ctx, snapshot, inputs, effort)
	if !wasDamaged || !errors.Is(err, ErrCorruption) {
		return err
	}
	scope := findCleanupScope(snapshot.version, inputs[0])
	inputs[0].FailedCleanup.Store(&scope)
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
