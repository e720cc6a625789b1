// Package row defines the binary form of readings that the network, the
// write-ahead log and the memtable share. docs/formats/row.md has the layouts.
//
// Readers assume well-formed bytes. Bytes from outside the cluster must pass
// Validate first, and bytes from a peer or the log must pass CheckStructure.
package row

import (
	"bytes"
	"math"
	"math/bits"
	"strconv"
)

// SourceID identifies a source within its shard. IDs are dense from 0.
type SourceID uint32

// FieldIndex identifies a field within its source. Indexes are dense from 0.
type FieldIndex uint32

// Kind is the representation of a value. A Kind from 0 to MaxScale is a decimal:
// the float64 equal to float64(int64(Bits)) / 10^Kind, where the magnitude of
// int64(Bits) is at most MaxMantissa. A decimal is never negative zero.
type Kind uint8

// The kinds. Their numbers are part of the disk and wire formats.
const (
	MaxScale    Kind = 22
	KindFloat64 Kind = 23 // Bits holds the IEEE 754 binary64 bits.
	KindFloat32 Kind = 24 // A float64 that is exactly a non-NaN float32; Bits holds the binary32 bits.
	KindInt     Kind = 25 // Bits holds the two's complement.
	KindUint    Kind = 26
	KindBool    Kind = 27 // Bits is 0 or 1.
	KindString  Kind = 28 // Text holds the bytes.
)

// MaxMantissa is the greatest magnitude of a decimal's mantissa.
const MaxMantissa = 1<<53 - 1

// Type is the type of a value as clients see it.
type Type uint8

// The types.
const (
	TypeFloat Type = iota
	TypeInt
	TypeUint
	TypeBool
	TypeString
)

// Type returns the type that values of kind k have.
func (k Kind) Type() Type {
	if k <= KindFloat32 {
		return TypeFloat
	}
	return Type(k - KindFloat32)
}

// Value is one typed value. Text is set only for KindString, where Bits is ignored.
type Value struct {
	Kind Kind
	Bits uint64
	Text []byte
}

// PowersOfTen holds 10^scale, exactly, for every decimal scale.
var PowersOfTen = [MaxScale + 1]float64{
	1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11,
	1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22,
}

// Type returns the type of v.
func (v Value) Type() Type { return v.Kind.Type() }

// Float64 returns the numeric value of v: 0 or 1 for a boolean, NaN for a string.
func (v Value) Float64() float64 { return ToFloat64(v.Kind, v.Bits) }

// ToFloat64 is Value.Float64 for callers that hold kind and bits separately.
func ToFloat64(kind Kind, bits uint64) float64 {
	switch {
	case kind <= MaxScale:
		return float64(int64(bits)) / PowersOfTen[kind]
	case kind == KindFloat64:
		return math.Float64frombits(bits)
	case kind == KindFloat32:
		return float64(math.Float32frombits(uint32(bits)))
	case kind == KindInt:
		return float64(int64(bits))
	case kind == KindString:
		return math.NaN()
	}
	return float64(bits)
}

// Equal reports whether v and other have the same type and bits, whatever their kinds.
func (v Value) Equal(other Value) bool {
	switch {
	case v.Type() != other.Type():
		return false
	case v.Kind == KindString:
		return bytes.Equal(v.Text, other.Text)
	case v.Type() == TypeFloat:
		return math.Float64bits(v.Float64()) == math.Float64bits(other.Float64())
	}
	return v.Bits == other.Bits
}

// String formats v for diagnostics, with the type suffixes of line protocol.
func (v Value) String() string {
	switch v.Type() {
	case TypeInt:
		return strconv.FormatInt(int64(v.Bits), 10) + "i"
	case TypeUint:
		return strconv.FormatUint(v.Bits, 10) + "u"
	case TypeBool:
		return strconv.FormatBool(v.Bits != 0)
	case TypeString:
		return strconv.Quote(string(v.Text))
	default:
		return strconv.FormatFloat(v.Float64(), 'g', -1, 64)
	}
}

// IntValue returns the Value of an int64.
func IntValue(number int64) Value { return Value{Kind: KindInt, Bits: uint64(number)} }

