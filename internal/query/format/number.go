package format

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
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
	return AppendFloat(dst, row.ToFloat64(kind, bits))
}

// powersOfFive holds 5^scale for every scale that findShortestDigits returns.
var powersOfFive = func() (powers [24]uint64) {
	powers[0] = 1
	for scale := 1; scale < len(powers); scale++ {
		powers[scale] = 5 * powers[scale-1]
	}
	return powers
}()

// AppendFloat appends the shortest round-trip form of number, with an exponent below 1e-6 and from 1e21.
func AppendFloat(dst []byte, number float64) []byte {
	var slot [numberSlotBytes]byte
	if start, end := putFloat(&slot, number); start < end {
		return append(dst, slot[start:end]...)
	}
	if magnitude := math.Abs(number); magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21) {
		return strconv.AppendFloat(dst, number, 'e', -1, 64)
	}
	return strconv.AppendFloat(dst, number, 'f', -1, 64)
}

// AppendShortFloat is AppendFloat for numbers of which most are readings with up to three decimals.
func AppendShortFloat(dst []byte, number float64) []byte {
	if scaled := math.RoundToEven(math.Abs(number) * 1000); scaled < 1e8 && scaled/1000 == math.Abs(number) {
		return appendShortDecimal(appendSign(dst, math.Float64bits(number)), uint64(int64(scaled)), 3)
	}
	return AppendFloat(dst, number)
}

// putFloat writes the shortest round-trip form of number to slot[start:end]. That is empty for the rare numbers that it cannot print.
func putFloat(slot *[numberSlotBytes]byte, number float64) (start, end int) {
	magnitude := math.Abs(number)
	word := math.Float64bits(number)
	if !(magnitude >= 1e-6 && magnitude < 1<<52) || word<<12 == 0 { // The interval that rounds to a power of two is asymmetric.
		return 0, 0
	}
	// An integer between the float and its shortest form would be a closer float, so both have the same whole part.
	digits, scale := findShortestDigits(math.Float64bits(magnitude))
	return putLongDecimal(slot, digits, uint64(int64(magnitude)), scale, int(word>>63))
}

// findShortestDigits returns the decimal digits / 10^scale that strconv would print, possibly with trailing zeros.
//
// The scale makes the spacing of floats at least 1 and less than 10. The interval that rounds to the float then holds
// at most one multiple of ten, which is the shortest form, and always the nearest integer. For these magnitudes the scaled
// value is exact in 128 bits, with shift bits of fraction. In that unit the spacing is 5^scale, which is odd, so no
// candidate lies on an end of the interval.
func findShortestDigits(floatBits uint64) (digits uint64, scale int) {
	mantissa := floatBits&(1<<52-1) | 1<<52
	fractionBits := 1075 - int(floatBits>>52)
	scale = fractionBits*1233>>12 + 1 // 1233/4096 approximates log10(2).
	spacing := powersOfFive[scale]
	shift := uint(fractionBits-scale) & 63
	high, low := bits.Mul64(mantissa, spacing)
	whole := high<<1<<(63-shift) | low>>shift
	fraction := low & (1<<shift - 1)
	// The comparisons are subtractions whose signs become masks, since branches would be mispredicted.
	lastDigit := whole % 10
	distance := lastDigit<<shift + fraction
	roundsUp := (1<<shift - 2*fraction - whole&1) >> 63 // A tie rounds to even.
	isBelow := uint64(int64(2*distance-spacing) >> 63)
	isAbove := uint64(int64(2*(10<<shift-distance)-spacing) >> 63)
	return whole - lastDigit + 10&isAbove + (lastDigit+roundsUp)&^(isBelow|isAbove), scale
}

// appendSign appends a minus sign if the highest bit of word is set. It has no branch on that bit.
func appendSign(dst []byte, word uint64) []byte {
	return append(dst, '-')[:len(dst)+int(word>>63)]
}

