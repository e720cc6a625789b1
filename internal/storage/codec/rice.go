package codec

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/sys/fatal"
)

// The dense coders split each zigzag code at a shift. They store three parts: the
// bit-packed remainders, a prefix code word for each quotient, and a varint with
// the excess of each quotient that reached the escape symbol. Rice codes use unary
// code words. Separate parts let each one be processed a vector at a time.
const (
	maxRiceShift = maxFieldBits - 1
	// maxWordBits is the length of the longest code word, so that four fit one field.
	maxWordBits = maxFieldBits / 4
	riceEscape  = maxWordBits - 1
	symbolCount = 32
)

// prefixCode holds each symbol's code word, with the first bit lowest.
type prefixCode struct{ words, lengths [symbolCount]uint16 }

// prependWord returns the code word of symbol followed by field, and their width.
func (c *prefixCode) prependWord(field, width uint64, symbol byte) (uint64, uint64) {
	length := uint64(c.lengths[symbol%symbolCount])
	return field<<(length&63) | uint64(c.words[symbol%symbolCount]), width + length
}

// appendDense appends every residual with the coder that it returns.
func (e *Encoder) appendDense(dst []byte, residuals *residualCodes) ([]byte, residualCoder) {
	codes, shift := residuals.codes, residuals.estimateRiceShift()
	if shift > maxRiceShift+3 {
		for _, code := range codes {
			dst = binary.LittleEndian.AppendUint64(dst, code)
		}
		return dst, coderRaw
	}
	shift = min(shift, maxRiceShift)
	if e.Effort == Compact && len(codes) >= minHuffmanCount {
		quotients := e.arena.allocateSymbols(len(codes))
		huffmanShift := shift - min(shift, huffmanShiftReduction)
		kernels.extractQuotients(quotients, codes, huffmanShift, huffmanEscape)
		counts := countSymbols(quotients)
		var riceBits int
		shift, riceBits = chooseRiceShift(&counts, huffmanShift)
		// Rice codes decode faster, so Huffman codes must save about 1.5%.
		limitBits := riceBits - riceBits/64 - len(codes)*int(huffmanShift)
		if counts.boundHuffmanBits(len(codes)) < limitBits && e.huffman.buildHuffman(&counts) < limitBits {
			dst = appendRemainders(e.huffman.appendLengths(append(dst, byte(huffmanShift))), codes, huffmanShift)
			byteCount := kernels.writePrefixCodes(dst[len(dst):cap(dst)], quotients, &e.huffman)
			fatal.CheckBound("writePrefixCodes", len(dst)+byteCount, cap(dst))
			dst = dst[:len(dst)+byteCount]
			return appendExcesses(dst, codes, quotients, huffmanShift, huffmanEscape), coderHuffman
		}
	}
	dst = appendRemainders(dst, codes, shift)
	byteCount, hasEscape := kernels.writeUnaryCodes(dst[len(dst):cap(dst)], codes, shift)
	fatal.CheckBound("writeUnaryCodes", len(dst)+byteCount, cap(dst))
	dst = dst[:len(dst)+byteCount]
	if hasEscape {
		quotients := e.arena.allocateSymbols(len(codes))
		kernels.extractQuotients(quotients, codes, shift, riceEscape)
		dst = appendExcesses(dst, codes, quotients, shift, riceEscape)
	}
	return dst, residualCoder(shift)
}

// estimateRiceShift derives the shift from the mean bit length, which unlike
// the mean magnitude is insensitive to outliers.
func (r *residualCodes) estimateRiceShift() uint64 {
	// The conditions compile to conditional moves.
	count := uint32(len(r.codes))
	totalBits := uint32(r.totalBits)
	dividend := 10*totalBits + count
	divisor := 10 * count
	if r.totalBits >= 5*r.nonzeroCount {
		dividend = totalBits
		divisor = uint32(r.nonzeroCount)
	}
	if 10*totalBits < 13*count {
		dividend = 0
	}
	return uint64(dividend / divisor)
}

// chooseRiceShift returns the best shift and its size, given the counts of the quotients
// at countShift. The size leaves out the excess of quotients that are escaped there.
func chooseRiceShift(counts *symbolCounts, countShift uint64) (bestShift uint64, bestBits int) {
	for shift := countShift; shift <= min(countShift+huffmanShiftReduction+1, maxRiceShift); shift++ {
		bitCount := 0
		wordBits := &riceWordBits[shift-countShift]
		for symbol, count := range counts {
			bitCount += count * (wordBits[symbol] + int(shift))
		}
		if shift == countShift || bitCount < bestBits {
			bestShift = shift
			bestBits = bitCount
		}
	}
	return bestShift, bestBits
}

// riceWordBits holds the estimated size of a quotient's Rice code word, by its further shift and its Huffman symbol.
var riceWordBits = func() (table [huffmanShiftReduction + 2][symbolCount]int) {
	for shift := range table {
		for symbol := range symbolCount {
			quotient := symbol >> shift
			switch {
			case symbol == huffmanEscape:
				quotient = riceEscape // The magnitude is unknown.
			case quotient >= riceEscape:
				quotient = riceEscape + 8
			}
			table[shift][symbol] = quotient + 1
		}
	}
	return table
}()

// appendRemainders appends the first part of split codes, and leaves enough capacity for the second.
func appendRemainders(dst []byte, codes []uint64, shift uint64) []byte {
	remainderBytes := (len(codes)*int(shift) + 7) / 8
	dst = slices.Grow(dst, remainderBytes+len(codes)*maxWordBits/8+paddingBytes)
	if shift > 0 {
		kernels.packRemainders(dst[len(dst):cap(dst)], codes, shift)
	}
	return dst[:len(dst)+remainderBytes]
}

// appendExcesses appends the third part of split codes.
func appendExcesses(dst []byte, codes []uint64, quotients []byte, shift uint64, escape byte) []byte {
	for index := findSymbol(quotients, 0, escape); index >= 0; index = findSymbol(quotients, index+1, escape) {
		dst = appendUnsigned(dst, codes[index]>>shift-uint64(escape))
	}
	return dst
}

// findSymbol returns the index of the first symbol from start on, or -1.
func findSymbol(symbols []byte, start int, symbol byte) int {
	if offset := bytes.IndexByte(symbols[start:], symbol); offset >= 0 {
		return start + offset
	}
	return -1
}

// readRice fills residuals with the signed values of Rice codes.
func (d *Decoder) readRice(residuals []uint64, shift uint64) {
	remainders := d.readRemainders(len(residuals), shift)
	quotients := d.arena.allocateSymbols(len(residuals))
	d.readBytes(uint64(kernels.readUnaryCodes(quotients, d.data[d.offset:d.end])))
	d.joinSplitCodes(residuals, quotients, remainders, shift, riceEscape)
}

func (d *Decoder) readRemainders(count int, shift uint64) []byte {
	return d.readBytes((uint64(count)*shift + 7) / 8)
}

// joinSplitCodes fills residuals from their first two parts, and reads the third.
func (d *Decoder) joinSplitCodes(residuals []uint64, quotients, remainders []byte, shift uint64, escape byte) {
	if d.err != nil {
		return
	}
	kernels.joinResiduals(residuals, quotients, remainders, shift)
	for index := findSymbol(quotients, 0, escape); index >= 0; index = findSymbol(quotients, index+1, escape) {
		residuals[index] = decodeZigzag(encodeZigzag(residuals[index]) + d.readUnsigned()<<shift)
	}
}
