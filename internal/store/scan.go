package store

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// Scanner receives series, field by field and in ascending order, as the coarsest mix of summaries and
// readings that it accepts. So its buckets may have any edges.
type Scanner struct {
	// VisitReadings receives the readings at the indexes [start, end).
	VisitReadings func(field row.FieldIndex, timestamps []int64, values *codec.Column, start, end int) error
	// VisitSummaries returns the length of the prefix that it has consumed. The readings of the next summary
	// are then offered at a finer level. If it is nil, the scan sees nothing below the readings floor.
	VisitSummaries func(field row.FieldIndex, summaries []rollup.Summary) (int, error)
	// MaxWidth is the widest rollup level, in nanoseconds, that VisitSummaries can use.
	MaxWidth int64
	// Omitted lists the fields of the summaries that may be left zero.
	Omitted rollup.Fields
	// FindNext, unless nil, returns the least timestamp from the given one on that is of use. The scanner must
	// discard the data that it receives for the timestamps in between, which may have been overwritten.
	FindNext func(from int64) int64

	field row.FieldIndex
}

// Scan passes the selection's data within times to scanner. Where only rollups are retained, the edges of times
// must be multiples of 10 minutes and scanner must accept summaries of that width, or the error is an ErrSplitsRollup.
func (r *Reader) Scan(selection catalog.Selection, times row.TimeRange, scanner *Scanner) error {
	floors := r.snapshot.floors
	if scanner.VisitSummaries == nil {
		times.Min = max(times.Min, floors.Readings)
	}
	if archived := floors.clipArchived(times); archived.Min <= archived.Max && !isAligned(archived, segment.TenMinutes) {
		return floors.ReportSplitRollup()
	}
	r.isScanningRollups = scanner.MaxWidth > 0
	err := r.loadParts(selection, row.TimeRange{Min: max(times.Min, floors.Rollups), Max: times.Max}, 0)
	if r.isScanningRollups = false; err != nil {
		return err
	}
	for _, scanner.field = range selection.Fields {
		if err := r.sendField(scanner.field, times, scanner); err != nil {
			return err
		}
	}
	return nil
}

// sendField is mergeField with the archive and the retention floors.
func (r *Reader) sendField(field row.FieldIndex, times row.TimeRange, output sink) error {
	floors := r.snapshot.floors
	if archived := floors.clipArchived(times); archived.Min <= archived.Max {
		if err := r.sendArchived(field, archived, output); err != nil {
			return err
		}
	}
	return r.mergeField(field, row.TimeRange{Min: max(times.Min, floors.Readings), Max: times.Max}, output)
}

// ReportSplitRollup returns the error for a query whose buckets split the rollups below the readings floor.
func (f Floors) ReportSplitRollup() error {
	return fmt.Errorf("%w before %s: start, end and step must be multiples of 10 minutes there", ErrSplitsRollup, formatTimestamp(f.Readings))
}

func (s *Scanner) addReadings(timestamps []int64, values *codec.Column, start, end int) error {
	return s.VisitReadings(s.field, timestamps, values, start, end)
}

func (s *Scanner) selectRollups() (maxWidth int64, omitted rollup.Fields) {
	return s.MaxWidth, s.Omitted
}

func (s *Scanner) addSummaries(summaries []rollup.Summary) (int, error) {
	return s.VisitSummaries(s.field, summaries)
}

func (s *Scanner) findNext(from int64) int64 {
	if s.FindNext == nil {
		return from
	}
	return s.FindNext(from)
}
