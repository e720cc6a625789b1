package aggregate

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxCancellation bounds the factor by which removing a reading from a summary may amplify its rounding error.
const maxCancellation = 1024

// pane holds the readings of the current series between two neighboring edges of windows.
// For the functions through WindowMean, span replaces all of the summary but its count and sum.
type pane struct {
	end           int64 // In milliseconds.
	lastTimestamp int64 // The last nanosecond of end.
	isGap         bool  // No window covers the pane.
	span          valueSpan
	rollup.Summary
}

// openPane returns the pane of timestamp. Timestamps of a series must not decrease.
func (w *windower) openPane(timestamp int64) *pane {
	if last := len(w.panes) - 1; last >= 0 && timestamp <= w.panes[last].lastTimestamp {
		return &w.panes[last]
	}
	return w.appendPane(w.plan.windows.locatePane(TruncateTimestamp(timestamp)))
}

func (w *windower) appendPane(end int64, isGap bool) *pane {
	w.panes = slices.Grow(w.panes, 1)[:len(w.panes)+1]
	added := &w.panes[len(w.panes)-1]
	*added = pane{}
	added.end = end
	added.lastTimestamp = findLastTimestamp(end)
	added.isGap = isGap
	return added
}

func (w *windower) addToPane(target *pane, summary *rollup.Summary) {
	if w.function > WindowMean {
		target.Merge(summary)
		return
	}
	target.MergeSum(summary)
	target.span.addSpan(findSpan(summary))
}

func (w *windower) mergePanes(target, other *pane) {
	if w.function > WindowMean {
		target.Merge(&other.Summary)
		return
	}
	target.MergeSum(&other.Summary)
	target.span.addSpan(other.span)
}

// addRecords adds the leading records that lie within one pane, or that do so without their first reading.
func (w *windower) addRecords(field row.FieldIndex, records []rollup.Record) (count int, err error) {
	if err = w.beginSeries(field); err != nil {
		return 0, err
	}
	for ; count < len(records); count++ {
		summary := &records[count].Summary
		current := w.openPane(summary.FirstTimestamp)
		if summary.LastTimestamp <= current.lastTimestamp {
			w.addToPane(current, summary)
			continue
		}
		isSplit := w.splitAtEdge(current, summary)
		if !isSplit {
			break
		}
	}
	return count, w.output.ChargeWork(BucketCost * count)
}

// splitAtEdge adds a summary whose first reading is on an edge, if that is exact: it begins a bucket, but it ends a window.
// Only the archives of earlier releases need this. Rollup files keep such a reading apart.
func (w *windower) splitAtEdge(current *pane, summary *rollup.Summary) bool {
	isAligned := w.isAligned || summary.FirstTimestamp < w.floors.Readings // No other edge is accepted below the floor.
	if !isAligned || summary.FirstTimestamp <= current.lastTimestamp-nanosecondsPerMillisecond {
		return false
	}
	nextEnd, isGap := w.plan.windows.locatePane(current.end + 1)
	if summary.LastTimestamp > findLastTimestamp(nextEnd) {
		return false
	}
	first := summary.First.Float64()
	if w.function <= WindowMean {
		restSum := summary.Sum - first
		if w.function >= WindowSum && !isGap && !hasExactRest(summary, first) {
			return false
		}
		current.MergeSum(&rollup.Summary{Count: 1, Sum: first})
		current.span.addValue(first)
		next := w.appendPane(nextEnd, isGap)
		next.Count = summary.Count - 1
		next.Sum = restSum
		next.span = findSpan(summary)
		return true
	}
	rest, isExact := removeFirstReading(summary, w.function)
	if !isExact && !isGap {
		return false
	}
	current.Add(summary.FirstTimestamp, summary.First.Value())
	w.appendPane(nextEnd, isGap).Summary = rest
	return true
}

// hasExactRest reports whether subtracting first from the sum of a stored summary keeps its precision.
func hasExactRest(summary *rollup.Summary, first float64) bool {
	rest := summary.Sum - first
	return math.Abs(first) <= maxCancellation*math.Abs(rest) && !math.IsInf(rest, 0)
}

// removeFirstReading returns a stored summary, which has several readings, without its first.
// isExact reports whether the fields that function, which follows WindowMean, needs are right.
func removeFirstReading(summary *rollup.Summary, function WindowFunction) (rest rollup.Summary, isExact bool) {
	first := summary.First.Float64()
	least := summary.Min.Float64()
	greatest := summary.Max.Float64()
	rest = *summary
	rest.Count--
	rest.Sum -= first
	rest.FirstTimestamp++
	isConstant := least == greatest && summary.M2 == 0 // A NaN is in M2 only.
	switch function {
	case WindowMin:
		return rest, first != least || isConstant
	case WindowMax:
		return rest, first != greatest || isConstant
	case WindowStddev, WindowVariance:
		if deviation := first - summary.Mean(); !isConstant {
			rest.M2 -= deviation * deviation * float64(summary.Count) / float64(rest.Count)
		}
		return rest, hasExactRest(summary, first) && summary.M2 <= maxCancellation*rest.M2
	default:
		return rest, true
	}
}

