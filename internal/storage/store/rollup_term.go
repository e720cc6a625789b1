package store

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// docs/formats/rollup.md has the layout of the rollup term file.
const (
	rollupTermName    = "ROLLUPS-TERM"
	rollupTermMagic   = "SLOGROLT"
	rollupTermVersion = 1
)

type rollupTermState struct {
	term atomic.Uint64
	// isUncertain means that the file may hold another term, after a failed read or write.
	isUncertain bool
}

func (s *Store) locateRollupTerm() string { return filepath.Join(s.directory, rollupTermName) }

// RollupTerm returns the term of the last SetRollupTerm, also after a restart, or 0 if it is unknown.
func (s *Store) RollupTerm() topology.Term { return topology.Term(s.rollupTerm.term.Load()) }

// SetRollupTerm durably records that all final rollup files reflect only entries of the history of term. Term 0
// revokes that record. An unchanged term causes no I/O. Calls must not overlap.
func (s *Store) SetRollupTerm(term topology.Term) error {
	state := &s.rollupTerm
	if term == s.RollupTerm() && !state.isUncertain {
		return nil
	}
	encoded := binary.LittleEndian.AppendUint32([]byte(rollupTermMagic), rollupTermVersion)
	encoded = appendManifestChecksum(binary.AppendUvarint(encoded, uint64(term)))
	err := vfs.WriteFileAtomically(s.fileSystem, s.locateRollupTerm(), encoded)
	state.isUncertain = err != nil
	if err != nil {
		return fmt.Errorf("write %s: %w", s.locateRollupTerm(), err)
	}
	state.term.Store(uint64(term))
	return nil
}

// loadRollupTerm reads the file if names, the directory's entries, contains it.
func (s *Store) loadRollupTerm(names []string) {
	if !slices.Contains(names, rollupTermName) {
		return
	}
	term, err := s.readRollupTerm()
	if err != nil {
		s.rollupTerm.isUncertain = true
		s.shared.options.Logger.Warn("the term of the final rollup files is unknown", "directory", s.directory, "error", err)
		return
	}
	s.rollupTerm.term.Store(term)
}

func (s *Store) readRollupTerm() (uint64, error) {
	path := s.locateRollupTerm()
	encoded, err := vfs.ReadFile(s.fileSystem, path)
	if err != nil {
		return 0, err
	}
	parser, version, err := openManifest(path, encoded, rollupTermMagic)
	if err != nil {
		return 0, err
	}
	if version != rollupTermVersion {
		return 0, fmt.Errorf("%s: %w %d, expected %d", path, segment.ErrUnsupportedVersion, version, rollupTermVersion)
	}
	term := parser.Uvarint()
	return term, parser.Finish(path)
}
