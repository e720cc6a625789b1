package columnar

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// maxDenseFields is the greatest number of fields for fillDenseColumns. With more, the matrix's lanes are faster.
const maxDenseFields = 3

// fillDenseColumns decodes entries directly into the columns of block, which has their timestamps. With one source
// per sensor a block has about ten rows, and the matrix's fixed costs would dominate. It reports false, and leaves
// no columns, unless every row has exactly the fields 0 to fieldCount-1 in order.
func fillDenseColumns(block *segment.Block, rows *Rows, entries []Entry, fieldCount int) bool {
	cursors := slices.Grow(rows.cursors[:0], len(entries))[:len(entries)]
	position := 0
	for i, entry := range entries {
		if block.Timestamps[position] != entry.Timestamp {
			position++
		}
		offset, end := rows.locateValues(entry)
		cursors[i] = rowCursor{offset: uint32(offset), end: uint32(end), position: uint32(position)}
	}
	rows.cursors = cursors
	isDense := true
	rowCount := len(block.Timestamps)
	for field := 0; field < fieldCount && isDense; field++ {
		values := &block.AddColumn(row.FieldIndex(field)).Values
		values.Kinds, values.Bits = slices.Grow(values.Kinds, rowCount)[:rowCount], slices.Grow(values.Bits, rowCount)[:rowCount]
		isDense = copyRepeatedValue(values, rows.Data, cursors) || decodeNextValues(values, rows.Data, cursors)
	}
	for i := 0; i < len(cursors) && isDense; i++ {
		isDense = cursors[i].offset == cursors[i].end
	}
	if !isDense {
		block.Columns = block.Columns[:0]
	}
	return isDense
}

// rowCursor locates the next value of a row in Rows.data, and the row in its block.
type rowCursor struct{ offset, end, position uint32 }

// copyRepeatedValue is decodeNextValues for the last field, if it is a string that all rows encode alike.
func copyRepeatedValue(values *codec.Column, data []byte, cursors []rowCursor) bool {
	const shortStringTag = byte(row.KindString)<<tagKindShift | 1
	first := data[cursors[0].offset:cursors[0].end]
	if len(first) < 2 || first[0] != shortStringTag || int(first[1]) != len(first)-2 {
		return false
	}
	for _, cursor := range cursors[1:] {
		if string(data[cursor.offset:cursor.end]) != string(first) {
			return false
		}
	}
	for i := range cursors {
		cursors[i].offset = cursors[i].end
	}
	reference := values.AppendText(first[2:])
	bits := values.Bits[:len(values.Kinds)]
	for position := range values.Kinds {
		values.Kinds[position], bits[position] = row.KindString, reference
	}
	return true
}

// decodeNextValues stores the next value of each row, and reports false if a row has none or a jump.
func decodeNextValues(values *codec.Column, data []byte, cursors []rowCursor) bool {
	kinds := values.Kinds
	bits := values.Bits[:len(values.Kinds)]
	for i := range cursors {
		cursor := &cursors[i]
		encoded := (*[row.MaxNumberBytes]byte)(data[cursor.offset:][:row.MaxNumberBytes])
		tag := encoded[0]
		kind, value := row.Kind(tag>>tagKindShift), tagLayouts[tag].decode(binary.LittleEndian.Uint64(encoded[1:]))
		if cursor.offset >= cursor.end || kind > row.KindString {
			return false
		}
		cursor.offset += 1 + uint32(tag&tagSizeMask) + uint32(tag&tagSizeMask+1)>>3
		if kind == row.KindString {
			text := data[cursor.offset:][:value]
			cursor.offset, value = cursor.offset+uint32(value), values.AppendText(text)
		}
		kinds[cursor.position], bits[cursor.position] = kind, value
	}
	return true
}
