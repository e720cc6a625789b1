package gzipstream

import (
	"encoding/binary"
	"math/bits"
	"strings"
)

// The symbols and the limits of DEFLATE (RFC 1951).
const (
	endOfBlock          = 256
	literalSymbolCount  = 286 // The bytes, endOfBlock and the lengths.
	distanceSymbolCount = 30
	minMatchBytes       = 3
	maxMatchBytes       = 258
	// MaxDistance is the greatest distance at which a repetition is used.
	MaxDistance      = 32 << 10
	distanceCodeBits = 5
	minDistance      = 3 // The two lesser ones would need a branch.
)

// numberCharacters have codes of 4 bits, and differ in their low 4 bits. So a vector instruction translates 16 at a time.
const numberCharacters = ",-.0123456789"

// code is a bit string of up to 24 bits, the first in the lowest bit, and its length in the top byte.
type code uint32

func makeCode(value, bitCount int) code { return code(value | bitCount<<24) }

func (c code) extend(value, bitCount int) code { return c + code(value<<(c>>24)|bitCount<<24) }

// codeTables is the one Huffman code of all structured text.
type codeTables struct {
	literals  [endOfBlock + 1]code
	lengths   [maxMatchBytes + 1]code // With their extra bits.
	distances [distanceSymbolCount]code
	// numberCharacters and numberCodes are indexed by the low 4 bits of a character.
	numberCharacters, numberCodes [16]byte
	header                        bitWriter // Of a block.
}

var tables = buildTables()

// chooseLiteralLengths returns code lengths whose Kraft sum is exactly 1, as decoders require.
func chooseLiteralLengths() []int {
	const rareLimit = 164 // 136 symbols of 13 bits lie below it, and 80 of 14 bits above.
	lengths := make([]int, literalSymbolCount)
	for symbol := range lengths {
		switch {
		case symbol > endOfBlock:
			lengths[symbol] = 9
		case strings.ContainsRune(numberCharacters, rune(symbol)):
			lengths[symbol] = 4
		case 'a' <= symbol && symbol <= 'z' || symbol == '_' || symbol == '"':
			lengths[symbol] = 8
		case symbol < rareLimit+len(numberCharacters):
			lengths[symbol] = 13
		default:
			lengths[symbol] = 14
		}
	}
	return lengths
}

// assignCodes returns the canonical code with the given lengths.
func assignCodes(lengths []int) []code {
	codes := make([]code, len(lengths))
	for length, next := 1, uint16(0); length < 16; length, next = length+1, next<<1 {
		for symbol := range lengths {
			if lengths[symbol] == length {
				codes[symbol] = makeCode(int(bits.Reverse16(next)>>(16-length)), length)
				next++
			}
		}
	}
	return codes
}

func buildTables() (built codeTables) {
	literalLengths := chooseLiteralLengths()
	literals := assignCodes(literalLengths)
	copy(built.literals[:], literals)
	for length := minMatchBytes; length < maxMatchBytes; length++ {
		excess := length - minMatchBytes
		extraBits := max(0, bits.Len(uint(excess))-3)
		built.lengths[length] = literals[endOfBlock+1+4*extraBits+excess>>extraBits].extend(excess&(1<<extraBits-1), extraBits)
	}
	built.lengths[maxMatchBytes] = literals[literalSymbolCount-1]
	distanceLengths := make([]int, distanceSymbolCount)
	for symbol := range distanceLengths {
		distanceLengths[symbol] = distanceCodeBits
	}
	distanceLengths[0], distanceLengths[1] = 4, 4 // They complete the code, and are never used.
	copy(built.distances[:], assignCodes(distanceLengths))
	for _, character := range []byte(numberCharacters) {
		built.numberCharacters[character&15], built.numberCodes[character&15] = character, byte(literals[character])
	}
	built.header = encodeBlockHeader(append(literalLengths, distanceLengths...))
	return built
}

// encodeBlockHeader returns the header of a block that is not the last, with the given lengths of the literal and the distance codes.
func encodeBlockHeader(lengths []int) (header bitWriter) {
	const dynamicBlock = 2
	order := []int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14}
	lengthsOfLengths := []int{4: 3, 5: 3, 8: 3, 9: 3, 13: 2, 14: 2, 18: 0}
	header.writeCode(makeCode(0, 1).extend(dynamicBlock, 2).extend(literalSymbolCount-257, 5).extend(distanceSymbolCount-1, 5).extend(len(order)-4, 4))
	for _, length := range order {
		header.writeCode(makeCode(lengthsOfLengths[length], 3))
	}
	codes := assignCodes(lengthsOfLengths)
	for _, length := range lengths {
		header.writeCode(codes[length])
	}
	return header
}

// bitWriter appends bit strings to bytes.
type bitWriter struct {
	bytes                 []byte
	pending, pendingCount uint64 // Fewer than 8 bits.
}

func (w *bitWriter) writeCode(written code) {
	w.writeBits(uint64(written&0xffffff), uint64(written>>24))
}

// writeBits takes up to 56 bits.
func (w *bitWriter) writeBits(value, bitCount uint64) {
	pending, count := w.pending|value<<(w.pendingCount&7), w.pendingCount+bitCount
	w.bytes = binary.LittleEndian.AppendUint64(w.bytes, pending)[:len(w.bytes)+int(count/8)]
	w.pending, w.pendingCount = pending>>(count&56), count&7
}

// writeLiterals writes each byte of text.
func (w *bitWriter) writeLiterals(text []byte) {
	for ; len(text) > 0; text = text[min(4, len(text)):] {
		var value, bitCount uint64
		for _, character := range text[:min(4, len(text))] {
			value |= uint64(tables.literals[character]&0xffffff) << (bitCount & 63)
			bitCount += uint64(tables.literals[character] >> 24)
		}
		w.writeBits(value, bitCount)
	}
}

func (w *bitWriter) writeMatch(length, distance int) {
	excess := distance - 1
	extraBits := bits.Len(uint(excess)) - 2
	w.writeCode(tables.lengths[length])
	w.writeCode(tables.distances[2*extraBits+excess>>extraBits].extend(excess&(1<<extraBits-1), extraBits))
}

// writeEmptyStoredBlock aligns the stream to a byte.
func (w *bitWriter) writeEmptyStoredBlock(isFinal bool) {
	header := makeCode(0, 3)
	if isFinal {
		header++
	}
	w.writeCode(header)
	w.writeBits(0, -w.pendingCount&7)
	w.bytes = append(w.bytes, 0, 0, 0xff, 0xff)
}
