package latest

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// Pin refers to all readings of a cache entry without a copy. They do not change before Release: an update of the entry copies them first.
type Pin struct {
	// ContentID is positive. Pins of one process with equal IDs have the same source, names and readings.
	ContentID  uint64
	Timestamps []int64
	Values     codec.Column
	pinCount   *atomic.Int32
}

var lastContentID atomic.Uint64

// Release ends the use of p. Without it, the next update of the entry makes a needless copy.
func (p *Pin) Release() { p.pinCount.Add(-1) }

// Prefetch starts to load the numbers and timestamps into the processor's cache.
func (p *Pin) Prefetch() { prefetchReadings(p.Timestamps) }

// prefetchReadings takes the timestamps from allocateReadings, which the bits and the kinds follow.
func prefetchReadings(timestamps []int64) {
	prefetch.Bytes(unsafe.Pointer(unsafe.SliceData(timestamps)), min(readingBytes*(len(timestamps)+1), maxPrefetchedBytes))
}

// IsPinned reports whether r refers to the memory of a cache entry.
func (r *Row) IsPinned() bool { return r.pinCount != nil }

// Pin keeps the readings of r, which must be IsPinned, valid past the reader's next call.
func (r *Row) Pin() Pin {
	r.pinCount.Add(1)
	return Pin{r.contentID, r.Timestamps, r.Values, r.pinCount}
}

// PrefetchPinned is Pin.Prefetch if r IsPinned.
func (r *Row) PrefetchPinned() {
	if r.IsPinned() {
		prefetchReadings(r.Timestamps)
	}
}

// unpin empties a row that owns no memory.
func (r *Row) unpin() {
	if r.IsPinned() {
		r.pinCount.Add(-1)
		*r = Row{}
	}
}

// pinReadings makes the unpinned dst refer to all readings of the entry. It requires the mutex.
func (e *entry) pinReadings(dst *Row) {
	if e.contentID == 0 {
		e.contentID = lastContentID.Add(1)
	}
	e.pinCount.Add(1)
	count := len(e.sortedFields)
	dst.Fields, dst.Names, dst.contentID, dst.pinCount = e.sortedFields, e.names, e.contentID, e.pinCount
	dst.Timestamps = e.timestamps[:count:count]
	dst.Values.Kinds, dst.Values.Bits, dst.Values.Text = e.values.Kinds[:count:count], e.values.Bits[:count:count], slices.Clip(e.values.Text)
}

// beginUpdate must precede each change of the entry's readings. It requires the mutex.
func (e *entry) beginUpdate() {
	e.contentID = 0
	if e.pinCount.Load() == 0 {
		return
	}
	pinned := e.readings
	e.readings = allocateReadings(e.sortedFields, e.countFields())
	copy(e.timestamps, pinned.timestamps)
	copy(e.values.Kinds, pinned.values.Kinds)
	copy(e.values.Bits, pinned.values.Bits)
	e.values.Text = slices.Clone(pinned.values.Text)
}
