package aggregate

import (
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// WindowFunction reduces the readings of one series in one window.
type WindowFunction uint8

// The first two functions select readings of any type. The others compute a
// float64 from the numeric readings, with the end of the window as its timestamp.
const (
	WindowReadings WindowFunction = iota // Every reading that is in some window, once.
	WindowLatest                         // The last reading of each window, once. A string becomes a staleness marker.
	WindowCount
	WindowPresent // Always 1.
	WindowSum
	WindowMean
	WindowMin
	WindowMax
	WindowStddev
	WindowVariance
	WindowLast
	WindowCall // The result of Windows.Call.
)

const (
	// MaxWindowCount bounds Windows.Count, and so the memory that one series needs.
	MaxWindowCount = 100_000
	// maxWindowMilliseconds keeps all arithmetic on the edges of windows within int64.
	maxWindowMilliseconds = 1 << 60

	nanosecondsPerMillisecond = 1_000_000
)

// Windows describes the ranges (end - Length, end] of a PromQL selector, for
// Count ends that are Step apart. All times are in milliseconds, and a reading
// belongs to the millisecond that its timestamp rounds down to.
type Windows struct {
	FirstEnd, Step, Length int64
	Count                  int
	Function               WindowFunction
	Call                   Call
}

// ComputeRange validates w, and returns the timestamps that its windows span.
func (w *Windows) ComputeRange() (row.TimeRange, error) {
	if w.Count < 1 || w.Count > MaxWindowCount || w.Step < 1 || w.Step > maxWindowMilliseconds/int64(w.Count) ||
		w.Length < 0 || w.Length > maxWindowMilliseconds || w.FirstEnd < -maxWindowMilliseconds || w.FirstEnd > maxWindowMilliseconds ||
		w.Function > WindowCall || w.Function == WindowCall && (!w.Call.IsSupported() || w.Length > math.MaxInt64/nanosecondsPerMillisecond) {
		return row.TimeRange{}, fmt.Errorf("%w: windows %+v are out of range", ErrInvalid, *w)
	}
	return convertWindow(w.FirstEnd-w.Length, w.computeEnd(w.Count-1)), nil
}

// ExtractPhase returns what w has in common with the same windows of another range.
func (w Windows) ExtractPhase() Windows {
	w.FirstEnd = floorModulo(w.FirstEnd, w.Step)
	w.Count = 0
	return w
}

func (w *Windows) computeEnd(index int) int64 { return w.FirstEnd + int64(index)*w.Step }

// findWindow returns the index of the first window that ends at or after millisecond, or Count.
func (w *Windows) findWindow(millisecond int64) int {
	if millisecond <= w.FirstEnd {
		return 0
	}
	return int(min(int64(w.Count), (millisecond-w.FirstEnd-1)/w.Step+1))
}

// locatePane returns the first start or end of a window at or after millisecond, and whether no window covers
// millisecond. These edges cut time into panes, and each window is a run of whole panes.
func (w *Windows) locatePane(millisecond int64) (end int64, isGap bool) {
	index := w.findWindow(millisecond)
	if index == w.Count {
		return 4 * maxWindowMilliseconds, true
	}
	end = w.computeEnd(index)
	if millisecond <= end-w.Length {
		return end - w.Length, true
	}
	if w.Length > w.Step {
		index = w.findWindow(millisecond + w.Length)
		if index < w.Count {
			end = min(end, w.computeEnd(index)-w.Length)
		}
	}
	return end, false
}

// IsAligned reports whether all edges are multiples of the finest rollups' width.
func (w *Windows) IsAligned() bool {
	return w.computeAlignment()%(segment.TenMinutes/nanosecondsPerMillisecond) == 0
}

// computeAlignment returns the greatest common divisor of all edges, with either sign.
func (w *Windows) computeAlignment() int64 {
	divisor := findCommonDivisor(w.Length, w.FirstEnd)
	if w.Count > 1 {
		return findCommonDivisor(divisor, w.Step)
	}
	return divisor
}

// TruncateTimestamp returns the millisecond of a timestamp.
func TruncateTimestamp(timestamp int64) int64 {
	millisecond := timestamp / nanosecondsPerMillisecond
	if timestamp%nanosecondsPerMillisecond < 0 {
		millisecond--
	}
	return millisecond
}

// findLastTimestamp returns the last nanosecond of millisecond, or the nearest int64.
func findLastTimestamp(millisecond int64) int64 {
	switch {
	case millisecond >= math.MaxInt64/nanosecondsPerMillisecond:
		return math.MaxInt64
	case millisecond+1 < math.MinInt64/nanosecondsPerMillisecond:
		return math.MinInt64
	default:
		return (millisecond+1)*nanosecondsPerMillisecond - 1
	}
}

// convertWindow returns the timestamps of the milliseconds (start, end].
func convertWindow(start, end int64) row.TimeRange {
	times := row.TimeRange{Min: findLastTimestamp(start), Max: findLastTimestamp(end)}
	if times.Min != math.MinInt64 {
		times.Min = AddClamped(times.Min, 1)
	}
	return times
}
