package columnar

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// maxDenseFields is the greatest number of fields for dense columns. With more, the matrix's lanes are faster.
const maxDenseFields = 3

// fillDenseColumns decodes entries directly into the columns of block, which has their timestamps. With one source
// per sensor a block has about ten rows, and the matrix's fixed costs would dominate. It reports false, and leaves
// no columns, unless every row has exactly the fields 0 to fieldCount-1 in order.
func fillDenseColumns(block *segment.Block, rows *Rows, entries []Entry, fieldCount int) bool {
	addDenseColumns(block, fieldCount)
	position := 0
	for _, entry := range entries {
		if block.Timestamps[position] != entry.Timestamp {
			position++
		}
		if !decodeDenseRow(block.Columns, position, rows.readRow(entry)) {
			block.Columns = block.Columns[:0]
			return false
		}
	}
	return true
}

// WriteDenseRows is Begin and WriteBlocks without a copy of the rows, for which it takes their first bytes in log order. It writes
// nothing, and reports false, unless they fill one short block of dense columns with ascending timestamps.
func (t *Transposer) WriteDenseRows(writer *segment.Writer, rows []*byte, fieldCount, maxRows int) bool {
	if fieldCount == 0 || fieldCount > maxDenseFields || len(rows) > min(maxRows, longBlockRows) {
		return false
	}
	block := &t.block
	block.Reset()
	block.Timestamps = slices.Grow(block.Timestamps, len(rows))[:len(rows)]
	addDenseColumns(block, fieldCount)
	timestamps, columns := block.Timestamps, block.Columns
	kinds, bits := columns[0].Values.Kinds[:len(rows)], columns[0].Values.Bits[:len(rows)]
	var previous rowTail
	sizeBytes := 0
	for position, first := range rows {
		encoded := ViewRow(first)
		timestamps[position], sizeBytes = encoded.Timestamp(), sizeBytes+len(encoded)
		if position > 0 && timestamps[position] <= timestamps[position-1] || sizeBytes >= maxBlockValueBytes {
			return false
		}
		kind, payload, offset := decodeValue(encoded, row.HeaderBytes)
		if tail := readTail(encoded, offset); kind < row.KindString && position > 0 && tail == previous && tail.sizeBytes <= maxTailBytes {
			kinds[position], bits[position] = kind, payload
			for index := 1; index < len(columns); index++ {
				values := &columns[index].Values
				values.Kinds[position], values.Bits[position] = values.Kinds[position-1], values.Bits[position-1]
			}
		} else if previous = tail; !decodeDenseRow(columns, position, encoded) {
			return false
		} else if kind >= row.KindString { // Its tail includes the text.
			previous.sizeBytes = maxTailBytes + 1
		}
	}
	writer.WriteBlock(block)
	return true
}

// rowTail holds what follows the first value of a row, if that has up to maxTailBytes. It is mostly a quality that does not change.
type rowTail struct {
	sizeBytes int
	low, high uint64
}

const maxTailBytes = 16

// readTail returns the tail that starts at offset. The row's header keeps its last maxTailBytes in bounds.
func readTail(encoded row.Row, offset int) rowTail {
	last, sizeBytes := (*[maxTailBytes]byte)(encoded[len(encoded)-maxTailBytes:]), len(encoded)-offset
	low, high := binary.LittleEndian.Uint64(last[:8]), binary.LittleEndian.Uint64(last[8:])
	return rowTail{sizeBytes, low >> uint(8*(maxTailBytes-sizeBytes)), high >> uint(8*max(8-sizeBytes, 0))}
}

// decodeValue returns the kind and the bits of the value at offset. Those of a string are the length of its text, which starts at end.
func decodeValue(encoded row.Row, offset int) (kind row.Kind, bits uint64, end int) {
	tag := encoded[offset]
	sizeBytes := int(tag&tagSizeMask) + int(tag&tagSizeMask+1)>>3
	end = offset + 1 + sizeBytes
	// The row's header keeps the 8 bytes that end with the payload in bounds.
	return row.Kind(tag >> tagKindShift), tagLayouts[tag].decode(binary.LittleEndian.Uint64(encoded[end-8:end]) >> (-8 * sizeBytes & 63)), end
}

// addDenseColumns adds columns with an undefined value for each timestamp of block.
func addDenseColumns(block *segment.Block, fieldCount int) {
	rowCount := len(block.Timestamps)
	for field := range fieldCount {
		values := &block.AddColumn(row.FieldIndex(field)).Values
		values.Kinds, values.Bits = slices.Grow(values.Kinds, rowCount)[:rowCount], slices.Grow(values.Bits, rowCount)[:rowCount]
	}
}

// decodeDenseRow stores the values of encoded at position. It reports false unless it has one for each of columns, and no jump.
func decodeDenseRow(columns []segment.Column, position int, encoded row.Row) bool {
	offset := row.HeaderBytes
	for index := range columns {
		if offset >= len(encoded) {
			return false
		}
		values := &columns[index].Values
		kind, payload, end := decodeValue(encoded, offset)
		offset = end
		if kind >= row.KindString {
			if kind != row.KindString {
				return false
			}
			text := encoded[offset:][:payload]
			offset, payload = offset+len(text), values.AppendText(text)
		}
		values.Kinds[position], values.Bits[position] = kind, payload
	}
	return offset == len(encoded)
}
