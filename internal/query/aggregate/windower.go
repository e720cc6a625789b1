package aggregate

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// omittedFields lists, for the functions that use rollups, the fields of a summary that they do not read.
var omittedFields = map[WindowFunction]rollup.Fields{
	WindowCount: rollup.AllFields, WindowPresent: rollup.AllFields,
	WindowSum: nativeFields | rollup.FieldM2, WindowMean: nativeFields | rollup.FieldM2,
	WindowMin: nativeFields, WindowMax: nativeFields, WindowStddev: nativeFields, WindowVariance: nativeFields,
	WindowLast: rollup.AllFields &^ rollup.FieldReadings,
}

// nativeFields are those that no PromQL function reads.
const nativeFields = rollup.FieldIntegrals | rollup.FieldDirections

// windower evaluates a plan's Windows for an Evaluator. It summarizes
// each pane once, and then slides the windows over the panes.
type windower struct {
	*Evaluator // For the current series.
	function   WindowFunction
	isAligned  bool // All edges are multiples of the finest rollups' width.
	scanner    store.Scanner
	calls      *callEvaluator // For WindowCall.

	panes    []pane    // Ascending.
	paneSums []paneSum // By the index in panes, up to the last window with cancellation.
	// The output of the current series, unless it is grouped.
	timestamps []int64
	values     codec.Column
}

func newWindower(owner *Evaluator) *windower {
	windows := &owner.plan.windows
	w := &windower{Evaluator: owner, function: windows.Function}
	w.scanner.VisitReadings = w.addChunk
	if windows.Length < windows.Step && windows.Count > 1 {
		w.scanner.FindNext = w.findNextWindow
	}
	if w.function == WindowCall {
		w.calls = newCallEvaluator(w)
		w.scanner.VisitReadings = w.calls.addPoints
	}
	omitted, usesRollups := omittedFields[w.function]
	if !usesRollups {
		return w
	}
	longestPane := windows.Length
	if windows.Count > 1 {
		longestPane = min(longestPane, windows.Step)
	}
	w.isAligned = windows.IsAligned() &&
		owner.plan.Range.Min > math.MinInt64+segment.TenMinutes && owner.plan.Range.Max < math.MaxInt64-segment.TenMinutes
	w.scanner.VisitRecords = w.addRecords
	w.scanner.Omitted = omitted
	w.scanner.MaxWidth = chooseRollupWidth(longestPane, windows.computeAlignment(), nanosecondsPerMillisecond)
	return w
}

func (w *windower) readSource(selection catalog.Selection) (err error) {
	windows := &w.plan.windows
	times := w.plan.Range
	if w.scanner.VisitRecords == nil {
		if err = w.checkReadingsRetained(); err != nil {
			return err
		}
	}
	switch {
	case w.function == WindowLatest && windows.Count == 1:
		err = w.reader.Latest(selection, times, w.addLatest)
	case w.scanner.VisitRecords == nil:
		err = w.reader.Scan(selection, times, &w.scanner)
	case w.isAligned && (windows.Count > 1 || times.Min < w.floors.Readings):
		// Windows are one millisecond later than buckets, so the last window takes a part of one more bucket.
		times = row.TimeRange{Min: times.Min - nanosecondsPerMillisecond, Max: times.Max - nanosecondsPerMillisecond + segment.TenMinutes}
		err = w.reader.Scan(selection, times, &w.scanner)
	case windows.Count == 1 && times.Min < w.floors.Readings && isWindowEdge(times.Min):
		times.Min -= nanosecondsPerMillisecond // A scan takes whole buckets there, and the panes leave out this millisecond.
		err = w.reader.Scan(selection, times, &w.scanner)
	case windows.Count == 1:
		err = w.reader.Summarize(selection, times, 0, w.addWindow)
	default:
		err = w.checkReadingsRetained()
		if err == nil {
			err = w.reader.Scan(selection, times, &w.scanner)
		}
	}
	return err
}

