package codec

import (
	"math/bits"

	"github.com/klauspost/compress/fse"
)

// The entropy coder splits each zigzag code into a one-byte token, compressed
// with finite state entropy, and raw low bits. A code below directTokenCount is
// its own token; any other token gives the code's bit length and leading bits.
const (
	directTokenCount = 16
	directTokenBits  = 4
	tokenLeadingBits = 2 // After the leading one.
	// minEntropyCount is the number of codes below which the frequency table
	// costs more than it saves.
	minEntropyCount = 96
)

// appendEntropyCoded appends the entropy coding of codes if it is shorter than
// byteLimit, and reports whether it did.
func (e *Encoder) appendEntropyCoded(dst []byte, codes []uint64, byteLimit int) ([]byte, bool) {
	if e.entropy == nil {
		e.entropy = new(fse.Scratch)
	}
	tokens := e.arena.bytes.allocate(len(codes))
	rawBitCount := 0
	for index, code := range codes {
		token, width := code, 0
		if code >= directTokenCount {
			width = bits.Len64(code) - 1 - tokenLeadingBits
			token = uint64(width-(directTokenBits-tokenLeadingBits)-1)<<tokenLeadingBits + code>>(width&63) + directTokenCount
		}
		tokens[index] = byte(token)
		rawBitCount += width
	}
	// Every error means that the tokens are incompressible or all equal.
	compressed, err := fse.Compress(tokens, e.entropy)
	if err != nil || 2+len(compressed)+(rawBitCount+7)/8 >= byteLimit {
		return dst, false
	}
	dst = append(appendCount(dst, len(compressed)), compressed...)
	if rawBitCount == 0 {
		return dst, true
	}
	buffer, writer := reserveBits(dst, rawBitCount)
	for index, token := range tokens {
		if width := uint(tokenRanges[token].width); width <= maxFieldBits {
			writer = writer.writeField(buffer, codes[index]-tokenRanges[token].base, width)
		} else {
			writer = writer.writeWideField(buffer, codes[index], width)
		}
	}
	return writer.finishBits(buffer), true
}

// tokenRange is the codes [base, base+2^width) that one token stands for.
type tokenRange struct {
	base  uint64
	width uint8
}

var tokenRanges = buildTokenRanges()

func buildTokenRanges() (ranges [256]tokenRange) {
	var base uint64
	for token := range ranges {
		ranges[token].base = base
		if base >= directTokenCount {
			ranges[token].width = uint8(bits.Len64(base) - 1 - tokenLeadingBits)
		}
		base += 1 << ranges[token].width
	}
	return ranges
}

// readEntropyCoded fills residuals with the signed values of entropy-coded codes.
func (d *Decoder) readEntropyCoded(residuals []uint64) {
	if d.entropy == nil {
		d.entropy = new(fse.Scratch)
	}
	d.entropy.DecompressLimit = len(residuals) + 1
	tokens, err := fse.Decompress(d.readBytes(d.readUnsigned()), d.entropy)
	if err != nil {
		d.recordError("entropy-coded tokens: %w", err)
		return
	}
	if len(tokens) != len(residuals) {
		d.recordError("%d entropy-coded tokens, expected %d", len(tokens), len(residuals))
		return
	}
	data, bitOffset, bitEnd := d.data, uint(d.offset)*8, uint(d.end)*8
	for index, token := range tokens {
		code, width := tokenRanges[token].base, uint(tokenRanges[token].width)
		if width <= maxFieldBits {
			code += loadBits(data, bitOffset) & (1<<(width&63) - 1)
		} else {
			code += loadWideField(data, bitOffset, width)
		}
		residuals[index] = decodeZigzag(code)
		if bitOffset += width; bitOffset > bitEnd {
			break
		}
	}
	d.skipToBit(bitOffset)
}
