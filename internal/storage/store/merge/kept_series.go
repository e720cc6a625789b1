package merge

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// findSourceFloor returns the timestamp below which the job leaves out all readings of source.
func (j *job) findSourceFloor(source row.SourceID) int64 {
	if j.keep.IsEmpty() || source&segment.ArchiveSource != 0 {
		return j.floors.Readings
	}
	// A dropped source has no key. Its tombstone, which may follow the version, removes its readings.
	if key := j.names.SourceKey(source); key == nil || j.keep.MayMatchSource(key) {
		return j.floors.Rollups
	}
	return j.floors.Readings
}

// removeExpiredRows removes a column's readings below the readings floor, except those of a kept series.
func (s *segmentStream) removeExpiredRows(block *segment.Block, columnIndex int) {
	j, column := s.job, &block.Columns[columnIndex]
	s.storedTimes = s.storedTimes[:0]
	switch {
	case s.floor == j.floors.Readings:
	case j.names.Dropped().Contains(s.source, column.Field):
		s.storedTimes = s.storedTimes.Add(segment.Intersect(segment.From(j.floors.Rollups), segment.Before(j.floors.Readings)))
	default:
		s.storedTimes = j.keep.AppendStoredTimes(s.storedTimes, j.floors, keep.NameSeries(j.names, s.source, column.Field))
	}
	expired := segment.Before(j.floors.Readings)
	removeRows := func(times row.TimeRange) {
		if start, end := segment.FindRows(block.Timestamps, times); start < end {
			column.RemoveRows(start, end)
		}
	}
	for _, stored := range s.storedTimes {
		removeRows(segment.Intersect(expired, segment.Before(stored.Min)))
		expired.Min = stored.Max + 1
	}
	removeRows(expired)
}

// hasExpiredBesideKept is hasExpiredData for a store with kept series. What a rewrite has left between the floors is kept,
// and so counts only once the rollups floor passes it.
func hasExpiredBesideKept(stored *manifest.Segment, floors segment.Floors, minQuantiles int) bool {
	expired := segment.TimeSet{}.
		Add(segment.Intersect(segment.From(stored.PurgedFloors.Rollups), segment.Before(floors.Rollups))).
		Add(segment.Intersect(segment.From(max(stored.FinalFloor(), stored.PurgedFloors.Rollups)), segment.Before(floors.Readings)))
	isExpired := func(timestamp int64) bool { return expired.Overlaps(row.TimeRange{Min: timestamp, Max: timestamp}) }
	unexpiredCount := len(slices.DeleteFunc(slices.Clone(stored.Quantiles), isExpired))
	return len(stored.Quantiles)-unexpiredCount >= minQuantiles || stored.ReadingCount > 0 && isExpired(stored.Times.Max)
}
