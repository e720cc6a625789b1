package codec

import "math/bits"

// A Rice code with shift k is code>>k in unary (zeros, then a one), followed by
// the low k bits. A larger quotient is escaped: riceEscapeZeros zeros, the
// code's bit length minus one, and the code.
const (
	riceEscapeZeros = 16
	riceLengthBits  = 6
	riceEscapeBits  = riceEscapeZeros + riceLengthBits
	maxRiceShift    = maxFieldBits - 1
	// maxPairedShift is the greatest shift at which two unescaped codes fit one field.
	maxPairedShift = maxFieldBits/2 - riceEscapeZeros
)

// appendRice appends the Rice codes of the zigzag codes.
func appendRice(dst []byte, codes []uint64, shift uint) []byte {
	buffer, writer := reserveBits(dst, len(codes)*(riceEscapeBits+64))
	for len(codes) > 0 {
		if shift <= maxPairedShift {
			if codes, writer = writeRicePairs(buffer, writer, codes, shift); len(codes) == 0 {
				break
			}
		}
		code := codes[0]
		codes = codes[1:]
		quotient, remainder := uint(min(code>>(shift&63), riceEscapeZeros)), code&(1<<(shift&63)-1)
		switch {
		case quotient == riceEscapeZeros:
			length := uint(bits.Len64(code))
			writer = writer.writeField(buffer, uint64(length-1)<<riceEscapeZeros, riceEscapeBits)
			writer = writer.writeWideField(buffer, code, length)
		case shift <= maxFieldBits-riceEscapeZeros:
			writer = writer.writeField(buffer, (remainder<<1|1)<<(quotient&63), quotient+1+shift)
		default:
			writer = writer.writeField(buffer, 1<<(quotient&63), quotient+1)
			writer = writer.writeField(buffer, remainder, shift)
		}
	}
	return writer.finishBits(buffer)
}

// writeRicePairs writes codes two at a time until a pair needs an escape, and returns the rest.
func writeRicePairs(buffer []byte, writer bitWriter, codes []uint64, shift uint) ([]uint64, bitWriter) {
	shift &= 63
	mask := uint64(1)<<shift - 1
	index := 0
	for ; index < len(codes)-1; index += 2 {
		first, second := codes[index], codes[index+1]
		firstQuotient, secondQuotient := first>>shift, second>>shift
		if firstQuotient|secondQuotient >= riceEscapeZeros {
			break
		}
		gap := uint64(shift) + 1 + secondQuotient
		field := (second&mask*2+1)<<(gap&63) | (first&mask*2 + 1)
		writer = writer.writeField(buffer, field<<(firstQuotient&63), uint(firstQuotient+gap)+shift+1)
	}
	return codes[index:], writer
}

// measureRice returns the number of bytes that appendRice appends.
func measureRice(codes []uint64, shift uint) int {
	bitCount := len(codes) * int(shift+1)
	for _, code := range codes {
		quotient := code >> (shift & 63)
		if quotient >= riceEscapeZeros {
			quotient = uint64(riceEscapeBits+bits.Len64(code)) - uint64(shift+1)
		}
		bitCount += int(quotient)
	}
	return (bitCount + 7) / 8
}

// readRice fills residuals with the signed values of Rice codes.
func (in *input) readRice(residuals []uint64, shift uint) {
	data, bitOffset, bitEnd := in.data, uint(in.offset)*8, uint(in.end)*8
	for len(residuals) > 0 && bitOffset < bitEnd {
		if shift <= maxPairedShift {
			residuals, bitOffset = readRiceQuads(data, bitOffset, residuals, shift)
			if len(residuals) == 0 || bitOffset >= bitEnd {
				break
			}
		}
		word := loadBits(data, bitOffset)
		quotient := uint(bits.TrailingZeros64(word | 1<<riceEscapeZeros))
		var code uint64
		if quotient == riceEscapeZeros {
			length := uint(word>>riceEscapeZeros)&(1<<riceLengthBits-1) + 1
			code = loadWideField(data, bitOffset+riceEscapeBits, length)
			bitOffset += riceEscapeBits + length
		} else {
			code = uint64(quotient)<<(shift&63) | loadBits(data, bitOffset+quotient+1)&(1<<(shift&63)-1)
			bitOffset += quotient + 1 + shift
		}
		residuals[0] = decodeZigzag(code)
		residuals = residuals[1:]
	}
	if len(residuals) > 0 {
		in.recordError("%d Rice codes are missing", len(residuals))
		return
	}
	in.skipToBit(bitOffset)
}

// readRiceQuads reads four codes per word load, until four codes include an
// escape or exceed the word. It returns the unfilled residuals and the next offset.
func readRiceQuads(data []byte, bitOffset uint, residuals []uint64, shift uint) ([]uint64, uint) {
	shift &= 63
	mask := uint64(1)<<shift - 1
	index := 0
	for ; index < len(residuals)-3 && bitOffset>>3+8 <= uint(len(data)); index += 4 {
		quad := (*[4]uint64)(residuals[index:])
		word := loadBits(data, bitOffset)
		var quotients [4]uint
		quad[0], quotients[0], word = splitRiceCode(word, shift, mask)
		quad[1], quotients[1], word = splitRiceCode(word, shift, mask)
		quad[2], quotients[2], word = splitRiceCode(word, shift, mask)
		quad[3], quotients[3], _ = splitRiceCode(word, shift, mask)
		width := quotients[0] + quotients[1] + quotients[2] + quotients[3] + 4*(shift+1)
		if width > maxFieldBits || quotients[0]|quotients[1]|quotients[2]|quotients[3] >= riceEscapeZeros {
			break
		}
		bitOffset += width
	}
	return residuals[index:], bitOffset
}

func splitRiceCode(word uint64, shift uint, mask uint64) (residual uint64, quotient uint, rest uint64) {
	quotient = uint(bits.TrailingZeros64(word))
	rest = word >> 1 >> (quotient & 63)
	return decodeZigzag(uint64(quotient)<<(shift&63) | rest&mask), quotient, rest >> (shift & 63)
}
