package aggregate

import (
	"sort"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// SplitPlan returns the range of the Bucket.Start that depend only on readings within valid, and the plans for the other buckets.
func (e *Evaluator) SplitPlan(valid row.TimeRange) (reused row.TimeRange, missing []*Plan) {
	whole := e.plan
	if whole.HasWindows() {
		return e.splitWindows(valid)
	}
	reused = e.findWholeBuckets(valid)
	if reused.Min > reused.Max {
		return reused, []*Plan{whole}
	}
	if whole.Range.Min < reused.Min {
		head := *whole
		head.Range.Max = reused.Min - 1
		missing = append(missing, &head)
	}
	if reused.Max < whole.Range.Max {
		tail := *whole
		tail.Range.Min = reused.Max + 1
		missing = append(missing, &tail)
	}
	return reused, missing
}

// splitWindows is SplitPlan for a plan with Windows.
func (e *Evaluator) splitWindows(valid row.TimeRange) (reused row.TimeRange, missing []*Plan) {
	whole := e.plan
	windows := &e.plan.windows
	computeRange := func(index int) row.TimeRange {
		return convertWindow(windows.computeEnd(index)-windows.Length, windows.computeEnd(index))
	}
	start := sort.Search(windows.Count, func(index int) bool { return computeRange(index).Min >= valid.Min })
	end := sort.Search(windows.Count, func(index int) bool { return computeRange(index).Max > valid.Max })
	// At the ends of the timestamp range, a window's range is clamped and so does not identify it.
	if start >= end || valid.Min > valid.Max || valid.Min == row.AllTime.Min || valid.Max == row.AllTime.Max ||
		windows.Length == 0 || whole.Range.Min < e.snapshot.Floors().Readings {
		return segment.NoTime, []*Plan{whole}
	}
	for _, indexes := range [][2]int{{0, start}, {end, windows.Count}} {
		if indexes[0] < indexes[1] {
			part := *whole
			part.windows.FirstEnd = windows.computeEnd(indexes[0])
			part.windows.Count = indexes[1] - indexes[0]
			part.Range = row.TimeRange{Min: computeRange(indexes[0]).Min, Max: computeRange(indexes[1] - 1).Max}
			missing = append(missing, &part)
		}
	}
	return row.TimeRange{Min: windows.computeEnd(start), Max: windows.computeEnd(end - 1)}, missing
}

// findWholeBuckets returns the range of the buckets that lie within valid. It may be empty.
func (e *Evaluator) findWholeBuckets(valid row.TimeRange) row.TimeRange {
	if valid.Min >= valid.Max {
		return segment.NoTime
	}
	first := e.locator.locate(valid.Min)
	last := e.locator.locate(valid.Max)
	if first == last && first != valid {
		return segment.NoTime
	}
	if first.Min < valid.Min {
		valid.Min = first.Max + 1
	}
	if last.Max > valid.Max {
		valid.Max = last.Min - 1
	}
	// Where only rollups are retained, the store refuses a range that splits one.
	if e.plan.Range.Min < e.snapshot.Floors().Readings && (valid.Min%segment.TenMinutes != 0 || (valid.Max+1)%segment.TenMinutes != 0) {
		return segment.NoTime
	}
	return valid
}
