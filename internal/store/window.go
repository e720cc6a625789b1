package store

import (
	"errors"
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

const (
	maxWindowReadings = 4096
	// minCoreReadings is the length from which a range is summarized through window.core.
	minCoreReadings = 32
)

var errWindowFull = errors.New("the window exceeds maxWindowReadings")

// window holds all readings of one series within times, as of position. Strings are stored as empty ones.
type window struct {
	mutex             sync.Mutex
	isUsed, isEvicted bool // isUsed: since the last sweep.
	hasOlder          bool
	position          searchPosition
	times             row.TimeRange
	timestamps        []int64
	values            codec.Column
	// span is the longest range that was requested. rejectedSpan, unless 0, is one that had too many readings.
	span, rejectedSpan int64
	chargedBytes       int64

	// lastStart is the index at which the previous range started. Any value is correct.
	lastStart int
	// core summarizes the readings at [coreStart, coreEnd), unless coreEnd is 0. A sliding range then reads only its edges.
	coreStart, coreEnd int
	core               rollup.Summary
	// older summarizes the readings from olderStart until times starts, if hasOlder is set.
	olderStart int64
	older      rollup.Summary
}

// reject empties the window, and keeps ranges of at least span out of it.
func (w *window) reject(span int64) {
	w.times, w.timestamps, w.values, w.span, w.rejectedSpan = segment.NoTime, nil, codec.Column{}, 0, span
	w.clearReadings()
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
			if (w.values.Kinds[index] != kind || w.values.Bits[index] != bits) && w.coreStart <= index && index < w.coreEnd {
				w.coreEnd = 0
			}
			w.values.Kinds[index], w.values.Bits[index] = kind, bits
			return nil
		}
	}
	if count == cap(w.timestamps) {
		if err := w.reserveReadings(1); err != nil {
			return err
		}
	}
	if index == count {
		w.timestamps, w.values.Kinds, w.values.Bits = append(w.timestamps, timestamp), append(w.values.Kinds, kind), append(w.values.Bits, bits)
		return nil
	}
	if index < w.coreEnd {
		if w.coreEnd++; index < w.coreStart {
			w.coreStart++
		} else {
			w.core.Add(timestamp, row.Value{Kind: kind, Bits: bits})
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
	if w.hasOlder {
		w.older.AddColumn(w.timestamps, &w.values, 0, count)
	}
	if w.coreStart < count || w.coreEnd == 0 {
		w.coreEnd = 0
	} else {
		w.coreStart, w.coreEnd = w.coreStart-count, w.coreEnd-count
	}
	w.lastStart = max(0, w.lastStart-count)
	w.times.Min, w.timestamps = first, slices.Delete(w.timestamps, 0, count)
	w.values.Kinds, w.values.Bits = slices.Delete(w.values.Kinds, 0, count), slices.Delete(w.values.Bits, 0, count)
}

// clearReadings keeps the window's memory.
func (w *window) clearReadings() {
	w.timestamps, w.coreEnd, w.hasOlder = w.timestamps[:0], 0, false
	w.values.Reset()
}

// addOlderReading accounts for a reading before times. One that may overwrite another invalidates older.
func (w *window) addOlderReading(timestamp int64, value row.Value) {
	if w.hasOlder = w.older.Count == 0 || timestamp > w.older.LastTimestamp; w.hasOlder {
		w.older.Add(timestamp, value)
	}
}

// findRange returns the indexes of the readings within times. Ranges move little between
// queries, so linear searches from the last start and from the end touch the least memory.
func (w *window) findRange(times row.TimeRange) (start, end int) {
	timestamps := w.timestamps
	start, end = min(w.lastStart, len(timestamps)), len(timestamps)
	for start > 0 && timestamps[start-1] >= times.Min {
		start--
	}
	for start < end && timestamps[start] < times.Min {
		start++
	}
	for end > start && timestamps[end-1] > times.Max {
		end--
	}
	w.lastStart = start
	return start, end
}

// summarizeRange adds the readings at [start, end) to dst.
func (w *window) summarizeRange(dst *rollup.Summary, start, end int) {
	count := end - start
	if count < minCoreReadings {
		dst.AddColumn(w.timestamps, &w.values, start, end)
		return
	}
	if w.coreStart < start || w.coreEnd > end || 8*(w.coreEnd-w.coreStart) < 7*count {
		// The margin at the end serves concurrent queries that run out of order.
		w.core, w.coreStart, w.coreEnd = rollup.Summary{}, start+count/24, end-count/256
		w.core.AddColumn(w.timestamps, &w.values, w.coreStart, w.coreEnd)
	}
	dst.AddColumn(w.timestamps, &w.values, start, w.coreStart)
	dst.Merge(&w.core)
	dst.AddColumn(w.timestamps, &w.values, w.coreEnd, end)
}
