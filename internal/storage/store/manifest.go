package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// The manifest lists the segments; docs/formats/manifest.md has the layout.
//
//	| magic "SLOGMANI" | format_version u32 | [base_hash] | count | entries | crc32c u32 |
const (
	manifestName  = "MANIFEST"
	manifestMagic = "SLOGMANI"
	// A manifest of baseManifestVersion continues the list of its base, an immutable manifest of manifestVersion.
	// So a flush does not rewrite the entries of a long history.
	manifestVersion     = 1
	baseManifestVersion = 2
	// rollupsManifestVersion is written if an entry needs segment format version 3. It may have a base.
	rollupsManifestVersion = 3
	manifestHeaderBytes    = len(manifestMagic) + 4
	basePrefix             = manifestName + "-"
	// baseStepSegments is the number of segments by which the base grows.
	baseStepSegments = 32
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type manifestState struct {
	mutex  sync.Mutex
	exists bool
	// uncertain is set after a failed write that may have replaced the file. A crash could then bring up either
	// list of segments, so no file is deleted until a write succeeds.
	uncertain bool
	// baseName is the base that is known to be intact, or "". baseNames lists every base that may be on disk.
	baseName  string
	baseNames []string
	// hasRollups and areRollupsUncertain are exists and uncertain for the rollup manifest.
	hasRollups, areRollupsUncertain bool
}

func (s *Store) locateManifest() string { return filepath.Join(s.directory, manifestName) }

func formatBaseName(hash []byte) string { return fmt.Sprintf("%s%x", basePrefix, hash) }

// encodeManifest encodes segments, which follow those of the base with baseHash unless that is nil.
func encodeManifest(baseHash []byte, segments []*storedSegment) []byte {
	version := uint32(manifestVersion)
	if slices.ContainsFunc(segments, (*storedSegment).HasRollupState) {
		version = rollupsManifestVersion
		baseHash = segment.AppendBytes(nil, baseHash)
	} else if baseHash != nil {
		version = baseManifestVersion
	}
	encoded := append(binary.LittleEndian.AppendUint32([]byte(manifestMagic), version), baseHash...)
	encoded = binary.AppendUvarint(encoded, uint64(len(segments)))
	for _, stored := range segments {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, stored.number), uint64(stored.Size))
		encoded = binary.AppendVarint(append(encoded, stored.hash[:]...), stored.flushSeconds)
		encoded = stored.Append(binary.AppendUvarint(encoded, uint64(stored.cleanedIndex.Load())))
	}
	return appendManifestChecksum(encoded)
}

func appendManifestChecksum(encoded []byte) []byte {
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

const maxSegmentFileBytes = 1 << 44

// openManifest verifies the magic and the checksum of either manifest, and returns a parser of the rest.
func openManifest(path string, encoded []byte, magic string) (parser segment.Parser, version uint32, err error) {
	end := len(encoded) - 4
	if end < manifestHeaderBytes || !bytes.HasPrefix(encoded, []byte(magic)) ||
		crc32.Checksum(encoded[:end], castagnoliTable) != binary.LittleEndian.Uint32(encoded[end:]) {
		return parser, 0, fmt.Errorf("%w: %s of %d bytes fails its checksum", ErrCorruption, path, len(encoded))
	}
	return segment.NewParser(encoded[manifestHeaderBytes:end]), binary.LittleEndian.Uint32(encoded[len(magic):]), nil
}

// decodeManifest returns the segments of a manifest and of its base, which it reads, and the base's name or "".
func (s *Store) decodeManifest(encoded []byte) (segments []*storedSegment, baseName string, err error) {
	parser, version, err := openManifest(s.locateManifest(), encoded, manifestMagic)
	if err != nil {
		return nil, "", err
	}
	var baseHash []byte
	switch version {
	case manifestVersion:
	case baseManifestVersion:
		baseHash = parser.Fixed(len(segment.Result{}.Hash))
	case rollupsManifestVersion:
		baseHash = parser.Bytes()
	default:
		return nil, "", fmt.Errorf("%s: %w %d, expected at most %d", s.locateManifest(), segment.ErrUnsupportedVersion, version, rollupsManifestVersion)
	}
	if len(baseHash) > 0 {
		baseName = formatBaseName(baseHash)
		segments, err = s.readBase(baseName)
		if err != nil {
			return nil, "", err
		}
	}
	for range parser.Count() {
		number := parser.Uvarint()
		file := segment.Result{Size: parser.Bounded(maxSegmentFileBytes)}
		if copy(file.Hash[:], parser.Fixed(len(file.Hash))) == 0 {
			break
		}
		flushSeconds := parser.Varint()
		cleanedIndex := parser.LogIndex()
		file.Info = parser.Info()
		stored := s.newSegment(number, file, flushSeconds)
		stored.cleanedIndex.Store(cleanedIndex)
		segments = append(segments, stored)
	}
	if err := parser.Finish(s.locateManifest()); err != nil {
		return nil, "", err
	}
	return segments, baseName, nil
}

// readBase returns the segments of a base. Its name holds its hash, so bases cannot form a cycle.
func (s *Store) readBase(name string) ([]*storedSegment, error) {
	path := filepath.Join(s.directory, name)
	encoded, err := vfs.ReadFile(s.fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrCorruption, err)
	} else if err != nil {
		return nil, err
	}
	if hash := xxh3.Hash128(encoded).Bytes(); formatBaseName(hash[:]) != name {
		return nil, fmt.Errorf("%w: %s has hash %x", ErrCorruption, path, hash)
	}
	segments, _, err := s.decodeManifest(encoded)
	return segments, err
}