// isWindowEdge reports whether an aligned window begins at timestamp: one millisecond after a bucket of the finest rollups.
func isWindowEdge(timestamp int64) bool {
	return floorModulo(timestamp, segment.TenMinutes) == nanosecondsPerMillisecond
}

// findNextWindow skips the gaps between windows, except the millisecond in which a rollup of the next one begins.
func (w *windower) findNextWindow(from int64) int64 {
	windows := &w.plan.windows
	index := windows.findWindow(TruncateTimestamp(from))
	if index == windows.Count {
		return math.MaxInt64
	}
	return max(from, findLastTimestamp(windows.computeEnd(index)-windows.Length-1))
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

func (w *windower) finishSeries() (err error) {
	if w.calls != nil {
		err = w.calls.finishWindows()
	} else {
		err = w.slideWindows()
	}
	if err != nil {
		return err
	}
	return w.flushOutput()
}

func (w *windower) addLatest(field row.FieldIndex, timestamp int64, reading row.Value) error {
	if err := w.beginSeries(field); err != nil {
		return err
	}
	if reading.Kind == row.KindString {
		reading = row.Value{Kind: row.KindFloat64, Bits: value.StaleNaN}
	}
	current := w.openPane(timestamp)
	current.Last = rollup.Number{Kind: reading.Kind, Bits: reading.Bits}
	current.LastTimestamp = timestamp
	return nil
}

func (w *windower) addChunk(field row.FieldIndex, timestamps []int64, values *codec.Column, first, limit int) error {
	err := w.beginSeries(field)
	var end int
	for start := first; start < limit && err == nil; start = end {
		paneEnd, isGap := w.plan.windows.locatePane(TruncateTimestamp(timestamps[start]))
		end = start + countThrough(timestamps[start:limit], findLastTimestamp(paneEnd))
		switch {
		case isGap:
		case w.function == WindowReadings:
			for _, timestamp := range timestamps[start:end] {
				w.timestamps = append(w.timestamps, TruncateTimestamp(timestamp))
			}
			w.values.AppendRange(values, start, end)
		case w.function == WindowLatest:
			err = w.addLatest(field, timestamps[end-1], values.Value(end-1))
		default:
			var summary rollup.Summary
			summary.AddColumn(timestamps, values, start, end)
			w.addToPane(w.openPane(timestamps[start]), &summary)
		}
	}
	if err == nil && len(w.timestamps) >= MaxChunkBuckets {
		err = w.flushOutput()
	}
	if err != nil {
		return err
	}
	return w.output.ChargeWork(limit - first)
}

// addWindow takes the summary of a query's only window.
func (w *windower) addWindow(field row.FieldIndex, _ int64, summary *rollup.Summary) error {
	if err := w.beginSeries(field); err != nil {
		return err
	}
	w.addToPane(w.openPane(summary.FirstTimestamp), summary)
	return w.output.ChargeWork(BucketCost)
}

func (w *windower) appendResult(millisecond int64, result rollup.Number) {
	w.timestamps = append(w.timestamps, millisecond)
	w.values.Kinds = append(w.values.Kinds, result.Kind)
	w.values.Bits = append(w.values.Bits, result.Bits)
}

func (w *windower) emitValue(millisecond int64, result rollup.Number) error {
	if w.plan.aggregation.Grouping == nil {
		w.appendResult(millisecond, result)
	} else if rollup.IsNumeric(result.Kind, result.Bits) {
		w.appendBucket(millisecond).SetReading(millisecond, result)
	}
	if len(w.timestamps)+len(w.buckets) < MaxChunkBuckets {
		return nil
	}
	return w.flushOutput()
}

func (w *windower) flushOutput() error {
	count := len(w.timestamps)
	if count == 0 {
		return w.flushBuckets()
	}
	err := w.output.WritePoints(w.timestamps, &w.values)
	w.timestamps = w.timestamps[:0]
	w.values.Reset()
	if err != nil {
		return err
	}
	return w.output.ChargeWork(count)
}
