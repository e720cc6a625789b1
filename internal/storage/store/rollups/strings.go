package rollups

import (
	"errors"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// Records leave strings out. So the records of a day say whether it is known to have none, for the scanners that need strings.

// markStringDays sets IsNumericDay in the records of days in u.output. Below the finest depth, it adds a marker for each day
// of only strings: an update takes a day without a record for a new one, and may then read only a part of it.
func (u *updater) markStringDays(depth uint8) {
	if depth == finestDepth { // appendMarkers has given each day a record.
		for i := range u.output {
			u.output[i].IsNumericDay = !u.stringDays.Overlaps(u.output[i].Times())
		}
		return
	}
	u.old = u.old[:0]
	for _, days := range u.stringDays {
		_ = splitIntoSpans(days, segment.Day, 1, func(day row.TimeRange) error { // It returns only the errors of this function.
			u.old = append(u.old, rollup.MakeMarker(day.Min, depth))
			return nil
		})
	}
	markerCount := len(u.old)
	u.old, u.output = u.output, overlayRecords(append(u.old, u.output...), markerCount, segment.Day, &u.scratch)
}

// ListDaysWithoutNumbers returns the days within times for which the derived rollups show that series has had only strings, or that
// its readings were deleted. Those records outlast the readings, but a replica that computed its rollups after their expiry has none.
func (r *Reader) ListDaysWithoutNumbers(series catalog.Selection, times row.TimeRange) (days segment.TimeSet, err error) {
	r.layers.BeginSource(series)
	r.dayRecords, err = r.loadRecords(r.dayRecords, r.version.Rollups.Derived[segment.LevelDay], series.Fields[0], times, rollup.AllFields)
	for i := range r.dayRecords {
		if record := &r.dayRecords[i]; record.Count == 0 && !record.IsNumericDay && !record.IsTerminator {
			days = days.Add(segment.LocateBucket(record.FirstTimestamp, segment.Day))
		}
	}
	for _, outdated := range r.version.ListUnusableDays(true) { // Release 0.5.0 writes the same record for a day without readings.
		days = days.Remove(outdated)
	}
	return days, err
}

// sendWithStrings is sendThroughRollups on the days that are known to have no string, and sendBase on all others.
// A string that the rollups do not reflect yet makes its buckets stale, so the walk finds it.
func (r *Reader) sendWithStrings(times row.TimeRange, scanner *Scanner) (err error) {
	r.dayRecords, err = r.loadRecords(r.dayRecords, r.version.Rollups.Derived[segment.LevelDay], scanner.field, segment.Widen(times, segment.Day), rollup.AllFields)
	if errors.Is(err, segment.ErrCorruption) {
		r.versions.HasDamagedRollups.Store(true)
	} else if err != nil {
		return err
	}
	r.numericDays = r.numericDays[:0]
	for i := range r.dayRecords {
		if record := &r.dayRecords[i]; record.IsNumericDay {
			r.numericDays = r.numericDays.Add(segment.LocateBucket(record.FirstTimestamp, segment.Day))
		}
	}
	for _, outdated := range r.version.ListUnusableDays(true) { // Release 0.5.0 writes no marker for a day of only strings.
		r.numericDays = r.numericDays.Remove(outdated)
	}
	for _, numeric := range r.numericDays {
		if other := segment.Intersect(times, segment.Before(numeric.Min)); other.Min <= other.Max {
			if err := r.sendBase(other, scanner); err != nil {
				return err
			}
		}
		if err := r.sendThroughRollups(segment.Intersect(times, numeric), scanner); err != nil {
			return err
		}
		times = segment.Intersect(times, segment.After(numeric.Max))
	}
	if times.Min > times.Max {
		return nil
	}
	return r.sendBase(times, scanner)
}
