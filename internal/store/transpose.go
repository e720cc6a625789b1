package store

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

const (
	// maxBlockCells ends a block. It bounds a merge's memory, which is one decoded block per input.
	maxBlockCells = 256 << 10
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

// transposer turns one source's memtable rows into blocks.
type transposer struct {
	columns columnMap
	view    *memtableView
	source  row.SourceID
	fields  []row.FieldIndex // If not empty, other fields may be left out.
	rows    []memtableRow
	pending []memtableRow
}

// begin collects the rows of source within times, and returns their number.
func (t *transposer) begin(view *memtableView, source row.SourceID, fields []row.FieldIndex, times row.TimeRange) int {
	if len(fields) > maxLookupFields {
		fields = nil
	}
	t.view, t.source, t.fields = view, source, fields
	t.rows = view.collectRows(t.rows, source, times)
	t.pending = t.rows
	return len(t.rows)
}

// fillBlock replaces the contents of block with the next rows, and reports whether any were left.
func (t *transposer) fillBlock(block *segment.Block, maxRows int) bool {
	block.Reset()
	if len(t.pending) == 0 {
		clear(t.rows) // The pooled memory must not keep the commands alive.
		t.view = nil
		return false
	}
	hasTombstones := slices.ContainsFunc(t.view.tombstones, func(tombstone memtableTombstone) bool {
		return tombstone.HasSource(t.source)
	})
	for cellCount := 0; len(t.pending) > 0; t.pending = t.pending[1:] {
		next := &t.pending[0]
		if count := len(block.Timestamps); count == 0 || block.Timestamps[count-1] != next.timestamp {
			if count == maxRows || cellCount >= maxBlockCells {
				break
			}
			block.Timestamps = append(block.Timestamps, next.timestamp)
		}
		cellCount += t.addRow(block, next, hasTombstones)
	}
	t.columns.finishBlock(block)
	if hasTombstones {
		block.RemoveEmpty()
	}
	return true
}

// addRow sets the values at the block's last timestamp, and returns the number of cells that they take.
func (t *transposer) addRow(block *segment.Block, next *memtableRow, hasTombstones bool) (cellCount int) {
	position := len(block.Timestamps) - 1
	for _, field := range t.fields {
		value, found := next.encoded.Find(field)
		if found && (!hasTombstones || !t.view.isDeleted(next.number, t.source, field, next.timestamp)) {
			cellCount += setValue(t.columns.findColumn(block, field), position, &value)
		}
	}
	if len(t.fields) > 0 {
		return cellCount
	}
	for cursor := next.encoded.Values(); cursor.Next(); {
		if cursor.Field > row.MaxFieldIndex || hasTombstones && t.view.isDeleted(next.number, t.source, cursor.Field, next.timestamp) {
			continue
		}
		cellCount += setValue(t.columns.findColumn(block, cursor.Field), position, &cursor.Value)
	}
	return cellCount
}

// setValue sets the value at position, which no existing value follows, and returns the cells that it takes.
func setValue(column *segment.Column, position int, value *row.Value) int {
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
	return 1 + len(value.Text)/textBytesPerCell
}
