package columnar

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const (
	// maxBlockCells ends a merged block, and maxBlockValueBytes of encoded values end a flushed one.
	// They bound a merge's memory, which is one block per input, with segment.MaxLoadedColumns of its columns.
	maxBlockCells      = 256 << 10
	maxBlockValueBytes = 768 << 10
	// textBytesPerCell converts the length of strings to cells.
	textBytesPerCell    = 8
	maxMergedBlockBytes = maxBlockCells * textBytesPerCell
	// maxBuiltColumns bounds the columns of a block under construction. The values of further fields go to excessValues.
	maxBuiltColumns = 2 * segment.MaxLoadedColumns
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
	numbers row.FieldTable // One more than the index into Block.Columns, or 0.
	excess  excessValues
}

// findColumn returns nil if the block has maxBuiltColumns columns of other fields. The caller then adds the values to m.excess.
func (m *columnMap) findColumn(block *segment.Block, field row.FieldIndex) *segment.Column {
	if number := m.numbers.Get(field); number != 0 {
		return &block.Columns[number-1]
	}
	return m.addColumn(block, field)
}

func (m *columnMap) addColumn(block *segment.Block, field row.FieldIndex) *segment.Column {
	if len(block.Columns) == maxBuiltColumns {
		return nil
	}
	m.numbers.Set(field, int32(len(block.Columns)+1))
	return block.AddColumn(field)
}

// writeBlock writes a finished block, together with m.excess.
func (m *columnMap) writeBlock(writer *segment.Writer, block *segment.Block) {
	if m.excess.isEmpty() {
		writer.WriteBlock(block)
	} else {
		m.excess.writeBlock(writer, block)
	}
}

// finishBlock sorts the block's columns, and empties the map.
func (m *columnMap) finishBlock(block *segment.Block) {
	for i := range block.Columns {
		m.numbers.Set(block.Columns[i].Field, 0)
	}
	block.SortColumns()
}

// DeletionTest reports whether a tombstone hides a field's value in a row.
type DeletionTest func(entry Entry, field row.FieldIndex) bool

// Transposer turns one source's rows into blocks. The caller fills Rows, and then calls Begin.
type Transposer struct {
	Rows    Rows
	nextRow int

	fields     []row.FieldIndex // If not empty, the rows have indexes into it instead of fields.
	fieldCount int
	isDeleted  DeletionTest

	matrix  matrix
	cells   presentCells
	columns columnMap
	block   segment.Block // Of WriteBlocks.
}

// Begin starts the blocks of a source with fieldCount fields. If fields is not empty, the rows have indexes into
// it instead of fields. isDeleted is nil if no value is.
func (t *Transposer) Begin(fieldCount int, fields []row.FieldIndex, isDeleted DeletionTest) {
	if len(fields) > 0 {
		fieldCount = len(fields)
	}
	t.nextRow = 0
	t.fields = fields
	t.fieldCount = fieldCount
	t.isDeleted = isDeleted
}

// SumCapacity returns the bytes of memory that its buffers hold.
func (t *Transposer) SumCapacity() int {
	return cap(t.Rows.Data) + 16*(cap(t.Rows.Entries)+cap(t.Rows.merged)) + 9*cap(t.matrix.bits) + t.cells.sumCapacity() +
		t.block.SumCapacity() + t.columns.excess.sumCapacity()
}

// TransposedBlock is a result of FillBlock. Its Columns may lack fields, and some of its Timestamps may have no value.
type TransposedBlock struct {
	segment.Block
	excess excessValues // Sorted.
}

// FindColumn returns the column of field, or nil. The result may be buffer.
func (b *TransposedBlock) FindColumn(field row.FieldIndex, buffer *segment.Column) *segment.Column {
	if column := b.Block.FindColumn(field); column != nil {
		return column
	}
	start, _ := slices.BinarySearch(b.excess.keys, uint64(field)<<32)
	if b.excess.fillColumn(buffer, field, b.excess.keys[start:]) == 0 {
		return nil
	}
	return buffer
}

// SumCapacity returns the bytes of memory that the block's buffers hold.
func (b *TransposedBlock) SumCapacity() int { return b.Block.SumCapacity() + b.excess.sumCapacity() }

