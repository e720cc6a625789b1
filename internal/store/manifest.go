package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/vfs"
)

// The manifest lists the segments; docs/formats/manifest.md has the layout.
//
//	| magic "SLOGMANI" | format_version u32 | count | entries | crc32c u32 |
const (
	manifestName        = "MANIFEST"
	manifestMagic       = "SLOGMANI"
	manifestVersion     = 1
	manifestHeaderBytes = len(manifestMagic) + 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type manifestState struct {
	mutex  sync.Mutex
	exists bool
	// uncertain is set after a failed write that may have replaced the file. A crash could then bring up either
	// list of segments, so no file is deleted until a write succeeds.
	uncertain bool
}

func (s *Store) locateManifest() string { return filepath.Join(s.directory, manifestName) }

func encodeManifest(segments []*storedSegment) []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(manifestMagic), manifestVersion)
	encoded = binary.AppendUvarint(encoded, uint64(len(segments)))
	for _, stored := range segments {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, stored.number), uint64(stored.Size))
		encoded = binary.AppendVarint(append(encoded, stored.hash[:]...), stored.flushSeconds)
		encoded = stored.Append(binary.AppendUvarint(encoded, stored.cleanedIndex.Load()))
	}
	return appendManifestChecksum(encoded)
}

func appendManifestChecksum(encoded []byte) []byte {
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

const maxSegmentFileBytes = 1 << 44

func (s *Store) decodeManifest(encoded []byte) ([]*storedSegment, error) {
	end := len(encoded) - 4
	if end < manifestHeaderBytes || !bytes.HasPrefix(encoded, []byte(manifestMagic)) ||
		crc32.Checksum(encoded[:end], castagnoliTable) != binary.LittleEndian.Uint32(encoded[end:]) {
		return nil, fmt.Errorf("%w: %s of %d bytes fails its checksum", ErrCorruption, s.locateManifest(), len(encoded))
	}
	if version := binary.LittleEndian.Uint32(encoded[len(manifestMagic):]); version != manifestVersion {
		return nil, fmt.Errorf("%s: %w %d, expected %d", s.locateManifest(), segment.ErrUnsupportedVersion, version, manifestVersion)
	}
	parser := segment.NewParser(encoded[manifestHeaderBytes:end])
	var segments []*storedSegment
	for range parser.Count() {
		number, file := parser.Uvarint(), segment.Result{Size: parser.Bounded(maxSegmentFileBytes)}
		if copy(file.Hash[:], parser.Fixed(len(file.Hash))) == 0 {
			break
		}
		flushSeconds, cleanedIndex := parser.Varint(), parser.Uvarint()
		file.Info = parser.Info()
		stored := s.newSegment(number, file, flushSeconds)
		stored.cleanedIndex.Store(cleanedIndex)
		segments = append(segments, stored)
	}
	if err := parser.Finish(s.locateManifest()); err != nil {
		return nil, err
	}
	return segments, nil
}

// writeManifest requires manifestState.mutex.
func (s *Store) writeManifest(segments []*storedSegment) error {
	encoded := encodeManifest(segments)
	if err := vfs.WriteFileAtomically(s.fileSystem, s.locateManifest(), encoded); err != nil {
		// A failure before the rename, as on a full disk, must not stop the deletions that free space.
		visible, readErr := vfs.ReadFile(s.fileSystem, s.locateManifest())
		s.manifest.uncertain = s.manifest.uncertain || readErr != nil || bytes.Equal(visible, encoded)
		return fmt.Errorf("write %s: %w", s.locateManifest(), err)
	}
	s.manifest.exists, s.manifest.uncertain = true, false
	return nil
}

// settleManifest ensures that a manifest exists, and that a crash can bring up only the current version.
func (s *Store) settleManifest() error {
	s.manifest.mutex.Lock()
	defer s.manifest.mutex.Unlock()
	if s.manifest.exists && !s.manifest.uncertain {
		return nil
	}
	return s.writeManifest(s.version.segments)
}

// allocateFileNumber returns an unused segment number. The manifest precedes the first segment, so that
// segments without a manifest prove damage.
func (s *Store) allocateFileNumber() (uint64, error) {
	if err := s.settleManifest(); err != nil {
		return 0, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastFileNumber++
	return s.lastFileNumber, nil
}
