package store

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const (
	// An update has a fixed cost per series. It is due once the new segments hold this many times MinRollupRows
	// readings per series, which is about an hour at 2 Hz, or else after a delay.
	updateRowsFactor = 128
	// The delays, in seconds, for new segments that span less than a day, and for a backfill.
	liveUpdateDelay     = 5400
	backfillUpdateDelay = 10

	rollupFanIn = 4
	// Files of less size count as equal, so that tiny ones merge away.
	minRollupWeight = 16 << 10

	neverDue = math.MaxInt64
)

// rollupTask is one piece of background work on the rollups.
type rollupTask func(*rollupJob) error

// computeRollupJobBytes returns the bytes of segments that one job reads, unless a single segment or day has more.
func (s *Store) computeRollupJobBytes() int64 {
	const maxScaleDown = 32 // A scaled-down job then writes as much as a real one.
	return 4 * s.shared.options.FullRollupBytes / int64(min(max(s.shared.options.ScaleDown, 1), maxScaleDown))
}

// canWriteRollups reports whether the segments and the final rollups are intact, and hold a prefix of the log.
func (v *version) canWriteRollups() bool {
	_, isMissing := v.findMissingFinal()
	return !isMissing && !v.lacksTombstones && v.durable.Index >= v.purgedIndex && !slices.ContainsFunc(v.segments, (*storedSegment).Damaged)
}

// listPendingSegments returns the segments that the derived rollups may not reflect.
func (v *version) listPendingSegments() []*storedSegment {
	return v.segments[v.findRankAfter(v.rollups.index):]
}

// findFinalizableFloor returns the readings floor that the derived rollups have passed. No later write can precede it.
func (v *version) findFinalizableFloor() int64 {
	if rank := v.findRankAfter(v.rollups.index); rank > 0 {
		return v.segments[rank-1].Floors.Readings
	}
	return math.MinInt64
}

// chooseUpdate returns the segments that the next update covers, and the Unix time at which it is due.
func (s *Store) chooseUpdate(current *version) (inputs []*storedSegment, dueSeconds int64) {
	pending := current.listPendingSegments()
	if len(pending) == 0 || !current.canWriteRollups() {
		return nil, neverDue
	}
	var greatest int64
	bulk := segment.NoTime
	for _, stored := range pending {
		greatest = max(greatest, stored.ReadingCount)
		for _, quantile := range stored.Quantiles {
			bulk = segment.Union(bulk, row.TimeRange{Min: quantile, Max: quantile})
		}
	}
	// Small segments at the end are about to be merged, which would make their buckets stale again.
	settled := pending
	for settled[len(settled)-1].ReadingCount < greatest/4 {
		settled = settled[:len(settled)-1]
	}
	var readingCount int64
	for _, stored := range settled {
		readingCount += stored.ReadingCount
	}
	switch {
	case readingCount > int64(updateRowsFactor*s.shared.options.MinRollupRows)*int64(s.Catalog().SeriesCount()):
		return settled, math.MinInt64
	case current.findFinalizableFloor() < current.floors.Readings || slices.ContainsFunc(current.tombstones, current.rollups.isCutBy):
		return pending, math.MinInt64
	case bulk.Min <= bulk.Max && uint64(bulk.Max-bulk.Min) >= uint64(segment.Day):
		return pending, pending[0].flushSeconds + backfillUpdateDelay
	default:
		return pending, pending[0].flushSeconds + liveUpdateDelay
	}
}

// makeUpdateTask returns the task that covers the leading inputs, as many as one job admits.
func (s *Store) makeUpdateTask(inputs []*storedSegment) rollupTask {
	count := 1
	totalBytes := inputs[0].Size
	for count < len(inputs) && totalBytes+inputs[count].Size <= s.computeRollupJobBytes() {
		totalBytes += inputs[count].Size
		count++
	}
	return func(j *rollupJob) error { return j.updateRollups(inputs[:count]) }
}

// planBeforeMerge returns the task that precedes the merge of the given segments, or nil. inputs may be empty.
func (s *Store) planBeforeMerge(current *version, inputs []*storedSegment, isIdle bool) rollupTask {
	rollups := current.rollups
	if rollups.hasDamagedDerived() {
		return func(j *rollupJob) error {
			return j.store.commitRollups(func(next *rollupSet, _ *version) { next.dropDamaged() })
		}
	}
	if !current.canWriteRollups() {
		return nil
	}
	if rollups.directions != current.directions {
		return func(j *rollupJob) error { return j.store.commitRollups(declareDirections) }
	}
	for _, files := range append(rollups.derived[:segment.LevelCount:segment.LevelCount], rollups.finals) {
		if chosen := s.chooseRollupMerge(files, isIdle); chosen != nil {
			return func(j *rollupJob) error { return j.rewriteRollups(chosen) }
		}
	}
	// A merge across the rollups' index would make all buckets of its older inputs stale again.
	if len(inputs) > 1 && inputs[0].Last.Index <= rollups.index && rollups.index < inputs[len(inputs)-1].Last.Index {
		return s.makeUpdateTask(inputs[slices.Index(inputs, current.listPendingSegments()[0]):])
	}
	return nil
}

