package ingest

import (
	"bytes"
	"errors"
	"math"
	"math/bits"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxDigits is the number of decimal digits that always fit a uint64.
const maxDigits = 19

// maxLongMantissa is a little below row.MaxMantissa. The vector loop of row.CheckStructure leaves a row with a greater one to the scalar loop.
const maxLongMantissa = 63<<47 - 1

var integerPowersOfTen = [9]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

// powersOfFive holds every power of five below 2^63.
var powersOfFive = func() (table [28]uint64) {
	table[0] = 1
	for exponent := 1; exponent < len(table); exponent++ {
		table[exponent] = 5 * table[exponent-1]
	}
	return table
}()

// markNonDigits sets the high bit of each byte of values that exceeds 9.
func markNonDigits(values uint64) uint64 { return (values + 0x76*eachByte | values) & highBits }

// combineDigits converts 8 digit values, the most significant in the lowest byte, to a number.
func combineDigits(values uint64) uint64 {
	values = (values * (10<<8 + 1) >> 8) & 0x00ff00ff00ff00ff
	values = (values * (100<<16 + 1) >> 16) & 0x0000ffff0000ffff
	return values * (10000<<32 + 1) >> 32
}

// appendDigits extends number with the digits at position. It wraps beyond maxDigits.
func (t paddedText) appendDigits(number uint64, position int) (extended uint64, end int) {
	for {
		values := t.wordAt(position) ^ '0'*eachByte
		nonDigits := markNonDigits(values)
		if nonDigits != 0 {
			count := bits.TrailingZeros64(nonDigits) >> 3
			return number*integerPowersOfTen[count&7] + combineDigits(values<<8<<((56-8*count)&63)), position + count
		}
		number = number*1e8 + combineDigits(values)
		position += 8
	}
}

// isTerminator reports whether character can follow a field value.
func isTerminator(character byte) bool {
	return character == ',' || character == ' ' || character == '\n' || character == '\r'
}

// parseScalar parses the number or boolean at position, and returns its kind and
// row payload. On success, the byte at end is a terminator.
func (t paddedText) parseScalar(start int) (kind row.Kind, payload uint64, end int, err error) {
	var sign uint64
	if t.byteAt(start) == '-' {
		sign = 1
	}
	digitsStart := start + int(sign)
	mantissa, end := t.appendDigits(0, digitsStart)
	digitCount := end - digitsStart
	scale := 0
	switch suffix := t.byteAt(end); suffix {
	case '.':
		fractionStart := end + 1
		end = fractionStart
		if mantissa == 0 && digitCount == 1 { // Leading zeros are not significant.
			for digitCount = 0; t.byteAt(end) == '0'; end++ {
				digitCount--
			}
		}
		mantissa, end = t.appendDigits(mantissa, end)
		scale = end - fractionStart
		digitCount += scale
	case 'i', 'u':
		if digitCount == 0 || digitCount >= maxDigits || !isTerminator(t.byteAt(end+1)) || (sign != 0 && (mantissa == 0 || suffix == 'u')) {
			return t.parseRareScalar(start)
		}
		if suffix == 'u' {
			return row.KindUint, mantissa, end + 1, nil
		}
		return row.KindInt, mantissa<<1 - sign, end + 1, nil
	}
	if t.byteAt(end)|0x20 == 'e' {
		exponent, exponentEnd := t.parseExponent(end + 1)
		scale -= exponent
		end = exponentEnd
	}
	if digitCount > maxDigits || mantissa == 0 || uint(scale) >= uint(len(powersOfFive)) || !isTerminator(t.byteAt(end)) {
		return t.parseRareScalar(start)
	}
	kind, payload = encodeDecimal(mantissa, scale, sign)
	return kind, payload, end, nil
}

// parseExponent parses a signed exponent of up to 3 digits. For anything else,
// end is position - 1, where the letter e is.
func (t paddedText) parseExponent(position int) (exponent, end int) {
	digitsStart := position
	sign := t.byteAt(position)
	if sign == '-' || sign == '+' {
		digitsStart++
	}
	magnitude, end := t.appendDigits(0, digitsStart)
	switch {
	case end == digitsStart || end > digitsStart+3:
		return 0, position - 1
	case sign == '-':
		return -int(magnitude), end
	}
	return int(magnitude), end
}

// encodeDecimal returns a compact kind and payload for mantissa / 10^scale, negated
// if sign is 1. mantissa is not zero.
func encodeDecimal(mantissa uint64, scale int, sign uint64) (row.Kind, uint64) {
	isDecimal := mantissa <= maxLongMantissa && scale <= int(row.MaxScale)
	if isDecimal && mantissa <= row.MaxShortMantissa {
		return row.Kind(scale), mantissa<<1 - sign
	}
	floatBits := divideByPowerOfTen(mantissa, scale) | sign<<63
	number := math.Float64frombits(floatBits)
	switch {
	case mantissa%10 == 0: // Printed with a fixed number of decimals.
		kind, valueBits := row.CompactFloat(number)
		return kind, row.Payload(kind, valueBits)
	case float64(float32(number)) == number:
		return row.KindFloat32, uint64(math.Float32bits(float32(number)))
	case isDecimal:
		return row.Kind(scale), mantissa<<1 - sign
	}
	return row.KindFloat64, floatBits
}

// divideByPowerOfTen returns the bits of the float64 nearest to mantissa / 10^scale.
// One 128-bit division by 5^scale gives at least 62 quotient bits; with the remainder
// as a sticky bit, the conversion to float64 rounds once, and so correctly.
func divideByPowerOfTen(mantissa uint64, scale int) uint64 {
	divisor := powersOfFive[scale]
	mantissaShift := bits.LeadingZeros64(mantissa) & 63
	divisorShift := bits.LeadingZeros64(divisor) & 63
	mantissa <<= mantissaShift
	divisor <<= divisorShift
	quotient, remainder := bits.Div64(mantissa>>2, mantissa<<62, divisor)
	if remainder != 0 {
		quotient |= 1
	}
	exponent := divisorShift - mantissaShift - 62 - scale
	return math.Float64bits(float64(int64(quotient))) + uint64(exponent)<<52
}

var (
	errValueSyntax     = errors.New("expected a number, a boolean or a quoted string")
	errValueRange      = errors.New("the number is out of range")
	errTimestampSyntax = errors.New("expected an integer timestamp and then the end of the line")
	errTimestampRange  = errors.New("the timestamp does not fit 64 bits of nanoseconds; check the precision parameter")
)

// parseRareScalar is parseScalar for booleans, zeros, extreme numbers and errors.
func (t paddedText) parseRareScalar(start int) (kind row.Kind, payload uint64, end int, err error) {
	for end = start; !isTerminator(t.byteAt(end)); {
		end++
	}
	token := t[start:end]
	switch string(token) {
	case "t", "T", "true", "True", "TRUE":
		return row.KindBool, 1, end, nil
	case "f", "F", "false", "False", "FALSE":
		return row.KindBool, 0, end, nil
	case "":
		return 0, 0, end, errValueSyntax
	}
	if first := token[0]; first != '-' && first != '.' && first-'0' > 9 {
		return 0, 0, end, errValueSyntax
	}
	if bytes.ContainsAny(token, "_xX") { // ParseFloat accepts Go's digit separators and hexadecimal floats.
		return 0, 0, end, errValueSyntax
	}
	var value row.Value
	switch digits := token[:len(token)-1]; token[len(token)-1] {
	case 'i':
		var number int64
		number, err = strconv.ParseInt(string(digits), 10, 64)
		value = row.IntValue(number)
	case 'u':
		var number uint64
		number, err = strconv.ParseUint(string(digits), 10, 64)
		value = row.UintValue(number)
	default:
		var number float64
		number, err = strconv.ParseFloat(string(token), 64)
		if err == nil && math.IsInf(number, 0) {
			err = errValueSyntax
		}
		value = row.FloatValue(number)
	}
	switch {
	case err == nil:
		return value.Kind, row.Payload(value.Kind, value.Bits), end, nil
	case errors.Is(err, strconv.ErrRange):
		return 0, 0, end, errValueRange
	}
	return 0, 0, end, errValueSyntax
}

// parseTimestamp parses the integer at start, in units of precision, to nanoseconds.
func (t paddedText) parseTimestamp(start int, precision time.Duration) (timestamp int64, end int, err error) {
	negative := t.byteAt(start) == '-'
	if negative {
		start++
	}
	digitsStart := start
	for t.byteAt(digitsStart) == '0' {
		digitsStart++
	}
	magnitude, end := t.appendDigits(0, digitsStart)
	if precision == AutoPrecision {
		precision = time.Second
		for limit := uint64(5e9); magnitude >= limit && precision > time.Nanosecond; limit *= 1000 {
			precision /= 1000
		}
	}
	overflow, magnitude := bits.Mul64(magnitude, uint64(precision))
	switch {
	case end == start:
		return 0, end, errTimestampSyntax
	case end-digitsStart > maxDigits || overflow != 0 || magnitude > 1<<63 || (magnitude == 1<<63 && !negative):
		return 0, end, errTimestampRange
	case negative:
		return int64(-magnitude), end, nil
	}
	return int64(magnitude), end, nil
}
