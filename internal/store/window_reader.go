package store

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// maxWindowTimestamp bounds the magnitude of a cached range's edges, so that adding a span cannot overflow.
const maxWindowTimestamp = 1 << 61

// windowRequest is a range that a window is to serve.
type windowRequest struct {
	selection catalog.Selection
	times     row.TimeRange
	// isSingleBucket means that the result is one summary.
	isSingleBucket bool
	// isGrowing marks a long bucket with a fixed start, such as today. The window holds only its tail.
	isGrowing bool
}

// isRoundTimestamp reports whether a range that starts at timestamp is likely to be repeated with the same start.
// PromQL's windows start one millisecond late.
func isRoundTimestamp(timestamp int64) bool {
	return timestamp-rollup.BucketStart(timestamp, segment.TenMinutes) <= int64(time.Millisecond)
}

// summarizeWindow sends one field's readings within times to output through the window cache, if that is possible.
// times must not start below the readings floor.
func (r *Reader) summarizeWindow(selection catalog.Selection, times row.TimeRange, output *summarizer) (isServed bool, err error) {
	if r.snapshot.cache == nil || times.Min > times.Max || times.Min < -maxWindowTimestamp {
		return false, nil
	}
	cache, isRound := &r.snapshot.store.shared.windows, isRoundTimestamp(times.Min)
	if isRound || uint64(times.Max-times.Min) > uint64(cache.maxSpan) { // The end may be far in the future.
		times.Max = min(times.Max, max(times.Min, r.snapshot.findNewestTimestamp()))
	}
	if times.Max > maxWindowTimestamp {
		return false, nil
	}
	request := windowRequest{selection: selection, times: times, isSingleBucket: output.step == 0 || times.Max <= segment.LocateBucket(times.Min, output.step).Max}
	request.isGrowing = isRound && request.isSingleBucket && times.Max-times.Min > cache.tailSpan
	if !request.isGrowing && times.Max-times.Min > cache.maxSpan {
		return false, nil
	}
	if r.windows == nil {
		r.windows = cache.findShard(r.snapshot.cache.id)
	}
	w := cache.findWindow(r.windows, segment.MakeSeriesID(selection.Source, selection.Fields[0]), r.snapshot.isRecent(times))
	if w == nil {
		cache.sweepIfDue()
		return false, nil
	}
	var summary rollup.Summary
	switch isServed, err = r.readWindow(w, &request, &summary); {
	case !isServed || err != nil:
		return false, err
	case !request.isSingleBucket:
		return true, output.addReadings(r.collector.timestamps, &r.collector.values, 0, len(r.collector.timestamps))
	}
	err = output.enterBucket(times.Min)
	output.summary = summary
	return true, err
}

// readWindow brings w up to date. It adds a single bucket to summary. It copies the readings of
// several to r.collector, because their visitor must not run under the lock.
func (r *Reader) readWindow(w *window, request *windowRequest, summary *rollup.Summary) (isServed bool, err error) {
	cache, position, times := &r.snapshot.store.shared.windows, r.snapshot.locateSource(request.selection.Source), request.times
	w.mutex.Lock()
	defer w.mutex.Unlock()
	span := times.Max - times.Min + 1
	if request.isGrowing {
		span = cmp.Or(w.span, cache.tailSpan)
	}
	if w.isEvicted || w.position.isAfter(position) || w.rejectedSpan != 0 && span >= w.rejectedSpan ||
		request.isGrowing && w.times != segment.NoTime && times.Max < w.times.Min {
		return false, nil
	}
	defer cache.chargeWindow(w)
	w.isUsed, w.span = true, max(w.span, span)
	if err = r.updateWindow(w, request, span, position); errors.Is(err, errWindowFull) {
		w.reject(w.span)
		return false, nil
	}
	if err == nil && times.Min < w.times.Min {
		err = r.updateOlderSummary(w, request)
		*summary = w.older
	}
	if err != nil {
		w.reject(w.rejectedSpan)
		return false, err
	}
	start, end := w.findRange(times)
	if request.isSingleBucket {
		w.summarizeRange(summary, start, end)
		return true, nil
	}
	r.collector.clear()
	r.collector.timestamps = append(r.collector.timestamps, w.timestamps[start:end]...)
	r.collector.values.AppendRange(&w.values, start, end)
	return true, nil
}