// declareDirections makes new records follow the declaration of the segments, and schedules the others for a rebuild.
func declareDirections(next *rollupSet, current *version) {
	next.directions = current.directions
	for _, stored := range next.derived[segment.LevelDay] {
		next.undeclared = next.undeclared.Add(stored.info.Times.Bounds())
	}
}

// planAfterMerges returns the task that is due when it is not the turn of a merge of segments, or nil. It takes an update that is
// due by nowSeconds.
func (s *Store) planAfterMerges(current *version, nowSeconds int64) rollupTask {
	if !current.canWriteRollups() {
		return nil
	}
	if inputs, dueSeconds := s.chooseUpdate(current); inputs != nil && dueSeconds <= nowSeconds {
		return s.makeUpdateTask(inputs)
	}
	rollups := current.rollups
	if floor := current.findFinalizableFloor(); floor > current.finalFloor {
		days := row.TimeRange{Min: current.finalFloor, Max: floor - 1}
		if replacedFloor := current.findReplacedFloor(); days.Min < replacedFloor {
			days.Max = min(days.Max, replacedFloor-1)
		}
		return func(j *rollupJob) error { return j.writeFinalRollups(j.choosePiece(days)) }
	}
	if len(rollups.invalid) > 0 {
		return func(j *rollupJob) error { return j.rebuildRollups(rollups.invalid[0], true) }
	}
	if len(rollups.outdated) > 0 {
		return func(j *rollupJob) error { return j.rebuildRollups(rollups.outdated[0], true) }
	}
	if len(rollups.undeclared) > 0 {
		return func(j *rollupJob) error { return j.rebuildRollups(rollups.undeclared[0], false) }
	}
	return planRollupCleanup(current)
}

// planRollupCleanup returns the task that removes expired or deleted records, or nil.
func planRollupCleanup(current *version) rollupTask {
	// One empty final file covers the expired days, so that a replica with an older floor can be served.
	expiredEnd := min(current.floors.Rollups, current.finalFloor)
	expired := slices.DeleteFunc(slices.Clone(current.rollups.finals), func(stored *storedRollup) bool { return stored.info.Days.Max >= expiredEnd })
	if len(expired) > 1 || findFinalGap(current.rollups.finals, math.MinInt64, nil) < expiredEnd {
		return func(j *rollupJob) error { return j.writeFinalRollups(segment.Before(expiredEnd)) }
	}
	for _, stored := range current.rollups.listFiles() {
		switch {
		case stored.Damaged():
		case len(stored.info.Times) > 0 && (stored.info.MedianTime < current.findRollupFloor(stored.info.Level) ||
			stored.info.Times.Bounds().Max < current.findRollupFloor(stored.info.Level)):
			return func(j *rollupJob) error { return j.rewriteRollups([]*storedRollup{stored}) }
		case len(findPendingRollupTombstones(current, stored)) > 0:
			return func(j *rollupJob) error { return j.cleanRollups(stored) }
		}
	}
	return nil
}

// findPendingRollupTombstones returns the durable tombstones that may hide records of the file.
func findPendingRollupTombstones(current *version, stored *storedRollup) (pending []*segment.Tombstone) {
	for _, tombstone := range selectLaterTombstones(current.tombstones, stored.cleanedIndex.Load()) {
		if stored.info.Times.Overlaps(tombstone.Times) {
			pending = append(pending, tombstone)
		}
	}
	return pending
}

// chooseRollupMerge returns neighbors among files that are worth merging, or nil: the most at the end of a run of
// files that are not full, of which the oldest does not outweigh the others. A run that a full file follows merges whole.
func (s *Store) chooseRollupMerge(files []*storedRollup, isIdle bool) (inputs []*storedRollup) {
	fullBytes := s.shared.options.FullRollupBytes
	minCount := rollupFanIn
	minGrowth := 2.0
	if isIdle {
		minCount = 2
		minGrowth = 0.5
	}
	for end := len(files); end > 0 && inputs == nil; {
		start := end
		var newerWeight, totalBytes int64
		for start > 0 && end-start < maxRollupCursors/4 && totalBytes < 2*fullBytes {
			oldest := files[start-1]
			if oldest.Size >= fullBytes || oldest.Damaged() {
				break
			}
			start--
			weight := max(oldest.Size, minRollupWeight)
			isClosed := end < len(files)
			if end-start >= minCount && float64(newerWeight) >= minGrowth*float64(weight) || isClosed && end-start > 1 {
				inputs = files[start:end]
			}
			newerWeight += weight
			totalBytes += oldest.Size
		}
		end = min(start, end-1)
	}
	return inputs
}
