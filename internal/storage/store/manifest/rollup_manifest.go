package manifest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// The rollup manifest lists the rollup files; docs/formats/rollup.md has the layout. It is a file of its own, so
// that a flush does not rewrite it, and its loss costs no segment.
const (
	RollupFileName      = "ROLLUPS"
	rollupManifestMagic = "SLOGROLM"
	// rollupManifestVersion needs topology.Format6. Version 1 lacks RollupSet.outdated.
	rollupManifestVersion = 2
)

func encodeRollupManifest(rollups *RollupSet, version uint32) []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(rollupManifestMagic), version)
	encoded = rollups.Invalid.Append(binary.AppendUvarint(encoded, uint64(rollups.Index)))
	encoded = rollups.Undeclared.Append(segment.AppendBytes(encoded, []byte(rollups.Directions)))
	if version > 1 {
		encoded = rollups.Outdated.Append(encoded)
	}
	files := rollups.ListFiles()
	encoded = binary.AppendUvarint(encoded, uint64(len(files)))
	for _, stored := range files {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, stored.Number), uint64(stored.Size))
		encoded = binary.AppendUvarint(append(encoded, stored.Hash[:]...), uint64(stored.CleanedIndex.Load()))
		encoded = stored.Info.Append(encoded)
	}
	return AppendChecksum(encoded)
}

// readRollupManifest returns a segment.ErrCorruption if the file is missing or damaged.
func (m *manifestFiles) readRollupManifest() (*RollupSet, error) {
	path := m.LocateRollupManifest()
	encoded, err := vfs.ReadFile(m.FileSystem, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", segment.ErrCorruption, err)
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
	rollups := &RollupSet{Index: parser.LogIndex(), Invalid: parser.TimeSet(), Directions: string(parser.Bytes()), Undeclared: parser.TimeSet()}
	if version > 1 {
		rollups.Outdated = parser.TimeSet()
	} else if rollups.Index > 0 { // A day that has only staleness markers may lie outside all files.
		rollups.Outdated = segment.TimeSet{row.AllTime}
	}
	for range parser.Count() {
		number := parser.Uvarint()
		file := segment.RollupResult{Size: parser.Bounded(MaxSegmentFileBytes)}
		copy(file.Hash[:], parser.Fixed(len(file.Hash)))
		cleanedIndex := parser.LogIndex()
		file.Info = parser.RollupInfo()
		stored := m.NewRollup(number, file)
		stored.CleanedIndex.Store(cleanedIndex)
		if level := file.Info.Level; level == segment.LevelFinal {
			rollups.Finals = append(rollups.Finals, stored)
		} else {
			rollups.Derived[level] = append(rollups.Derived[level], stored)
		}
	}
	return rollups, parser.Finish(path)
}

// writeRollupManifest requires manifestFiles.mutex.
func (m *manifestFiles) writeRollupManifest(rollups *RollupSet) error {
	path := m.LocateRollupManifest()
	version := uint32(1)
	if m.options.Format.Allows(topology.Format6) {
		version = rollupManifestVersion
	}
	encoded := encodeRollupManifest(rollups, version)
	m.options.RollupManifestBytes.Add(int64(len(encoded)))
	if err := vfs.WriteFileAtomically(m.FileSystem, path, encoded); err != nil {
		// A failure before the rename, as on a full disk, must not stop the deletions that free space.
		visible, readErr := vfs.ReadFile(m.FileSystem, path)
		mayBeReplaced := readErr != nil && !errors.Is(readErr, fs.ErrNotExist) || bytes.Equal(visible, encoded)
		m.areRollupsUncertain = m.areRollupsUncertain || mayBeReplaced
		return fmt.Errorf("write %s: %w", path, err)
	}
	m.hasRollups = true
	m.areRollupsUncertain = false
	return nil
}

// repairRollupManifest rewrites a damaged rollup manifest from rollups. It requires manifestFiles.mutex.
func (m *manifestFiles) repairRollupManifest(rollups *RollupSet) error {
	if !m.hasRollups {
		return nil
	}
	_, err := m.readRollupManifest()
	if errors.Is(err, segment.ErrCorruption) {
		return m.writeRollupManifest(rollups)
	}
	return err
}
