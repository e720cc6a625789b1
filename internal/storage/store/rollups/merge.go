package rollups

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// mergeRollups replaces neighbors of one derived level with their net effect, without deleted and expired records.
func (j *job) mergeRollups(inputs []*manifest.Rollup) error {
	level := inputs[0].Info.Level
	tileBytes := j.planner.RollupTileBytes
	if level == segment.LevelTenMinutes { // Long queries read only their edges from it.
		tileBytes = 0
	}
	if err := j.beginOutput(level, segment.NoTime, tileBytes); err != nil {
		return err
	}
	retained := segment.From(j.version.FindRollupFloor(level))
	var spans segment.TimeSet
	var records []rollup.Record
	copySeries := func(field row.FieldIndex) (err error) {
		spans, err = j.reader.addChunkTimes(spans[:0], inputs, field, retained)
		for i := 0; i < len(spans) && err == nil; i++ {
			err = splitIntoSpans(spans[i], level.Width(), spanBuckets, func(span row.TimeRange) (err error) {
				records, err = j.reader.loadRecords(records, inputs, field, span, 0)
				if err != nil {
					return err
				}
				return j.writeRecords(level, field, records)
			})
		}
		return err
	}
	err := j.visitSources(func(selection catalog.Selection) (err error) {
		for i := 0; i < len(selection.Fields) && err == nil; i++ {
			err = copySeries(selection.Fields[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	return j.commit(func(next *manifest.RollupSet, _ *manifest.Version, written []*manifest.Rollup) {
		replacement := written[level : level+1]
		if len(replacement[0].Info.Times) == 0 {
			replacement = nil
		}
		start := slices.Index(next.Derived[level], inputs[0])
		next.Derived[level] = slices.Replace(next.Derived[level], start, start+len(inputs), replacement...)
	})
}

// writeFinalRollups writes the final file of the given whole days. It either extends the final files, from readings
// and derived rollups, or replaces some of them.
func (j *job) writeFinalRollups(days row.TimeRange) error {
	if err := j.writeFinalRecords(days); err != nil {
		return err
	}
	return j.commit(func(next *manifest.RollupSet, _ *manifest.Version, written []*manifest.Rollup) {
		next.InsertFinal(written[segment.LevelFinal])
	})
}

// writeFinalRecords begins the job's final file, and writes the records of days to it.
func (j *job) writeFinalRecords(days row.TimeRange) error {
	if err := j.beginOutput(segment.LevelFinal, days, 0); err != nil {
		return err
	}
	current := j.version
	collector := &j.collector
	times := segment.Intersect(days, segment.From(j.reader.floors.Rollups))
	isReplacement := days.Max < current.FinalFloor
	// The current declaration may lack series that were directions when these days expired.
	keepsAllDirections := isReplacement || days.Min < findReplacedFloor(current)
	var complete []rollup.Record
	collector.reset(0, segment.TenMinutes, false)
	collector.VisitRecords = func(field row.FieldIndex, records []rollup.Record) (int, error) {
		count, _ := collector.visitRecords(field, records) // It accepts all.
		complete = collector.builder.TakeComplete(complete)
		return count, j.writeRecords(segment.LevelFinal, field, complete)
	}
	copySeries := func(field row.FieldIndex, usesRollups bool) (err error) {
		collector.reset(field, segment.TenMinutes, keepsAllDirections || j.isDirection(field))
		if usesRollups && !keepsAllDirections && (!j.isDirection(field) || !current.Rollups.Undeclared.Overlaps(times)) {
			err = j.reader.sendThroughRollups(times, &collector.Scanner)
		} else {
			err = j.reader.sendBase(times, &collector.Scanner)
		}
		if err != nil {
			return err
		}
		return j.writeRecords(segment.LevelFinal, field, collector.builder.Records)
	}
	err := j.visitSources(func(selection catalog.Selection) error {
		usesRollups, err := j.reader.beginScan(selection, times, &collector.Scanner)
		for i := 0; i < len(selection.Fields) && err == nil; i++ {
			err = copySeries(selection.Fields[i], usesRollups)
		}
		return err
	})
	// This comes last, because a file that is found damaged meanwhile stops overriding.
	j.outputs[segment.LevelFinal].writer.KnowsMarkers = !current.ListDaysWithoutMarkers().Overlaps(times)
	return err
}

// cleanRollups rewrites a file without what later tombstones hide, unless they name none of its sources.
func (j *job) cleanRollups(stored *manifest.Rollup) error {
	isAffected, err := stored.HasDeletedSource(j.version.FindPendingRollupTombstones(stored))
	switch {
	case err != nil:
		return err
	case !isAffected:
		stored.CleanedIndex.Store(j.version.Durable.Index)
		return nil
	}
	return j.rewriteRollups([]*manifest.Rollup{stored})
}

// rewriteRollups replaces neighbors of any level with one file.
func (j *job) rewriteRollups(inputs []*manifest.Rollup) error {
	if inputs[0].Info.Level != segment.LevelFinal {
		return j.mergeRollups(inputs)
	}
	days := segment.NoTime
	for _, stored := range inputs {
		days = segment.Union(days, stored.Info.Days)
	}
	return j.writeFinalRollups(days)
}

// truncateFinal rewrites a final file with the catalog's series and the durable index. It keeps only the days on which
// segments rely: a new replica receives no file for later days, and must give the same answers from readings.
func (j *job) truncateFinal(stored *manifest.Rollup) error {
	days := segment.Intersect(stored.Info.Days, segment.Before(j.version.FindSegmentsFinalFloor()))
	if days.Min <= days.Max {
		if err := j.writeFinalRecords(days); err != nil {
			return err
		}
	}
	return j.commit(func(next *manifest.RollupSet, current *manifest.Version, written []*manifest.Rollup) {
		next.DropFinal(stored, current)
		if written[segment.LevelFinal] != nil {
			next.InsertFinal(written[segment.LevelFinal])
		}
	})
}
