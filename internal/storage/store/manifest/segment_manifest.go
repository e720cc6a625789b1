package manifest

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
	FileName = "MANIFEST"
	Magic    = "SLOGMANI"
	// A manifest of baseManifestVersion continues the list of its base, an immutable manifest of manifestVersion.
	// So a flush does not rewrite the entries of a long history.
	manifestVersion     = 1
	baseManifestVersion = 2
	// rollupStateVersion is written if an entry needs segment format version 3. It may have a base.
	rollupStateVersion = 3
	// NewestVersion has the same layout, and is written if an entry has listings or is a stub.
	NewestVersion       = 4
	manifestHeaderBytes = len(Magic) + 4
	BasePrefix          = FileName + "-"
	// BaseStepSegments is the number of segments by which the base grows.
	BaseStepSegments = 32
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// manifestFiles reads and writes the manifest, its bases and the rollup manifest, and tracks what a crash could bring up.
type manifestFiles struct {
	*Directory
	options *Options

	// mutex serializes the changes of the version. It is held during I/O, and guards the fields below.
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

func formatBaseName(hash []byte) string { return fmt.Sprintf("%s%x", BasePrefix, hash) }

// Encode encodes segments, which follow those of the base with baseHash unless that is nil.
func Encode(baseHash []byte, segments []*Segment) []byte {
	version := uint32(manifestVersion)
	if slices.ContainsFunc(segments, (*Segment).HasTieringState) {
		version = NewestVersion
		baseHash = segment.AppendBytes(nil, baseHash)
	} else if slices.ContainsFunc(segments, (*Segment).HasRollupState) {
		version = rollupStateVersion
		baseHash = segment.AppendBytes(nil, baseHash)
	} else if baseHash != nil {
		version = baseManifestVersion
	}
	encoded := append(binary.LittleEndian.AppendUint32([]byte(Magic), version), baseHash...)
	encoded = binary.AppendUvarint(encoded, uint64(len(segments)))
	for _, stored := range segments {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, stored.Number), uint64(stored.Size))
		encoded = binary.AppendVarint(append(encoded, stored.Hash[:]...), stored.FlushSeconds)
		encoded = stored.Append(binary.AppendUvarint(encoded, uint64(stored.CleanedIndex.Load())))
	}
	return AppendChecksum(encoded)
}

