package rollups

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

const (
	// batchDays bounds the days of one series whose records are in memory at a time.
	batchDays   = 32
	finestDepth = uint8(segment.LevelTenMinutes)
)

// updater recomputes derived records: the finest stored level from the base, and each coarser one from the next.
type updater struct {
	*job
	// The current source.
	modified segment.TimeSet // The 10-minute buckets that may have changed.
	rowCount int             // The number of rows in the fragments that modify those buckets.
	minDepth uint8

	unreadDays segment.TimeSet // Those whose records could not be computed for lack of an object.

	stringDays segment.TimeSet // Those of the recomputed days on which the current series may have a string.

	days, input, dirty, finerDirty segment.TimeSet
	oldDays, old                   []rollup.Record
	finer, output, scratch         []rollup.Record
}

// updateRollups makes the derived rollups exact through the last of inputs, which are the next segments.
func (j *job) updateRollups(inputs []*manifest.Segment) error {
	current := j.version
	firstRank := slices.Index(current.Segments, inputs[0])
	retained := segment.From(max(current.FinalFloor, j.reader.floors.Rollups))
	inputTimes := segment.NoTime
	for _, stored := range inputs {
		inputTimes = segment.Union(inputTimes, segment.Union(stored.Times, stored.ArchiveTimes))
	}
	u := &updater{job: j}
	j.reader.clearStaleBuckets()
	err := j.visitSources(func(selection catalog.Selection) error {
		for rank := firstRank; rank < firstRank+len(inputs); rank++ {
			if err := j.reader.layers.AddSegment(rank, retained); err != nil {
				return err
			}
		}
		if err := u.findModifiedBuckets(selection, retained, current.Rollups.Index+1); err != nil {
			return u.invalidateUnreadDays(segment.Intersect(inputTimes, retained), err)
		}
		u.addDeletionEdges()
		u.modified = u.modified.Clip(retained)
		for _, invalid := range current.Rollups.Invalid {
			u.modified = u.modified.Remove(invalid)
		}
		u.days = u.days[:0].AddWidened(u.modified, segment.Day)
		depth := u.chooseDepth()
		for i := 0; i < len(selection.Fields) && len(u.days) > 0; i++ {
			if err := u.updateSeries(selection.Fields[i], depth); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return j.commit(func(next *manifest.RollupSet, _ *manifest.Version, written []*manifest.Rollup) {
		next.AppendDerived(written)
		next.Invalid = next.Invalid.AddWidened(u.unreadDays, segment.Day)
		next.Advance(inputs)
	})
}

// findModifiedBuckets sets modified, rowCount and minDepth from the loaded fragments, and from the archives of the segments
// that reach firstIndex.
func (u *updater) findModifiedBuckets(selection catalog.Selection, times row.TimeRange, firstIndex topology.LogIndex) error {
	u.modified = u.modified[:0]
	u.rowCount = 0
	u.minDepth = 0
	err := u.reader.layers.VisitTimestamps(times, func(timestamps []int64) {
		u.modified = layers.AddBuckets(u.modified, timestamps)
		u.rowCount += len(timestamps)
	})
	if err != nil || !u.version.HasArchives {
		return err
	}
	archives := u.reader.openArchiveReader()
	selection.Source |= segment.ArchiveSource
	if err := archives.LoadFragments(selection, times, firstIndex); err != nil {
		return err
	}
	return archives.VisitTimestamps(times, func(days []int64) {
		for _, day := range days {
			u.modified = u.modified.Add(segment.LocateBucket(day, segment.Day))
			u.minDepth = uint8(segment.LevelHour)
		}
	})
}

// addDeletionEdges marks as modified the buckets in which a new tombstone may cut a record. The records that it covers
// need no update: reads apply it to older files.
func (u *updater) addDeletionEdges() {
	for _, tombstone := range manifest.SelectLaterTombstones(u.reader.layers.SourceTombstones(), u.version.Rollups.Index) {
		days := segment.Widen(tombstone.Times, segment.Day)
		if days.Min != tombstone.Times.Min {
			u.modified = u.modified.Add(segment.LocateBucket(tombstone.Times.Min, segment.TenMinutes))
		}
		if days.Max != tombstone.Times.Max {
			u.modified = u.modified.Add(segment.LocateBucket(tombstone.Times.Max, segment.TenMinutes))
		}
	}
}

func countBuckets(set segment.TimeSet, width int64) (count int) {
	for _, times := range set {
		count += int(uint64(times.Max-times.Min)/uint64(width)) + 1
	}
	return count
}

// chooseDepth returns the finest level whose records stand for enough of the current source's rows.
func (u *updater) chooseDepth() uint8 {
	for level := segment.LevelTenMinutes; level > segment.LevelDay; level-- {
		u.dirty = u.dirty[:0].AddWidened(u.modified, level.Width())
		if u.rowCount >= u.planner.MinRollupRows*countBuckets(u.dirty, level.Width()) {
			return uint8(level)
		}
	}
	return u.minDepth
}

// updateSeries recomputes the modified buckets of a day that has all levels, and the whole of any other modified day.
func (u *updater) updateSeries(field row.FieldIndex, newDepth uint8) error {
	return u.visitBatches(field, func(batch row.TimeRange) error {
		for batch.Min <= batch.Max {
			run := segment.LocateBucket(batch.Min, segment.Day)
			old := u.findOldDay(run)
			for run.Max < batch.Max && u.findOldDay(segment.LocateBucket(run.Max+1, segment.Day)) == old {
				run.Max = segment.LocateBucket(run.Max+1, segment.Day).Max
			}
			depth := max(old.depth, newDepth)
			u.dirty = append(u.dirty[:0], run)
			u.input = append(u.input[:0], run)
			// The other buckets of a new day belong to later segments, whose own update would repeat them.
			if old.depth == finestDepth || !old.exists && depth == finestDepth {
				u.input = append(u.input[:0], u.modified.SkipTo(run.Min)...).Clip(run)
			}
			u.stringDays = u.stringDays[:0]
			if old.depth == finestDepth {
				u.dirty = append(u.dirty[:0], u.input...)
				if !old.isNumeric { // The buckets that are not recomputed may have strings.
					u.stringDays = append(u.stringDays, run)
				}
			}
			if err := u.invalidateUnreadDays(run, u.recomputeLevels(field, depth)); err != nil {
				return err
			}
			batch = segment.Intersect(batch, segment.After(run.Max))
		}
		return nil
	})
}

// visitBatches visits u.days in parts, for each of which it loads u.oldDays.
func (u *updater) visitBatches(field row.FieldIndex, visit func(batch row.TimeRange) error) error {
	for _, days := range u.days {
		err := splitIntoSpans(days, segment.Day, batchDays, func(batch row.TimeRange) (err error) {
			u.oldDays, err = u.reader.loadRecords(u.oldDays, u.version.Rollups.Derived[segment.LevelDay], field, batch, rollup.AllFields)
			if err != nil {
				return err
			}
			return visit(batch)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// storedDay describes the day record of a series.
type storedDay struct {
	exists, isNumeric bool
	depth             uint8
}

func (u *updater) findOldDay(day row.TimeRange) storedDay {
	if records := selectRecords(u.oldDays, day); len(records) > 0 {
		return storedDay{exists: true, isNumeric: records[0].IsNumericDay, depth: records[0].Depth}
	}
	return storedDay{}
}

// recomputeLevels replaces the records of u.dirty at the level depth with those of the base within u.input, and then
// those of their buckets at the coarser levels.
func (u *updater) recomputeLevels(field row.FieldIndex, depth uint8) error {
	collector := &u.collector
	collector.reset(field, segment.Level(depth).Width(), u.isDirection(field))
	for _, times := range u.input {
		if err := u.reader.sendBase(times, &collector.Scanner); err != nil {
			return err
		}
	}
	for _, day := range collector.builder.StringDays {
		u.stringDays = u.stringDays.Add(day)
	}
	for level := segment.Level(depth); ; level-- {
		if err := u.writeLevel(level, field, depth); err != nil || level == segment.LevelDay {
			return err
		}
		u.finer = append(u.finer[:0], collector.builder.Records...)
		u.finerDirty = append(u.finerDirty[:0], u.dirty...)
		u.dirty = u.dirty[:0].AddWidened(u.finerDirty, (level - 1).Width())
		collector.reset(field, (level - 1).Width(), u.isDirection(field))
		for _, times := range u.dirty {
			if err := u.collectFiner(level, depth, times); err != nil {
				return err
			}
		}
	}
}

// collectFiner adds the records of a level within times to the collector: the new ones, and the stored ones in between.
func (u *updater) collectFiner(level segment.Level, depth uint8, times row.TimeRange) error {
	scanner := &u.collector.Scanner
	for _, recomputed := range u.finerDirty.SkipTo(times.Min) {
		if recomputed.Min > times.Max {
			break
		}
		if stored := segment.Intersect(times, segment.Before(recomputed.Min)); stored.Min <= stored.Max {
			if err := u.reader.walkLevel(level, depth, stored, scanner); err != nil {
				return err
			}
		}
		_, _ = u.collector.visitRecords(scanner.field, selectRecords(u.finer, recomputed)) // It accepts all.
		times = segment.Intersect(times, segment.After(recomputed.Max))
	}
	if times.Min > times.Max {
		return nil
	}
	return u.reader.walkLevel(level, depth, times, scanner)
}

// writeLevel writes the collected records, and a marker for each dirty bucket whose older records they do not replace.
func (u *updater) writeLevel(level segment.Level, field row.FieldIndex, depth uint8) error {
	records, width := u.collector.builder.Records, level.Width()
	u.output = u.output[:0]
	for _, times := range u.dirty {
		if hasEveryBucket(selectRecords(records, times), times, width) {
			continue
		}
		if err := u.appendMarkers(level, field, depth, times); err != nil {
			return err
		}
	}
	markerCount := len(u.output)
	u.output = overlayRecords(append(u.output, records...), markerCount, width, &u.scratch)
	if level == segment.LevelDay {
		u.markStringDays(depth)
	}
	for i := range u.output {
		u.output[i].Depth = depth
	}
	return u.writeRecords(level, field, u.output)
}

func hasEveryBucket(records []rollup.Record, times row.TimeRange, width int64) bool {
	for i := range records {
		if bucket := segment.LocateBucket(records[i].FirstTimestamp, width); bucket.Min == times.Min {
			times = segment.Intersect(times, segment.After(bucket.Max))
		}
	}
	return times.Min > times.Max
}

// appendMarkers appends a marker for each stored record within times to u.output.
func (u *updater) appendMarkers(level segment.Level, field row.FieldIndex, depth uint8, times row.TimeRange) (err error) {
	if level == segment.LevelDay && depth == finestDepth {
		// The depth of a day without numbers spares the next update from reading all of its strings.
		return splitIntoSpans(times, segment.Day, 1, func(day row.TimeRange) error {
			u.output = append(u.output, rollup.MakeMarker(day.Min, depth))
			return nil
		})
	}
	u.old, err = u.reader.loadRecords(u.old, u.version.Rollups.Derived[level], field, times, rollup.AllFields)
	for i := range u.old {
		u.output = append(u.output, rollup.MakeMarker(u.old[i].FirstTimestamp, depth))
	}
	return err
}

// rebuildRollups recomputes the leading days of times from the base: all series of invalid or outdated days, or else the directions.
func (j *job) rebuildRollups(times row.TimeRange, isInvalid bool) error {
	finalFloor := j.version.FinalFloor
	if times.Min < finalFloor {
		times.Max = min(times.Max, finalFloor-1)
	}
	piece := j.choosePiece(times)
	retained := segment.Intersect(piece, segment.From(j.reader.floors.Rollups))
	u := &updater{job: j}
	j.reader.clearStaleBuckets()
	err := j.visitSources(func(selection catalog.Selection) error {
		if !isInvalid {
			selection.Fields = slices.DeleteFunc(slices.Clone(selection.Fields), func(field row.FieldIndex) bool { return !j.isDirection(field) })
		}
		if len(selection.Fields) == 0 || retained.Min > retained.Max {
			return nil
		}
		return u.rebuildSource(selection, retained)
	})
	if err != nil {
		return err
	}
	// findRebuiltDays has skipped the final files in which another reader found damage during the job.
	if timestamp, isMissing := j.version.FindMissingFinal(); isMissing {
		return j.versions.ReportMissingRollups(timestamp)
	}
	return j.commit(func(next *manifest.RollupSet, current *manifest.Version, written []*manifest.Rollup) {
		next.AppendDerived(written)
		next.Undeclared = next.Undeclared.Remove(piece)
		if isInvalid { // Final rollups that arrived meanwhile reflect entries that the snapshot lacks.
			next.Outdated = next.Outdated.Remove(piece)
			next.Invalid = next.Invalid.Remove(piece).Add(segment.Intersect(segment.From(finalFloor), segment.Before(current.FinalFloor)))
			next.Invalid = next.Invalid.AddWidened(findRepairedDays(j.version, current), segment.Day)
		}
	})
}

// findRepairedDays returns the days for which current has final files with staleness markers, and earlier had none.
func findRepairedDays(earlier, current *manifest.Version) segment.TimeSet {
	days := earlier.ListDaysWithoutMarkers()
	for _, unchanged := range current.ListDaysWithoutMarkers() {
		days = days.Remove(unchanged)
	}
	return days
}

func (u *updater) rebuildSource(selection catalog.Selection, times row.TimeRange) error {
	unfinished := segment.Intersect(times, segment.From(u.version.FinalFloor))
	if err := u.reader.layers.AddMissingFragments(unfinished); err != nil {
		return err
	}
	if err := u.findModifiedBuckets(selection, unfinished, 0); err != nil {
		return err
	}
	sourceDepth := u.chooseDepth()
	for _, field := range selection.Fields {
		depth, err := u.findRebuiltDays(field, times, sourceDepth)
		if err != nil {
			return err
		}
		err = u.visitBatches(field, func(batch row.TimeRange) error {
			u.dirty = append(u.dirty[:0], batch)
			u.input = append(u.input[:0], batch)
			u.stringDays = u.stringDays[:0]
			return cmp.Or(u.recomputeLevels(field, depth), u.ctx.Err())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// findRebuiltDays sets u.days to the days within times on which field has data or derived records, and returns their depth.
func (u *updater) findRebuiltDays(field row.FieldIndex, times row.TimeRange, sourceDepth uint8) (depth uint8, err error) {
	rollups := u.version.Rollups
	u.days = u.days[:0].AddWidened(u.modified, segment.Day)
	u.days, err = u.reader.addChunkTimes(u.days, rollups.Derived[segment.LevelDay], field, times)
	if err != nil || times.Min >= u.version.FinalFloor {
		return sourceDepth, err
	}
	var readingCount uint64
	for _, stored := range rollups.Finals {
		if stored.Damaged() {
			continue
		}
		cursor, chunks, err := u.reader.findChunks(stored, field, times)
		if err != nil {
			return 0, err
		}
		for _, chunk := range chunks {
			u.days = u.days.Add(segment.Widen(segment.Intersect(chunk.Times, times), segment.Day))
			if u.old, err = u.reader.appendChunk(u.old[:0], cursor, chunk, segment.Widen(times, segment.TenMinutes), rollup.AllFields); err != nil {
				return 0, err
			}
			for i := range u.old {
				readingCount += u.old[i].Count
			}
		}
	}
	// The final files are the 10-minute level.
	if readingCount >= uint64(u.planner.MinRollupRows*countBuckets(u.days, segment.Hour))/2 {
		return uint8(segment.LevelHour), nil
	}
	return uint8(segment.LevelDay), nil
}
