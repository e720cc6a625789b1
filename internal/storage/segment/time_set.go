package segment

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// TimeSet is a set of timestamps. Invariant: its ranges are not empty, ascend, and have gaps between them.
type TimeSet []row.TimeRange

// Intersect returns the common part of two ranges. It may be empty.
func Intersect(left, right row.TimeRange) row.TimeRange {
	return row.TimeRange{Min: max(left.Min, right.Min), Max: min(left.Max, right.Max)}
}

// Before returns the range of the timestamps below limit.
func Before(limit int64) row.TimeRange {
	if limit == math.MinInt64 {
		return NoTime
	}
	return row.TimeRange{Min: math.MinInt64, Max: limit - 1}
}

// From returns the range of the timestamps from start on.
func From(start int64) row.TimeRange { return row.TimeRange{Min: start, Max: math.MaxInt64} }

// After returns the range of the timestamps above last.
func After(last int64) row.TimeRange {
	if last == math.MaxInt64 {
		return NoTime
	}
	return From(last + 1)
}

// Widen returns the whole buckets of the given width that times overlaps.
func Widen(times row.TimeRange, width int64) row.TimeRange {
	if times.Min > times.Max {
		return times
	}
	return row.TimeRange{Min: LocateBucket(times.Min, width).Min, Max: LocateBucket(times.Max, width).Max}
}

// SkipTo returns the ranges that end at timestamp or later.
func (s TimeSet) SkipTo(timestamp int64) TimeSet {
	return s[sort.Search(len(s), func(i int) bool { return s[i].Max >= timestamp }):]
}

// Overlaps reports whether the set has a timestamp within times.
func (s TimeSet) Overlaps(times row.TimeRange) bool {
	rest := s.SkipTo(times.Min)
	return len(rest) > 0 && rest[0].Overlaps(times)
}

// Covers reports whether the set has every timestamp of times, which is not empty.
func (s TimeSet) Covers(times row.TimeRange) bool {
	rest := s.SkipTo(times.Min)
	return len(rest) > 0 && rest[0].Min <= times.Min && times.Max <= rest[0].Max
}

// Bounds returns the smallest range that contains the set.
func (s TimeSet) Bounds() row.TimeRange {
	if len(s) == 0 {
		return NoTime
	}
	return row.TimeRange{Min: s[0].Min, Max: s[len(s)-1].Max}
}

// Add returns the set with times, in the same memory.
func (s TimeSet) Add(times row.TimeRange) TimeSet {
	if times.Min > times.Max {
		return s
	}
	start := len(s) - len(s.SkipTo(max(times.Min, math.MinInt64+1)-1))
	end := start
	for end < len(s) && s[end].Min <= min(times.Max, math.MaxInt64-1)+1 {
		times = Union(times, s[end])
		end++
	}
	return slices.Replace(s, start, end, times)
}

// AddWidened returns the set with the whole buckets of the given width that other overlaps, in the same memory.
func (s TimeSet) AddWidened(other TimeSet, width int64) TimeSet {
	for _, times := range other {
		s = s.Add(Widen(times, width))
	}
	return s
}

// Remove returns the set without times, in the same memory.
func (s TimeSet) Remove(times row.TimeRange) TimeSet {
	start := len(s) - len(s.SkipTo(times.Min))
	end := start
	for end < len(s) && s[end].Overlaps(times) {
		end++
	}
	if start == end {
		return s
	}
	head := Intersect(s[start], Before(times.Min))
	tail := Intersect(s[end-1], After(times.Max))
	return slices.Delete(s, start, end).Add(head).Add(tail)
}

// Clip returns the part of the set within times, in the same memory.
func (s TimeSet) Clip(times row.TimeRange) TimeSet {
	return s.Remove(Before(times.Min)).Remove(After(times.Max))
}

// limitRanges closes the smallest gaps until the set has at most maxCount ranges.
func (s TimeSet) limitRanges(maxCount int) TimeSet {
	for len(s) > maxCount {
		smallest := 1
		for i := 2; i < len(s); i++ {
			if uint64(s[i].Min-s[i-1].Max) < uint64(s[smallest].Min-s[smallest-1].Max) {
				smallest = i
			}
		}
		s[smallest-1].Max = s[smallest].Max
		s = slices.Delete(s, smallest, smallest+1)
	}
	return s
}

// Append appends the encoding of s.
func (s TimeSet) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(s)))
	for _, times := range s {
		dst = AppendTimeRange(dst, times)
	}
	return dst
}

// TimeSet reads what TimeSet.Append wrote.
func (p *Parser) TimeSet() (set TimeSet) {
	for range p.Count() {
		set = set.Add(p.TimeRange())
	}
	return set
}
