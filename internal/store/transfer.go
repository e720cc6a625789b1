package store

import (
	"encoding/binary"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/segment"
)

const descriptorVersion = 1

// FileInfo identifies a file by its content.
type FileInfo struct {
	Size int64
	Hash [16]byte // XXH3-128.
}

// Descriptor identifies a segment between replicas.
type Descriptor struct {
	First uint64
	Last  Position
	Files []FileInfo // Always one in this format version.
	// FlushSeconds is the Unix time at which the segment's newest entries were flushed.
	FlushSeconds int64
}

// Bytes returns the total size of the files.
func (d Descriptor) Bytes() (total int64) {
	for _, file := range d.Files {
		total += file.Size
	}
	return total
}

// Encode appends the encoding of d to dst.
func (d Descriptor) Encode(dst []byte) []byte {
	dst = d.Last.Append(binary.AppendUvarint(append(dst, descriptorVersion), d.First))
	dst = binary.AppendUvarint(binary.AppendVarint(dst, d.FlushSeconds), uint64(len(d.Files)))
	for _, file := range d.Files {
		dst = append(binary.AppendUvarint(dst, uint64(file.Size)), file.Hash[:]...)
	}
	return dst
}

// DecodeDescriptor decodes exactly what Descriptor.Encode appended.
func DecodeDescriptor(encoded []byte) (Descriptor, error) {
	parser := segment.NewParser(encoded)
	if version := parser.Uvarint(); version != descriptorVersion {
		return Descriptor{}, fmt.Errorf("segment descriptor: %w %d, expected %d", segment.ErrUnsupportedVersion, version, descriptorVersion)
	}
	descriptor := Descriptor{First: parser.Uvarint(), Last: parser.Position(), FlushSeconds: parser.Varint()}
	for range parser.Bounded(1) {
		file := FileInfo{Size: parser.Bounded(maxSegmentFileBytes)}
		copy(file.Hash[:], parser.Fixed(len(file.Hash)))
		descriptor.Files = append(descriptor.Files, file)
	}
	return descriptor, parser.Finish("segment descriptor")
}

// PinnedSegment keeps a segment's file readable while merges replace it.
type PinnedSegment struct {
	store  *Store
	stored *storedSegment
}

// PinSegment returns the intact segment that covers index and reaches furthest, or nil.
func (s *Store) PinSegment(index uint64) *PinnedSegment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for rank := len(s.version.segments) - 1; rank >= 0 && s.version.segments[rank].Last.Index >= index; rank-- {
		if stored := s.version.segments[rank]; stored.First <= index && !stored.Damaged() {
			return s.pinSegment(stored)
		}
	}
	return nil
}

// pinSegment requires Store.mutex.
func (s *Store) pinSegment(stored *storedSegment) *PinnedSegment {
	stored.references++
	return &PinnedSegment{store: s, stored: stored}
}

// Descriptor describes the segment.
func (p *PinnedSegment) Descriptor() Descriptor {
	return Descriptor{
		First: p.stored.First, Last: p.stored.Last, FlushSeconds: p.stored.flushSeconds,
		Files: []FileInfo{{Size: p.stored.Size, Hash: p.stored.hash}},
	}
}

// ReadFile copies verified bytes of a file from offset to dst, and returns their number. That is less than
// len(dst) only at the end of the file, which is no error. It is safe for concurrent use.
func (p *PinnedSegment) ReadFile(file int, offset int64, dst []byte) (int, error) {
	if file != 0 {
		return 0, fmt.Errorf("file index %d is out of range: the segment has one file", file)
	}
	return p.stored.ReadVerified(dst, offset)
}

// Release unpins the segment. Further calls do nothing.
func (p *PinnedSegment) Release() {
	if p.store != nil {
		p.store.unpinSegment(p.stored)
		p.store = nil
	}
}
