package generator

import (
	"math"
	"strconv"
)

// Kind is the representation of a Value.
type Kind uint8

// The kinds of values. KindDecimal and KindFloat are both float64 readings.
const (
	KindDecimal Kind = iota // Bits is an int64 mantissa, to be divided by 10^Scale.
	KindFloat               // Bits holds the IEEE 754 bits of a float64.
	KindInteger             // Bits is an int64.
	KindBoolean             // Bits is 0 or 1.
	KindString              // Value.Text returns the string.
)

// Value is the value of one reading.
type Value struct {
	Bits  uint64
	Kind  Kind
	Scale uint8
}

var powersOfTen = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12}

// qualityTexts are the OPC UA status strings that KindString values index.
var qualityTexts = [...]string{"OK (0x0)", "The value is uncertain, last usable value (0x40900000)"}

// Float64 returns the numeric value: 0 or 1 for a boolean, NaN for a string.
func (v Value) Float64() float64 {
	switch v.Kind {
	case KindDecimal:
		return float64(int64(v.Bits)) / powersOfTen[v.Scale]
	case KindFloat:
		return math.Float64frombits(v.Bits)
	case KindString:
		return math.NaN()
	default:
		return float64(int64(v.Bits))
	}
}

// Text returns the string of a KindString value.
func (v Value) Text() string { return qualityTexts[v.Bits] }

// AppendLineProtocol appends the value as a line protocol field value.
func (v Value) AppendLineProtocol(dst []byte) []byte {
	switch v.Kind {
	case KindDecimal:
		return appendDecimal(dst, int64(v.Bits), int(v.Scale))
	case KindFloat:
		return strconv.AppendFloat(dst, math.Float64frombits(v.Bits), 'f', -1, 64)
	case KindInteger:
		return append(appendDecimal(dst, int64(v.Bits), 0), 'i')
	case KindBoolean:
		return strconv.AppendBool(dst, v.Bits != 0)
	default:
		return append(append(append(dst, '"'), v.Text()...), '"')
	}
}

// appendDecimal appends mantissa/10^scale without trailing fractional zeros.
func appendDecimal(dst []byte, mantissa int64, scale int) []byte {
	magnitude := uint64(mantissa)
	if mantissa < 0 {
		dst = append(dst, '-')
		magnitude = -magnitude
	}
	for scale > 0 && magnitude%10 == 0 {
		magnitude /= 10
		scale--
	}
	var digits [32]byte
	index := len(digits)
	if scale > 0 {
		for range scale {
			index--
			digits[index], magnitude = '0'+byte(magnitude%10), magnitude/10
		}
		index--
		digits[index] = '.'
	}
	for {
		index--
		digits[index], magnitude = '0'+byte(magnitude%10), magnitude/10
		if magnitude == 0 {
			return append(dst, digits[index:]...)
		}
	}
}