// updateWindow makes w cover the request, or the last span of a growing one, as of the snapshot, in which the source is at position.
func (r *Reader) updateWindow(w *window, request *windowRequest, span int64, position searchPosition) (err error) {
	times, floor := request.times, r.snapshot.floors.Readings
	slidingEnd, isUsable := times.Max, w.times.Contains(times.Min)
	if request.isGrowing {
		// The end may stem from another source's wrong clock, so the window follows its own readings.
		slidingEnd, isUsable = w.times.Min, w.times.Overlaps(times)
		if count := len(w.timestamps); count > 0 {
			slidingEnd = min(times.Max, w.timestamps[count-1])
		}
	}
	// The margin serves queries whose ranges differ a little. Dropping readings in bulk amortizes the move.
	if first := slidingEnd - w.span - w.span/32; !isUsable {
		w.clearReadings()
		first = max(floor, times.Max-span+1-span/32)
		w.times, w.position = row.TimeRange{Min: first, Max: first - 1}, position
	} else if w.times.Min < floor || w.times.Min < first-w.span/16 {
		w.dropBefore(min(max(floor, first), w.times.Max))
	}
	if w.position != position {
		if views := r.snapshot.listMemtablesFrom(w.position); views != nil {
			err = r.addNewRows(w, request.selection.Source, request.selection.Fields[0], views)
		} else { // Laying a layer over a state that already has part of it is harmless.
			w.hasOlder, err = false, r.readLayers(request.selection, w.times, w.position.first, w.setReadings)
		}
	}
	if w.position = position; err == nil && times.Max > w.times.Max {
		added := row.TimeRange{Min: w.times.Max + 1, Max: times.Max + span}
		w.times.Max, err = added.Max, r.readLayers(request.selection, added, 0, w.setReadings)
	}
	return err
}

// updateOlderSummary makes w.older start where the request does.
func (r *Reader) updateOlderSummary(w *window, request *windowRequest) error {
	if w.hasOlder && w.olderStart == request.times.Min {
		return nil
	}
	times, output := row.TimeRange{Min: request.times.Min, Max: w.times.Min - 1}, &r.olderSummarizer
	*output = summarizer{bucket: row.AllTime}
	err := r.loadParts(request.selection, times, 0)
	if err == nil {
		err = r.mergeField(request.selection.Fields[0], times, output)
	}
	w.hasOlder, w.olderStart, w.older = err == nil, times.Min, output.summary
	return err
}

// addNewRows applies the source's rows after w.position. views starts with the memtable of that position.
func (r *Reader) addNewRows(w *window, source row.SourceID, field row.FieldIndex, views []memtableView) error {
	last := w.position.rowCount
	for i := range views {
		view := &views[i]
		r.newRows, _ = view.listNewRows(r.newRows, view.findNewestRow(source), last, math.MaxInt)
		for _, added := range r.newRows {
			isOlder := w.hasOlder && w.olderStart <= added.timestamp && added.timestamp < w.times.Min
			if !isOlder && !w.times.Contains(added.timestamp) {
				continue
			}
			switch value, found := view.readRow(view.table.links.at(added.number)).Find(field); {
			case !found:
			case isOlder:
				w.addOlderReading(added.timestamp, value)
			default:
				if err := w.setReading(added.timestamp, value.Kind, value.Bits); err != nil {
					return err
				}
			}
		}
		last = 0
	}
	return nil
}

// advanceWindows updates the windows whose position is in the memtable that starts at index first.
func (r *Reader) advanceWindows(first uint64) {
	cache := &r.snapshot.store.shared.windows
	for series, w := range cache.findShard(r.snapshot.cache.id).copyWindows() {
		if !w.mutex.TryLock() { // A query is updating it, and may be waiting for the disk.
			continue
		}
		source, field := series.Split()
		if views := r.snapshot.listMemtablesFrom(w.position); w.position.first == first && views != nil && !w.isEvicted && w.times != segment.NoTime {
			if r.addNewRows(w, source, field, views) != nil {
				w.reject(w.span)
			}
			w.position = r.snapshot.locateSource(source)
			cache.chargeWindow(w)
		}
		w.mutex.Unlock()
	}
}
