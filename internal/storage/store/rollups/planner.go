package rollups

import (
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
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

	// NeverDue is the due time of an update that no segment needs.
	NeverDue = math.MaxInt64
)

// Planner chooses the background work on the rollups of one store, and runs it. Its fields do not change.
type Planner struct {
	// MinRollupRows, RollupTileBytes, FullRollupBytes and ScaleDown are those of store.SharedOptions, with their defaults.
	MinRollupRows, RollupTileBytes, ScaleDown int
	FullRollupBytes                           int64
	// Format limits the version of the files that are written.
	Format *topology.ClusterFormat
	// CountSeries returns the present number of series in the store.
	CountSeries func() int
	Memory      *memory.Budget
	Logger      *slog.Logger
	// WrittenBytes counts the bytes of the rollup files.
	WrittenBytes *atomic.Int64
	Now          func() time.Time
	Objects      *ObjectState
}

// Task is one piece of background work on the rollups.
type Task func(*job) error

// computeRollupJobBytes returns the bytes of segments that one job reads, unless a single segment or day has more.
func (p *Planner) computeRollupJobBytes() int64 {
	const maxScaleDown = 32 // A scaled-down job then writes as much as a real one.
	return 4 * p.FullRollupBytes / int64(min(max(p.ScaleDown, 1), maxScaleDown))
}

// ChooseUpdate returns the segments that the next update covers, and the Unix time at which it is due.
func (p *Planner) ChooseUpdate(current *manifest.Version) (inputs []*manifest.Segment, dueSeconds int64) {
	pending := current.ListPendingSegments()
	if len(pending) == 0 || !current.CanWriteRollups() || p.AwaitsPeerCopy(current) {
		return nil, NeverDue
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
	case len(current.Objects.PendingRebuiltDays) > 0:
		return pending, math.MinInt64
	case readingCount > int64(updateRowsFactor*p.MinRollupRows)*int64(p.CountSeries()):
		return settled, math.MinInt64
	case current.FindFinalizableFloor() < current.Floors.Readings || slices.ContainsFunc(current.Tombstones, current.Rollups.IsCutBy):
		return pending, math.MinInt64
	case bulk.Min <= bulk.Max && uint64(bulk.Max-bulk.Min) >= uint64(segment.Day):
		return pending, pending[0].FlushSeconds + backfillUpdateDelay
	default:
		return pending, pending[0].FlushSeconds + liveUpdateDelay
	}
}

// PlanUpdate returns the task that covers the leading inputs, as many as one job admits.
func (p *Planner) PlanUpdate(inputs []*manifest.Segment) Task {
	count := 1
	totalBytes := inputs[0].DataBytes()
	for count < len(inputs) && totalBytes+inputs[count].DataBytes() <= p.computeRollupJobBytes() {
		totalBytes += inputs[count].DataBytes()
		count++
	}
	return func(j *job) error { return j.updateRollups(inputs[:count]) }
}

// PlanBeforeMerge returns the task that precedes the merge of the given segments, or nil. inputs may be empty.
func (p *Planner) PlanBeforeMerge(current *manifest.Version, inputs []*manifest.Segment, isIdle bool) Task {
	rollups := current.Rollups
	if rollups.HasDamagedDerived() {
		return func(j *job) error {
			return j.versions.CommitRollups(func(next *manifest.RollupSet, _ *manifest.Version) { next.DropDamaged() })
		}
	}
	if !current.CanWriteRollups() {
		return nil
	}
	if rollups.Directions != current.Directions {
		return func(j *job) error { return j.versions.CommitRollups(declareDirections) }
	}
	for _, files := range append(rollups.Derived[:segment.LevelCount:segment.LevelCount], rollups.SplitFinals()...) {
		if chosen := p.chooseRollupMerge(files, isIdle); chosen != nil {
			return func(j *job) error { return j.rewriteRollups(chosen) }
		}
	}
	// A merge across the rollups' index would make all buckets of its older inputs stale again.
	if len(inputs) > 1 && inputs[0].Last.Index <= rollups.Index && rollups.Index < inputs[len(inputs)-1].Last.Index {
		return p.PlanUpdate(inputs[slices.Index(inputs, current.ListPendingSegments()[0]):])
	}
	return nil
}

// declareDirections makes new records follow the declaration of the segments, and schedules the others for a rebuild.
func declareDirections(next *manifest.RollupSet, current *manifest.Version) {
	next.Directions = current.Directions
	for _, stored := range next.Derived[segment.LevelDay] {
		next.Undeclared = next.Undeclared.Add(stored.Info.Times.Bounds())
	}
}

// PlanAfterMerges returns the task that is due when it is not the turn of a merge of segments, or nil. It takes an update that is
// due by nowSeconds.
func (p *Planner) PlanAfterMerges(current *manifest.Version, nowSeconds int64) Task {
	if !current.CanWriteRollups() || p.AwaitsPeerCopy(current) {
		return nil
	}
	if inputs, dueSeconds := p.ChooseUpdate(current); inputs != nil && dueSeconds <= nowSeconds {
		return p.PlanUpdate(inputs)
	}
	rollups := current.Rollups
	isFinalizationDeferred := p.loadDeferredDays().days.Overlaps(row.TimeRange{Min: current.FinalFloor, Max: current.FinalFloor})
	if task := planFinalization(current); task != nil && !isFinalizationDeferred {
		return task
	}
	if days := p.removeDeferredDays(rollups.Invalid); len(days) > 0 && len(current.Objects.OutdatedStubs) == 0 {
		return PlanRebuild(days[0])
	}
	if days := p.removeDeferredDays(rollups.Outdated); len(days) > 0 {
		return PlanRebuild(days[0])
	}
	if days := p.removeDeferredDays(rollups.Undeclared); len(days) > 0 {
		return func(j *job) error { return j.rebuildRollups(days[0], false) }
	}
	return PlanCleanup(current)
}

