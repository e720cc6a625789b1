package store

import (
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

const (
	// maxBlockCells ends a merged block, and maxBlockValueBytes of encoded values end a flushed one.
	// They bound a merge's memory, which is one decoded block per input.
	maxBlockCells      = 256 << 10
	maxBlockValueBytes = 768 << 10
	// textBytesPerCell converts the length of strings to cells.
	textBytesPerCell = 8
	// maxLookupFields is the number of fields up to which searching each row beats decoding it.
	maxLookupFields = 3
)

// A block of longBlockRows that spans longBlockSpan ends there. At such a low rate, a query that must recompute
// one day from readings would otherwise decode months.
const (
	longBlockRows = 1024
	longBlockSpan = 4 * segment.Day
)

func isLongBlock(timestamps []int64) bool {
	return len(timestamps) == longBlockRows && uint64(timestamps[longBlockRows-1]-timestamps[0]) >= uint64(longBlockSpan)
}

// columnMap finds a field's column in a block under construction.
type columnMap struct {
	numbers []int32 // By field: one more than the index into Block.Columns, or 0.
}

func (m *columnMap) findColumn(block *segment.Block, field row.FieldIndex) *segment.Column {
	if int(field) < len(m.numbers) && m.numbers[field] != 0 {
		return &block.Columns[m.numbers[field]-1]
	}
	return m.addColumn(block, field)
}

func (m *columnMap) addColumn(block *segment.Block, field row.FieldIndex) *segment.Column {
	if missing := int(field) + 1 - len(m.numbers); missing > 0 {
		m.numbers = append(m.numbers, make([]int32, missing)...)
	}
	m.numbers[field] = int32(len(block.Columns) + 1)
	return block.AddColumn(field)
}

// finishBlock sorts the block's columns, and empties the map.
func (m *columnMap) finishBlock(block *segment.Block) {
	for i := range block.Columns {
		m.numbers[block.Columns[i].Field] = 0
	}
	block.SortColumns()
}

// transposer turns one source's memtable rows into blocks. The caller fills rows, and then calls begin.
type transposer struct {
	rows    sourceRows
	nextRow int

	source     row.SourceID
	fields     []row.FieldIndex // If not empty, the rows have indexes into it instead of fields.
	fieldCount int
	tombstones []memtableTombstone // Those that name the source.

	matrix  matrix
	columns columnMap
}

// begin starts the blocks of source, which has fieldCount fields. fields is what the rows were collected with.
func (t *transposer) begin(tombstones []memtableTombstone, source row.SourceID, fieldCount int, fields []row.FieldIndex) {
	if len(fields) > 0 {
		fieldCount = len(fields)
	}
	t.nextRow = 0
	t.source = source
	t.fields = fields
	t.fieldCount = fieldCount
	t.tombstones = t.tombstones[:0]
	for _, tombstone := range tombstones {
		if tombstone.HasSource(source) {
			t.tombstones = append(t.tombstones, tombstone)
		}
	}
}

// fillBlock replaces the contents of block with the next rows, and reports whether any were left.
func (t *transposer) fillBlock(block *segment.Block, maxRows int) bool {
	block.Reset()
	entries := t.rows.entries[t.nextRow:]
	timestamps := block.Timestamps
	valueBytes := 0
	for i, entry := range entries {
		if i == 0 || entries[i-1].timestamp != entry.timestamp {
			if len(timestamps) == maxRows || valueBytes >= maxBlockValueBytes || isLongBlock(timestamps) {
				entries = entries[:i]
				break
			}
			timestamps = append(timestamps, entry.timestamp)
		}
		valueBytes += len(t.rows.readRow(entry)) - row.HeaderBytes
	}
	block.Timestamps = timestamps
	t.nextRow += len(entries)
	if len(entries) == 0 {
		return false
	}
	if len(t.tombstones) == 0 && t.fillColumns(block, entries, valueBytes) {
		for i := range block.Columns {
			block.Columns[i].Field = t.resolveField(block.Columns[i].Field)
		}
		return true
	}

	position := 0
	for _, entry := range entries {
		if timestamps[position] != entry.timestamp {
			position++
		}
		t.appendRow(block, entry, position)
	}
	t.columns.finishBlock(block)
	if len(t.tombstones) > 0 {
		block.RemoveEmpty()
	}
	return true
}

// fillColumns tries the paths for rows whose fields are mostly present.
func (t *transposer) fillColumns(block *segment.Block, entries []rowEntry, valueBytes int) bool {
	if t.fieldCount <= maxDenseFields && fillDenseColumns(block, &t.rows, entries, t.fieldCount) {
		return true
	}
	if !t.matrix.reset(t.fieldCount, len(block.Timestamps), valueBytes) || !t.matrix.addRows(&t.rows, entries, block.Timestamps) {
		return false
	}
	t.matrix.moveColumns(block, t.rows.data)
	return true
}

// appendRow is the general path, whose cost does not depend on the number of absent fields.
func (t *transposer) appendRow(block *segment.Block, entry rowEntry, position int) {
	for cursor := t.rows.readRow(entry).Values(); cursor.Next(); {
		field := t.resolveField(cursor.Field)
		if field <= row.MaxFieldIndex && !isDeleted(t.tombstones, entry.number, t.source, field, entry.timestamp) {
			setValue(t.columns.findColumn(block, field), position, &cursor.Value)
		}
	}
}

func (t *transposer) resolveField(field row.FieldIndex) row.FieldIndex {
	if len(t.fields) > 0 {
		return t.fields[field]
	}
	return field
}

// setValue sets the value at position, which no existing value follows.
func setValue(column *segment.Column, position int, value *row.Value) {
	values := &column.Values
	if count := values.Len(); count != position || len(column.Sparse) > 0 {
		if count > 0 && int(column.Positions()[count-1]) == position {
			values.Kinds = values.Kinds[:count-1]
			values.Bits = values.Bits[:count-1]
		} else {
			column.MakeSparse()
			column.Sparse = append(column.Sparse, uint16(position))
		}
	}
	values.Append(*value)
}
