package store

import (
	"context"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// blockedFlush is the state of the rewrites that make room for a flush. A tombstone becomes durable only after
// all earlier memtables, so without them no deletion could free a disk on which one of those does not fit.
type blockedFlush struct {
	// Store.mutex guards these two fields.
	lacksSpace bool // The last flush has failed with ENOSPC.
	// reclaimedIndex is that of the last tombstone for which all segments have been examined.
	reclaimedIndex topology.LogIndex

	// cursor is the number of failed rewrites. maintenance.mutex guards it.
	cursor int
}

// listBlockedTombstones returns the tombstones that wait for a flush that does not fit, or nil if they have no more to free.
// It requires Store.mutex.
func (s *Store) listBlockedTombstones() (tombstones []*segment.Tombstone) {
	current := s.versions.Current()
	if !s.blockedFlush.lacksSpace || current.LacksTombstones {
		return nil
	}
	for _, table := range s.frozen {
		for _, tombstone := range table.Tombstones {
			if tombstone.Index > current.Durable.Index {
				tombstones = append(tombstones, tombstone.Tombstone)
			}
		}
	}
	if len(tombstones) == 0 || tombstones[len(tombstones)-1].Index <= s.blockedFlush.reclaimedIndex {
		return nil
	}
	return tombstones
}

// reclaimForFlush rewrites one segment without the data that listBlockedTombstones hides, and reports whether there was one to attempt.
// The result reflects entries after the durable index, like a received segment. The write-ahead log has them, since they are applied.
func (m *maintenance) reclaimForFlush(ctx context.Context) (isAttempted bool, err error) {
	s := m.store
	s.mutex.Lock()
	tombstones := s.listBlockedTombstones()
	if tombstones == nil {
		s.mutex.Unlock()
		return false, nil
	}
	snapshot := s.newSnapshot(s.floors)
	s.mutex.Unlock()
	defer snapshot.Release()
	current, lastIndex := snapshot.state.Version, tombstones[len(tombstones)-1].Index
	first := s.blockedFlush.cursor % max(len(current.Segments), 1)
	for offset, stored := range slices.Concat(current.Segments[first:], current.Segments[:first]) {
		if stored.IsStub() || stored.Damaged() {
			continue
		}
		isRewritten, err := m.runner.ReclaimUnflushed(ctx, current, stored, manifest.SelectLaterTombstones(tombstones, stored.PurgedIndex))
		if err != nil {
			s.blockedFlush.cursor += offset + 1
		}
		if isRewritten || err != nil {
			return true, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blockedFlush.reclaimedIndex = lastIndex
	return false, nil
}
