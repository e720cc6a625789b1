package store

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// rowPaddingBytes follow copied rows, so that a load of the longest number at any value, or at a row's end, stays in bounds.
const rowPaddingBytes = row.MaxNumberBytes

// sourceRows holds copies of one source's memtable rows, close together and without pointers.
type sourceRows struct {
	data    []byte     // Ends with rowPaddingBytes that belong to no entry.
	entries []rowEntry // Ordered by timestamp, and then by log position.
	buffer  []byte
	merged  []rowEntry
	cursors []rowCursor
}

type rowEntry struct {
	timestamp int64
	offset    uint32 // Into sourceRows.data.
	number    uint32 // The memtable's row number, for tombstones. takePartition leaves it 0.
}

func (s *sourceRows) readRow(entry rowEntry) row.Row {
	encoded, _ := row.NextRow(s.data[entry.offset:])
	return encoded
}

// locateValues returns the range of data that holds the row's values.
func (s *sourceRows) locateValues(entry rowEntry) (offset, end int) {
	return int(entry.offset) + row.HeaderBytes, int(entry.offset) + len(s.readRow(entry))
}

// loadTimestamps fills in entries from their numbers. Each row misses the processor's cache, and in a loop of
// their own the misses overlap.
func (v *memtableView) loadTimestamps(entries []rowEntry) {
	for i := range entries {
		entries[i].timestamp = v.readRow(v.table.links.at(entries[i].number)).Timestamp()
	}
}

// listRows returns, in dst's memory and in the order of entries, the source's rows within times. It follows their chain.
func (s *sourceRows) listRows(dst []rowEntry, view *memtableView, source row.SourceID, times row.TimeRange) []rowEntry {
	entries := dst[:0]
	for number := view.findNewestRow(source); number != 0; {
		link := view.table.links.at(number)
		if link.maxTimestamp < times.Min {
			break
		}
		entries = append(entries, rowEntry{number: number})
		number = link.previous
	}
	slices.Reverse(entries)
	view.prefetchRows(entries)
	view.loadTimestamps(entries)
	return s.sortRows(slices.DeleteFunc(entries, func(entry rowEntry) bool { return !times.Contains(entry.timestamp) }))
}

// copyRows takes the leading rows of listed, up to the first new timestamp after maxBytes, and returns their number. If fields
// is not empty, each copy has only those fields, renumbered from 0 in their order. listed may be s.entries.
func (s *sourceRows) copyRows(view *memtableView, listed []rowEntry, fields []row.FieldIndex, maxBytes int) (count int) {
	data := s.buffer[:0]
	entries := s.entries[:0]
	for _, entry := range listed {
		if len(data) >= maxBytes && entry.timestamp != entries[len(entries)-1].timestamp {
			break
		}
		count++
		link := view.table.links.at(entry.number)
		entry.offset = uint32(len(data))
		if len(fields) == 0 {
			data = append(data, view.readRow(link)...)
		} else {
			data = appendProjection(data, link, view.readRow(link), fields)
		}
		if len(data) > int(entry.offset) {
			entries = append(entries, entry)
		}
	}
	s.buffer = append(data, make([]byte, rowPaddingBytes)...) //nolint:gocritic // data extends s.buffer.
	s.data = s.buffer
	s.entries = entries
	return count
}

// collect copies all of the source's rows within times.
func (s *sourceRows) collect(view *memtableView, source row.SourceID, fields []row.FieldIndex, times row.TimeRange) {
	s.entries = s.listRows(s.entries, view, source, times)
	s.copyRows(view, s.entries, fields, math.MaxInt)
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

// takePartition copies all rows of the source with the given ordinal.
func (s *sourceRows) takePartition(partitions *rowPartitions, ordinal int) {
	end := int(partitions.ends[ordinal])
	rows := partitions.rows[:end]
	if ordinal > 0 {
		rows = rows[partitions.ends[ordinal-1]:]
	}
	entries := slices.Grow(s.entries[:0], len(rows))[:len(rows)]
	total := 0
	data := s.buffer[:cap(s.buffer)]
	for i, first := range rows {
		if i%prefetchStepRows == 0 {
			partitions.prefetchThrough(end - len(rows) + i + 2*prefetchStepRows)
		}
		encoded := viewRow(first)
		if required := total + len(encoded) + rowPaddingBytes; required > len(data) {
			data = slices.Grow(data[:total], required-total)
			data = data[:cap(data)]
		}
		entries[i] = rowEntry{timestamp: encoded.Timestamp(), offset: uint32(total)}
		total += copy(data[total:], encoded)
	}
	s.buffer, s.data, s.entries = data, data[:total+rowPaddingBytes], s.sortRows(entries)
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

// sortRows sorts rows stably by timestamp. Few are late, which suits insertion until it has moved too many.
func (s *sourceRows) sortRows(rows []rowEntry) []rowEntry {
	moveBudget := 1024
	for i := 1; i < len(rows); i++ {
		if rows[i-1].timestamp <= rows[i].timestamp {
			continue
		}
		late := rows[i]
		index := i
		for ; index > 0 && rows[index-1].timestamp > late.timestamp; index-- {
			rows[index] = rows[index-1]
		}
		rows[index] = late
		moveBudget -= i - index
		if moveBudget+8*i < 0 {
			return s.mergeRuns(rows)
		}
	}
	return rows
}

func measureRun(rows []rowEntry) int {
	length := min(1, len(rows))
	for length < len(rows) && rows[length-1].timestamp <= rows[length].timestamp {
		length++
	}
	return length
}

// mergeRuns is a natural merge sort, for batches that arrive out of order.
func (s *sourceRows) mergeRuns(rows []rowEntry) []rowEntry {
	for measureRun(rows) < len(rows) {
		merged := slices.Grow(s.merged[:0], len(rows))
		for rest := rows; len(rest) > 0; {
			left := rest[:measureRun(rest)]
			right := rest[len(left):][:measureRun(rest[len(left):])]
			rest = rest[len(left)+len(right):]
			for len(left) > 0 && len(right) > 0 {
				if left[0].timestamp <= right[0].timestamp {
					merged = append(merged, left[0])
					left = left[1:]
				} else {
					merged = append(merged, right[0])
					right = right[1:]
				}
			}
			merged = append(append(merged, left...), right...)
		}
		rows, s.merged = merged, rows
	}
	return rows
}
