package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// The rollup manifest lists the rollup files; docs/formats/rollup.md has the layout. It is a file of its own, so
// that a flush does not rewrite it, and its loss costs no segment.
const (
	rollupManifestName  = "ROLLUPS"
	rollupManifestMagic = "SLOGROLM"
	// rollupManifestVersion needs topology.Format6. Version 1 lacks rollupSet.outdated.
	rollupManifestVersion = 2
)

func (s *Store) locateRollupManifest() string { return filepath.Join(s.directory, rollupManifestName) }

func encodeRollupManifest(rollups *rollupSet, version uint32) []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(rollupManifestMagic), version)
	encoded = rollups.invalid.Append(binary.AppendUvarint(encoded, uint64(rollups.index)))
	encoded = rollups.undeclared.Append(segment.AppendBytes(encoded, []byte(rollups.directions)))
	if version > 1 {
		encoded = rollups.outdated.Append(encoded)
	}
	files := rollups.listFiles()
	encoded = binary.AppendUvarint(encoded, uint64(len(files)))
	for _, stored := range files {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, stored.number), uint64(stored.Size))
		encoded = binary.AppendUvarint(append(encoded, stored.hash[:]...), uint64(stored.cleanedIndex.Load()))
		encoded = stored.info.Append(encoded)
	}
	return appendManifestChecksum(encoded)
}

// readRollupManifest returns an ErrCorruption if the file is missing or damaged.
func (s *Store) readRollupManifest() (*rollupSet, error) {
	path := s.locateRollupManifest()
	encoded, err := vfs.ReadFile(s.fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrCorruption, err)
	} else if err != nil {
		return nil, err
	}
	parser, version, err := openManifest(path, encoded, rollupManifestMagic)
	if err != nil {
		return nil, err
	}
	if version < 1 || version > rollupManifestVersion {
		return nil, fmt.Errorf("%s: %w %d, expected 1 to %d", path, segment.ErrUnsupportedVersion, version, rollupManifestVersion)
	}
	rollups := &rollupSet{index: parser.LogIndex(), invalid: parser.TimeSet(), directions: string(parser.Bytes()), undeclared: parser.TimeSet()}
	if version > 1 {
		rollups.outdated = parser.TimeSet()
	} else if rollups.index > 0 { // A day that has only staleness markers may lie outside all files.
		rollups.outdated = segment.TimeSet{row.AllTime}
	}
	for range parser.Count() {
		number := parser.Uvarint()
		file := segment.RollupResult{Size: parser.Bounded(maxSegmentFileBytes)}
		copy(file.Hash[:], parser.Fixed(len(file.Hash)))
		cleanedIndex := parser.LogIndex()
		file.Info = parser.RollupInfo()
		stored := s.newRollup(number, file)
		stored.cleanedIndex.Store(cleanedIndex)
		if level := file.Info.Level; level == segment.LevelFinal {
			rollups.finals = append(rollups.finals, stored)
		} else {
			rollups.derived[level] = append(rollups.derived[level], stored)
		}
	}
	return rollups, parser.Finish(path)
}

// writeRollupManifest requires manifestState.mutex.
func (s *Store) writeRollupManifest(rollups *rollupSet) error {
	path := s.locateRollupManifest()
	version := uint32(1)
	if s.shared.options.Format.Allows(topology.Format6) {
		version = rollupManifestVersion
	}
	encoded := encodeRollupManifest(rollups, version)
	s.shared.rollupBytes.Add(int64(len(encoded)))
	if err := vfs.WriteFileAtomically(s.fileSystem, path, encoded); err != nil {
		// A failure before the rename, as on a full disk, must not stop the deletions that free space.
		visible, readErr := vfs.ReadFile(s.fileSystem, path)
		mayBeReplaced := readErr != nil && !errors.Is(readErr, fs.ErrNotExist) || bytes.Equal(visible, encoded)
		s.manifest.areRollupsUncertain = s.manifest.areRollupsUncertain || mayBeReplaced
		return fmt.Errorf("write %s: %w", path, err)
	}
	s.manifest.hasRollups = true
	s.manifest.areRollupsUncertain = false
	return nil
}

// allocateRollupNumber returns an unused file number. The rollup manifest precedes the first rollup file, so
// that rollup files without it prove damage.
func (s *Store) allocateRollupNumber() (uint64, error) {
	s.manifest.mutex.Lock()
	s.manifest.areRollupsUncertain = s.manifest.areRollupsUncertain || !s.manifest.hasRollups
	s.manifest.mutex.Unlock()
	return s.allocateFileNumber()
}

// repairRollupManifest rewrites a damaged rollup manifest from memory. It requires manifestState.mutex.
func (s *Store) repairRollupManifest() error {
	if !s.manifest.hasRollups {
		return nil
	}
	_, err := s.readRollupManifest()
	if errors.Is(err, ErrCorruption) {
		return s.writeRollupManifest(s.version.rollups)
	}
	return err
}

// loadRollups returns the listed rollup files. isLost reports that there are files but no intact list.
func (s *Store) loadRollups(names []string) (_ *rollupSet, isLost bool, _ error) {
	rollups, err := s.readRollupManifest()
	s.manifest.hasRollups = err == nil
	if errors.Is(err, ErrCorruption) {
		rollups = &rollupSet{}
		isLost = slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, rollupSuffix) })
		if isLost {
			s.shared.options.Logger.Error("rollup files are set aside, and are rebuilt or repaired", "directory", s.directory, "error", err)
		}
	} else if err != nil {
		return nil, false, err
	}
	for _, stored := range rollups.listFiles() {
		s.lastFileNumber = max(s.lastFileNumber, stored.number)
		if _, exists := slices.BinarySearch(names, formatRollupName(stored.number)); !exists {
			_ = stored.ReportCorruption(fs.ErrNotExist) // It is rebuilt or repaired in the background.
		}
	}
	return rollups, isLost, nil
}

// fitRollups returns the rollups that suit the intact segments, and whether it has dropped any.
func fitRollups(rollups *rollupSet, segments []*storedSegment, hasLostSegments bool) (_ *rollupSet, hasDropped bool) {
	var durableIndex topology.LogIndex
	finalEnd := rollups.findFinalEnd()
	finalFloor := finalEnd
	for _, stored := range segments {
		durableIndex = stored.Last.Index
		finalFloor = max(finalFloor, stored.FinalFloor())
	}
	rollups.invalid = rollups.invalid.Add(segment.Intersect(segment.From(finalEnd), segment.Before(finalFloor)))
	// The log after durableIndex may come to differ, after a forced recovery.
	isAhead := func(stored *storedRollup) bool { return stored.cleanedIndex.Load() > durableIndex }
	hasLostIndexes := rollups.index > durableIndex || slices.ContainsFunc(rollups.listDerived(), isAhead)
	if hasLostIndexes || hasLostSegments && slices.ContainsFunc(rollups.finals, isAhead) {
		return &rollupSet{finals: slices.DeleteFunc(rollups.finals, isAhead), invalid: segment.TimeSet{}.Add(segment.Before(finalFloor))}, true
	}
	return rollups, false
}
