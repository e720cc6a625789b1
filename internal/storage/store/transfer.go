package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// The first byte of a descriptor.
const (
	segmentDescriptor = 1
	rollupDescriptor  = 2
	derivedDescriptor = 3 // It needs topology.Format6.
)

// FileInfo identifies a file by its content.
type FileInfo struct {
	Size int64
	Hash [16]byte // XXH3-128.
}

// Descriptor identifies a segment or a final rollup file between replicas. The latter has a First of 0, and
// its log index in Last.
type Descriptor struct {
	First topology.LogIndex
	Last  Position
	Files []FileInfo // Always one in this format version.
	// FlushSeconds is the Unix time at which the segment's newest entries were flushed.
	FlushSeconds int64
	Days         row.TimeRange // Of a rollup file.
	// IsDerived marks a file of a RollupCopy, which has the given Level.
	IsDerived bool
	Level     segment.Level
}

// IsRollup reports whether d describes a rollup file.
func (d Descriptor) IsRollup() bool { return d.First == 0 }

// Key returns two numbers that identify the file among those of one replica.
func (d Descriptor) Key() [2]uint64 {
	if d.IsRollup() {
		return [2]uint64{0, binary.LittleEndian.Uint64(d.Files[0].Hash[:])}
	}
	return [2]uint64{uint64(d.First), uint64(d.Last.Index)}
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
	if d.IsDerived {
		dst = segment.AppendTimeRange(append(dst, derivedDescriptor, byte(d.Level)), d.Days)
	} else if d.IsRollup() {
		dst = segment.AppendTimeRange(append(dst, rollupDescriptor), d.Days)
	} else {
		dst = binary.AppendUvarint(append(dst, segmentDescriptor), uint64(d.First))
	}
	dst = d.Last.Append(dst)
	dst = binary.AppendUvarint(binary.AppendVarint(dst, d.FlushSeconds), uint64(len(d.Files)))
	for _, file := range d.Files {
		dst = append(binary.AppendUvarint(dst, uint64(file.Size)), file.Hash[:]...)
	}
	return dst
}

// DecodeDescriptor decodes exactly what Descriptor.Encode appended.
func DecodeDescriptor(encoded []byte) (Descriptor, error) {
	parser := segment.NewParser(encoded)
	var descriptor Descriptor
	switch kind := parser.Uvarint(); kind {
	case segmentDescriptor:
		descriptor.First = parser.LogIndex()
	case rollupDescriptor:
		descriptor.Days = parser.TimeRange()
	case derivedDescriptor:
		descriptor.IsDerived, descriptor.Level = true, segment.Level(parser.Bounded(segment.LevelCount-1))
		descriptor.Days = parser.TimeRange()
	default:
		return Descriptor{}, fmt.Errorf("segment descriptor: %w %d, expected at most %d", segment.ErrUnsupportedVersion, kind, derivedDescriptor)
	}
	descriptor.Last = parser.Position()
	descriptor.FlushSeconds = parser.Varint()
	for range parser.Bounded(1) {
		file := FileInfo{Size: parser.Bounded(manifest.MaxSegmentFileBytes)}
		copy(file.Hash[:], parser.Fixed(len(file.Hash)))
		descriptor.Files = append(descriptor.Files, file)
	}
	return descriptor, parser.Finish("segment descriptor")
}

// PinnedSegment keeps a segment or a final rollup file readable while merges replace it.
type PinnedSegment struct {
	store      *Store
	stored     *manifest.StoredFile
	file       *segment.File   // That of stored, or its object.
	objectCtx  context.Context // Nil unless file is an object.
	descriptor Descriptor
	inMemory   *memoryFile // Replaces store, stored and file in a result of EncodeFrozen.
}

// PinSegment returns the intact segment that covers index and reaches furthest, or nil.
func (s *Store) PinSegment(index topology.LogIndex) *PinnedSegment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for rank := len(s.versions.Current().Segments) - 1; rank >= 0 && s.versions.Current().Segments[rank].Last.Index >= index; rank-- {
		if stored := s.versions.Current().Segments[rank]; stored.First <= index && !stored.Damaged() {
			return s.pinSegment(stored)
		}
	}
	return nil
}

