package rollup

import (
	"cmp"
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// stalenessMarkerBits is the NaN with which Prometheus marks the end of a series.
const stalenessMarkerBits = 0x7ff0000000000002

// Number is a row.Value that is not a string. It keeps the exact value and type.
type Number struct {
	Kind row.Kind
	Bits uint64
}

// Value returns n as a row.Value.
func (n Number) Value() row.Value { return row.Value{Kind: n.Kind, Bits: n.Bits} }

// Float64 returns the nearest float64; a boolean is 0 or 1.
func (n Number) Float64() float64 { return row.ToFloat64(n.Kind, n.Bits) }

// IsNumeric reports whether aggregates include the value: it is neither a
// string nor a Prometheus staleness marker.
func IsNumeric(kind row.Kind, bits uint64) bool {
	return kind != row.KindString && !IsStalenessMarker(kind, bits)
}

// IsStalenessMarker reports whether the value is the NaN with which Prometheus ends the previous value of a series.
func IsStalenessMarker(kind row.Kind, bits uint64) bool {
	return bits == stalenessMarkerBits && kind == row.KindFloat64
}

// compareNumbers is a total order, so that aggregates do not depend on the
// order of their inputs: NaNs first, then by exact numeric value, then by type.
// Negative zero precedes positive zero.
func compareNumbers(a, b Number) int {
	aFloat := a.Float64()
	bFloat := b.Float64()
	if order := cmp.Compare(aFloat, bFloat); order != 0 {
		return order
	}
	return cmp.Or(
		cmp.Compare(a.ComputeRoundingError(aFloat), b.ComputeRoundingError(bFloat)),
		cmp.Compare(a.Value().Type(), b.Value().Type()),
		cmp.Compare(int64(math.Float64bits(aFloat)), int64(math.Float64bits(bFloat))),
	)
}

// ComputeRoundingError returns n minus rounded, where rounded is n.Float64().
func (n Number) ComputeRoundingError(rounded float64) int64 {
	switch {
	case n.Kind != row.KindInt && n.Kind != row.KindUint:
		return 0
	case rounded < 0:
		return int64(n.Bits) - int64(rounded)
	case rounded == 1<<64:
		return int64(n.Bits)
	default:
		return int64(n.Bits - uint64(rounded))
	}
}

// selectExtremum returns the lesser of a and b if direction is -1, and the
// greater if it is 1. It returns a NaN only if both are NaN.
func selectExtremum(a, b Number, direction int) Number {
	if a == b {
		return a
	}
	aFloat := a.Float64()
	bFloat := b.Float64()
	if aFloat < bFloat || aFloat > bFloat {
		if aFloat < bFloat == (direction < 0) {
			return a
		}
		return b
	}
	if aIsNaN := math.IsNaN(aFloat); aIsNaN != math.IsNaN(bFloat) {
		if aIsNaN {
			return b
		}
		return a
	}
	if compareNumbers(b, a) == direction {
		return b
	}
	return a
}
