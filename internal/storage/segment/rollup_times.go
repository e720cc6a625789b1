package segment

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// sharedTimesPrefix starts a chunk that ends with the times of an earlier one. No complete chunk starts with it.
	sharedTimesPrefix = "\x00\x00"
	// Shorter times, such as those of a regular clock, are not worth a second read.
	minSharedTimesBytes = 64
)

// sharedChunkTimes stores the times of rollup chunks once for all fields of a source that have equal ones.
type sharedChunkTimes struct {
	source  row.SourceID
	offsets map[xxh3.Uint128]int64 // Of the times in the source's chunks, by their hash.
}

// shareTimes returns what to write at offset for chunk, which ends with times. It reuses the memory of chunk.
func (s *sharedChunkTimes) shareTimes(chunk, times []byte, source row.SourceID, offset int64) []byte {
	if len(times) < minSharedTimesBytes {
		return chunk
	}
	if s.offsets == nil || s.source != source {
		s.source, s.offsets = source, map[xxh3.Uint128]int64{}
	}
	hash, ownLength := xxh3.Hash128(times), len(chunk)-len(times)
	sharedOffset, isShared := s.offsets[hash]
	if !isShared {
		s.offsets[hash] = offset + int64(ownLength)
		return chunk
	}
	reference := binary.AppendUvarint([]byte(sharedTimesPrefix), uint64(offset-sharedOffset))
	return slices.Insert(chunk[:ownLength], 0, binary.AppendUvarint(reference, uint64(len(times)))...)
}

// readChunk returns a complete rollup chunk. It is valid until the next read.
func (r *Reader) readChunk(chunk Extent) ([]byte, error) {
	encoded, err := r.data.read(r.file, chunk)
	encoded, isShared := bytes.CutPrefix(encoded, []byte(sharedTimesPrefix))
	if !isShared {
		return encoded, err
	}
	parser := NewParser(encoded)
	distance := parser.Bounded(chunk.Offset)
	extent := Extent{Offset: chunk.Offset - distance, Length: parser.Bounded(distance)}
	r.joinedChunk = append(r.joinedChunk[:0], parser.Fixed(parser.remaining())...)
	if err := r.checkDecoding(parser.Finish("chunk with shared times")); err != nil {
		return nil, err
	}
	times, err := r.shared.read(r.file, extent)
	r.joinedChunk = append(r.joinedChunk, times...)
	return r.joinedChunk, err
}