// PinRollups returns the intact final rollup file that covers timestamp and reaches furthest, or nil.
func (s *Store) PinRollups(timestamp int64) *PinnedSegment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored := s.versions.Current().Rollups.FindFinal(timestamp); stored != nil {
		return s.pinRollup(stored)
	}
	return nil
}

// ListDaysWithoutMarkers returns the retained days whose final rollups may omit staleness markers, as those of release 0.5.0 do.
func (s *Store) ListDaysWithoutMarkers() segment.TimeSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.versions.Current().ListDaysWithoutMarkers()
}

// PinRollupsWithMarkers returns an intact final rollup file that knows the staleness markers of one of days, and reflects
// no entry after maxIndex, or nil.
func (s *Store) PinRollupsWithMarkers(days segment.TimeSet, maxIndex topology.LogIndex) *PinnedSegment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.versions.Current()
	for _, stored := range current.Rollups.Finals {
		retained := segment.Intersect(stored.Info.Days, segment.From(current.Floors.Rollups))
		if stored.Info.KnowsMarkers() && !stored.Damaged() && stored.Info.Index <= maxIndex && days.Overlaps(retained) {
			return s.pinRollup(stored)
		}
	}
	return nil
}

// pinSegment requires Store.mutex.
func (s *Store) pinSegment(stored *manifest.Segment) *PinnedSegment {
	return s.pinFile(&stored.StoredFile, Descriptor{First: stored.First, Last: stored.Last, FlushSeconds: stored.FlushSeconds})
}

// pinRollup requires Store.mutex.
func (s *Store) pinRollup(stored *manifest.Rollup) *PinnedSegment {
	descriptor := Descriptor{Last: Position{Index: stored.Info.Index}, Days: stored.Info.Days}
	if level := stored.Info.Level; level != segment.LevelFinal {
		descriptor.IsDerived, descriptor.Level = true, level
	}
	return s.pinFile(&stored.StoredFile, descriptor)
}

func (s *Store) pinFile(stored *manifest.StoredFile, descriptor Descriptor) *PinnedSegment {
	s.versions.PinFile(stored)
	descriptor.Files = []FileInfo{{Size: stored.Size, Hash: stored.Hash}}
	return &PinnedSegment{store: s, stored: stored, file: stored.File, descriptor: descriptor}
}

// Descriptor describes the file. The result must not be modified.
func (p *PinnedSegment) Descriptor() Descriptor { return p.descriptor }

// Listing returns that of a stub, or nil.
func (p *PinnedSegment) Listing() *segment.Listing {
	if p.inMemory != nil {
		return nil
	}
	return p.file.Listing
}

// CopyStubBody writes the body of a stub to dst.
func (p *PinnedSegment) CopyStubBody(dst io.Writer) error { return p.file.CopyStubBody(dst) }

// CheckDamage returns an ErrCorruption if a read of the file has found damage, and an ErrObject for a lost object.
func (p *PinnedSegment) CheckDamage() error {
	if p.objectCtx != nil {
		return p.stored.ObjectFault()
	}
	if p.inMemory == nil && p.file.Damaged() {
		return p.store.describeDamage(p.stored)
	}
	return nil
}

// ReadFile copies verified bytes of a file from offset to dst, and returns their number. That is less than
// len(dst) only at the end of the file, which is no error. It is safe for concurrent use.
func (p *PinnedSegment) ReadFile(file int, offset int64, dst []byte) (int, error) {
	if file != 0 {
		return 0, fmt.Errorf("file index %d is out of range: the segment has one file", file)
	}
	if p.inMemory != nil {
		return copy(dst, p.inMemory.data[min(offset, int64(len(p.inMemory.data))):]), nil
	}
	count, err := p.file.ReadVerified(dst, offset)
	if p.objectCtx != nil && errors.Is(err, segment.ErrObjectLost) { // A read through the stub records the fault.
		_ = p.stored.VerifyObject(p.objectCtx, offset, offset+int64(len(dst)), func() {})
	}
	return count, err
}

// Release unpins the segment. Further calls do nothing.
func (p *PinnedSegment) Release() {
	if p.inMemory != nil {
		p.inMemory.data = nil
		p.inMemory.reservation.Release()
	}
	if p.store != nil {
		p.store.versions.UnpinFile(p.stored)
		p.store = nil
	}
}
