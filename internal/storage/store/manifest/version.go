package manifest

import (
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
)

// Version is an immutable list of segments that together cover the log from index 1 without a gap, and of the rollup files beside them.
type Version struct {
	// Segments ascend by last index, and a later one overwrites an earlier one. Their ranges may overlap.
	// A segment's rank is its index in this list.
	Segments []*Segment
	Rollups  *RollupSet
	Files    []*StoredFile // The segments, and then the rollup files.
	Objects  ObjectList
	pendingTombstones

	Durable    segment.Position // The last entry that the segments cover.
	Floors     segment.Floors   // The retention floors in force at Durable.
	Directions string           // The declaration of directions in force at Durable.
	Keep       string           // The encoded rules of the kept series in force at Durable.
	// A received or rewritten file can reflect entries after Durable. PurgedFloors are the floors below which a file lacks data,
	// and PurgedIndex is the last entry that a file reflects. The version must not be read at an earlier index.
	PurgedFloors segment.Floors
	PurgedIndex  topology.LogIndex
	// FinalFloor is the timestamp below which final rollups have replaced the readings.
	FinalFloor int64
	// overridingFinals know staleness markers, and overlap daysWithoutMarkers, the days of the final files that do not.
	daysWithoutMarkers segment.TimeSet
	overridingFinals   []*Rollup

	BatchTimes dedup.TimeIndex
	// TimeBounds[i] is the greatest timestamp of the readings and archives in Segments[:i+1].
	TimeBounds                             []int64
	NewestTimestamp, NewestRollupTimestamp int64
	// HasArchives means that a segment holds 10-minute summaries of an earlier release. PendingArchiveTimes has their times
	// in the segments that the derived rollups may not reflect.
	HasArchives         bool
	PendingArchiveTimes segment.TimeSet

	SizeBytes, ReadingCount       int64 // The totals of the segments.
	RollupBytes, LargestFileBytes int64

	// Options.PrepareVersion sets these fields, so that polling for background work plans nothing.
	NeedsMerge, NeedsIdleMerge atomic.Bool
	UpdateDueSeconds           atomic.Int64 // The Unix time at which the rollups need an update.

	// IsSeenByTiering is set once the tiering has looked for work in this version.
	IsSeenByTiering atomic.Bool

	references int // Options.Mutex guards it.
}

// addRollups completes a version whose segments are set.
func (v *Version) addRollups(rollups *RollupSet) {
	v.Rollups = rollups
	v.FinalFloor = rollups.findFinalEnd()
	v.indexMarkers()
	v.NewestRollupTimestamp = math.MinInt64
	for _, stored := range v.Segments {
		v.Files = append(v.Files, &stored.StoredFile)
		v.Directions, v.Keep = stored.Directions, stored.Keep
		v.FinalFloor = max(v.FinalFloor, stored.FinalFloor())
		v.HasArchives = v.HasArchives || stored.ArchiveTimes != segment.NoTime
		if stored.Last.Index > rollups.Index {
			v.PendingArchiveTimes = v.PendingArchiveTimes.Add(stored.ArchiveTimes)
		}
	}
	for _, stored := range rollups.ListFiles() {
		v.Files = append(v.Files, &stored.StoredFile)
		v.RollupBytes += stored.Size
		v.LargestFileBytes = max(v.LargestFileBytes, stored.Size)
		v.NewestRollupTimestamp = max(v.NewestRollupTimestamp, stored.Info.Times.Bounds().Max)
		// A received file reflects the sender's state.
		v.PurgedIndex = max(v.PurgedIndex, stored.Info.Index)
	}
	v.PurgedFloors.Readings = max(v.PurgedFloors.Readings, v.FinalFloor)
}

// FindRankAfter returns the rank of the first segment that ends after index.
func (v *Version) FindRankAfter(index topology.LogIndex) int {
	return sort.Search(len(v.Segments), func(rank int) bool { return v.Segments[rank].Last.Index > index })
}