// FillBlock replaces the contents of dst with the next rows, and reports whether any were left.
func (t *Transposer) FillBlock(dst *TransposedBlock, maxRows int) bool {
	block, excess := &dst.Block, &t.columns.excess
	dst.excess.reset()
	if t.nextRow == len(t.Rows.Entries) {
		block.Reset()
		return false
	}
	isInMatrix := t.transposeNext(block, maxRows)
	for field := 0; isInMatrix && field < t.fieldCount; field++ {
		t.matrix.selectColumn(&t.cells, field, len(block.Timestamps), t.Rows.Data)
		if t.cells.values.Len() == 0 {
			continue
		}
		column, isExcess := &excess.column, len(block.Columns) == maxBuiltColumns
		if isExcess {
			resetColumn(column, t.resolveField(row.FieldIndex(field)))
		} else {
			column = block.AddColumn(t.resolveField(row.FieldIndex(field)))
		}
		appendRows(column, &t.cells.values, t.cells.rows, 0, len(block.Timestamps))
		column.Values.Text = append(column.Values.Text, t.cells.values.Text...)
		if isExcess {
			excess.addColumn(column)
		}
	}
	if !excess.isEmpty() {
		slices.Sort(excess.keys)
		dst.excess, *excess = *excess, dst.excess
	}
	return true
}

// WriteBlocks writes all rows as blocks of the writer's current source.
func (t *Transposer) WriteBlocks(writer *segment.Writer, maxRows int) {
	block := &t.block
	for t.nextRow < len(t.Rows.Entries) {
		isInMatrix := t.transposeNext(block, maxRows)
		if !isInMatrix {
			if len(block.Timestamps) > 0 {
				t.columns.writeBlock(writer, block)
			}
			continue
		}
		writer.BeginBlock(block.Timestamps)
		for field := range t.fieldCount {
			t.matrix.selectColumn(&t.cells, field, len(block.Timestamps), t.Rows.Data)
			if t.cells.values.Len() > 0 {
				writer.WriteColumn(t.resolveField(row.FieldIndex(field)), &t.cells.values, t.cells.rows)
			}
		}
		writer.EndBlock()
	}
}

// transposeNext sets the timestamps of block to those of the next rows. It stores their values in the matrix if
// their fields are mostly present, and otherwise in block and t.columns.excess.
func (t *Transposer) transposeNext(block *segment.Block, maxRows int) (isInMatrix bool) {
	entries, valueBytes := t.takeRows(block, maxRows)
	if t.isDeleted == nil {
		if t.fieldCount <= maxDenseFields && fillDenseColumns(block, &t.Rows, entries, t.fieldCount) {
			for i := range block.Columns {
				block.Columns[i].Field = t.resolveField(block.Columns[i].Field)
			}
			return false
		}
		if t.matrix.reset(t.fieldCount, len(block.Timestamps), valueBytes) && t.matrix.addRows(&t.Rows, entries, block.Timestamps) {
			return true
		}
	}
	position := 0
	for _, entry := range entries {
		if block.Timestamps[position] != entry.Timestamp {
			position++
		}
		t.appendRow(block, entry, position)
	}
	t.columns.finishBlock(block)
	if t.isDeleted != nil && t.columns.excess.isEmpty() {
		block.RemoveEmpty()
	}
	return false
}

// takeRows replaces the contents of block with the timestamps of the next rows. It returns those rows, and the size of their values.
func (t *Transposer) takeRows(block *segment.Block, maxRows int) (entries []Entry, valueBytes int) {
	block.Reset()
	entries = t.Rows.Entries[t.nextRow:]
	timestamps := slices.Grow(block.Timestamps, min(len(entries), maxRows))
	isMeasured := len(t.Rows.Data) >= maxBlockValueBytes // Otherwise no block reaches that limit, and the mean size of a row serves.
	for i, entry := range entries {
		if i == 0 || entries[i-1].Timestamp != entry.Timestamp {
			if len(timestamps) == maxRows || valueBytes >= maxBlockValueBytes || isLongBlock(timestamps) {
				entries = entries[:i]
				break
			}
			timestamps = append(timestamps, entry.Timestamp)
		}
		if isMeasured {
			valueBytes += len(t.Rows.readRow(entry)) - row.HeaderBytes
		}
	}
	if !isMeasured {
		valueBytes = (len(t.Rows.Data)/len(t.Rows.Entries) - row.HeaderBytes) * len(entries)
	}
	block.Timestamps = timestamps
	t.nextRow += len(entries)
	return entries, valueBytes
}

// appendRow is the general path, whose cost does not depend on the number of absent fields.
func (t *Transposer) appendRow(block *segment.Block, entry Entry, position int) {
	cursor := t.Rows.readRow(entry).Values()
	for cursor.Next() {
		field := t.resolveField(cursor.Field)
		if field > row.MaxFieldIndex || t.isDeleted != nil && t.isDeleted(entry, field) {
			continue
		}
		if column := t.columns.findColumn(block, field); column != nil {
			setValue(column, position, &cursor.Value)
		} else {
			t.columns.excess.addValue(field, uint16(position), cursor.Value)
		}
	}
}

func (t *Transposer) resolveField(field row.FieldIndex) row.FieldIndex {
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
