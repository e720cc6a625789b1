package ingest

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/ingest/gunzip"
)

// paddingBytes is the number of readable bytes that follow a paddedText.
const paddingBytes = max(64, gunzip.PaddingBytes)

// paddedText is line protocol followed, within its capacity, by a newline and
// zeros. No token but a string continues across a newline, and strings are scanned
// with bounds checks. So a position never passes len(text), and the padding makes
// it safe to load up to paddingBytes from any position without a bounds check.
type paddedText []byte

// padText writes the padding after text, which must have paddingBytes of spare capacity.
func padText(text []byte) paddedText {
	padding := text[len(text) : len(text)+paddingBytes]
	clear(padding)
	padding[0] = '\n'
	return text
}

func (t paddedText) address(position int) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(unsafe.SliceData(t)), position)
}

func (t paddedText) byteAt(position int) byte { return *(*byte)(t.address(position)) }

// stringAt returns the size bytes at position without a copy. size is at most paddingBytes.
func (t paddedText) stringAt(position, size int) string {
	return unsafe.String((*byte)(t.address(position)), size)
}

// wordAt returns the 8 bytes at position; the first is the least significant.
func (t paddedText) wordAt(position int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(t.address(position))[:])
}

const (
	eachByte = 0x0101010101010101
	highBits = 0x80 * eachByte
)

// markBelow sets the high bit of the first byte of word that is below limit (at most
// 0x80), and of no earlier byte. The later bytes are unspecified.
func markBelow(word, limit uint64) uint64 { return (word - limit*eachByte) &^ word & highBits }

// markEqual is markBelow for the first byte that equals target.
func markEqual(word, target uint64) uint64 { return markBelow(word^target*eachByte, 1) }

// findBelow returns the index of the first byte of word that is below limit, or 8.
func findBelow(word, limit uint64) int { return bits.TrailingZeros64(markBelow(word, limit)) >> 3 }

// skipSpaces returns the first position from position on that holds no space.
func (t paddedText) skipSpaces(position int) int {
	for t.byteAt(position) == ' ' {
		position++
	}
	return position
}

// findLineEnd returns the position of the newline if a line terminator starts at position.
func (t paddedText) findLineEnd(position int) (newline int, ok bool) {
	if t.byteAt(position) == '\r' {
		position++
	}
	return position, t.byteAt(position) == '\n'
}

// findPrefixEnd returns the position of the first unescaped space or control
// character, which in a valid line ends the measurement and tags.
func (t paddedText) findPrefixEnd(position int) int {
	for {
		index := findBelow(t.wordAt(position), ' '+1)
		if index == 8 {
			position += 8
			continue
		}
		position += index
		if position == 0 || t.byteAt(position-1) != '\\' || t.byteAt(position) != ' ' {
			return position
		}
		position++
	}
}

// skipPlainCharacters returns the first position from position on with a character that may end or escape a token.
func (t paddedText) skipPlainCharacters(position int) int {
	for ; ; position += 8 {
		word := t.wordAt(position)
		marks := markBelow(word, ' '+1) | markEqual(word, ',') | markEqual(word, '=') | markEqual(word, '\\') | markEqual(word, 0x7f)
		if marks != 0 {
			return position + bits.TrailingZeros64(marks)>>3
		}
	}
}

// findLinesScalar is findLines for any processor.
func (t paddedText) findLinesScalar(lines *[lookaheadLines]lookahead, position, limit int) (count, end int) {
	for ; count < len(lines) && position < limit; count++ {
		start := t.skipSpaces(position)
		lines[count] = lookahead{start: start, prefixEnd: t.findPrefixEnd(start)}
		position = t.findNewline(lines[count].prefixEnd) + 1
	}
	return count, position
}

// findNameEnd returns the position of the first unescaped equals sign or newline.
func (t paddedText) findNameEnd(position int) int {
	for {
		word := t.wordAt(position)
		index := bits.TrailingZeros64(markEqual(word, '=')|markEqual(word, '\n')) >> 3
		if index == 8 {
			position += 8
			continue
		}
		position += index
		if t.byteAt(position-1) != '\\' || t.byteAt(position) != '=' {
			return position
		}
		position++
	}
}
