package rollup

import (
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Fields is a set of the parts of a Record other than its count and its timestamps.
type Fields uint8

// The parts that are decoded separately.
const (
	FieldSum        Fields = 1 << iota
	FieldM2                // With FieldReadings, which Summary.Merge reads too.
	FieldReadings          // Min, Max, First and Last.
	FieldIntegrals         // LongestGap, the integrals, the uncovered times and IsTerminator.
	FieldDirections        // SineSum and CosineSum.
	AllFields       = FieldSum | FieldM2 | FieldReadings | FieldIntegrals | FieldDirections
)

// MaxDepth is the Depth of a day that has records of 10 minutes.
const MaxDepth = 2

// Record stands for all numeric readings of one series from FirstTimestamp to LastTimestamp, within one bucket.
//
// A record with a Count of 0 is a marker. It replaces the older records of its bucket, and has no readings
// unless IsStale or IsTerminator is set.
type Record struct {
	Summary
	// LongestGap is the longest interval from a reading to the next reading or staleness marker, in nanoseconds.
	LongestGap int64
	// The integrals from the first reading to the last, in value-seconds: with each value held until the next
	// reading, and with linear interpolation.
	HeldIntegral, LinearIntegral float64
	// The nanoseconds that each integral omits: those from a staleness marker to the next reading, and the whole
	// of each interval that contains a staleness marker.
	HeldUncovered, LinearUncovered int64
	// SineSum and CosineSum treat the readings as angles in degrees.
	SineSum, CosineSum float64

	HasIntegrals, HasDirections bool
	// IsIntegralScaled means that the integrals are those of the readings times OverflowScale, because they would overflow.
	IsIntegralScaled bool
	// IsStale marks a record that a deletion has cut. Only its timestamps are valid.
	IsStale bool
	// IsTerminator marks a record that stands for the staleness markers from FirstTimestamp to LastTimestamp, which
	// end the value of the reading before them. Markers between the readings of one record have no terminator.
	IsTerminator bool
	// Depth, in a record of a day, is the finest level that is stored for that day.
	Depth uint8
	// IsNumericDay, in a record of a day whose Depth is MaxDepth, means that the series has no string on that day.
	// Records leave strings out, so only then do they stand for all of its readings.
	IsNumericDay bool
}

// MakeMarker returns the record of a bucket without numeric readings.
func MakeMarker(timestamp int64, depth uint8) Record {
	return Record{Summary: Summary{FirstTimestamp: timestamp, LastTimestamp: timestamp}, Depth: depth}
}

// MakeTerminator returns the record of one staleness marker.
func MakeTerminator(timestamp int64) Record {
	return Record{Summary: Summary{FirstTimestamp: timestamp, LastTimestamp: timestamp}, IsTerminator: true}
}

// Times returns the range from the first reading to the last.
func (r *Record) Times() row.TimeRange {
	return row.TimeRange{Min: r.FirstTimestamp, Max: r.LastTimestamp}
}

// ComputeDirection returns the sine and the cosine of an angle.
func ComputeDirection(degrees float64) (sine, cosine float64) {
	// Reducing to [-180, 180] first makes the sines of 359 and 1 cancel exactly.
	return math.Sincos((degrees - 360*math.Round(degrees/360)) * (math.Pi / 180))
}

// extend adds the readings of next, which follow those of r. The last value of r lasts until the timestamp end, which
// is that of a staleness marker if it precedes next.
func (r *Record) extend(next *Record, end int64) {
	held, linear := r.joinIntegrals(next, end, 1)
	if r.IsIntegralScaled || next.IsIntegralScaled || !IsFinite(held+linear) && (r.hasExtremeReadings() || next.hasExtremeReadings()) {
		held, linear = r.joinIntegrals(next, end, OverflowScale)
		r.IsIntegralScaled = true
	}
	r.HeldIntegral, r.LinearIntegral = held, linear
	r.LongestGap = max(r.LongestGap, end-r.LastTimestamp, next.LongestGap)
	r.HeldUncovered += next.FirstTimestamp - end + next.HeldUncovered
	r.LinearUncovered += next.LinearUncovered
	if end < next.FirstTimestamp {
		r.LinearUncovered += next.FirstTimestamp - r.LastTimestamp
	}
	r.SineSum += next.SineSum
	r.CosineSum += next.CosineSum
	r.Merge(&next.Summary)
	r.HasIntegrals = r.HasIntegrals && next.HasIntegrals
	r.HasDirections = r.HasDirections && next.HasDirections
}

// joinIntegrals returns the integrals over r, next and the gap between them, for the readings times scale.
func (r *Record) joinIntegrals(next *Record, end int64, scale float64) (held, linear float64) {
	seconds := float64(end-r.LastTimestamp) / 1e9
	before := r.Last.Float64() * scale
	after := next.First.Float64() * scale
	held, linear = r.scaleIntegrals(scale)
	nextHeld, nextLinear := next.scaleIntegrals(scale)
	if end == next.FirstTimestamp {
		nextLinear += (before + after) / 2 * seconds
	}
	return held + (before*seconds + nextHeld), linear + nextLinear
}

// scaleIntegrals leaves scaled integrals as they are.
func (r *Record) scaleIntegrals(scale float64) (held, linear float64) {
	if r.IsIntegralScaled {
		scale = 1
	}
	return r.HeldIntegral * scale, r.LinearIntegral * scale
}

// maxIntegrableMagnitude bounds the readings whose integral over a day, in value-nanoseconds, cannot overflow.
const maxIntegrableMagnitude = 1e290

// hasExtremeReadings reports whether an integral may be infinite although no reading is.
func (r *Record) hasExtremeReadings() bool {
	magnitude := max(-r.Min.Float64(), r.Max.Float64())
	return magnitude > maxIntegrableMagnitude && IsFinite(magnitude)
}

// LocateBucket returns the epoch-aligned bucket of the given width that contains timestamp.
func LocateBucket(timestamp, width int64) row.TimeRange {
	remainder := timestamp % width
	if remainder < 0 {
		remainder += width
	}
	bucket := row.TimeRange{Min: timestamp - remainder, Max: timestamp + (width - 1 - remainder)}
	if bucket.Min > timestamp {
		bucket.Min = math.MinInt64
	}
	if bucket.Max < timestamp {
		bucket.Max = math.MaxInt64
	}
	return bucket
}
