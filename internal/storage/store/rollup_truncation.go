package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// selectFinalsAfter returns the final files that may reflect log entries after index.
func (v *version) selectFinalsAfter(index topology.LogIndex) []*storedRollup {
	return slices.DeleteFunc(slices.Clone(v.rollups.finals), func(stored *storedRollup) bool { return stored.cleanedIndex.Load() <= index })
}

// HasRollupsAfter reports whether a received final rollup file reflects log entries after index.
func (s *Store) HasRollupsAfter(index topology.LogIndex) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.version.selectFinalsAfter(index)) > 0
}

// MinReadableIndex is Snapshot.MinReadableIndex for the current state.
func (s *Store) MinReadableIndex() topology.LogIndex {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version.purgedIndex
}

// TruncateRollups replaces the final rollup files that reflect entries after applied, which a forced recovery has
// discarded. Other entries then reuse those indexes and series IDs. The originals are copied to quarantine.
//
// The caller makes no call of Apply, Seal or Install meanwhile. It can be retried after an error or a crash.
func (s *Store) TruncateRollups(ctx context.Context, applied Position) error {
	s.mergeMutex.Lock()
	defer s.mergeMutex.Unlock()
	// A failure to delete is reported by Merge, which NeedsMerge then requests.
	defer func() { _ = s.removeObsolete() }()
	s.Seal(applied)
	for s.FrozenCount() > 0 {
		if err := s.Flush(); err != nil {
			return err
		}
	}
	if err := s.quarantineFinalsAfter(applied.Index); err != nil {
		return fmt.Errorf("copy final rollups to quarantine: %w", err)
	}
	for s.HasRollupsAfter(applied.Index) {
		snapshot := s.pinDurable()
		stored := snapshot.version.selectFinalsAfter(applied.Index)[0]
		err := s.runRollupJob(ctx, snapshot, func(j *rollupJob) error { return j.truncateFinal(stored) })
		snapshot.Release()
		if errors.Is(err, ErrCorruption) || errors.Is(err, ErrSplitsRollup) {
			// No peer can repair the input. Queries of its days fail, but the shard accepts writes.
			s.shared.options.Logger.Error("dropped a final rollup file that cannot be rewritten", "path", stored.Path(), "error", err)
			err = s.commitRollups(func(next *rollupSet, current *version) { next.dropFinal(stored, current) })
		}
		if err != nil {
			return fmt.Errorf("truncate %s to log index %d: %w", stored.Path(), applied.Index, err)
		}
	}
	return nil
}

// DropRollupsAfter moves the final rollup files that reflect entries after index to quarantine. FindMissingRollups then reports their days.
func (s *Store) DropRollupsAfter(index topology.LogIndex) error {
	s.mergeMutex.Lock()
	defer s.mergeMutex.Unlock()
	if err := s.moveFinalsToQuarantine(index); err != nil {
		return fmt.Errorf("move final rollups to quarantine: %w", err)
	}
	return s.commitRollups(func(next *rollupSet, current *version) {
		for _, stored := range current.selectFinalsAfter(index) {
			next.dropFinal(stored, current)
		}
	})
}

// moveFinalsToQuarantine moves the files that reflect entries after index. It skips those that an interrupted call has moved.
func (s *Store) moveFinalsToQuarantine(index topology.LogIndex) error {
	snapshot := s.pinDurable()
	defer snapshot.Release()
	existing, err := s.fileSystem.List(s.directory)
	if err != nil {
		return err
	}
	var names []string
	for _, stored := range snapshot.version.selectFinalsAfter(index) {
		if name := formatRollupName(stored.number); slices.Contains(existing, name) {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	s.shared.options.Logger.Warn("final rollups that may predate a forced recovery are quarantined, and fetched again", "directory", s.directory, "files", names)
	return s.quarantineFiles(names)
}

// quarantineFinalsAfter copies the files, because Open deletes any that the rollup manifest no longer lists.
func (s *Store) quarantineFinalsAfter(index topology.LogIndex) error {
	snapshot := s.pinDurable()
	defer snapshot.Release()
	directory := filepath.Join(s.directory, quarantineName, fmt.Sprintf("after-%d", index))
	if err := s.fileSystem.MkdirAll(directory); err != nil {
		return err
	}
	for _, stored := range snapshot.version.selectFinalsAfter(index) {
		content, err := vfs.ReadFile(s.fileSystem, stored.Path())
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
			_ = stored.ReportCorruption(err) // The rewrite then drops it.
			continue
		}
		if err == nil {
			err = vfs.WriteFileAtomically(s.fileSystem, filepath.Join(directory, formatRollupName(stored.number)), content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findSegmentsFinalFloor returns the timestamp from which the segments rely on no final file.
func (v *version) findSegmentsFinalFloor() int64 {
	floor := int64(math.MinInt64)
	for _, stored := range v.segments {
		floor = max(floor, stored.FinalFloor())
	}
	return floor
}

// truncateFinal rewrites a final file with the catalog's series and the durable index. It keeps only the days on which
// segments rely: a new replica receives no file for later days, and must give the same answers from readings.
func (j *rollupJob) truncateFinal(stored *storedRollup) error {
	days := segment.Intersect(stored.info.Days, segment.Before(j.snapshot.version.findSegmentsFinalFloor()))
	if days.Min <= days.Max {
		if err := j.writeFinalRecords(days); err != nil {
			return err
		}
	}
	return j.commit(func(next *rollupSet, current *version, written []*storedRollup) {
		next.dropFinal(stored, current)
		if written[segment.LevelFinal] != nil {
			next.insertFinal(written[segment.LevelFinal])
		}
	})
}

// dropFinal removes a final file, and those on which no segment relies, which could otherwise follow a gap. The derived
// rollups of all final days are rebuilt.
func (r *rollupSet) dropFinal(dropped *storedRollup, current *version) {
	floor := current.findSegmentsFinalFloor()
	r.finals = slices.DeleteFunc(r.finals, func(stored *storedRollup) bool { return stored == dropped || stored.info.Days.Min >= floor })
	r.invalid = r.invalid.Add(segment.Before(current.finalFloor))
}