// writeBase stores the leading segments that merges no longer replace, unless their base exists. It returns
// the base's hash, or nil if they are too few, and the other segments.
func (s *Store) writeBase(segments []*storedSegment) (baseHash []byte, rest []*storedSegment, err error) {
	count := len(segments)
	for count > 0 && !s.isFull(segments[count-1]) {
		count--
	}
	count -= count % baseStepSegments
	if count == 0 {
		s.manifest.baseName = ""
		return nil, segments, nil
	}
	encoded := encodeManifest(nil, segments[:count])
	hash := xxh3.Hash128(encoded).Bytes()
	if name := formatBaseName(hash[:]); name != s.manifest.baseName {
		s.manifest.baseNames = append(s.manifest.baseNames, name)
		s.shared.flushBytes.Add(int64(len(encoded)))
		if err := vfs.WriteFileAtomically(s.fileSystem, filepath.Join(s.directory, name), encoded); err != nil {
			return nil, nil, fmt.Errorf("write %s: %w", filepath.Join(s.directory, name), err)
		}
		s.manifest.baseName = name
	}
	return hash[:], segments[count:], nil
}

// writeManifest requires manifestState.mutex.
func (s *Store) writeManifest(segments []*storedSegment) error {
	baseHash, segments, err := s.writeBase(segments)
	if err != nil {
		return err
	}
	encoded := encodeManifest(baseHash, segments)
	s.shared.flushBytes.Add(int64(len(encoded)))
	if err := vfs.WriteFileAtomically(s.fileSystem, s.locateManifest(), encoded); err != nil {
		// A failure before the rename, as on a full disk, must not stop the deletions that free space.
		visible, readErr := vfs.ReadFile(s.fileSystem, s.locateManifest())
		s.manifest.uncertain = s.manifest.uncertain || readErr != nil || bytes.Equal(visible, encoded)
		return fmt.Errorf("write %s: %w", s.locateManifest(), err)
	}
	s.manifest.exists = true
	s.manifest.uncertain = false
	// A base that cannot be deleted now stays listed for the next write.
	s.manifest.baseNames = slices.DeleteFunc(slices.Compact(s.manifest.baseNames), func(name string) bool {
		return name != s.manifest.baseName && s.removeFile(filepath.Join(s.directory, name)) == nil
	})
	return nil
}

// settleManifest ensures that a manifest exists, and that a crash can bring up only the current version.
func (s *Store) settleManifest() error {
	s.manifest.mutex.Lock()
	defer s.manifest.mutex.Unlock()
	if s.manifest.areRollupsUncertain {
		if err := s.writeRollupManifest(s.version.rollups); err != nil {
			return err
		}
	}
	if s.manifest.exists && !s.manifest.uncertain {
		return nil
	}
	return s.writeManifest(s.version.segments)
}

// recreateDirectory returns the error of a file's creation. If the store's directory was removed, it creates it for the next attempt.
// The files that were in it count as damaged, and are repaired.
func (s *Store) recreateDirectory(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, s.fileSystem.MkdirAll(s.directory))
	}
	return err
}

// allocateFileNumber returns an unused segment number. The manifest precedes the first segment, so that
// segments without a manifest prove damage.
func (s *Store) allocateFileNumber() (uint64, error) {
	if err := s.settleManifest(); err != nil {
		return 0, s.recreateDirectory(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastFileNumber++
	return s.lastFileNumber, nil
}