// findFinalizableDays returns the expired days that the next final file may cover, or segment.NoTime.
func findFinalizableDays(current *manifest.Version) row.TimeRange {
	floor := current.FindFinalizableFloor()
	if floor <= current.FinalFloor {
		return segment.NoTime
	}
	days := row.TimeRange{Min: current.FinalFloor, Max: floor - 1}
	if replacedFloor := findReplacedFloor(current); days.Min < replacedFloor {
		days.Max = min(days.Max, replacedFloor-1)
	}
	return days
}

// planFinalization returns the task that extends the final rollups toward the readings floor, or nil.
func planFinalization(current *manifest.Version) Task {
	days := findFinalizableDays(current)
	if days == segment.NoTime {
		return nil
	}
	return func(j *job) error { return j.writeFinalRollups(j.choosePiece(days)) }
}

// PlanSegmentExpiry returns the task that finalizes the fewest days after which some segments hold only expired readings,
// and the bytes that their rewrites then free. The task is nil if there are no such days, or if such a rewrite is already due.
func PlanSegmentExpiry(current *manifest.Version) (task Task, freedBytes int64) {
	days := findFinalizableDays(current)
	if days == segment.NoTime || current.Keep != "" { // Kept series stay in their segments.
		return nil, 0
	}
	for _, stored := range current.Segments {
		if stored.ReadingCount == 0 || stored.IsStub() || stored.Damaged() || stored.Times.Max > days.Max {
			continue
		}
		if stored.Times.Max < days.Min {
			return nil, 0
		}
		if dayEnd := segment.LocateBucket(stored.Times.Max, segment.Day).Max; dayEnd < days.Max {
			days.Max, freedBytes = dayEnd, 0
		}
		freedBytes += stored.Size - stored.Definitions.Length
	}
	if freedBytes == 0 {
		return nil, 0
	}
	return func(j *job) error { return j.writeFinalRollups(days) }, freedBytes
}

// PlanExpiry returns the next task that the removal of expired readings waits for, or nil. It writes no derived rollups:
// in place of an update, it invalidates the days of the pending segments, which are rebuilt once the disk has room.
func PlanExpiry(current *manifest.Version) Task {
	pending := current.ListPendingSegments()
	if task := planFinalization(current); task != nil || len(pending) == 0 || current.FindFinalizableFloor() >= current.Floors.Readings {
		return task
	}
	var stale segment.TimeSet
	for _, stored := range pending {
		stale = stale.Add(stored.Times).Add(stored.ArchiveTimes)
	}
	for _, tombstone := range current.Tombstones {
		if current.Rollups.IsCutBy(tombstone) {
			stale = stale.Add(tombstone.Times)
		}
	}
	stale = stale.Clip(segment.From(current.FinalFloor))
	return func(j *job) error {
		return j.versions.CommitRollups(func(next *manifest.RollupSet, _ *manifest.Version) {
			next.Invalid = next.Invalid.AddWidened(stale, segment.Day)
			next.Advance(pending)
		})
	}
}

// PlanCleanup returns the task that removes expired or deleted records, or nil.
func PlanCleanup(current *manifest.Version) Task {
	// One empty final file covers the expired days, so that a replica with an older floor can be served.
	expiredEnd := min(current.Floors.Rollups, current.FinalFloor)
	expired := slices.DeleteFunc(slices.Clone(current.Rollups.Finals), func(stored *manifest.Rollup) bool { return stored.Info.Days.Max >= expiredEnd })
	if len(expired) > 1 || manifest.FindFinalGap(current.Rollups.Finals, math.MinInt64, nil) < expiredEnd {
		return func(j *job) error { return j.writeFinalRollups(segment.Before(expiredEnd)) }
	}
	for _, stored := range current.Rollups.ListFiles() {
		switch {
		case stored.Damaged():
		case len(stored.Info.Times) > 0 && (stored.Info.MedianTime < current.FindRollupFloor(stored.Info.Level) ||
			stored.Info.Times.Bounds().Max < current.FindRollupFloor(stored.Info.Level)):
			return func(j *job) error { return j.rewriteRollups([]*manifest.Rollup{stored}) }
		case len(current.FindPendingRollupTombstones(stored)) > 0:
			return func(j *job) error { return j.cleanRollups(stored) }
		}
	}
	return nil
}

// chooseRollupMerge returns neighbors among files that are worth merging, or nil: the most at the end of a run of
// files that are not full, of which the oldest does not outweigh the others. A run that a full file follows merges whole.
func (p *Planner) chooseRollupMerge(files []*manifest.Rollup, isIdle bool) (inputs []*manifest.Rollup) {
	fullBytes := p.FullRollupBytes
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

// PlanTruncation returns the task that rewrites a final file to the series and the durable index of its version, after a forced recovery.
func PlanTruncation(stored *manifest.Rollup) Task {
	return func(j *job) error { return j.truncateFinal(stored) }
}

// PlanRebuild returns the task that recomputes the derived rollups of the leading days of times for all series.
func PlanRebuild(times row.TimeRange) Task {
	return func(j *job) error { return j.rebuildRollups(times, true) }
}
