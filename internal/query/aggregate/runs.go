package aggregate

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
)

// runBytes is the size of a run.
const runBytes = 120

// run summarizes consecutive points of a series. It fills only the fields that one function needs.
type run struct {
	paneEnd     int64 // Of the first point.
	count       int
	first, last promql.FPoint
	// selected is the extreme for ts_of_min_over_time and ts_of_max_over_time, and the last point but one for irate and idelta.
	selected    promql.FPoint
	changeCount int
	resetCount  int
	resetSum    float64 // Of the values before the resets.
	// The means of the seconds and of the values, both relative to first, and the sums of the products of deviations from them.
	meanTime, meanValue, timeMoment, crossMoment float64
}

// runFunction evaluates the functions whose result follows from a run. It reads each point once, however the windows overlap.
//
// The window is runs[low:], with one run per pane. Each run of [low, middle) has been merged with its successors up to middle,
// and tail merges those from middle on, as in slideWindows.
type runFunction struct {
	*callEvaluator
	runs        []run
	low, middle int
	tail        run
	scannedEnd  int64
}

func (f *runFunction) resetSeries() {
	*f = runFunction{callEvaluator: f.callEvaluator, runs: f.runs[:0], scannedEnd: noWindow}
}

func (f *runFunction) evaluateWindow(start, end int64) (result float64, isDefined bool, err error) {
	for f.low < len(f.runs) && f.runs[f.low].paneEnd <= start {
		f.low++
	}
	if f.low >= f.middle {
		f.runs, f.low, f.middle = slices.Delete(f.runs, 0, f.low), 0, 0
	}
	previousCount := len(f.runs)
	err = f.scanPoints(max(start, f.scannedEnd), end, f.addToPanes)
	f.scannedEnd = end
	if err != nil || len(f.runs) == 0 {
		return 0, false, err
	}
	if f.middle == 0 {
		for index := len(f.runs) - 1; index > 0; index-- {
			f.mergeRuns(&f.runs[index-1], &f.runs[index])
		}
		f.middle, f.tail = len(f.runs), run{}
	} else {
		for index := previousCount; index < len(f.runs); index++ {
			f.mergeRuns(&f.tail, &f.runs[index])
		}
	}
	window := f.runs[f.low]
	f.mergeRuns(&window, &f.tail)
	result, isDefined = f.evaluateRun(&window, start, end)
	return result, isDefined, nil
}

func (f *runFunction) addToPanes(points []promql.FPoint) error {
	for len(points) > 0 {
		paneEnd, _ := f.plan.windows.locatePane(points[0].T)
		count := countPointsThrough(points, paneEnd)
		added := f.summarizePoints(points[:count])
		added.paneEnd = paneEnd
		points = points[count:]
		if last := len(f.runs) - 1; last >= 0 && f.runs[last].paneEnd == paneEnd {
			f.mergeRuns(&f.runs[last], &added)
			continue
		}
		previousCapacity := cap(f.runs)
		f.runs = append(f.runs, added)
		if err := f.output.ReserveMemory((cap(f.runs) - previousCapacity) * runBytes); err != nil {
			return err
		}
	}
	return nil
}

func (f *runFunction) summarizePoints(points []promql.FPoint) run {
	summary := run{count: len(points), first: points[0], last: points[len(points)-1], selected: points[max(0, len(points)-2)]}
	switch name := f.plan.windows.Call.Name; name {
	case "rate", "increase", "resets", "changes":
		summary.countTransitions(points)
	case "deriv", "predict_linear":
		summary.computeMoments(points)
	case "ts_of_min_over_time", "ts_of_max_over_time":
		summary.selected = points[0]
		summary.selectExtreme(points, name == "ts_of_max_over_time")
	}
	return summary
}

func (r *run) countTransitions(points []promql.FPoint) {
	previous := points[0].F
	for _, point := range points[1:] {
		if point.F < previous {
			r.resetCount++
			r.resetSum += previous
		}
		if point.F != previous && (!math.IsNaN(point.F) || !math.IsNaN(previous)) {
			r.changeCount++
		}
		previous = point.F
	}
}

// computeMoments subtracts the first value, so that a small trend on a large counter keeps its digits.
func (r *run) computeMoments(points []promql.FPoint) {
	var timeSum, valueSum float64
	for _, point := range points {
		timeSum += float64(point.T - r.first.T)
		valueSum += point.F - r.first.F
	}
	r.meanTime, r.meanValue = timeSum/1e3/float64(len(points)), valueSum/float64(len(points))
	for _, point := range points {
		timeDeviation := float64(point.T-r.first.T)/1e3 - r.meanTime
		r.timeMoment += timeDeviation * timeDeviation
		r.crossMoment += timeDeviation * (point.F - r.first.F - r.meanValue)
	}
}

