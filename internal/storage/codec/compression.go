package codec

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// maxCompressedBytes is the greatest content of a zstd frame. It bounds what a damaged block can allocate.
const maxCompressedBytes = 16 << 20

var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		return requireValidOptions(zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2),
			zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithWindowSize(1<<20)))
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		return requireValidOptions(zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxMemory(2*maxCompressedBytes)))
	})
)

func requireValidOptions[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("invalid zstd options: %v", err))
	}
	return value
}

// appendCompressed appends the length of a zstd frame of content, and the frame.
func (e *Encoder) appendCompressed(dst, content []byte) []byte {
	frame := getCompressor().EncodeAll(content, e.arena.bytes.allocate(2 * len(content))[:0])
	return append(appendCount(dst, len(frame)), frame...)
}

// readCompressed appends to dst the content of a frame, which must fit the capacity of dst.
func (in *input) readCompressed(dst []byte) []byte {
	content, err := getDecompressor().DecodeAll(in.readBytes(in.readUnsigned()), dst)
	if err != nil {
		in.recordError("zstd frame: %w", err)
		return dst
	}
	return content
}

const (
	// minRepeatingCount is the number of values below which a frame's overhead exceeds the gain.
	minRepeatingCount = 128
	// minRepeatingBits is the size per value below which sequences repeat by chance.
	minRepeatingBits = 3
	// repetitionSampleCount is the length of the prefix that hasRepeatingSequences examines.
	repetitionSampleCount = 256
)

// replaceWithCompressed replaces the encoding of values at dst[start:] with their
// compressed varints, if that is shorter. It is for event logs, whose codes and
// messages recur in the same order.
func (e *Encoder) replaceWithCompressed(dst []byte, start int, values []uint64) []byte {
	if len(values) < minRepeatingCount || 8*(len(dst)-start) < minRepeatingBits*len(values) || !hasRepeatingSequences(values) {
		return dst
	}
	varints := e.arena.bytes.allocate(binary.MaxVarintLen64 * len(values))[:0]
	for _, value := range values {
		varints = appendSigned(varints, value)
	}
	return keepShorter(e.appendCompressed(append(dst, headerCompressed), varints), start, len(dst))
}

// hasRepeatingSequences reports whether, in a prefix of values, a change often leads
// to the value that followed the same two values the previous time.
func hasRepeatingSequences(values []uint64) bool {
	values = values[:min(len(values), repetitionSampleCount)]
	var successors [256]uint16 // The low bits of a value, inverted so that an empty slot does not match 0.
	matchCount := 0
	for index := 2; index < len(values); index++ {
		value := values[index]
		previous := values[index-1]
		successor := &successors[(previous*31+values[index-2])*hashMultiplier>>56]
		if *successor == ^uint16(value) && value != previous {
			matchCount++
		}
		*successor = ^uint16(value)
	}
	return 4*matchCount > len(values)
}

func (d *Decoder) readCompressedVarints(values []uint64) {
	content := d.readCompressed(d.arena.bytes.allocate(binary.MaxVarintLen64*len(values) + paddingBytes)[:0])
	varints := input{data: append(content, make([]byte, paddingBytes)...), end: len(content)}
	for index := range values {
		values[index] = varints.readSigned()
	}
	if varints.err != nil || varints.offset != varints.end {
		d.recordError("%d decompressed bytes are not %d varints", len(content), len(values))
	}
}
