package memtable

import (
	"math"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// View is a memtable as of one moment. It needs no lock.
type View struct {
	Table      *Table
	LastIndex  topology.LogIndex
	RowCount   uint32
	Times      row.TimeRange
	Tombstones []Tombstone
}

// View returns the present state. It requires the owner's mutex unless the table is sealed.
func (t *Table) View() View {
	return View{Table: t, LastIndex: t.Last.Index, RowCount: t.RowCount, Times: t.Times, Tombstones: t.Tombstones}
}

// Link returns the link of the row with the given number.
func (v *View) Link(number uint32) *Link { return v.Table.links.at(number) }

// FindNewestRow returns the number of the source's newest row in the view, or 0.
func (v *View) FindNewestRow(source row.SourceID) uint32 {
	head := v.Table.chains.find(uint32(source))
	if head == nil {
		return 0
	}
	number := head.newest.Load()
	for number > v.RowCount {
		number = v.Table.links.at(number).Previous
	}
	return number
}

// ReadRow returns the row of link.
func (v *View) ReadRow(link *Link) row.Row {
	encoded, _ := row.NextRow((*v.Table.commands.at(link.command))[link.offset:])
	return encoded
}

// LocateRow returns up to SizeBytes from the start of a row, without reading it.
func (v *View) LocateRow(link *Link, sizeBytes int) []byte {
	rest := (*v.Table.commands.at(link.command))[link.offset:]
	return rest[:min(len(rest), sizeBytes)]
}

// PrefetchedRowBytes is the length of the start of a row that is worth loading ahead of its use.
const PrefetchedRowBytes = 256

// prefetchRows starts to load the first rows of entries into the processor's cache.
func (v *View) prefetchRows(entries []columnar.Entry) {
	const limit = 256
	entries = entries[:min(len(entries), limit)]
	if len(entries) < 2 {
		return
	}
	for _, entry := range entries {
		prefetch.Bytes(unsafe.Pointer(v.Table.commands.at(v.Table.links.at(entry.Number).command)), 1)
	}
	for _, entry := range entries {
		prefetch.Slice(v.LocateRow(v.Table.links.at(entry.Number), PrefetchedRowBytes))
	}
}

// loadTimestamps fills in entries from their numbers. Each row misses the processor's cache, and in a loop of
// their own the misses overlap.
func (v *View) loadTimestamps(entries []columnar.Entry) {
	for i := range entries {
		entries[i].Timestamp = v.ReadRow(v.Table.links.at(entries[i].Number)).Timestamp()
	}
}

// ListRows returns, in dst's memory and in the order of entries, the source's rows within times. It follows their chain.
func (v *View) ListRows(dst []columnar.Entry, sorter *columnar.Rows, source row.SourceID, times row.TimeRange) []columnar.Entry {
	entries := dst[:0]
	for number := v.FindNewestRow(source); number != 0; {
		link := v.Table.links.at(number)
		if link.MaxTimestamp < times.Min {
			break
		}
		entries = append(entries, columnar.Entry{Number: number})
		number = link.Previous
	}
	slices.Reverse(entries)
	v.prefetchRows(entries)
	v.loadTimestamps(entries)
	return sorter.Sort(slices.DeleteFunc(entries, func(entry columnar.Entry) bool { return !times.Contains(entry.Timestamp) }))
}

// CopyRows stores the leading rows of listed in dst, up to the first new timestamp after maxBytes, and returns their number. If fields
// is not empty, each copy has only those fields, renumbered from 0 in their order. listed may be dst.Entries.
func (v *View) CopyRows(dst *columnar.Rows, listed []columnar.Entry, fields []row.FieldIndex, maxBytes int) (count int) {
	data := dst.Data[:0]
	entries := dst.Entries[:0]
	for _, entry := range listed {
		if len(data) >= maxBytes && entry.Timestamp != entries[len(entries)-1].Timestamp {
			break
		}
		count++
		link := v.Table.links.at(entry.Number)
		entry.Offset = uint32(len(data))
		if len(fields) == 0 {
			data = append(data, v.ReadRow(link)...)
		} else {
			data = appendProjection(data, link, v.ReadRow(link), fields)
		}
		if len(data) > int(entry.Offset) {
			entries = append(entries, entry)
		}
	}
	data = append(data, make([]byte, columnar.PaddingBytes)...)
	dst.Data = data
	dst.Entries = entries
	return count
}

// collectRows copies all of the source's rows within times.
func (v *View) collectRows(dst *columnar.Rows, source row.SourceID, fields []row.FieldIndex, times row.TimeRange) {
	dst.Entries = v.ListRows(dst.Entries, dst, source, times)
	v.CopyRows(dst, dst.Entries, fields, math.MaxInt)
}

// FindDeletions returns the test for the source's values that tombstones of the memtable hide, or nil if none names the source.
func (v *View) FindDeletions(source row.SourceID) columnar.DeletionTest {
	var tombstones []Tombstone
	for _, tombstone := range v.Tombstones {
		if tombstone.HasSource(source) {
			tombstone.PreviousCatalog = nil // Pooled workspaces and readers keep the result.
			tombstones = append(tombstones, tombstone)
		}
	}
	if len(tombstones) == 0 {
		return nil
	}
	return makeDeletionTest(tombstones, source)
}

func makeDeletionTest(tombstones []Tombstone, source row.SourceID) columnar.DeletionTest {
	return func(entry columnar.Entry, field row.FieldIndex) bool {
		return isDeleted(tombstones, entry.Number, source, field, entry.Timestamp)
	}
}

// isDeleted reports whether one of a memtable's tombstones hides a value of the row with the given number.
func isDeleted(tombstones []Tombstone, number uint32, source row.SourceID, field row.FieldIndex, timestamp int64) bool {
	for _, tombstone := range tombstones {
		if number <= tombstone.rowCount && tombstone.Times.Contains(timestamp) && tombstone.HasSeries(source, field) {
			return true
		}
	}
	return false
}

// HidesValue reports whether a tombstone of the view hides a value of the row with the given number.
func (v *View) HidesValue(number uint32, source row.SourceID, field row.FieldIndex, timestamp int64) bool {
	return isDeleted(v.Tombstones, number, source, field, timestamp)
}

// Position is the log position after the first RowCount rows of the table that starts at log index First. The zero value
// is the start of the log.
type Position struct {
	First    topology.LogIndex
	RowCount uint32
}

// IsAfter reports whether p follows other in the log.
func (p Position) IsAfter(other Position) bool {
	return p.First > other.First || p.First == other.First && p.RowCount > other.RowCount
}