// slideWindows slides the windows over the panes and emits the results.
//
// The panes of a window are [low, high). Each pane of [low, middle) has been
// merged with its successors up to middle, and tail merges [middle, high). So a
// window costs a constant number of merges, however many panes it spans.
func (w *windower) slideWindows() error {
	windows := &w.plan.windows
	panes := w.panes
	w.panes = panes[:0]
	w.paneSums = w.paneSums[:0]
	var tail pane
	var low, middle, high int
	for index := 0; low < len(panes); index++ {
		if windows.computeEnd(index) < panes[low].end {
			index = windows.findWindow(panes[low].end)
		}
		if index >= windows.Count {
			break
		}
		end := windows.computeEnd(index)
		for low < len(panes) && panes[low].end <= end-windows.Length {
			low++
		}
		previousHigh := max(high, low)
		for high = previousHigh; high < len(panes) && panes[high].end <= end; {
			high++
		}
		var err error
		switch {
		case low == high:
		case w.function == WindowLatest && w.plan.aggregation.Grouping != nil:
			err = w.emitValue(end, panes[high-1].Last)
		case w.function == WindowLatest && w.repeatsLatest:
			err = w.emitLatest(end, &panes[high-1])
		case w.function == WindowLatest:
			if high > previousHigh {
				err = w.emitValue(TruncateTimestamp(panes[high-1].LastTimestamp), panes[high-1].Last)
			}
		case low >= middle:
			for next := high - 1; next > low; next-- {
				w.mergePanes(&panes[next-1], &panes[next])
			}
			middle = high
			if tail.Count > 0 {
				tail = pane{}
			}
			err = w.emitWindow(end, &panes[low], panes[:high], low)
		default:
			for next := previousHigh; next < high; next++ {
				w.mergePanes(&tail, &panes[next])
			}
			total := panes[low]
			w.mergePanes(&total, &tail)
			err = w.emitWindow(end, &total, panes[:high], low)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *windower) emitLatest(end int64, newest *pane) error {
	bucket := w.appendBucket(end)
	bucket.Count = 1
	bucket.Last = newest.Last
	bucket.LastTimestamp = TruncateTimestamp(newest.LastTimestamp)
	if len(w.buckets) < MaxChunkBuckets {
		return nil
	}
	return w.flushBuckets()
}

// emitWindow takes the window that merges panes[low:].
func (w *windower) emitWindow(end int64, window *pane, panes []pane, low int) (err error) {
	if window.Count == 0 {
		return nil
	}
	var result float64
	switch w.function {
	case WindowCount:
		result = float64(window.Count)
	case WindowPresent:
		result = 1
	case WindowMin:
		result = window.Min.Float64()
	case WindowMax:
		result = window.Max.Float64()
	case WindowStddev:
		result = math.Sqrt(window.Variance()) // It overflows with the variance, as in Prometheus.
	case WindowVariance:
		result = window.Variance()
	case WindowLast:
		result = window.Last.Float64()
	default:
		divisor := 1.0
		result = window.Total()
		if w.function == WindowMean {
			result = window.Mean()
			divisor = float64(window.Count)
		}
		if !window.span.mayOverflow() && !window.span.mayCancel(&window.Summary) {
			break
		}
		switch times := convertWindow(end-w.plan.windows.Length, end); {
		case times.Min < w.floors.Readings && window.span.mayOverflow():
		case window.span.mayOverflow():
			var total rollup.CompensatedSum
			total, err = w.sumReadings(times, divisor)
			result = total.Total()
		default:
			result, err = w.sumPanes(panes, low, times.Min)
			result /= divisor
		}
		if err != nil {
			return err
		}
	}
	return w.emitValue(end, makeFloat(result))
}

// paneSum is the compensated sum of one pane's own readings.
type paneSum struct {
	rollup.CompensatedSum
	isKnown bool
}

// sumPanes returns the compensated sum of the window panes[low:], which begins at the timestamp start.
// It reads a pane once, however many windows share it.
func (w *windower) sumPanes(panes []pane, low int, start int64) (_ float64, err error) {
	w.paneSums = append(w.paneSums, make([]paneSum, len(panes)-len(w.paneSums))...)
	var total rollup.CompensatedSum
	for index := low; index < len(panes); index++ {
		part := &w.paneSums[index]
		if !part.isKnown {
			part.isKnown = true
			part.CompensatedSum, err = w.sumReadings(row.TimeRange{Min: start, Max: panes[index].lastTimestamp}, 1)
			if err != nil {
				return 0, err
			}
		}
		total.AddValue(part.Sum)
		total.AddValue(part.Compensation)
		start = panes[index].lastTimestamp + 1
	}
	return total.Total(), w.output.ChargeWork(len(panes) - low)
}

// sumReadings returns the sum of the current series' readings, each divided by divisor.
func (w *windower) sumReadings(times row.TimeRange, divisor float64) (total rollup.CompensatedSum, err error) {
	err = w.visitFinestRecords(times, rollup.FieldIntegrals, func(record *rollup.Record) {
		// An edge can separate only the first reading from the rest; see splitAtEdge.
		switch hasFirst, hasRest := times.Contains(record.FirstTimestamp), times.Contains(record.LastTimestamp); {
		case hasFirst && hasRest:
			total.AddValue(record.Total() / divisor)
		case hasFirst:
			total.AddValue(record.First.Float64() / divisor)
		case hasRest:
			total.AddValue(record.Total() / divisor)
			total.AddValue(-record.First.Float64() / divisor)
		}
	})
	return total, err
}
