package aggregate

import (
	"math"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// minIntegerEnd is in 1973. A smaller integer is taken for a measurement, even if a wrong clock has put its timestamp before it.
	minIntegerEnd = 1e17
	// maxZoneOffset bounds the error of reading a time without an offset as UTC.
	maxZoneOffset = int64(24 * time.Hour)
)

// Reach is how far the results of queries can be from a reading on which they depend, in nanoseconds.
type Reach struct{ backward, forward int64 }

// NewReach returns the Reach of all queries with the given MaxGap and without an EndField. It mirrors the range that the widest
// of them reads for the instant 0: an interpolation with a condition.
func NewReach(maxGap time.Duration) Reach {
	widest := Plan{aggregation: Aggregation{MaxGap: maxGap, Linear: true}}
	read := NewJoiner(&widest.aggregation, nil).AddLookback(widest.addMargins(row.TimeRange{}))
	return Reach{backward: read.Max, forward: -max(read.Min, -math.MaxInt64)}
}

// WidenTimes returns the times whose results depend on the readings within times.
func (r Reach) WidenTimes(times row.TimeRange) row.TimeRange {
	if times.Min > times.Max {
		return times
	}
	return row.TimeRange{Min: AddClamped(times.Min, -r.backward), Max: AddClamped(times.Max, r.forward)}
}

// IsEventEnd reports whether a reading looks like one of an Analysis.EndField, in any zone.
func IsEventEnd(timestamp int64, value row.Value) bool {
	if value.Kind == row.KindString {
		end, isValid := parseEndTime(string(value.Text), math.MinInt64, time.UTC)
		return isValid && end >= AddClamped(timestamp, -maxZoneOffset)
	}
	return value.Kind == row.KindInt && int64(value.Bits) >= max(timestamp, minIntegerEnd)
}