// UintValue returns the Value of a uint64.
func UintValue(number uint64) Value { return Value{Kind: KindUint, Bits: number} }

// StringValue returns the Value of a string. It does not copy text.
func StringValue(text []byte) Value { return Value{Kind: KindString, Text: text} }

// BoolValue returns the Value of a boolean.
func BoolValue(truth bool) Value {
	if truth {
		return Value{Kind: KindBool, Bits: 1}
	}
	return Value{Kind: KindBool}
}

// FloatValue returns the Value of a float64 in a compact kind.
func FloatValue(number float64) Value {
	kind, bits := CompactFloat(number)
	return Value{Kind: kind, Bits: bits}
}

// MaxShortMantissa bounds the decimals that are preferred to KindFloat32.
const MaxShortMantissa = 1e9 - 1

// CompactFloat is FloatValue without the Value. It prefers a decimal of up to 9
// digits, then a float32, then a decimal of up to 14 or 15 digits, then a float64.
func CompactFloat(number float64) (Kind, uint64) {
	floatBits := math.Float64bits(number)
	if floatBits == 0 {
		return 0, 0
	}
	// 1233/4096 approximates log10(2); the scale keeps the mantissa below 2^50.
	exponent := int(floatBits>>52&0x7ff) - 1022
	scale := min((50-exponent)*1233>>12, int(MaxScale))
	var mantissa int64
	if scale >= 0 {
		mantissa = int64(math.RoundToEven(number * PowersOfTen[scale]))
		if mantissa != 0 && float64(mantissa)/PowersOfTen[scale] == number {
			mantissa, scale = trimZeros(mantissa, scale)
			if -MaxShortMantissa <= mantissa && mantissa <= MaxShortMantissa {
				return Kind(scale), uint64(mantissa)
			}
		} else {
			mantissa = 0
		}
	}
	if narrow := float32(number); float64(narrow) == number {
		return KindFloat32, uint64(math.Float32bits(narrow))
	}
	if mantissa != 0 {
		return Kind(scale), uint64(mantissa)
	}
	return KindFloat64, floatBits
}

// trimZeros removes up to 15 trailing zeros from mantissa while scale stays non-negative.
func trimZeros(mantissa int64, scale int) (int64, int) {
	sign := mantissa >> 63
	magnitude := uint64((mantissa ^ sign) - sign)
	magnitude, scale = removeZeros(magnitude, scale, 8, 0xc767074b22e90e21, math.MaxUint64/100_000_000)
	magnitude, scale = removeZeros(magnitude, scale, 4, 0xd288ce703afb7e91, math.MaxUint64/10_000)
	magnitude, scale = removeZeros(magnitude, scale, 2, 0x8f5c28f5c28f5c29, math.MaxUint64/100)
	magnitude, scale = removeZeros(magnitude, scale, 1, 0xcccccccccccccccd, math.MaxUint64/10)
	return (int64(magnitude) ^ sign) - sign, scale
}

// removeZeros divides magnitude by 10^count if that is exact and count is within scale. inverse is that of 5^count modulo 2^64,
// so the rotated product exceeds maxQuotient unless it is the exact quotient. It compiles to no branch, since digits are unpredictable.
func removeZeros(magnitude uint64, scale, count int, inverse, maxQuotient uint64) (uint64, int) {
	quotient, reducedScale := bits.RotateLeft64(magnitude*inverse, -count), scale-count
	if quotient|uint64(reducedScale>>63) <= maxQuotient {
		magnitude, scale = quotient, reducedScale
	}
	return magnitude, scale
}

// TimeRange is the closed interval [Min, Max] of nanosecond timestamps. It is empty if Min > Max.
type TimeRange struct{ Min, Max int64 }

// AllTime contains every timestamp.
var AllTime = TimeRange{Min: math.MinInt64, Max: math.MaxInt64}

// Contains reports whether timestamp is in r.
func (r TimeRange) Contains(timestamp int64) bool { return r.Min <= timestamp && timestamp <= r.Max }

// Overlaps reports whether r and other have a timestamp in common.
func (r TimeRange) Overlaps(other TimeRange) bool {
	return max(r.Min, other.Min) <= min(r.Max, other.Max)
}
