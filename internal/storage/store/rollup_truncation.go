package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/rollups"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// HasRollupsAfter reports whether a received final rollup file reflects log entries after index.
func (s *Store) HasRollupsAfter(index topology.LogIndex) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.versions.Current().SelectFinalsAfter(index)) > 0
}

// MinReadableIndex is Snapshot.MinReadableIndex for the current state.
func (s *Store) MinReadableIndex() topology.LogIndex {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.versions.Current().PurgedIndex
}

// TruncateRollups replaces the final rollup files that reflect entries after applied, which a forced recovery has
// discarded. Other entries then reuse those indexes and series IDs. The originals are copied to quarantine.
//
// The caller makes no call of Apply, Seal or Install meanwhile. It can be retried after an error or a crash.
func (s *Store) TruncateRollups(ctx context.Context, applied Position) error {
	s.maintenance.mutex.Lock()
	defer s.maintenance.mutex.Unlock()
	// A failure to delete is reported by Merge, which NeedsMerge then requests.
	defer func() { _ = s.versions.RemoveObsolete() }()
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
		stored := snapshot.state.Version.SelectFinalsAfter(applied.Index)[0]
		err := s.maintenance.runUrgentRollupJob(ctx, snapshot, rollups.PlanTruncation(stored), s.directory.Disk.NewReservation(diskspace.Reclaim))
		snapshot.Release()
		if errors.Is(err, ErrCorruption) || errors.Is(err, ErrSplitsRollup) {
			// No peer can repair the input. Queries of its days fail, but the shard accepts writes.
			s.shared.options.Logger.Error("dropped a final rollup file that cannot be rewritten", "path", stored.Path(), "error", err)
			err = s.versions.CommitRollups(func(next *manifest.RollupSet, current *manifest.Version) { next.DropFinal(stored, current) })
		}
		if err != nil {
			return fmt.Errorf("truncate %s to log index %d: %w", stored.Path(), applied.Index, err)
		}
	}
	return nil
}

// DropRollupsAfter moves the final rollup files that reflect entries after index to quarantine. FindMissingRollups then reports their days.
func (s *Store) DropRollupsAfter(index topology.LogIndex) error {
	s.maintenance.mutex.Lock()
	defer s.maintenance.mutex.Unlock()
	if err := s.moveFinalsToQuarantine(index); err != nil {
		return fmt.Errorf("move final rollups to quarantine: %w", err)
	}
	return s.versions.CommitRollups(func(next *manifest.RollupSet, current *manifest.Version) {
		for _, stored := range current.SelectFinalsAfter(index) {
			next.DropFinal(stored, current)
		}
	})
}

// moveFinalsToQuarantine moves the files that reflect entries after index. It skips those that an interrupted call has moved.
func (s *Store) moveFinalsToQuarantine(index topology.LogIndex) error {
	snapshot := s.pinDurable()
	defer snapshot.Release()
	existing, err := s.directory.FileSystem.List(s.directory.Path)
	if err != nil {
		return err
	}
	var names []string
	for _, stored := range snapshot.state.Version.SelectFinalsAfter(index) {
		if name := manifest.FormatRollupName(stored.Number); slices.Contains(existing, name) {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	s.shared.options.Logger.Warn("final rollups that may predate a forced recovery are quarantined, and fetched again",
		"directory", s.directory.Path, "files", names)
	marker := formatDropMarker(s.Durable().Term)
	if err := vfs.WriteFileAtomically(s.directory.FileSystem, filepath.Join(s.directory.Path, marker), nil); err != nil {
		return err
	}
	return s.directory.QuarantineFiles(append([]string{marker}, names...))
}

// quarantineFinalsAfter copies the files, because Open deletes any that the rollup manifest no longer lists.
func (s *Store) quarantineFinalsAfter(index topology.LogIndex) error {
	snapshot := s.pinDurable()
	defer snapshot.Release()
	directory := filepath.Join(s.directory.Path, manifest.QuarantineName, fmt.Sprintf("after-%d", index))
	if err := s.directory.FileSystem.MkdirAll(directory); err != nil {
		return err
	}
	for _, stored := range snapshot.state.Version.SelectFinalsAfter(index) {
		content, err := vfs.ReadFile(s.directory.FileSystem, stored.Path())
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
			_ = stored.ReportCorruption(err) // The rewrite then drops it.
			continue
		}
		if err == nil {
			err = vfs.WriteFileAtomically(s.directory.FileSystem, filepath.Join(directory, manifest.FormatRollupName(stored.Number)), content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RollupTerm returns the term of the last SetRollupTerm, also after a restart, or 0 if it is unknown.
func (s *Store) RollupTerm() topology.Term { return s.versions.RollupTerm.Term() }

// SetRollupTerm durably records that all final rollup files reflect only entries of the history of term; see manifest.TermFile.
func (s *Store) SetRollupTerm(term topology.Term) error { return s.versions.RollupTerm.SetTerm(term) }
