package store

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

const (
	defaultMaxWindowSpan = int64(time.Hour)
	maxWindowReadings    = 4096
	windowOverheadBytes  = 256
	windowReadingBytes   = 17
	windowPartitionCount = 16
	// windowSweepInterval is the least time for which an unused window stays.
	windowSweepInterval = time.Minute
	// maxWindowTimestamp bounds the magnitude of a cached range's edges, so that adding a span cannot overflow.
	maxWindowTimestamp = 1 << 62
)

// windowCache holds a node's windows: the decoded, deduplicated readings of series that are aggregated over a
// short, recent range. A dashboard repeats such a query with a sliding range, and then decodes only the new rows.
//
// Like a latestCache, it is never touched by writes. When it is full it admits nothing, because evicting
// for a cyclic scan that does not fit would leave no hits.
type windowCache struct {
	capacityBytes int64
	maxSpan       int64
	now           func() time.Time
	sizeBytes     atomic.Int64
	nextSweep     atomic.Int64 // Unix nanoseconds.
	partitions    [windowPartitionCount]windowPartition
}

type windowPartition struct {
	mutex   sync.Mutex
	windows map[windowKey]*window
}

type windowKey struct {
	generation uint64 // See latestCache.generation.
	series     segment.SeriesID
}

// window holds all readings of one series within times, as of position. Strings are stored as empty ones.
type window struct {
	isUsed bool // Since the last sweep. The partition's mutex guards it.

	mutex      sync.Mutex
	position   searchPosition
	times      row.TimeRange
	timestamps []int64
	values     codec.Column
	// span is the longest range that was requested. rejectedSpan, unless 0, is one that had too many readings.
	span, rejectedSpan int64
	chargedBytes       int64
	isEvicted          bool
}

var errWindowFull = errors.New("the window exceeds maxWindowReadings")

// findWindow returns the window of key. If there is none, it adds one if mayAdd is set and there is room.
func (c *windowCache) findWindow(key windowKey, mayAdd bool) *window {
	partition := &c.partitions[key.generation%windowPartitionCount]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	found := partition.windows[key]
	if found == nil {
		if !mayAdd || c.sizeBytes.Load() >= c.capacityBytes*7/8 { // The rest lets windows grow.
			return nil
		}
		if partition.windows == nil {
			partition.windows = map[windowKey]*window{}
		}
		found = &window{times: segment.NoTime}
		partition.windows[key] = found
	}
	found.isUsed = true
	return found
}

// sweepIfDue evicts the windows that were not used since the previous sweep, and the rejected ones, which may fit now.
func (c *windowCache) sweepIfDue() {
	now, due := c.now().UnixNano(), c.nextSweep.Load()
	if now < due || !c.nextSweep.CompareAndSwap(due, now+int64(windowSweepInterval)) {
		return
	}
	for i := range c.partitions {
		partition := &c.partitions[i]
		partition.mutex.Lock()
		for key, candidate := range partition.windows {
			if !candidate.mutex.TryLock() {
				continue
			}
			if candidate.isEvicted = !candidate.isUsed || candidate.times == segment.NoTime; candidate.isEvicted {
				c.sizeBytes.Add(-candidate.chargedBytes)
				delete(partition.windows, key)
			}
			candidate.mutex.Unlock()
			candidate.isUsed = false
		}
		partition.mutex.Unlock()
	}
}

// chargeWindow accounts for the window's memory. It empties a window that has grown past the cache's capacity.
func (c *windowCache) chargeWindow(w *window) {
	growth := windowOverheadBytes + windowReadingBytes*int64(cap(w.timestamps)) - w.chargedBytes
	if growth == 0 {
		return
	}
	w.chargedBytes += growth
	if c.sizeBytes.Add(growth) > c.capacityBytes && growth > 0 {
		w.reject(w.span)
		c.chargeWindow(w)
	}
}

// reject empties the window, and keeps ranges of at least span out of it.
func (w *window) reject(span int64) {
	w.times, w.timestamps, w.values, w.span, w.rejectedSpan = segment.NoTime, nil, codec.Column{}, 0, span
}

// setReading inserts or overwrites a reading.
func (w *window) setReading(timestamp int64, kind row.Kind, bits uint64) error {
	if kind == row.KindString {
		bits = 0
	}
	count := len(w.timestamps)
	index := count
	if count > 0 && timestamp <= w.timestamps[count-1] {
		var found bool
		if index, found = slices.BinarySearch(w.timestamps, timestamp); found {
			w.values.Kinds[index], w.values.Bits[index] = kind, bits
			return nil
		}
	}
	if count == cap(w.timestamps) {
		if err := w.reserveReadings(1); err != nil {
			return err
		}
	}
	w.timestamps = slices.Insert(w.timestamps, index, timestamp)
	w.values.Kinds, w.values.Bits = slices.Insert(w.values.Kinds, index, kind), slices.Insert(w.values.Bits, index, bits)
	return nil
}

// reserveReadings makes room for addedCount readings. It leaves less slack than append, since windows slide rather than grow.
func (w *window) reserveReadings(addedCount int) error {
	count := len(w.timestamps) + addedCount
	if count > maxWindowReadings {
		return errWindowFull
	}
	if count > cap(w.timestamps) {
		capacity := count + count/8 + 8
		w.timestamps = append(make([]int64, 0, capacity), w.timestamps...)
		w.values.Kinds = append(make([]row.Kind, 0, capacity), w.values.Kinds...)
		w.values.Bits = append(make([]uint64, 0, capacity), w.values.Bits...)
	}
	return nil
}