// selectExtreme prefers the later of equal points, and any number to NaN, as Prometheus does.
func (r *run) selectExtreme(points []promql.FPoint, isMaximum bool) {
	for _, point := range points {
		if isMaximum && point.F >= r.selected.F || !isMaximum && point.F <= r.selected.F || math.IsNaN(r.selected.F) {
			r.selected = point
		}
	}
}

// mergeRuns appends next to target. Either may be empty.
func (f *runFunction) mergeRuns(target, next *run) {
	if target.count == 0 {
		*target = *next
		return
	} else if next.count == 0 {
		return
	}
	switch name := f.plan.windows.Call.Name; {
	case name == "ts_of_min_over_time" || name == "ts_of_max_over_time":
		target.selectExtreme([]promql.FPoint{next.selected}, name == "ts_of_max_over_time")
	case next.count == 1:
		target.selected = target.last
	default:
		target.selected = next.selected
	}
	target.countTransitions([]promql.FPoint{target.last, next.first})
	target.changeCount += next.changeCount
	target.resetCount += next.resetCount
	target.resetSum += next.resetSum

	share := float64(next.count) / float64(target.count+next.count)
	timeDifference := float64(next.first.T-target.first.T)/1e3 + next.meanTime - target.meanTime
	valueDifference := next.first.F - target.first.F + next.meanValue - target.meanValue
	weightedDifference := timeDifference * float64(target.count) * share
	target.timeMoment += next.timeMoment + weightedDifference*timeDifference
	target.crossMoment += next.crossMoment + weightedDifference*valueDifference
	target.meanTime += timeDifference * share
	target.meanValue += valueDifference * share

	target.count += next.count
	target.last = next.last
}

func (f *runFunction) evaluateRun(window *run, start, end int64) (result float64, isDefined bool) {
	hasTwoPoints := window.count > 1
	switch call := f.plan.windows.Call; call.Name {
	case "changes":
		return float64(window.changeCount), true
	case "resets":
		return float64(window.resetCount), true
	case "delta", "increase":
		return window.extrapolateChange(start, end, call.Name == "increase", 1), hasTwoPoints
	case "rate":
		return window.extrapolateChange(start, end, true, (time.Duration(end-start) * time.Millisecond).Seconds()), hasTwoPoints
	case "deriv":
		slope, _ := window.fitLine(end)
		return slope, hasTwoPoints
	case "predict_linear":
		slope, intercept := window.fitLine(end)
		return slope*call.Argument + intercept, hasTwoPoints
	// The other functions depend on one or two points, so Prometheus's own code evaluates them.
	case "irate", "idelta":
		return f.callFunction([]promql.FPoint{window.selected, window.last}[:min(2, window.count)], end)
	case "ts_of_min_over_time", "ts_of_max_over_time":
		return f.callFunction([]promql.FPoint{window.selected}, end)
	default:
		return f.callFunction([]promql.FPoint{window.first, window.last}, end)
	}
}

// extrapolateChange returns the change over the milliseconds (start, end], divided by divisor, by the rules of Prometheus's rate.
func (r *run) extrapolateChange(start, end int64, isCounter bool, divisor float64) float64 {
	change := r.last.F - r.first.F
	if isCounter {
		change += r.resetSum
	}
	coveredSeconds := float64(r.last.T-r.first.T) / 1e3
	period := coveredSeconds / float64(r.count-1)
	// A series that stops well short of an edge is taken to last half a period longer.
	measureMargin := func(milliseconds int64) float64 {
		if seconds := float64(milliseconds) / 1e3; seconds < period*1.1 {
			return seconds
		}
		return period / 2
	}
	before, after := measureMargin(r.first.T-start), measureMargin(end-r.last.T)
	if secondsFromZero := coveredSeconds * (r.first.F / change); isCounter && change > 0 && r.first.F >= 0 && secondsFromZero < before {
		before = secondsFromZero
	}
	return change * ((coveredSeconds + before + after) / coveredSeconds / divisor)
}

// fitLine returns the least-squares slope per second, and the line's value at millisecond. Both are NaN if a value is not finite.
func (r *run) fitLine(millisecond int64) (slope, intercept float64) {
	slope = r.crossMoment / r.timeMoment
	return slope, r.first.F + r.meanValue + slope*(float64(millisecond-r.first.T)/1e3-r.meanTime)
}
