package store

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// rowPaddingBytes follow copied rows, so that a load of 8 bytes at any value stays in bounds.
const rowPaddingBytes = 8

// sourceRows holds copies of one source's memtable rows, close together and without pointers.
type sourceRows struct {
	data    []byte     // Ends with rowPaddingBytes that belong to no entry.
	entries []rowEntry // Ordered by timestamp, and then by number.
	buffer  []byte
}

type rowEntry struct {
	timestamp int64
	offset    uint32 // Into sourceRows.data.
	number    uint32 // Ascends in log order. Only collect uses the memtable's row numbers.
}

func (s *sourceRows) readRow(entry rowEntry) row.Row {
	encoded, _ := row.NextRow(s.data[entry.offset:])
	return encoded
}

// collect copies the source's rows within times by following its chain.
func (s *sourceRows) collect(view *memtableView, source row.SourceID, times row.TimeRange) {
	data, entries := s.buffer[:0], s.entries[:0]
	for number := view.findNewestRow(source); number != 0; {
		link := view.table.links.at(number)
		if link.maxTimestamp < times.Min {
			break
		}
		if encoded := view.readRow(link); times.Contains(encoded.Timestamp()) {
			entries = append(entries, rowEntry{timestamp: encoded.Timestamp(), offset: uint32(len(data)), number: number})
			data = append(data, encoded...)
		}
		number = link.previous
	}
	slices.Reverse(entries)
	sortRows(entries)
	s.buffer = append(data, make([]byte, rowPaddingBytes)...)
	s.data, s.entries = s.buffer, entries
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
	for number := range view.rowCount {
		encoded := view.readRow(table.links.at(number + 1))
		end := &p.ends[encoded.Source()]
		*end += copy(p.data[*end:], encoded)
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
		entries = append(entries, rowEntry{timestamp: encoded.Timestamp(), offset: uint32(offset), number: uint32(len(entries))})
	}
	sortRows(entries)
	s.data, s.entries = partitions.data[start:end+rowPaddingBytes], entries
}

// sortRows sorts rows that ascend by number. Few are late, which suits insertion until it has moved too many.
func sortRows(rows []rowEntry) {
	moveBudget := 64 * len(rows)
	for i := 1; i < len(rows); i++ {
		if rows[i-1].timestamp <= rows[i].timestamp {
			continue
		}
		late, index := rows[i], i
		for ; index > 0 && rows[index-1].timestamp > late.timestamp; index-- {
			rows[index] = rows[index-1]
		}
		rows[index] = late
		if moveBudget -= i - index; moveBudget < 0 {
			slices.SortFunc(rows, compareRows)
			return
		}
	}
}

func compareRows(left, right rowEntry) int {
	if left.timestamp != right.timestamp {
		return cmp.Compare(left.timestamp, right.timestamp)
	}
	return cmp.Compare(left.number, right.number)
}
