package query

import (
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

const (
	// minSkippedReadings is how many readings outside all windows make a new seek cheaper than reading on.
	minSkippedReadings = 1024
	// maxCancellation bounds the factor by which removing a reading from a summary may amplify its rounding error.
	maxCancellation = 1024
)

var errSkipToNextWindow = errors.New("skip to the next window")

// pane holds the readings of the current series between two neighboring edges of windows.
type pane struct {
	end int64 // In milliseconds.
	rollup.Summary
}

// windower evaluates a plan's Windows for a worker's series. It summarizes
// each pane once, and then slides the windows over the panes.
type windower struct {
	*aggregator // For the current series, the groups and pieceReader.
	// alignment is the common divisor of all edges in nanoseconds, if rollups have that alignment, or else 0.
	alignment int64

	panes []pane // Ascending.
	// The output of the current series, unless it is grouped.
	timestamps []int64
	values     codec.Column
}

func newWindower(owner *aggregator) *windower {
	w := &windower{aggregator: owner}
	alignment := w.plan.windows.computeAlignment()
	if alignment%(segment.TenMinutes/nanosecondsPerMillisecond) == 0 && alignment < math.MaxInt64/nanosecondsPerMillisecond &&
		owner.plan.Range.Min > math.MinInt64+segment.TenMinutes && owner.plan.Range.Max < math.MaxInt64-segment.TenMinutes {
		w.alignment = alignment * nanosecondsPerMillisecond
	}
	return w
}

func (w *windower) evaluateSource(selection catalog.Selection) (err error) {
	w.selectGroup(selection.Source)
	windows, times := &w.plan.windows, w.plan.Range
	shortestPane := min(windows.Step, windows.Length)
	const hour = 3_600_000
	switch {
	case windows.Function == WindowLatest && windows.Count == 1:
		err = w.reader.Latest(selection, times, w.addLatest)
	case windows.Function <= WindowLatest:
		err = w.readWindows(selection)
	case w.alignment > 0 && (windows.Count > 1 || times.Min < w.snapshot.Floors().Readings):
		// Windows are one millisecond later than buckets, so the last window takes a part of one more bucket.
		times = row.TimeRange{Min: times.Min - nanosecondsPerMillisecond, Max: times.Max - nanosecondsPerMillisecond + segment.TenMinutes}
		err = w.reader.Summarize(selection, times, w.alignment, w.addBucket)
	case windows.Count == 1:
		err = w.reader.Summarize(selection, times, 0, w.addBucket)
	case shortestPane >= 48*hour:
		err = w.reader.Summarize(selection, times, 6*segment.TenMinutes, w.addBucket)
	case shortestPane >= hour:
		err = w.reader.Summarize(selection, times, segment.TenMinutes, w.addBucket)
	default:
		if err = w.checkReadingsRetained(); err == nil {
			err = w.readWindows(selection)
		}
	}
	if err != nil {
		return err
	}
	err = w.finishSeries()
	w.hasField = false
	return err
}

func (w *windower) beginSeries(field row.FieldIndex) error {
	if w.hasField && w.field == field {
		return nil
	}
	if err := w.finishSeries(); err != nil {
		return err
	}
	return w.switchField(field)
}

// openPane returns the pane of timestamp. Timestamps of a series must not decrease.
func (w *windower) openPane(timestamp int64) *pane {
	if millisecond := truncateTimestamp(timestamp); len(w.panes) == 0 || millisecond > w.panes[len(w.panes)-1].end {
		w.panes = append(w.panes, pane{end: w.plan.windows.findPaneEnd(millisecond)})
	}
	return &w.panes[len(w.panes)-1]
}

func (w *windower) addLatest(field row.FieldIndex, timestamp int64, reading row.Value) error {
	if err := w.beginSeries(field); err != nil {
		return err
	}
	if reading.Kind == row.KindString {
		reading = row.Value{Kind: row.KindFloat64, Bits: value.StaleNaN}
	}
	current := w.openPane(timestamp)
	current.Last, current.LastTimestamp = rollup.Number{Kind: reading.Kind, Bits: reading.Bits}, timestamp
	return nil
}

// readWindows reads single readings, and seeks past the long runs of them between windows.
func (w *windower) readWindows(selection catalog.Selection) error {
	for fields := selection.Fields; len(fields) > 0; {
		selection.Fields = fields
		times := w.plan.Range
		visit := func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			if err := w.addChunk(field, timestamps, values); err != nil || len(timestamps) < minSkippedReadings {
				return err
			}
			probe := truncateTimestamp(timestamps[len(timestamps)-minSkippedReadings])
			gapEnd := findLastTimestamp(w.plan.windows.findPaneEnd(probe))
			if w.plan.windows.containsMillisecond(probe) || gapEnd < timestamps[len(timestamps)-1] || gapEnd >= times.Max {
				return nil
			}
			times.Min = gapEnd + 1
			return errSkipToNextWindow
		}
		err := w.reader.Read(selection, times, visit)
		if !errors.Is(err, errSkipToNextWindow) {
			return err
		}
		index := slices.Index(fields, w.field)
		selection.Fields, fields = fields[index:index+1], fields[index+1:]
		for errors.Is(err, errSkipToNextWindow) {
			err = w.reader.Read(selection, times, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *windower) addChunk(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
	err := w.beginSeries(field)
	var end int
	for start := 0; start < len(timestamps) && err == nil; start = end {
		millisecond := truncateTimestamp(timestamps[start])
		_, count := segment.FindRows(timestamps[start:], row.TimeRange{Min: math.MinInt64, Max: findLastTimestamp(w.plan.windows.findPaneEnd(millisecond))})
		switch end = start + count; {
		case !w.plan.windows.containsMillisecond(millisecond):
		case w.plan.windows.Function == WindowReadings:
			for _, timestamp := range timestamps[start:end] {
				w.timestamps = append(w.timestamps, truncateTimestamp(timestamp))
			}
			w.values.AppendRange(values, start, end)
		case w.plan.windows.Function == WindowLatest:
			err = w.addLatest(field, timestamps[end-1], values.Value(end-1))
		default:
			w.openPane(timestamps[start]).AddColumn(timestamps, values, start, end)
		}
	}
	if err == nil {
		err = w.flushOutput()
	}
	if err != nil {
		return err
	}
	return w.charge(len(timestamps))
}

func (w *windower) addBucket(field row.FieldIndex, _ int64, summary *rollup.Summary) error {
	if err := w.beginSeries(field); err != nil {
		return err
	}
	if err := w.distributeSummary(summary); err != nil {
		return err
	}
	return w.charge(bucketCost)
}

// distributeSummary adds the readings of summary to their panes.
func (w *windower) distributeSummary(summary *rollup.Summary) error {
	current := w.openPane(summary.FirstTimestamp)
	paneEnd := findLastTimestamp(current.end)
	if summary.LastTimestamp <= paneEnd {
		current.Merge(summary)
		return nil
	}
	pieces := [2]row.TimeRange{{Min: summary.FirstTimestamp, Max: paneEnd}, {Min: paneEnd + 1, Max: summary.LastTimestamp}}
	if w.alignment > 0 {
		// The first reading is on the edge: it begins a bucket, but it ends a window.
		if rest, isExact := removeFirstReading(summary, w.plan.windows.Function); isExact || !w.plan.windows.containsMillisecond(current.end+1) {
			w.addEdgeReading(current, summary)
			w.openPane(summary.LastTimestamp).Merge(&rest)
			return nil
		}
		// Cutting off ten minutes works also where only rollups are retained.
		if first := segment.LocateBucket(summary.FirstTimestamp, segment.TenMinutes); summary.LastTimestamp > first.Max {
			pieces = [2]row.TimeRange{first, {Min: first.Max + 1, Max: segment.LocateBucket(summary.LastTimestamp, segment.TenMinutes).Max}}
		}
	}
	for _, times := range pieces {
		var piece rollup.Summary
		err := w.openPieceReader().Summarize(w.selectCurrentSeries(), times, 0, func(_ row.FieldIndex, _ int64, found *rollup.Summary) error {
			piece = *found
			return nil
		})
		if err == nil && piece.Count > 0 {
			err = w.distributeSummary(&piece)
		}
		if err != nil {
			return err
		}
	}
	return w.charge(clockCheckCost)
}

// addEdgeReading adds the first reading of summary to target. A sum needs the extremes only for HasImpreciseSum.
func (w *windower) addEdgeReading(target *pane, summary *rollup.Summary) {
	first, function := summary.First.Float64(), w.plan.windows.Function
	if target.Count > 0 && !target.IsScaled && (function == WindowSum || function == WindowMean) && math.Abs(first) <= maxOrdinaryMagnitude {
		target.Count, target.Sum = target.Count+1, target.Sum+first
		return
	}
	target.Add(summary.FirstTimestamp, summary.First.Value())
}

func (w *windower) selectCurrentSeries() catalog.Selection {
	return catalog.Selection{Source: w.source, Fields: []row.FieldIndex{w.field}}
}

// removeFirstReading returns summary, which has several readings, without its
// first. isExact reports whether the fields that function needs are right.
func removeFirstReading(summary *rollup.Summary, function WindowFunction) (rest rollup.Summary, isExact bool) {
	first, least, greatest := summary.First.Float64(), summary.Min.Float64(), summary.Max.Float64()
	rest = *summary
	rest.Count, rest.Sum, rest.FirstTimestamp = rest.Count-1, rest.Sum-first, rest.FirstTimestamp+1
	isConstant := least == greatest && summary.M2 == 0 // A NaN is in M2 only.
	if !isConstant {
		deviation := first - summary.Mean()
		rest.M2 -= deviation * deviation * float64(summary.Count) / float64(rest.Count)
	}
	hasExactSum := math.Abs(first) <= maxCancellation*math.Abs(rest.Sum) && !math.IsInf(rest.Sum, 0) && !summary.IsScaled
	switch function {
	case WindowSum, WindowMean:
		return rest, hasExactSum
	case WindowMin:
		return rest, first != least || isConstant
	case WindowMax:
		return rest, first != greatest || isConstant
	case WindowStddev, WindowVariance:
		return rest, hasExactSum && summary.M2 <= maxCancellation*rest.M2
	default:
		return rest, true
	}
}

// finishSeries slides the windows over the panes and sends the results.
//
// The panes of a window are [low, high). Each pane of [low, middle) has been
// merged with its successors up to middle, and tail merges [middle, high). So a
// window costs a constant number of merges, however many panes it spans.
func (w *windower) finishSeries() error {
	windows, panes := &w.plan.windows, w.panes
	w.panes = panes[:0]
	var tail rollup.Summary
	for index, low, middle, high := 0, 0, 0, 0; low < len(panes); index++ {
		if index = max(index, windows.findWindow(panes[low].end)); index >= windows.Count {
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
		case windows.Function == WindowLatest && w.plan.aggregation.Grouping != nil:
			err = w.emitValue(end, panes[high-1].Last.Value())
		case windows.Function == WindowLatest:
			if high > previousHigh {
				err = w.emitValue(truncateTimestamp(panes[high-1].LastTimestamp), panes[high-1].Last.Value())
			}
		case low >= middle:
			for next := high - 1; next > low; next-- {
				panes[next-1].Merge(&panes[next].Summary)
			}
			middle, tail = high, rollup.Summary{}
			err = w.emitWindow(end, &panes[low].Summary)
		default:
			for next := previousHigh; next < high; next++ {
				tail.Merge(&panes[next].Summary)
			}
			total := panes[low].Summary
			total.Merge(&tail)
			err = w.emitWindow(end, &total)
		}
		if err != nil {
			return err
		}
	}
	return w.flushOutput()
}

func (w *windower) emitWindow(end int64, summary *rollup.Summary) (err error) {
	if summary.Count == 0 {
		return nil
	}
	var result float64
	switch function := w.plan.windows.Function; function {
	case WindowCount:
		result = float64(summary.Count)
	case WindowPresent:
		result = 1
	case WindowMin:
		result = summary.Min.Float64()
	case WindowMax:
		result = summary.Max.Float64()
	case WindowStddev:
		result = math.Sqrt(summary.Variance()) // It overflows with the variance, as in Prometheus.
	case WindowVariance:
		result = summary.Variance()
	case WindowLast:
		result = summary.Last.Float64()
	default:
		divisor := 1.0
		if result = summary.Total(); function == WindowMean {
			result, divisor = summary.Mean(), float64(summary.Count)
		}
		if times := convertWindow(end-w.plan.windows.Length, end); HasImpreciseSum(summary) && times.Min >= w.snapshot.Floors().Readings {
			if result, err = w.sumReadings(times, divisor); err != nil {
				return err
			}
		}
	}
	return w.emitValue(end, makeFloat(result).Value())
}

// sumReadings returns the compensated sum of the current series' readings, each divided by divisor.
func (w *windower) sumReadings(times row.TimeRange, divisor float64) (float64, error) {
	var sum, compensation float64
	err := w.openPieceReader().Read(w.selectCurrentSeries(), times, func(_ row.FieldIndex, _ []int64, values *codec.Column) error {
		for index, kind := range values.Kinds {
			if rollup.IsNumeric(kind, values.Bits[index]) {
				sum, compensation = kahansum.Inc(values.Value(index).Float64()/divisor, sum, compensation)
			}
		}
		return w.charge(values.Len())
	})
	return sum + compensation, err
}

func (w *windower) emitValue(millisecond int64, result row.Value) error {
	if w.plan.aggregation.Grouping == nil {
		w.timestamps = append(w.timestamps, millisecond)
		w.values.Append(result)
	} else if rollup.IsNumeric(result.Kind, result.Bits) {
		w.buckets = append(w.buckets, Bucket{Start: millisecond})
		w.buckets[len(w.buckets)-1].Add(millisecond, result)
	}
	if len(w.timestamps)+len(w.buckets) < maxChunkBuckets {
		return nil
	}
	return w.flushOutput()
}

func (w *windower) flushOutput() error {
	count := len(w.timestamps)
	if count == 0 {
		return w.flushBuckets()
	}
	err := w.encoder.appendReadings(w.timestamps, &w.values)
	w.timestamps = w.timestamps[:0]
	if w.values.Reset(); err != nil {
		return err
	}
	return w.charge(count)
}
