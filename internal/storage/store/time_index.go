package store

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// findFirstRank returns the rank before which no segment has data from the given timestamp on.
func (v *version) findFirstRank(timestamp int64) int {
	rank, _ := slices.BinarySearch(v.timeBounds, timestamp)
	return rank
}

// computeCoreTimes returns a generous range around the bulk of the segment's bytes. Unlike Times, it is not
// stretched by a source with a wrong clock.
func (s *storedSegment) computeCoreTimes() row.TimeRange {
	if len(s.Quantiles) == 0 {
		return row.AllTime
	}
	// In seconds, the margin cannot overflow.
	const second, maxSeconds = 1e9, math.MaxInt64 / int64(1e9)
	first := s.Quantiles[0] / second
	last := s.Quantiles[len(s.Quantiles)-1] / second
	margin := (last-first)/2 + segment.Hour/second
	return row.TimeRange{Min: max(first-margin, -maxSeconds) * second, Max: min(last+margin, maxSeconds) * second}
}

// mayHold reports whether the segment can have data of source within times.
func (s *storedSegment) mayHold(source row.SourceID, times row.TimeRange) (bool, error) {
	if !s.BoundsOf(source).Overlaps(times) {
		return false, nil
	}
	if source&segment.ArchiveSource != 0 || s.computeCoreTimes().Overlaps(times) {
		return true, nil
	}
	outliers, err := s.findOutliers()
	_, found := slices.BinarySearch(outliers, source)
	return found, err
}

// findOutliers returns the ascending sources that have readings outside the core times. The first call reads
// the source directory.
func (s *storedSegment) findOutliers() ([]row.SourceID, error) {
	if known := s.outliers.Load(); known != nil {
		return *known, nil
	}
	var outliers []row.SourceID
	var reader segment.Reader
	reader.Reset(s.File, nil, segment.SequentialAccess)
	core := s.computeCoreTimes()
	for chunk := range s.SourceChunkCount() {
		entries, err := reader.ReadSources(chunk)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if segment.Union(core, entry.Times) != core {
				outliers = append(outliers, entry.Source)
			}
		}
	}
	s.outliers.Store(&outliers)
	return outliers, nil
}