// FindFirstRank returns the rank before which no segment has data from the given timestamp on.
func (v *Version) FindFirstRank(timestamp int64) int {
	rank, _ := slices.BinarySearch(v.TimeBounds, timestamp)
	return rank
}

// ListPendingSegments returns the segments that the derived rollups may not reflect.
func (v *Version) ListPendingSegments() []*Segment {
	return v.Segments[v.FindRankAfter(v.Rollups.Index):]
}

// FindMissingFinal returns the first retained timestamp below FinalFloor that no intact final file covers.
func (v *Version) FindMissingFinal() (timestamp int64, isMissing bool) {
	timestamp = FindFinalGap(v.Rollups.Finals, max(v.Floors.Rollups, v.PurgedFloors.Rollups), nil)
	return timestamp, timestamp < v.FinalFloor
}

// SelectFinalsAfter returns the final files that may reflect log entries after index.
func (v *Version) SelectFinalsAfter(index topology.LogIndex) []*Rollup {
	return slices.DeleteFunc(slices.Clone(v.Rollups.Finals), func(stored *Rollup) bool { return stored.CleanedIndex.Load() <= index })
}

// FindSegmentsFinalFloor returns the timestamp from which the segments rely on no final file.
func (v *Version) FindSegmentsFinalFloor() int64 {
	floor := int64(math.MinInt64)
	for _, stored := range v.Segments {
		floor = max(floor, stored.FinalFloor())
	}
	return floor
}

// CanWriteRollups reports whether the segments and the final rollups are intact, and hold a prefix of the log.
func (v *Version) CanWriteRollups() bool {
	_, isMissing := v.FindMissingFinal()
	return !isMissing && !v.LacksTombstones && v.Durable.Index >= v.PurgedIndex && !slices.ContainsFunc(v.Segments, (*Segment).Damaged)
}

// FindFinalizableFloor returns the readings floor that the derived rollups have passed. No later write can precede it.
func (v *Version) FindFinalizableFloor() int64 {
	if rank := v.FindRankAfter(v.Rollups.Index); rank > 0 {
		return v.Segments[rank-1].Floors.Readings
	}
	return math.MinInt64
}

// FindRollupFloor returns the timestamp below which a level's records are of no use.
func (v *Version) FindRollupFloor(level segment.Level) int64 {
	if level == segment.LevelTenMinutes {
		return max(v.Floors.Rollups, v.FinalFloor)
	}
	return v.Floors.Rollups
}

// ChoosePurgeFloors returns the floors that a merge enforces. Readings stay until final rollups durably replace them.
func (v *Version) ChoosePurgeFloors() segment.Floors {
	floors := v.Floors
	floors.Readings = min(floors.Readings, FindFinalGap(v.Rollups.Finals, floors.Rollups, nil))
	return floors
}

// FindUncoveredIndex returns the first index from subject.First on that no other intact segment covers.
// For an intact stub, only later stubs count.
func FindUncoveredIndex(segments []*Segment, subject *Segment) topology.LogIndex {
	if subject.IsStub() && !subject.Damaged() {
		return findIndexWithoutLaterStub(segments, subject.Listing, subject)
	}
	return findIndexOutside(segments, subject.First, func(other *Segment) bool { return other != subject })
}

// insertSegment returns a new list with added, and without the segments that intact ones make redundant.
// added itself is the last to be dropped.
func insertSegment(segments []*Segment, added *Segment) []*Segment {
	rank := len(segments)
	for rank > 0 && segments[rank-1].Last.Index > added.Last.Index {
		rank--
	}
	result := slices.Insert(slices.Clone(segments), rank, added)
	for _, stored := range append(slices.Clip(segments), added) {
		affected := stored.Damaged() || stored.First <= added.Last.Index && added.First <= stored.Last.Index
		if affected && FindUncoveredIndex(result, stored) > stored.Last.Index {
			result = slices.DeleteFunc(result, func(other *Segment) bool { return other == stored })
		}
	}
	return result
}
