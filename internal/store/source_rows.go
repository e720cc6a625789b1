package store

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// rowPaddingBytes follow copied rows, so that a load of 8 bytes at any value stays in bounds.
const rowPaddingBytes = 8

// sourceRows holds copies of one source's memtable rows, close together and without pointers.
type sourceRows struct {
	data    []byte     // Ends with rowPaddingBytes that belong to no entry.
	entries []rowEntry // Ordered by timestamp, and then by log position.
	buffer  []byte
	merged  []rowEntry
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

// collect copies the source's rows within times by following its chain. If fields is not empty, each copy has
// only those fields, renumbered from 0 in their order.
func (s *sourceRows) collect(view *memtableView, source row.SourceID, fields []row.FieldIndex, times row.TimeRange) {
	entries := s.entries[:0]
	for number := view.findNewestRow(source); number != 0; {
		link := view.table.links.at(number)
		if link.maxTimestamp < times.Min {
			break
		}
		entries, number = append(entries, rowEntry{number: number}), link.previous
	}
	slices.Reverse(entries)
	view.loadTimestamps(entries)
	data, candidates := s.buffer[:0], entries
	entries = entries[:0]
	for _, entry := range candidates {
		if !times.Contains(entry.timestamp) {
			continue
		}
		link := view.table.links.at(entry.number)
		if entry.offset = uint32(len(data)); len(fields) == 0 {
			data = append(data, view.readRow(link)...)
		} else {
			data = appendProjection(data, link, view.readRow(link), fields)
		}
		if len(data) > int(entry.offset) {
			entries = append(entries, entry)
		}
	}
	data = append(data, make([]byte, rowPaddingBytes)...)
	s.buffer, s.data, s.entries = data, data, s.sortRows(entries)
}

// rowPartitions holds all rows of a sealed memtable, grouped by source. Building it reads the commands once,
// in order, whereas following every chain would miss the processor's cache at every row.
type rowPartitions struct {
	data []byte
	ends []int // By source: the offset after its rows.
}

func (p *rowPartitions) build(view *memtableView) {
	table, total := view.table, 0
	p.ends = slices.Grow(p.ends[:0], int(table.chains.capacity()))[:table.chains.capacity()]
	for source := range p.ends {
		p.ends[source] = total
		total += int(table.chains.at(uint32(source)).sizeBytes)
	}
	p.data = slices.Grow(p.data[:0], total+rowPaddingBytes)[:total+rowPaddingBytes]
	// Rows of one command are consecutive, so the lists are indexed once per chunk and per command.
	var command []byte
	data, ends, commandNumber := p.data, p.ends, uint32(math.MaxUint32)
	for number := uint32(1); number <= view.rowCount; {
		links := table.links.sliceChunk(number, view.rowCount+1)
		for i := range links {
			link := &links[i]
			if link.command != commandNumber {
				command, commandNumber = *table.commands.at(link.command), link.command
			}
			encoded, _ := row.NextRow(command[link.offset:])
			end := &ends[encoded.Source()]
			*end += copy(data[*end:], encoded)
		}
		number += uint32(len(links))
	}
}

// takePartition refers to all rows of source.
func (s *sourceRows) takePartition(partitions *rowPartitions, source row.SourceID) {
	start, end := 0, partitions.ends[source]
	if source > 0 {
		start = partitions.ends[source-1]
	}
	entries := s.entries[:0]
	for rest := partitions.data[start:end]; len(rest) > 0; {
		offset := end - start - len(rest)
		var encoded row.Row
		encoded, rest = row.NextRow(rest)
		entries = append(entries, rowEntry{timestamp: encoded.Timestamp(), offset: uint32(offset)})
	}
	entries = s.sortRows(entries)
	s.data, s.entries = partitions.data[start:end+rowPaddingBytes], entries
}

// sortRows sorts rows stably by timestamp. Few are late, which suits insertion until it has moved too many.
func (s *sourceRows) sortRows(rows []rowEntry) []rowEntry {
	moveBudget := 1024
	for i := 1; i < len(rows); i++ {
		if rows[i-1].timestamp <= rows[i].timestamp {
			continue
		}
		late, index := rows[i], i
		for ; index > 0 && rows[index-1].timestamp > late.timestamp; index-- {
			rows[index] = rows[index-1]
		}
		rows[index] = late
		if moveBudget -= i - index; moveBudget+8*i < 0 {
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
					merged, left = append(merged, left[0]), left[1:]
				} else {
					merged, right = append(merged, right[0]), right[1:]
				}
			}
			merged = append(append(merged, left...), right...)
		}
		rows, s.merged = merged, rows
	}
	return rows
}