// appendDecimal appends mantissa / 10^scale without the search for the shortest digits.
func appendDecimal(dst []byte, mantissa int64, scale int) []byte {
	digits := uint64(max(mantissa, -mantissa))
	if digits < 1e8 {
		return appendShortDecimal(appendSign(dst, uint64(mantissa)), digits, scale)
	}
	var slot [numberSlotBytes]byte
	start, end := putLongDecimal(&slot, digits, digits/(powersOfFive[scale]<<scale), scale, int(uint64(mantissa)>>63))
	return append(dst, slot[start:end]...)
}

// numberSlotBytes holds a sign and 24 characters.
const numberSlotBytes = 32

// putLongDecimal writes digits / 10^scale to slot[start:end]. It takes 9 to 17 digits, the whole part of the quotient, and a scale of at most 22.
func putLongDecimal(slot *[numberSlotBytes]byte, digits, whole uint64, scale, signLength int) (start, end int) {
	digits += 9 * whole * powersOfFive[scale] << (scale & 63) // Inserts a zero, which the point replaces.
	first := uint64(threeDigits[digits/1e16%128])<<40 | asciiZeros
	second := spreadDigits(digits / 1e8 % 1e8)
	third := spreadDigits(digits % 1e8)
	binary.LittleEndian.PutUint64(slot[8:], first)
	binary.LittleEndian.PutUint64(slot[16:], second)
	binary.LittleEndian.PutUint64(slot[24:], third)
	// A count that reaches 64 or 128 bits continues in the next word.
	leadingBits := bits.TrailingZeros64(first ^ asciiZeros)
	trailingBits := bits.LeadingZeros64(third ^ asciiZeros)
	leadingBits += bits.TrailingZeros64(second^asciiZeros) & -(leadingBits >> 6)
	trailingBits += bits.LeadingZeros64(second^asciiZeros) & -(trailingBits >> 6)
	trailingBits += bits.LeadingZeros64(first^asciiZeros) & -(trailingBits >> 7)
	point := numberSlotBytes - 1 - scale
	start = 8 + leadingBits>>3
	end = numberSlotBytes - trailingBits>>3
	start += (point - 1 - start) & ((point - 1 - start) >> 63)
	slot[point&31], slot[(start-1)&31] = '.', '-'
	return start - signLength, max(point, end)
}

// appendShortDecimal takes at most eight digits and a scale of at most 7.
func appendShortDecimal(dst []byte, digits uint64, scale int) []byte {
	dst = slices.Grow(dst, shortDecimalBytes)
	return dst[:len(dst)+putShortDecimal((*[shortDecimalBytes]byte)(dst[len(dst):cap(dst)]), digits, uint(scale))]
}

// shortDecimalBytes is the memory that putShortDecimal may overwrite, rounded up so that its indexes need no checks.
const shortDecimalBytes = 24

// putShortDecimal returns the length of the text. It has no branch, which would be mispredicted.
func putShortDecimal(dst *[shortDecimalBytes]byte, digits uint64, scale uint) int {
	text := spreadDigits(digits)
	nonzero := text ^ asciiZeros
	skippedBits := uint(bits.TrailingZeros64(nonzero|1<<((56-8*scale)&63))) & 56
	point := (8 - scale - skippedBits/8) & 15
	fraction := nonzero >> 1 >> ((63 - 8*scale) & 63)
	binary.LittleEndian.PutUint64(dst[:], text>>skippedBits)
	dst[point] = '.'
	binary.LittleEndian.PutUint64(dst[point+1:], fraction|asciiZeros)
	return int(point) + (bits.Len64(fraction<<8)+7)/8
}

const asciiZeros = 0x30303030_30303030

// threeDigits holds the text of each number below 1000, the first digit in the lowest byte.
var threeDigits = func() (texts [1000]uint32) {
	for number := range texts {
		texts[number] = uint32(spreadDigits(uint64(number)) >> 40)
	}
	return texts
}()

// appendTimestamp appends a decimal integer. It is fast for the 19 digits of a nanosecond timestamp since 2001.
func appendTimestamp(dst []byte, timestamp int64) []byte {
	if timestamp < 1e18 {
		return strconv.AppendInt(dst, timestamp, 10)
	}
	low := uint64(timestamp) % 1e16
	dst = binary.LittleEndian.AppendUint32(dst, threeDigits[uint64(timestamp)/1e16])[:len(dst)+3]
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
