package store

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// maxDenseFields is the greatest number of fields for fillDenseColumns. With more, the matrix's lanes are faster.
const maxDenseFields = minLaneFields - 1

// fillDenseColumns decodes entries directly into the columns of block, which has their timestamps. With one source
// per sensor a block has about ten rows, and the matrix's fixed costs would dominate. It reports false, and leaves
// no columns, unless every row has exactly the fields 0 to fieldCount-1 in order.
func fillDenseColumns(block *segment.Block, rows *sourceRows, entries []rowEntry, fieldCount int) bool {
	rowCount, data := len(block.Timestamps), rows.data
	for field := range row.FieldIndex(fieldCount) {
		values := &block.AddColumn(field).Values
		values.Kinds, values.Bits = slices.Grow(values.Kinds, rowCount)[:rowCount], slices.Grow(values.Bits, rowCount)[:rowCount]
	}
	columns, position := block.Columns, 0
	block.Columns = columns[:0]
	for _, entry := range entries {
		if block.Timestamps[position] != entry.timestamp {
			position++
		}
		offset, end := rows.locateValues(entry)
		for field := range columns {
			tag := data[offset]
			kind, layout, values := row.Kind(tag>>tagKindShift), &tagLayouts[tag], &columns[field].Values
			if offset >= end || kind > row.KindString {
				return false
			}
			payload := binary.LittleEndian.Uint64(data[offset+1:]) & layout.mask
			offset += 1 + int(tag&tagSizeMask) + int(tag&tagSizeMask+1)>>3
			bits := payload>>(layout.signBit&1) ^ -(payload & layout.signBit)
			if kind == row.KindString {
				bits = values.AppendText(data[offset : offset+int(payload)])
				offset += int(payload)
			}
			values.Kinds[position], values.Bits[position] = kind, bits
		}
		if offset != end {
			return false
		}
	}
	block.Columns = columns
	return true
}
