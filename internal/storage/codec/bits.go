package codec

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

const (
	// paddingBytes lets bit readers and writers access a whole vector beyond the last byte.
	paddingBytes = 64
	// maxFieldBits is the widest field that one word access covers at any bit offset.
	maxFieldBits = 56
)

// encodeZigzag maps the two's complement values 0, -1, 1, -2 to 0, 1, 2, 3.
func encodeZigzag(value uint64) uint64 { return value<<1 ^ uint64(int64(value)>>63) }

func decodeZigzag(code uint64) uint64 { return code>>1 ^ -(code & 1) }

func appendSigned(dst []byte, value uint64) []byte { return appendUnsigned(dst, encodeZigzag(value)) }

func appendCount(dst []byte, count int) []byte { return appendUnsigned(dst, uint64(count)) }

const continuationBits = 0x8080808080808080

// appendUnsigned is binary.AppendUvarint without a branch on the length, which is unpredictable.
func appendUnsigned(dst []byte, value uint64) []byte {
	if value >= 1<<56 || cap(dst)-len(dst) < 8 {
		return binary.AppendUvarint(dst, value)
	}
	lastIndex := uint(bits.Len64(value|1)-1) * 37 >> 8 // Division by 7.
	value = value&0x000000000fffffff | value&0x00fffffff0000000<<4
	value = value&0x00003fff00003fff | value&0x0fffc0000fffc000<<2
	value = value&0x007f007f007f007f | value&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(dst[len(dst):len(dst)+8], value|continuationBits&(1<<(8*lastIndex&63)-1))
	return dst[:len(dst)+int(lastIndex)+1]
}

func measureSigned(value uint64) int { return (bits.Len64(encodeZigzag(value)|1) + 6) / 7 }

// keepShorter takes dst with two encodings of the same data, at [first, second)
// and from second on, and returns dst with only the shorter one.
func keepShorter(dst []byte, first, second int) []byte {
	if len(dst)-second < second-first {
		return append(dst[:first], dst[second:]...)
	}
	return dst[:second]
}

// bitWriter appends fields to a buffer, least significant bit first. Its methods
// take and return it by value, so that it stays in registers.
type bitWriter struct {
	offset       int    // Of the byte that holds the pending bits.
	pending      uint64 // Fewer than 8 bits between calls.
	pendingCount uint64
}

// writeField writes a value below 2^width, where width is at most maxFieldBits.
func (w bitWriter) writeField(buffer []byte, value, width uint64) bitWriter {
	pending := w.pending | value<<(w.pendingCount&63)
	count := w.pendingCount + width
	binary.LittleEndian.PutUint64(buffer[w.offset:w.offset+8], pending)
	return bitWriter{w.offset + int(count>>3), pending >> (count & 56), count & 7}
}

// loadBits returns at least maxFieldBits bits of data from bitOffset on.
// It may read the spare capacity of data.
func loadBits(data []byte, bitOffset uint64) uint64 {
	offset := bitOffset >> 3
	return binary.LittleEndian.Uint64(data[offset:offset+8]) >> (bitOffset & 7)
}

// input is a cursor over one block. It keeps the first error, after which it is
// at the end and reads return zeros.
//
// Invariant: offset <= end and len(data) == end+paddingBytes. The padding has any content.
type input struct {
	data, buffer []byte
	offset, end  int
	err          error
}

// loadInput copies src unless its spare capacity can serve as the padding.
func (in *input) loadInput(src []byte) {
	if cap(src)-len(src) >= paddingBytes {
		in.data = src[:len(src)+paddingBytes]
	} else {
		in.buffer, _ = extendSlice(in.buffer[:0], len(src)+paddingBytes)
		in.data = in.buffer
		copy(in.data, src)
	}
	in.offset = 0
	in.end = len(src)
	in.err = nil
}

func (in *input) recordError(format string, arguments ...any) {
	if in.err == nil {
		in.err = fmt.Errorf("%w: at byte %d of %d: %w", ErrMalformed, in.offset, in.end, fmt.Errorf(format, arguments...))
	}
	in.offset = in.end
}

func (in *input) readByte() byte {
	if in.offset == in.end {
		in.recordError("missing header")
		return 0
	}
	in.offset++
	return in.data[in.offset-1]
}

func (in *input) readUnsigned() uint64 {
	word := binary.LittleEndian.Uint64(in.data[in.offset:])
	lastBits := ^word & continuationBits
	if end := in.offset + bits.TrailingZeros64(lastBits)>>3 + 1; lastBits != 0 && end <= in.end {
		in.offset = end
		word &= lastBits ^ (lastBits - 1)
		word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
		word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
		return word&0x000000000fffffff | word&0x0fffffff00000000>>4
	}
	value, length := binary.Uvarint(in.data[in.offset:in.end])
	if length <= 0 {
		in.recordError("invalid varint")
		return 0
	}
	in.offset += length
	return value
}

func (in *input) readSigned() uint64 { return decodeZigzag(in.readUnsigned()) }

// readCount reads a number from 0 to limit.
func (in *input) readCount(limit int) int {
	count := in.readUnsigned()
	if count > uint64(limit) {
		in.recordError("count %d exceeds %d", count, limit)
		return 0
	}
	return int(count)
}

// readBytes returns the next length bytes, which are valid until the next block.
func (in *input) readBytes(length uint64) []byte {
	if length > uint64(in.end-in.offset) {
		in.recordError("length %d exceeds the block", length)
		return nil
	}
	start := in.offset
	in.offset += int(length)
	return in.data[start:in.offset]
}
