package manifest

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
)

// StoredFile is what segments and rollup files have in common.
type StoredFile struct {
	*segment.File
	Number uint64
	Hash   [16]byte
	// CleanedIndex is at least Last.Index. No tombstone up to it hides data in the file.
	CleanedIndex atomicIndex
	references   int // Versions and pins, under Options.Mutex.
	// referencedFiles are released with this one. Options.Mutex guards them.
	referencedFiles []*StoredFile
}

// atomicIndex is a log index that is safe for concurrent use.
type atomicIndex struct{ value atomic.Uint64 }

func (a *atomicIndex) Load() topology.LogIndex { return topology.LogIndex(a.value.Load()) }

func (a *atomicIndex) Store(index topology.LogIndex) { a.value.Store(uint64(index)) }

// Segment is a segment file and what this replica knows about it.
type Segment struct {
	StoredFile
	FlushSeconds int64 // The Unix time at which its newest entries were flushed.
	RecentSpan   dedup.Span
	IsFast       bool                           // This process wrote the file with codec.Fast.
	outliers     atomic.Pointer[[]row.SourceID] // The result of findOutliers, once it is known.

	// AffectingIndex is a log index up to which some pending tombstone is known to hide data of a stub.
	AffectingIndex atomicIndex
	substitute     atomic.Pointer[Substitute]

	FailedCleanup atomic.Pointer[CleanupScope] // Set if a rewrite with that scope has met the segment's damage.
}

// Rollup is a rollup file and what this replica knows about it.
type Rollup struct {
	StoredFile
	Info segment.RollupInfo
}

// CleanupScope identifies the data that a rewrite of a segment leaves out.
type CleanupScope struct {
	TombstoneIndex topology.LogIndex
	Floors         segment.Floors
	Keep           string
}

// computeCoreTimes returns a generous range around the bulk of the segment's bytes. Unlike Times, it is not
// stretched by a source with a wrong clock.
func (s *Segment) computeCoreTimes() row.TimeRange {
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

// MayHold reports whether the segment can have data of source within times.
func (s *Segment) MayHold(source row.SourceID, times row.TimeRange) (bool, error) {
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
func (s *Segment) findOutliers() ([]row.SourceID, error) {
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

// SortByFirst returns a copy of segments in an order in which every prefix covers the log without a gap.
func SortByFirst(segments []*Segment) []*Segment {
	return slices.SortedStableFunc(slices.Values(segments), func(left, right *Segment) int {
		return cmp.Compare(left.First, right.First)
	})
}

// RemoveDamaged returns a copy of segments without those in which damage was found.
func RemoveDamaged(segments []*Segment) []*Segment {
	return slices.DeleteFunc(slices.Clone(segments), func(stored *Segment) bool { return stored.Damaged() })
}
