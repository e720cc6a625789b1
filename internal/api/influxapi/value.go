package influxapi

import (
	"cmp"
	"math"
	"strings"

	"github.com/influxdata/influxql"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

type valueKind uint8

// The kinds. Those from kindFloat to kindUnsigned take part in arithmetic.
const (
	kindNull valueKind = iota
	kindFloat
	kindInteger
	kindUnsigned
	kindBoolean
	kindString
)

// valueBytes is the size of a value without its text.
const valueBytes = 32

// value is one cell of a row. The zero value is null.
type value struct {
	kind valueKind
	bits uint64
	text string
}

func makeFloat(number float64) value { return value{kind: kindFloat, bits: math.Float64bits(number)} }
func makeInteger(number int64) value { return value{kind: kindInteger, bits: uint64(number)} }
func makeString(text string) value   { return value{kind: kindString, text: text} }

func makeBoolean(isTrue bool) value {
	if isTrue {
		return value{kind: kindBoolean, bits: 1}
	}
	return value{kind: kindBoolean}
}

// convertNumber converts a stored value other than a string.
func convertNumber(kind row.Kind, bits uint64) value {
	if kind <= row.KindFloat32 {
		return makeFloat(row.ToFloat64(kind, bits))
	}
	return value{kind: kindInteger + valueKind(kind-row.KindInt), bits: bits}
}

func (v value) isNumber() bool { return v.kind >= kindFloat && v.kind <= kindUnsigned }
func (v value) isTrue() bool   { return v.kind == kindBoolean && v.bits != 0 }

// toFloat counts a boolean as 0 or 1, as rollups do.
func (v value) toFloat() float64 {
	switch v.kind {
	case kindFloat:
		return math.Float64frombits(v.bits)
	case kindInteger:
		return float64(int64(v.bits))
	}
	return float64(v.bits)
}

// castTo converts a number to another numeric kind. Any other change of kind gives null.
func (v value) castTo(kind valueKind) value {
	switch {
	case v.kind == kind:
		return v
	case !v.isNumber() || kind > kindUnsigned:
		return value{}
	case kind == kindFloat:
		return makeFloat(v.toFloat())
	case v.kind == kindFloat:
		return value{kind: kind, bits: uint64(int64(v.toFloat()))}
	}
	return value{kind: kind, bits: v.bits}
}

// compareValues orders numbers by magnitude, and before strings.
func compareValues(a, b value) int {
	switch {
	case a.kind == kindString || b.kind == kindString:
		return cmp.Or(cmp.Compare(a.kind, b.kind), strings.Compare(a.text, b.text))
	case a.kind == kindFloat || b.kind == kindFloat:
		return cmp.Compare(a.toFloat(), b.toFloat())
	}
	isANegative, isBNegative := a.kind == kindInteger && int64(a.bits) < 0, b.kind == kindInteger && int64(b.bits) < 0
	switch {
	case isANegative == isBNegative:
		return cmp.Compare(a.bits, b.bits)
	case isANegative:
		return -1
	}
	return 1
}

// applyComparison is false for null, and for operands of different types.
func applyComparison(operator influxql.Token, a, b value) bool {
	if !a.isNumber() || !b.isNumber() {
		return a.kind == b.kind && a.kind != kindNull && (operator == influxql.EQ && a == b || operator == influxql.NEQ && a != b)
	}
	if math.IsNaN(a.toFloat()) || math.IsNaN(b.toFloat()) {
		return operator == influxql.NEQ
	}
	switch order := compareValues(a, b); operator {
	case influxql.EQ:
		return order == 0
	case influxql.NEQ:
		return order != 0
	case influxql.LT:
		return order < 0
	case influxql.LTE:
		return order <= 0
	case influxql.GT:
		return order > 0
	default:
		return order >= 0
	}
}

// applyArithmetic follows InfluxDB: integers wrap around, their quotient is a float, and a division by zero gives 0.
func applyArithmetic(operator influxql.Token, a, b value) value {
	isBitwise := operator == influxql.BITWISE_AND || operator == influxql.BITWISE_OR || operator == influxql.BITWISE_XOR
	kind := max(a.kind, b.kind)
	switch {
	case isBitwise && kind == kindBoolean && !a.isNumber() && !b.isNumber():
	case !a.isNumber() || !b.isNumber():
		return value{}
	case a.kind == kindFloat || b.kind == kindFloat || operator == influxql.DIV && kind == kindInteger:
		return applyFloatArithmetic(operator, a.toFloat(), b.toFloat())
	}
	result := value{kind: kind}
	switch {
	case operator == influxql.ADD:
		result.bits = a.bits + b.bits
	case operator == influxql.SUB:
		result.bits = a.bits - b.bits
	case operator == influxql.MUL:
		result.bits = a.bits * b.bits
	case operator == influxql.BITWISE_AND:
		result.bits = a.bits & b.bits
	case operator == influxql.BITWISE_OR:
		result.bits = a.bits | b.bits
	case operator == influxql.BITWISE_XOR:
		result.bits = a.bits ^ b.bits
	case b.bits == 0:
	case operator == influxql.DIV:
		result.bits = a.bits / b.bits
	case kind == kindUnsigned:
		result.bits = a.bits % b.bits
	default:
		result.bits = uint64(int64(a.bits) % int64(b.bits))
	}
	return result
}

func applyFloatArithmetic(operator influxql.Token, a, b float64) value {
	switch operator {
	case influxql.ADD:
		return makeFloat(a + b)
	case influxql.SUB:
		return makeFloat(a - b)
	case influxql.MUL:
		return makeFloat(a * b)
	case influxql.MOD:
		return makeFloat(math.Mod(a, b))
	case influxql.DIV:
		if b == 0 {
			return makeFloat(0)
		}
		return makeFloat(a / b)
	}
	return value{}
}
