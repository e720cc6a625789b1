// Package rollups keeps and reads the rollups of one store: records that stand for a series' readings in a day, an hour
// or 10 minutes. docs/storage.md explains how they stay exact. Package rollup has the record itself and its encoding.
//
// A Reader answers a scan with the coarsest records that are exact, and reads the rest through package layers.
// A Planner chooses the next Task for a version of the files, and runs it. The lists of rollup files are in package manifest.
package rollups

import (
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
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
	// NeedsStrings means that VisitReadings must receive every retained string, so records are offered only for days without one.
	NeedsStrings bool
	// FindNext, unless nil, returns the least timestamp from the given one on that is of use. The scanner must
	// discard the data that it receives for the timestamps in between, which may have been overwritten.
	FindNext func(from int64) int64

	field row.FieldIndex
}

// Reader reads series as rollup records, and as readings where no record suits. It is used by one goroutine.
type Reader struct {
	layers   *layers.Reader
	version  *manifest.Version
	versions *manifest.VersionSet
	floors   Floors

	cursors fileCursors
	walkers [segment.LevelCount]levelWalker
	stale   [segment.LevelCount]segment.TimeSet // The whole buckets whose derived records are outdated.

	// Scratch memory of sendWithStrings.
	dayRecords  []rollup.Record
	numericDays segment.TimeSet

	hidden         hiddenSink
	expiredRecords []rollup.Record
	archiveReader  *layers.Reader         // Nil until first used.
	archiveDecoder *rollup.ArchiveDecoder // Nil until first used.
}

// Attach makes a new or detached reader read the layers of base, whose version belongs to versions. It hides what floors hide.
func (r *Reader) Attach(base *layers.Reader, floors Floors, versions *manifest.VersionSet) {
	r.layers, r.version, r.versions, r.floors = base, base.State().Version, versions, floors
}

// Detach drops all references to files and scanners, and keeps the buffers. It precedes the Detach of the layers.
func (r *Reader) Detach() {
	r.version, r.versions = nil, nil
	r.cursors.detach()
	if !r.layers.HasReadLayers() {
		return
	}
	if r.archiveReader != nil {
		r.archiveReader.Detach()
	}
	r.hidden.scanner = nil
	for level := range r.walkers {
		r.walkers[level].scanner = nil
	}
}

// Scan passes the selection's data within times to scanner. Where only rollups are retained, the edges of times
// must be multiples of 10 minutes and scanner must accept records of that width, or the error is an ErrSplitsRollup.
func (r *Reader) Scan(selection catalog.Selection, times row.TimeRange, scanner *Scanner) error {
	if r.version.LacksTombstones {
		return manifest.ErrLacksTombstones
	}
	floors := r.floors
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
		switch {
		case !usesRollups:
			err = r.sendBase(times, scanner)
		case scanner.NeedsStrings:
			err = r.sendWithStrings(times, scanner)
		default:
			err = r.sendThroughRollups(times, scanner)
		}
	}
	return err
}

// ScanReadings is Scan without the rollup files, for a range between the floors in which the segments retain the readings.
// Below readingsFloor, scanner receives only 10-minute records of them.
func (r *Reader) ScanReadings(selection catalog.Selection, times row.TimeRange, readingsFloor int64, scanner *Scanner) error {
	if r.version.LacksTombstones {
		return manifest.ErrLacksTombstones
	}
	if scanner.VisitRecords == nil {
		times.Min = max(times.Min, readingsFloor)
	}
	if times.Min > times.Max {
		return nil
	}
	r.hidden.reader, r.hidden.scanner = r, scanner
	err := r.layers.LoadFragments(selection, times, 0)
	for i := 0; i < len(selection.Fields) && err == nil; i++ {
		scanner.field = selection.Fields[i]
		if times.Min < readingsFloor {
			err = r.hidden.send(segment.Intersect(times, segment.Before(readingsFloor)))
		}
		if err == nil {
			err = r.layers.MergeField(scanner.field, segment.Intersect(times, segment.From(readingsFloor)), (*scannerSink)(scanner))
		}
	}
	return err
}

// beginScan loads the layers that the derived rollups do not reflect, and reports whether those rollups are of use.
func (r *Reader) beginScan(selection catalog.Selection, times row.TimeRange, scanner *Scanner) (usesRollups bool, err error) {
	current := r.version
	usesRollups = scanner.VisitRecords != nil && scanner.MaxWidth >= segment.TenMinutes && times.Min <= times.Max &&
		uint64(times.Max-times.Min) >= uint64(segment.TenMinutes-1) && times.Min <= current.NewestRollupTimestamp
	if !usesRollups {
		return false, r.layers.LoadFragments(selection, segment.Intersect(times, segment.From(current.FinalFloor)), 0)
	}
	// Writes outside times do not matter, because only records within it are offered.
	if err := r.layers.LoadFragments(selection, segment.Intersect(times, segment.From(current.FinalFloor)), current.Rollups.Index+1); err != nil {
		return false, err
	}
	r.layers.DeferSegments(current.FindRankAfter(current.Rollups.Index))
	return true, r.findStaleBuckets(times)
}

// sendThroughRollups sends the scanner's field within times, from the derived rollups on the days where they are valid.
func (r *Reader) sendThroughRollups(times row.TimeRange, scanner *Scanner) error {
	for _, invalid := range r.version.ListUnusableDays(scanner.needsIntegrals()).SkipTo(times.Min) {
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
	readingsFloor := r.floors.Readings
	finalFloor := r.version.FinalFloor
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
	return r.layers.MergeField(scanner.field, times, (*scannerSink)(scanner))
}

func (s *Scanner) needsIntegrals() bool { return s.Omitted&rollup.FieldIntegrals == 0 }

// usesRecord reports whether record stands for readings or staleness markers that VisitRecords must receive.
func (s *Scanner) usesRecord(record *rollup.Record) bool {
	return record.Count > 0 || record.IsTerminator && s.needsIntegrals()
}

// scannerSink passes the readings of a merge of layers to a Scanner.
type scannerSink Scanner

func (s *scannerSink) AddReadings(timestamps []int64, values *codec.Column, start, end int) error {
	return s.VisitReadings(s.field, timestamps, values, start, end)
}

func (s *scannerSink) FindNextTimestamp(from int64) int64 {
	if findNext := (*Scanner)(s).FindNext; findNext != nil {
		return findNext(from)
	}
	return from
}

// findStaleBuckets sets r.stale to a superset of the buckets within times that the loaded fragments touch. These are
// the fragments of the layers that the derived rollups do not reflect.
func (r *Reader) findStaleBuckets(times row.TimeRange) error {
	current := r.version
	days := segment.Widen(times, segment.Day)
	stale := r.stale[segment.LevelTenMinutes][:0].AddWidened(current.PendingArchiveTimes, segment.Day)
	stale, err := r.layers.AddTouchedBuckets(stale, days)
	if err != nil {
		return err
	}
	// Below finalFloor, the derived rollups are either complete or invalid.
	stale = stale.Clip(segment.Intersect(days, segment.From(current.FinalFloor)))
	r.stale[segment.LevelTenMinutes] = stale
	for level := range segment.LevelTenMinutes {
		r.stale[level] = r.stale[level][:0].AddWidened(stale, level.Width())
	}
	return nil
}

// clearStaleBuckets makes a walk trust all derived rollups.
func (r *Reader) clearStaleBuckets() {
	for level := range r.stale {
		r.stale[level] = r.stale[level][:0]
	}
}
