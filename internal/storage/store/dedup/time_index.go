package dedup

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// TimeIndex finds the segments that may hold a batch. It ascends by times.Min, so the ranges of a
// clock that is ahead do not lengthen the search for the present.
type TimeIndex []timeEntry

type timeEntry struct {
	times row.TimeRange
	// greatestMax is the greatest times.Max up to this element.
	greatestMax int64
	// rank, lastIndex and span describe the segment that has batches within times.
	rank      int
	lastIndex topology.LogIndex
	span      Span
}

// AddSegment adds the segment with the given rank. Sort must follow the last call.
func (x TimeIndex) AddSegment(rank int, info *segment.Info, span Span) TimeIndex {
	for _, times := range info.BatchTimes {
		x = append(x, timeEntry{times: times, rank: rank, lastIndex: info.Last.Index, span: span})
	}
	return x
}

// Sort prepares the index for lookups.
func (x TimeIndex) Sort() {
	slices.SortStableFunc(x, func(left, right timeEntry) int { return cmp.Compare(left.times.Min, right.times.Min) })
	greatestMax := int64(math.MinInt64)
	for i := range x {
		greatestMax = max(greatestMax, x[i].times.Max)
		x[i].greatestMax = greatestMax
	}
}

// findSegments yields the rank and the span of the segments that end after afterIndex and may hold a batch of timestamp,
// about newest first.
func (x TimeIndex) findSegments(timestamp int64, afterIndex topology.LogIndex) iter.Seq2[int, Span] {
	return func(yield func(int, Span) bool) {
		end := sort.Search(len(x), func(i int) bool { return x[i].times.Min > timestamp })
		for i := end - 1; i >= 0 && x[i].greatestMax >= timestamp; i-- {
			if x[i].lastIndex > afterIndex && x[i].times.Max >= timestamp && !yield(x[i].rank, x[i].span) {
				return
			}
		}
	}
}

// mayHold reports whether a segment that ends after afterIndex may hold key, of which the node's table knows recent.
func (x TimeIndex) mayHold(key row.BatchKey, recent recentLookup, afterIndex topology.LogIndex) bool {
	for _, span := range x.findSegments(key.MaxTimestamp, afterIndex) {
		if !recent.excludes(span) {
			return true
		}
	}
	return false
}
