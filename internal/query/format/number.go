package format

import (
	"math"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// maxExactMantissa bounds the decimals of at most 15 digits, each of which is the shortest form of its float64.
const maxExactMantissa = 1e15

// appendNumber appends a value that is not a string, without a type suffix: an
// integer in full, a float in its shortest round-trip form, or NaN, +Inf or -Inf.
func appendNumber(dst []byte, value row.Value) []byte {
	mantissa := int64(value.Bits)
	switch {
	case value.Kind <= 6 && -maxExactMantissa < mantissa && mantissa < maxExactMantissa:
		return appendDecimal(dst, mantissa, int(value.Kind))
	case value.Kind == row.KindInt:
		return strconv.AppendInt(dst, mantissa, 10)
	case value.Kind == row.KindUint:
		return strconv.AppendUint(dst, value.Bits, 10)
	case value.Kind == row.KindBool:
		return strconv.AppendBool(dst, value.Bits != 0)
	}
	number := value.Float64()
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

func isNonFinite(value row.Value) bool {
	if value.Kind != row.KindFloat64 && value.Kind != row.KindFloat32 {
		return false
	}
	number := value.Float64()
	return math.IsNaN(number) || math.IsInf(number, 0)
}
