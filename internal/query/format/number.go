package format

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// maxExactMantissa bounds the decimals of at most 15 digits, each of which is the shortest form of its float64.
const maxExactMantissa = 1e15

// appendNumber appends a value that is not a string, without a type suffix: an
// integer in full, a float in its shortest round-trip form, or NaN, +Inf or -Inf.
func appendNumber(dst []byte, kind row.Kind, bits uint64) []byte {
	mantissa := int64(bits)
	switch {
	case kind <= 6 && -maxExactMantissa < mantissa && mantissa < maxExactMantissa:
		return appendDecimal(dst, mantissa, int(kind))
	case kind == row.KindInt:
		return strconv.AppendInt(dst, mantissa, 10)
	case kind == row.KindUint:
		return strconv.AppendUint(dst, bits, 10)
	case kind == row.KindBool:
		return strconv.AppendBool(dst, bits != 0)
	}
	number := row.ToFloat64(kind, bits)
	if magnitude := math.Abs(number); magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21) {
		return strconv.AppendFloat(dst, number, 'e', -1, 64)
	}
	return strconv.AppendFloat(dst, number, 'f', -1, 64)
}

// appendDecimal appends mantissa / 10^scale without the search for the shortest digits.
func appendDecimal(dst []byte, mantissa int64, scale int) []byte {
	if mantissa < 0 {
		dst, mantissa = append(dst, '-'), -mantissa
	}
	digits := uint64(mantissa)
	if digits < 1e8 {
		return appendShortDecimal(dst, digits, scale)
	}
	for scale > 0 && digits%10 == 0 {
		digits, scale = digits/10, scale-1
	}
	var text [24]byte
	start := len(text)
	for written := 0; digits > 0 || written <= scale; written++ {
		if written == scale && scale > 0 {
			start--
			text[start] = '.'
		}
		start--
		text[start], digits = '0'+byte(digits%10), digits/10
	}
	return append(dst, text[start:]...)
}

// appendShortDecimal takes at most eight digits and a scale of at most 7. It has no loop, whose length would be mispredicted.
func appendShortDecimal(dst []byte, digits uint64, scale int) []byte {
	text := spreadDigits(digits)
	nonzero := text ^ asciiZeros
	skippedCount := min(bits.TrailingZeros64(nonzero)/8, 7-scale)
	fractionCount := max(0, scale-bits.LeadingZeros64(nonzero)/8)
	pointOffset := len(dst) + 8 - scale - skippedCount
	dst = binary.LittleEndian.AppendUint64(dst, text>>(8*skippedCount))
	dst = binary.LittleEndian.AppendUint64(append(dst[:pointOffset], '.'), text>>(64-8*scale))
	return dst[:pointOffset+fractionCount+min(1, fractionCount)]
}

const asciiZeros = 0x30303030_30303030

// appendTimestamp appends a decimal integer. It is fast for the 19 digits of a nanosecond timestamp since 2001.
func appendTimestamp(dst []byte, timestamp int64) []byte {
	if timestamp < 1e18 {
		return strconv.AppendInt(dst, timestamp, 10)
	}
	high, low := uint64(timestamp)/1e16, uint64(timestamp)%1e16
	dst = append(dst, '0'+byte(high/100), '0'+byte(high/10%10), '0'+byte(high%10))
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, spreadDigits(low/1e8)), spreadDigits(low%1e8))
}

// spreadDigits returns the eight ASCII digits of a number below 1e8, the first in the lowest byte.
// Each step divides all lanes of a word at once, by a multiplication, and halves their width.
func spreadDigits(number uint64) uint64 {
	lanes := number/1e4 | number%1e4<<32
	hundreds := lanes * 10486 >> 20 & 0x0000007f_0000007f
	lanes = hundreds | (lanes-100*hundreds)<<16
	tens := lanes * 103 >> 10 & 0x000f000f_000f000f
	return tens | (lanes-10*tens)<<8 | asciiZeros
}

func isNonFinite(kind row.Kind, bits uint64) bool {
	return (kind == row.KindFloat64 || kind == row.KindFloat32) && !(math.Abs(row.ToFloat64(kind, bits)) <= math.MaxFloat64)
}