// AppendChecksum appends the checksum that ends a manifest or the rollup term file.
func AppendChecksum(encoded []byte) []byte {
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

// MaxSegmentFileBytes bounds a decoded file size, far above that of any real file.
const MaxSegmentFileBytes = 1 << 44

// openManifest verifies the magic and the checksum of either manifest, and returns a parser of the rest.
func openManifest(path string, encoded []byte, magic string) (parser segment.Parser, version uint32, err error) {
	end := len(encoded) - 4
	if end < manifestHeaderBytes || !bytes.HasPrefix(encoded, []byte(magic)) ||
		crc32.Checksum(encoded[:end], castagnoliTable) != binary.LittleEndian.Uint32(encoded[end:]) {
		return parser, 0, fmt.Errorf("%w: %s of %d bytes fails its checksum", segment.ErrCorruption, path, len(encoded))
	}
	return segment.NewParser(encoded[manifestHeaderBytes:end]), binary.LittleEndian.Uint32(encoded[len(magic):]), nil
}

// decodeManifest returns the segments of a manifest and of its base, which it reads, and the base's name or "".
func (m *manifestFiles) decodeManifest(encoded []byte) (segments []*Segment, baseName string, err error) {
	parser, version, err := openManifest(m.LocateManifest(), encoded, Magic)
	if err != nil {
		return nil, "", err
	}
	var baseHash []byte
	switch version {
	case manifestVersion:
	case baseManifestVersion:
		baseHash = parser.Fixed(len(segment.Result{}.Hash))
	case rollupStateVersion, NewestVersion:
		baseHash = parser.Bytes()
	default:
		return nil, "", fmt.Errorf("%s: %w %d, expected at most %d", m.LocateManifest(), segment.ErrUnsupportedVersion, version, NewestVersion)
	}
	if len(baseHash) > 0 {
		baseName = formatBaseName(baseHash)
		segments, err = m.readBase(baseName)
		if err != nil {
			return nil, "", err
		}
	}
	for range parser.Count() {
		number := parser.Uvarint()
		file := segment.Result{Size: parser.Bounded(MaxSegmentFileBytes)}
		if copy(file.Hash[:], parser.Fixed(len(file.Hash))) == 0 {
			break
		}
		flushSeconds := parser.Varint()
		cleanedIndex := parser.LogIndex()
		file.Info = parser.Info()
		stored := m.NewSegment(number, file, flushSeconds)
		stored.CleanedIndex.Store(cleanedIndex)
		segments = append(segments, stored)
	}
	if err := parser.Finish(m.LocateManifest()); err != nil {
		return nil, "", err
	}
	return segments, baseName, nil
}

// readBase returns the segments of a base. Its name holds its hash, so bases cannot form a cycle.
func (m *manifestFiles) readBase(name string) ([]*Segment, error) {
	path := filepath.Join(m.Path, name)
	encoded, err := vfs.ReadFile(m.FileSystem, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", segment.ErrCorruption, err)
	} else if err != nil {
		return nil, err
	}
	if hash := xxh3.Hash128(encoded).Bytes(); formatBaseName(hash[:]) != name {
		return nil, fmt.Errorf("%w: %s has hash %x", segment.ErrCorruption, path, hash)
	}
	segments, _, err := m.decodeManifest(encoded)
	return segments, err
}

// writeBase stores the leading segments that merges no longer replace, unless their base exists. It returns
// the base's hash, or nil if they are too few, and the other segments.
func (m *manifestFiles) writeBase(segments []*Segment) (baseHash []byte, rest []*Segment, err error) {
	count := len(segments)
	for count > 0 && !m.options.IsFull(segments[count-1]) && !segments[count-1].IsStub() {
		count--
	}
	count -= count % BaseStepSegments
	if count == 0 {
		m.baseName = ""
		return nil, segments, nil
	}
	encoded := Encode(nil, segments[:count])
	hash := xxh3.Hash128(encoded).Bytes()
	if name := formatBaseName(hash[:]); name != m.baseName {
		m.baseNames = append(m.baseNames, name)
		m.options.ManifestBytes.Add(int64(len(encoded)))
		if err := vfs.WriteFileAtomically(m.FileSystem, filepath.Join(m.Path, name), encoded); err != nil {
			return nil, nil, fmt.Errorf("write %s: %w", filepath.Join(m.Path, name), err)
		}
		m.baseName = name
	}
	return hash[:], segments[count:], nil
}

// writeManifest requires manifestFiles.mutex.
func (m *manifestFiles) writeManifest(segments []*Segment) error {
	baseHash, segments, err := m.writeBase(segments)
	if err != nil {
		return err
	}
	encoded := Encode(baseHash, segments)
	m.options.ManifestBytes.Add(int64(len(encoded)))
	if err := vfs.WriteFileAtomically(m.FileSystem, m.LocateManifest(), encoded); err != nil {
		// A failure before the rename, as on a full disk, must not stop the deletions that free space.
		visible, readErr := vfs.ReadFile(m.FileSystem, m.LocateManifest())
		m.uncertain = m.uncertain || readErr != nil || bytes.Equal(visible, encoded)
		return fmt.Errorf("write %s: %w", m.LocateManifest(), err)
	}
	m.exists = true
	m.uncertain = false
	// A base that cannot be deleted now stays listed for the next write.
	m.baseNames = slices.DeleteFunc(slices.Compact(m.baseNames), func(name string) bool {
		return name != m.baseName && m.RemoveFile(filepath.Join(m.Path, name)) == nil
	})
	return nil
}

// readManifest returns the listed segments. names are the entries of the directory, and hasFiles means that some are numbered files.
func (m *manifestFiles) readManifest(names []string, hasFiles bool) ([]*Segment, error) {
	if !slices.Contains(names, FileName) {
		if !hasFiles {
			return nil, nil
		}
		// An empty manifest is invalid, so the damage stays evident once the segments are in quarantine.
		if err := vfs.WriteFileAtomically(m.FileSystem, m.LocateManifest(), nil); err != nil {
			return nil, err
		}
		m.exists = true
		return nil, fmt.Errorf("%w: %s is missing", segment.ErrCorruption, m.LocateManifest())
	}
	m.exists = true
	encoded, err := vfs.ReadFile(m.FileSystem, m.LocateManifest())
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", segment.ErrCorruption, err)
	} else if err != nil {
		return nil, err
	}
	segments, baseName, err := m.decodeManifest(encoded)
	m.baseName = baseName
	return segments, err
}
