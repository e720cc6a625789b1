// Package gzipstream compresses an answer piece by piece, without a search for repetitions where its printer knows them.
//
// A general compressor takes several times longer than the kernel needs to send the plain text. So the printer of a structured
// answer names the likely repetitions, and the rest, mostly digits, gets one fixed Huffman code. journal/cheap-compression.md has the figures.
package gzipstream

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"

	"github.com/juniper-grid/sensorlog/internal/sys/fatal"
)

const (
	phraseSlotBits = 11
	// paddingBytes is how far encodeText may read past the text, and write past its output.
	paddingBytes = 64
	// maxPooledBytes bounds each buffer that a pool keeps.
	maxPooledBytes = 2 << 20
)

// gzipHeader has no name, no time and no operating system.
var gzipHeader = []byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff}

// Hint says that the text from the offset Start up to End probably repeats what lies Distance bytes before it.
type Hint struct{ Start, End, Distance uint32 }

// Encoder builds one gzip stream. Hints are only advice: the stream is right whatever they say.
type Encoder struct {
	// SearchedBytes counts the text that has needed the general compressor.
	SearchedBytes int64

	hints []Hint // Of the next piece.
	// isStructured means that the next piece is mostly hinted text and numbers.
	isStructured bool
	// phrases holds the last offset of each phrase, plus base. That grows by more than MaxDistance between pieces.
	phrases [1 << phraseSlotBits]uint32
	base    uint32

	output     outputBuffer
	hasStarted bool
	checksum   uint32
	textBytes  uint32 // Modulo 2^32, as in the trailer.
}

type outputBuffer []byte

func (b *outputBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data...)
	return len(data), nil
}

var (
	encoderPool = sync.Pool{New: func() any { return new(Encoder) }}
	// The large buffers are in use only while a piece is compressed, never while its client is awaited.
	scratchPool = sync.Pool{New: func() any { return new([]byte) }}
	generalPool = sync.Pool{New: func() any {
		writer, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is valid.
		return writer
	}}
)

// AcquireEncoder returns the encoder of a new stream.
func AcquireEncoder() *Encoder { return encoderPool.Get().(*Encoder) }

// Release ends the use of e and of its output.
func (e *Encoder) Release() {
	e.SkipPiece(nil)
	e.output, e.hasStarted, e.checksum, e.textBytes, e.SearchedBytes = e.output[:0], false, 0, 0, 0
	if cap(e.output) <= maxPooledBytes && cap(e.hints) <= maxPooledBytes/16 {
		encoderPool.Put(e)
	}
}

// MarkStructured announces that the next piece consists mostly of hinted text and of numbers.
func (e *Encoder) MarkStructured() { e.isStructured = true }

// AddHint says that the next piece, from the offset start up to end, probably repeats what lies distance bytes before.
// As much of that is used as does. The hints of a piece should ascend.
func (e *Encoder) AddHint(start, end, distance int) {
	e.hints = append(e.hints, Hint{uint32(start), uint32(end), uint32(distance)})
}

// AddHints adds count hints, which the caller must set.
func (e *Encoder) AddHints(count int) []Hint {
	e.hints = slices.Grow(e.hints, count)[:len(e.hints)+count]
	return e.hints[len(e.hints)-count:]
}

// RecordPhrase notes that the phrase with the given key starts at offset in the next piece. It returns the likely
// distance to its previous occurrence there, or more than MaxDistance.
func (e *Encoder) RecordPhrase(key uint64, offset uint32) (distance uint32) {
	slot := &e.phrases[key*0x9e3779b97f4a7c15>>(64-phraseSlotBits)]
	previous := *slot
	*slot = e.base + offset
	return *slot - previous
}

// SkipPiece drops the hints of a piece that is not compressed.
func (e *Encoder) SkipPiece(text []byte) {
	e.hints, e.isStructured = e.hints[:0], false
	e.base += uint32(len(text)) + 2*MaxDistance
}

// CompressPiece adds text, which must be shorter than 2 GiB, to the stream. isLast ends the stream.
func (e *Encoder) CompressPiece(text []byte, isLast bool) {
	if !e.hasStarted {
		e.hasStarted = true
		e.output = append(e.output, gzipHeader...)
	}
	e.checksum = updateChecksum(e.checksum, text)
	e.textBytes += uint32(len(text))
	if len(text) > 0 && (!e.isStructured || !e.tryFixedCode(text)) {
		e.SearchedBytes += int64(len(text))
		general := generalPool.Get().(*flate.Writer)
		general.Reset(&e.output)
		_, _ = general.Write(text) // An outputBuffer never fails.
		_ = general.Flush()
		general.Reset(nil)
		generalPool.Put(general)
	}
	e.SkipPiece(text)
	if isLast {
		writer := bitWriter{bytes: e.output}
		writer.writeEmptyStoredBlock(true)
		e.output = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(writer.bytes, e.checksum), e.textBytes)
	}
}

// CountOutputBytes returns the length of what TakeOutput would return.
func (e *Encoder) CountOutputBytes() int { return len(e.output) }

// TakeOutput returns the stream since the previous call. The result is valid until the next piece.
func (e *Encoder) TakeOutput() []byte {
	taken := e.output
	e.output = e.output[:0]
	return taken
}

// tryFixedCode compresses text with its hints, unless that saves less than a quarter, as it does for strings.
func (e *Encoder) tryFixedCode(text []byte) (isCompressed bool) {
	scratch := scratchPool.Get().(*[]byte)
	writer := tables.header
	// No byte takes more than 14 bits, as a literal or as part of a match.
	writer.bytes = append(slices.Grow((*scratch)[:0], len(writer.bytes)+2*len(text)+paddingBytes), writer.bytes...)
	e.AddHint(len(text), len(text), 0) // It ends the last literals.
	if hasKernel {
		encodeText(&writer, &tables, slices.Grow(text, paddingBytes), e.hints)
		fatal.CheckBound("encodeText", len(writer.bytes), cap(writer.bytes))
	} else {
		writer.writeText(text, e.hints)
	}
	writer.writeCode(tables.literals[endOfBlock])
	writer.writeEmptyStoredBlock(false)
	if isCompressed = len(writer.bytes)-len(tables.header.bytes) <= len(text)/4*3; isCompressed {
		e.output = append(e.output, writer.bytes...)
	}
	if *scratch = writer.bytes; cap(*scratch) <= maxPooledBytes {
		scratchPool.Put(scratch)
	}
	return isCompressed
}

// writeText writes text up to the start of the last hint.
func (w *bitWriter) writeText(text []byte, hints []Hint) {
	offset := 0
	for _, current := range hints {
		start, end, distance := min(int(current.Start), len(text)), min(int(current.End), len(text)), int(current.Distance)
		if start > offset {
			w.writeLiterals(text[offset:start])
			offset = start
		}
		for length := maxMatchBytes; length == maxMatchBytes && offset < end && distance >= minDistance && distance <= min(offset, MaxDistance); {
			length = CountCommonBytes(text[offset:min(end, offset+maxMatchBytes)], text[offset-distance:])
			if length >= minMatchBytes {
				w.writeMatch(length, distance)
				offset += length
			}
		}
	}
}

// CountCommonBytes returns the length of the longest common prefix.
func CountCommonBytes(left, right []byte) (count int) {
	limit := min(len(left), len(right))
	left, right = left[:limit], right[:limit]
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(left[count:count+8]) ^ binary.LittleEndian.Uint64(right[count:count+8]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && left[count] == right[count] {
		count++
	}
	return count
}
