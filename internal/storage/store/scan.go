package store

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// Scanner receives series, field by field and in ascending order, as the coarsest mix of rollup records and
// readings that it accepts. So its buckets may have any edges.
type Scanner struct {
	// VisitReadings receives the readings at the indexes [start, end).
	VisitReadings func(field row.FieldIndex, timestamps []int64, values *codec.Column, start, end int) error
	// VisitRecords returns the length of the prefix that it has consumed. The others are offered again, and the
	// first of a call that consumes none is offered at a finer level. If it is nil, the scan sees nothing below
	// the readings floor.
	VisitRecords func(field row.FieldIndex, records []rollup.Record) (int, error)
	// MaxWidth is the widest rollup level, in nanoseconds, that VisitRecords can use.
	MaxWidth int64
	// Omitted lists the fields of the records that may be left zero. Without rollup.FieldIntegrals in it, VisitRecords also receives terminators.
	Omitted rollup.Fields
	// FindNext, unless nil, returns the least timestamp from the given one on that is of use. The scanner must
	// discard the data that it receives for the timestamps in between, which may have been overwritten.
	FindNext func(from int64) int64

	field row.FieldIndex
}

// Scan passes the selection's data within times to scanner. Where only rollups are retained, the edges of times
// must be multiples of 10 minutes and scanner must accept records of that width, or the error is an ErrSplitsRollup.
func (r *Reader) Scan(selection catalog.Selection, times row.TimeRange, scanner *Scanner) error {
	if r.snapshot.version.LacksTombstones {
		return manifest.ErrLacksTombstones
	}
	floors := r.snapshot.floors
	if scanner.VisitRecords == nil {
		times.Min = max(times.Min, floors.Readings)
	}
	if err := floors.CheckAggregate(times); err != nil {
		return err
	}
	times.Min = max(times.Min, floors.Rollups)
	usesRollups, err := r.beginScan(selection, times, scanner)
	for i := 0; i < len(selection.Fields) && err == nil; i++ {
		scanner.field = selection.Fields[i]
		if usesRollups {
			err = r.sendThroughRollups(times, scanner)
		} else {
			err = r.sendBase(times, scanner)
		}
	}
	return err
}

// beginScan loads the layers that the derived rollups do not reflect, and reports whether those rollups are of use.
func (r *Reader) beginScan(selection catalog.Selection, times row.TimeRange, scanner *Scanner) (usesRollups bool, err error) {
	current := r.snapshot.version
	usesRollups = scanner.VisitRecords != nil && scanner.MaxWidth >= segment.TenMinutes && times.Min <= times.Max &&
		uint64(times.Max-times.Min) >= uint64(segment.TenMinutes-1) && times.Min <= current.NewestRollupTimestamp
	if !usesRollups {
		return false, r.loadFragments(selection, segment.Intersect(times, segment.From(current.FinalFloor)), 0)
	}
	// Writes outside times do not matter, because only records within it are offered.
	if err := r.loadFragments(selection, segment.Intersect(times, segment.From(current.FinalFloor)), current.Rollups.Index+1); err != nil {
		return false, err
	}
	r.lazyRankCount = current.FindRankAfter(current.Rollups.Index)
	return true, r.findStaleBuckets(times)
}

// sendThroughRollups sends the scanner's field within times, from the derived rollups on the days where they are valid.
func (r *Reader) sendThroughRollups(times row.TimeRange, scanner *Scanner) error {
	for _, invalid := range r.snapshot.version.Rollups.ListUnusableDays(scanner.needsIntegrals()).SkipTo(times.Min) {
		if valid := segment.Intersect(times, segment.Before(invalid.Min)); valid.Min <= valid.Max {
			if err := r.walkLevel(segment.LevelDay, 0, valid, scanner); err != nil {
				return err
			}
		}
		if err := r.sendBase(segment.Intersect(times, invalid), scanner); err != nil {
			return err
		}
		times = segment.Intersect(times, segment.After(invalid.Max))
	}
	if times.Min > times.Max {
		return nil
	}
	return r.walkLevel(segment.LevelDay, 0, times, scanner)
}

// sendBase sends the scanner's field within times without the derived rollups.
func (r *Reader) sendBase(times row.TimeRange, scanner *Scanner) error {
	readingsFloor := r.snapshot.floors.Readings
	finalFloor := r.snapshot.version.FinalFloor
	if times.Min < readingsFloor {
		if err := r.sendFinal(segment.Intersect(times, segment.Before(finalFloor)), scanner); err != nil {
			return err
		}
		hidden := segment.Intersect(times, row.TimeRange{Min: finalFloor, Max: readingsFloor - 1})
		if err := r.sendHidden(hidden, scanner); err != nil {
			return err
		}
		times.Min = readingsFloor
	}
	return r.mergeField(scanner.field, times, scanner)
}

// CheckAggregate returns an ErrSplitsRollup if an edge of times lies within a bucket of which only the rollup is retained.
func (f Floors) CheckAggregate(times row.TimeRange) error {
	if !segment.IsAligned(f.clipArchived(times), segment.TenMinutes) {
		return f.ReportSplitRollup()
	}
	return nil
}

// ReportSplitRollup returns the error for a query whose buckets split the rollups below the readings floor.
func (f Floors) ReportSplitRollup() error {
	return fmt.Errorf("%w before %s: start, end and step must be multiples of 10 minutes there", ErrSplitsRollup, segment.FormatTimestamp(f.Readings))
}

func (s *Scanner) needsIntegrals() bool { return s.Omitted&rollup.FieldIntegrals == 0 }

// usesRecord reports whether record stands for readings or staleness markers that VisitRecords must receive.
func (s *Scanner) usesRecord(record *rollup.Record) bool {
	return record.Count > 0 || record.IsTerminator && s.needsIntegrals()
}

func (s *Scanner) addReadings(timestamps []int64, values *codec.Column, start, end int) error {
	return s.VisitReadings(s.field, timestamps, values, start, end)
}

func (s *Scanner) findNext(from int64) int64 {
	if s.FindNext == nil {
		return from
	}
	return s.FindNext(from)
}
