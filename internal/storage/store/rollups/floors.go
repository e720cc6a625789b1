package rollups

import (
	"errors"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// ErrSplitsRollup refuses a query or a deletion that needs readings of which only rollups are retained.
var ErrSplitsRollup = errors.New("only rollups are retained")

// Floors are the least timestamps that retention keeps, or math.MinInt64. Rollups does not exceed Readings.
type Floors segment.Floors

// ClipArchived returns the part of times in which only rollups are retained.
func (f Floors) ClipArchived(times row.TimeRange) row.TimeRange {
	if f.Readings == math.MinInt64 {
		return segment.NoTime
	}
	return row.TimeRange{Min: max(times.Min, f.Rollups), Max: min(times.Max, f.Readings-1)}
}

// CheckDeletion returns an ErrSplitsRollup if times covers part of a day of which only rollups are retained.
func (f Floors) CheckDeletion(times row.TimeRange) error {
	if !segment.IsAligned(f.ClipArchived(times), segment.Day) {
		return fmt.Errorf("%w before %s: a deletion there must start and end at midnight UTC",
			ErrSplitsRollup, segment.FormatTimestamp(f.Readings))
	}
	return nil
}

// CheckAggregate returns an ErrSplitsRollup if an edge of times lies within a bucket of which only the rollup is retained.
func (f Floors) CheckAggregate(times row.TimeRange) error {
	if !segment.IsAligned(f.ClipArchived(times), segment.TenMinutes) {
		return f.ReportSplitRollup()
	}
	return nil
}

// ReportSplitRollup returns the error for a query whose buckets split the rollups below the readings floor.
func (f Floors) ReportSplitRollup() error {
	return fmt.Errorf("%w before %s: start, end and step must be multiples of 10 minutes there", ErrSplitsRollup, segment.FormatTimestamp(f.Readings))
}
