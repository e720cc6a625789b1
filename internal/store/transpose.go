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
	fields     []row.FieldIndex // If not empty, other fields are left out.
	fieldCount int
	tombstones []memtableTombstone // Those that name the source.

	matrix  matrix
	columns columnMap
}

// begin starts the blocks of source. If fields is not empty, the blocks need to have only those.
func (t *transposer) begin(view memtableView, source row.SourceID, fields []row.FieldIndex, fieldCount int) {
	if len(fields) > maxLookupFields || 4*len(fields) > fieldCount {
		fields = nil
	}
	t.nextRow, t.source, t.fields, t.fieldCount, t.tombstones = 0, source, fields, fieldCount, t.tombstones[:0]
	for _, tombstone := range view.tombstones {
		if tombstone.HasSource(source) {
			t.tombstones = append(t.tombstones, tombstone)
		}
	}
}

// fillBlock replaces the contents of block with the next rows, and reports whether any were left.
func (t *transposer) fillBlock(block *segment.Block, maxRows int) bool {
	block.Reset()
	entries, timestamps, valueBytes := t.rows.entries[t.nextRow:], block.Timestamps, 0
	for i, entry := range entries {
		if i == 0 || entries[i-1].timestamp != entry.timestamp {
			if len(timestamps) == maxRows || valueBytes >= maxBlockValueBytes {
				entries = entries[:i]
				break
			}
			timestamps = append(timestamps, entry.timestamp)
		}
		valueBytes += len(t.rows.readRow(entry)) - row.HeaderBytes
	}
	if block.Timestamps, t.nextRow = timestamps, t.nextRow+len(entries); len(entries) == 0 {
		return false
	}
	if len(t.fields) == 0 && len(t.tombstones) == 0 && t.matrix.reset(t.fieldCount, len(timestamps), valueBytes) && t.fillMatrix(entries) {
		t.matrix.moveColumns(block, t.rows.data)
		return true
	}

	position := 0
	for _, entry := range entries {
		if timestamps[position] != entry.timestamp {
			position++
		}
		t.appendRow(block, entry, position)
	}
	if t.columns.finishBlock(block); len(t.tombstones) > 0 {
		block.RemoveEmpty()
	}
	return true
}

func (t *transposer) fillMatrix(entries []rowEntry) bool {
	position := 0
	for i, entry := range entries {
		if i > 0 && entries[i-1].timestamp != entry.timestamp {
			position++
		}
		offset := int(entry.offset)
		if !t.matrix.addRow(t.rows.data, offset+row.HeaderBytes, offset+len(t.rows.readRow(entry)), position) {
			return false
		}
	}
	return true
}

// appendRow is the general path, whose cost does not depend on the number of absent fields.
func (t *transposer) appendRow(block *segment.Block, entry rowEntry, position int) {
	encoded := t.rows.readRow(entry)
	for _, field := range t.fields {
		if value, found := encoded.Find(field); found && !isDeleted(t.tombstones, entry.number, t.source, field, entry.timestamp) {
			setValue(t.columns.findColumn(block, field), position, &value)
		}
	}
	for cursor := encoded.Values(); len(t.fields) == 0 && cursor.Next(); {
		if cursor.Field <= row.MaxFieldIndex && !isDeleted(t.tombstones, entry.number, t.source, cursor.Field, entry.timestamp) {
			setValue(t.columns.findColumn(block, cursor.Field), position, &cursor.Value)
		}
	}
}

// setValue sets the value at position, which no existing value follows.
func setValue(column *segment.Column, position int, value *row.Value) {
	values := &column.Values
	if count := values.Len(); count != position || len(column.Sparse) > 0 {
		if count > 0 && int(column.Positions()[count-1]) == position {
			values.Kinds, values.Bits = values.Kinds[:count-1], values.Bits[:count-1]
		} else {
			column.MakeSparse()
			column.Sparse = append(column.Sparse, uint16(position))
		}
	}
	values.Append(*value)
}