func (w *window) setReadings(_ row.FieldIndex, timestamps []int64, values *codec.Column) (err error) {
	if len(w.timestamps) == 0 {
		if err = w.reserveReadings(len(timestamps)); err == nil && len(values.Text) == 0 {
			w.timestamps = append(w.timestamps, timestamps...)
			w.values.AppendRange(values, 0, len(timestamps))
			return nil
		}
	}
	for i := 0; i < len(timestamps) && err == nil; i++ {
		err = w.setReading(timestamps[i], values.Kinds[i], values.Bits[i])
	}
	return err
}

// dropBefore raises the start of the window to first.
func (w *window) dropBefore(first int64) {
	count, _ := slices.BinarySearch(w.timestamps, first)
	w.times.Min, w.timestamps = first, slices.Delete(w.timestamps, 0, count)
	w.values.Kinds, w.values.Bits = slices.Delete(w.values.Kinds, 0, count), slices.Delete(w.values.Bits, 0, count)
}

// summarizeWindow sends one field's readings within times to output through the window cache, if that is possible.
// times must not start below the readings floor.
func (r *Reader) summarizeWindow(selection catalog.Selection, times row.TimeRange, output *summarizer) (isServed bool, err error) {
	if r.snapshot.latestCache == nil || times.Min > times.Max || times.Min < -maxWindowTimestamp {
		return false, nil
	}
	cache := &r.snapshot.store.shared.windows
	if uint64(times.Max-times.Min) > uint64(cache.maxSpan) { // A query without an end.
		times.Max = min(times.Max, max(times.Min, r.snapshot.findNewestTimestamp()))
	}
	span := times.Max - times.Min + 1
	if times.Max > maxWindowTimestamp || uint64(span-1) > uint64(cache.maxSpan) {
		return false, nil
	}
	key := windowKey{r.snapshot.latestCache.generation, segment.MakeSeriesID(selection.Source, selection.Fields[0])}
	w := cache.findWindow(key, r.snapshot.isRecent(times))
	if w == nil {
		cache.sweepIfDue()
		return false, nil
	}
	if isServed, err = r.readWindow(w, selection, times, output); !isServed || err != nil || output.step == 0 {
		return isServed, err
	}
	return true, output.addReadings(r.collector.timestamps, &r.collector.values, 0, len(r.collector.timestamps))
}

// readWindow brings w up to date. With a step of 0 it adds the readings within times to output. With another
// step, output would call its visitor under the lock, so it copies them to r.collector.
func (r *Reader) readWindow(w *window, selection catalog.Selection, times row.TimeRange, output *summarizer) (isServed bool, err error) {
	position, span := r.snapshot.locateSource(selection.Source), times.Max-times.Min+1
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isEvicted || w.position.isAfter(position) || w.rejectedSpan != 0 && span >= w.rejectedSpan {
		return false, nil
	}
	defer r.snapshot.store.shared.windows.chargeWindow(w)
	if err = r.updateWindow(w, selection, times, position); errors.Is(err, errWindowFull) {
		w.reject(w.span)
		return false, nil
	} else if err != nil {
		w.reject(w.rejectedSpan)
		return false, err
	}
	start, end := segment.FindRows(w.timestamps, times)
	if output.step == 0 {
		output.summary.AddColumn(w.timestamps, &w.values, start, end)
		return true, nil
	}
	r.collector.clear()
	r.collector.timestamps = append(r.collector.timestamps, w.timestamps[start:end]...)
	r.collector.values.AppendRange(&w.values, start, end)
	return true, nil
}

// updateWindow makes w cover times as of the snapshot, in which the source is at position.
func (r *Reader) updateWindow(w *window, selection catalog.Selection, times row.TimeRange, position searchPosition) (err error) {
	span := times.Max - times.Min + 1
	w.span = max(w.span, span)
	// The margin serves queries whose ranges differ a little. Dropping readings in bulk amortizes the move.
	floor, first := r.snapshot.floors.Readings, times.Max-w.span-w.span/32
	if !w.times.Contains(times.Min) {
		w.timestamps = w.timestamps[:0]
		w.values.Reset()
		first = max(floor, times.Min-span/32)
		w.times, w.position = row.TimeRange{Min: first, Max: first - 1}, position
	} else if w.times.Min < floor || w.times.Min < first-w.span/16 {
		w.dropBefore(max(floor, first))
	}
	switch {
	case w.position == position:
	case w.position.first == position.first:
		err = r.addNewRows(w, selection, position)
	default: // Laying a layer over a state that already has part of it is harmless.
		err = r.readLayers(selection, w.times, w.position.first, w.setReadings)
	}
	if w.position = position; err == nil && times.Max > w.times.Max {
		added := row.TimeRange{Min: w.times.Max + 1, Max: times.Max + span}
		w.times.Max, err = added.Max, r.readLayers(selection, added, 0, w.setReadings)
	}
	return err
}

// addNewRows applies the source's rows of the active memtable after w.position, through position.
func (r *Reader) addNewRows(w *window, selection catalog.Selection, position searchPosition) error {
	view := r.snapshot.findActiveView()
	r.newRows = view.appendRowNumbers(r.newRows[:0], position.rowCount, w.position.rowCount)
	for _, number := range slices.Backward(r.newRows) {
		encoded := view.readRow(view.table.links.at(number))
		if !w.times.Contains(encoded.Timestamp()) {
			continue
		}
		if value, found := encoded.Find(selection.Fields[0]); found {
			if err := w.setReading(encoded.Timestamp(), value.Kind, value.Bits); err != nil {
				return err
			}
		}
	}
	return nil
}
