package store

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
)

// loadTimestamps fills in entries from their numbers. Each row misses the processor's cache, and in a loop of
// their own the misses overlap.
func (v *memtableView) loadTimestamps(entries []columnar.Entry) {
	for i := range entries {
		entries[i].Timestamp = v.readRow(v.table.links.at(entries[i].Number)).Timestamp()
	}
}

// listRows returns, in dst's memory and in the order of entries, the source's rows within times. It follows their chain.
func (v *memtableView) listRows(dst []columnar.Entry, sorter *columnar.Rows, source row.SourceID, times row.TimeRange) []columnar.Entry {
	entries := dst[:0]
	for number := v.findNewestRow(source); number != 0; {
		link := v.table.links.at(number)
		if link.maxTimestamp < times.Min {
			break
		}
		entries = append(entries, columnar.Entry{Number: number})
		number = link.previous
	}
	slices.Reverse(entries)
	v.prefetchRows(entries)
	v.loadTimestamps(entries)
	return sorter.Sort(slices.DeleteFunc(entries, func(entry columnar.Entry) bool { return !times.Contains(entry.Timestamp) }))
}

// copyRows stores the leading rows of listed in dst, up to the first new timestamp after maxBytes, and returns their number. If fields
// is not empty, each copy has only those fields, renumbered from 0 in their order. listed may be dst.Entries.
func (v *memtableView) copyRows(dst *columnar.Rows, listed []columnar.Entry, fields []row.FieldIndex, maxBytes int) (count int) {
	data := dst.Data[:0]
	entries := dst.Entries[:0]
	for _, entry := range listed {
		if len(data) >= maxBytes && entry.Timestamp != entries[len(entries)-1].Timestamp {
			break
		}
		count++
		link := v.table.links.at(entry.Number)
		entry.Offset = uint32(len(data))
		if len(fields) == 0 {
			data = append(data, v.readRow(link)...)
		} else {
			data = appendProjection(data, link, v.readRow(link), fields)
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
func (v *memtableView) collectRows(dst *columnar.Rows, source row.SourceID, fields []row.FieldIndex, times row.TimeRange) {
	dst.Entries = v.listRows(dst.Entries, dst, source, times)
	v.copyRows(dst, dst.Entries, fields, math.MaxInt)
}

// rowPartitions lists the rows of a sealed memtable by source. Following a chain would wait for one miss of
// the processor's cache after the other, whereas those of a list overlap.
type rowPartitions struct {
	rows    []*byte  // Each source's in log order.
	ends    []uint32 // By ordinal of the source: the index after its rows.
	indexes []uint32 // By row number: its index in rows.
	// prefetchedCount is the length of the prefix of rows that has been requested from memory.
	prefetchedCount int
}

// build lists the rows of sources, which are all that have any.
func (p *rowPartitions) build(view *memtableView, sources []row.SourceID) {
	table := view.table
	ends := slices.Grow(p.ends[:0], len(sources))[:len(sources)]
	rows := slices.Grow(p.rows[:0], int(view.rowCount))[:view.rowCount]
	indexes := slices.Grow(p.indexes[:0], int(view.rowCount)+1)[:view.rowCount+1]
	var total uint32
	for ordinal, source := range sources {
		head := table.chains.at(uint32(source))
		total += head.rowCount
		ends[ordinal], indexes[head.newest.Load()] = total, total-1
	}
	// Going backward, each row tells the previous one of its source its index.
	var command []byte
	commandNumber := uint32(math.MaxUint32)
	for end := view.rowCount + 1; end > 1; {
		start := max(1, (end-1)/chunkLength*chunkLength)
		links := table.links.sliceChunk(start, end)
		for i := len(links) - 1; i >= 0; i-- {
			link := &links[i]
			index := indexes[start+uint32(i)]
			if link.command != commandNumber {
				command, commandNumber = *table.commands.at(link.command), link.command
			}
			rows[index], indexes[link.previous] = &command[link.offset], index-1
		}
		end = start
	}
	p.rows = rows
	p.ends = ends
	p.indexes = indexes
	p.prefetchedCount = 0
}

// release drops the references to the memtable's commands.
func (p *rowPartitions) release() { clear(p.rows) }

// viewRow returns the numbered row that starts at first.
func viewRow(first *byte) row.Row {
	return unsafe.Slice(first, binary.LittleEndian.Uint32(unsafe.Slice(first, row.HeaderBytes)))
}

// copyRows stores all rows of the source with the given ordinal in dst.
func (p *rowPartitions) copyRows(dst *columnar.Rows, ordinal int) {
	end := int(p.ends[ordinal])
	rows := p.rows[:end]
	if ordinal > 0 {
		rows = rows[p.ends[ordinal-1]:]
	}
	entries := slices.Grow(dst.Entries[:0], len(rows))[:len(rows)]
	total := 0
	data := dst.Data[:cap(dst.Data)]
	for i, first := range rows {
		if i%prefetchStepRows == 0 {
			p.prefetchThrough(end - len(rows) + i + 2*prefetchStepRows)
		}
		encoded := viewRow(first)
		if required := total + len(encoded) + columnar.PaddingBytes; required > len(data) {
			data = slices.Grow(data[:total], required-total)
			data = data[:cap(data)]
		}
		entries[i] = columnar.Entry{Timestamp: encoded.Timestamp(), Offset: uint32(total)}
		total += copy(data[total:], encoded)
	}
	dst.Data = data[:total+columnar.PaddingBytes]
	dst.Entries = dst.Sort(entries)
}

// prefetchStepRows is the least number of rows by which loading from memory runs ahead of the copy.
const prefetchStepRows = 32

func (p *rowPartitions) prefetchThrough(end int) {
	end = min(end, len(p.rows))
	if end > p.prefetchedCount {
		prefetchRows(p.rows[p.prefetchedCount:], end-p.prefetchedCount)
		p.prefetchedCount = end
	}
}

// findDeletions returns the test for the source's values that tombstones of the memtable hide, or nil if none names the source.
func (v *memtableView) findDeletions(source row.SourceID) columnar.DeletionTest {
	var tombstones []memtableTombstone
	for _, tombstone := range v.tombstones {
		if tombstone.HasSource(source) {
			tombstones = append(tombstones, tombstone)
		}
	}
	if len(tombstones) == 0 {
		return nil
	}
	return makeDeletionTest(tombstones, source)
}

func makeDeletionTest(tombstones []memtableTombstone, source row.SourceID) columnar.DeletionTest {
	return func(entry columnar.Entry, field row.FieldIndex) bool {
		return isDeleted(tombstones, entry.Number, source, field, entry.Timestamp)
	}
}
