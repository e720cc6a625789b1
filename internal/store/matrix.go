package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// kindAbsent marks a cell without a value. No other kind has the high bit.
const kindAbsent row.Kind = math.MaxUint8

var absentKinds = bytes.Repeat([]byte{byte(kindAbsent)}, segment.MaxBlockRows)

func viewAsBytes(kinds []row.Kind) []byte {
	return unsafe.Slice((*byte)(unsafe.SliceData(kinds)), len(kinds))
}

func fillAbsent(kinds []row.Kind) {
	for rest := viewAsBytes(kinds); len(rest) > 0; {
		rest = rest[copy(rest, absentKinds):]
	}
}

// appendPresent appends the cells that have a value. They belong to the rows from firstRow on.
func appendPresent(column *segment.Column, kinds []row.Kind, bits []uint64, firstRow int) {
	values, kindBytes := &column.Values, viewAsBytes(kinds)
	absentCount := bytes.Count(kindBytes, absentKinds[:1])
	if absentCount == 0 && len(column.Sparse) == 0 && values.Len() == firstRow {
		values.Kinds, values.Bits = append(values.Kinds, kinds...), append(values.Bits, bits...)
		return
	}
	column.MakeSparse()
	// The loop stores every cell and advances only past those with a value, so it needs room for one more.
	next, room := values.Len(), len(kinds)-absentCount+1
	outputKinds, outputBits := slices.Grow(values.Kinds, room)[:next+room], slices.Grow(values.Bits, room)[:next+room]
	positions := slices.Grow(column.Sparse, room)[:next+room]
	for start := 0; start < len(kinds); start += 8 {
		end := min(start+8, len(kinds))
		if end-start == 8 {
			const highBits = 0x8080808080808080
			switch binary.LittleEndian.Uint64(kindBytes[start:]) & highBits {
			case highBits:
				continue
			case 0:
				*(*[8]row.Kind)(outputKinds[next:]), *(*[8]uint64)(outputBits[next:]) = [8]row.Kind(kinds[start:]), [8]uint64(bits[start:])
				*(*[8]uint16)(positions[next:]) = [8]uint16(segment.AllPositions[firstRow+start:])
				next += 8
				continue
			}
		}
		for i := start; i < end; i++ {
			outputKinds[next], outputBits[next], positions[next] = kinds[i], bits[i], uint16(firstRow+i)
			next += int(^kinds[i] >> 7)
		}
	}
	values.Kinds, values.Bits, column.Sparse = outputKinds[:next], outputBits[:next], positions[:next]
}

// maxMatrixCells bounds the memory of a matrix, at 9 bytes per cell.
const maxMatrixCells = 1 << 20

// matrix transposes rows whose fields are mostly present. It has a cell for every field and timestamp,
// so that storing a value takes no lookup, and a later value overwrites an earlier one by itself.
type matrix struct {
	kinds   []row.Kind
	bits    []uint64
	stride  int // The cell of a field and a position is field*stride + position.
	hasText bool
}

// reset prepares for valueBytes of encoded values. It reports false if they would fill too few of the cells.
func (m *matrix) reset(fieldCount, rowCount, valueBytes int) bool {
	// With a stride of an odd number of cache lines, the columns spread over all sets of the cache.
	m.stride, m.hasText = (rowCount+7)&^7|8, false
	cellCount := fieldCount * m.stride
	if cellCount > min(maxMatrixCells, 8*valueBytes+4096) {
		return false
	}
	m.kinds, m.bits = slices.Grow(m.kinds[:0], cellCount)[:cellCount], slices.Grow(m.bits[:0], cellCount)[:cellCount]
	fillAbsent(m.kinds)
	return true
}

// tagLayout describes the payload that follows a tag byte. docs/formats/row.md defines the encoding.
type tagLayout struct{ mask, signBit uint64 }

const (
	tagKindShift = 3
	tagSizeMask  = 7 // The greatest size code stands for 8 bytes.
)

var tagLayouts = func() (layouts [256]tagLayout) {
	for tag := range layouts {
		if layouts[tag].mask = 1<<(8*(tag&tagSizeMask)) - 1; tag&tagSizeMask == tagSizeMask {
			layouts[tag].mask = math.MaxUint64
		}
		if kind := row.Kind(tag >> tagKindShift); kind <= row.MaxScale || kind == row.KindInt {
			layouts[tag].signBit = 1
		}
	}
	return layouts
}()

// addRow stores the values in data[offset:end] at position. It reports false if a field is out of range.
// It does what row.Cursor does, without a call per value.
func (m *matrix) addRow(data []byte, offset, end, position int) bool {
	for cell := position; ; {
		if offset, cell = scatterNumbers(m.kinds, m.bits, data[:end], offset, cell, m.stride); offset >= end {
			return true
		}
		tag := data[offset]
		payload := binary.LittleEndian.Uint64(data[offset+1:]) & tagLayouts[tag].mask
		offset += 1 + int(tag&tagSizeMask) + int(tag&tagSizeMask)/tagSizeMask
		switch kind := row.Kind(tag >> tagKindShift); {
		case kind > row.KindString: // row.KindJump, in valid rows.
			cell = int(min(payload, maxMatrixCells))*m.stride + position
		case cell >= len(m.kinds):
			return false
		default:
			m.kinds[cell], m.bits[cell], m.hasText = row.KindString, uint64(offset)<<32|payload, true
			offset, cell = offset+int(payload), cell+m.stride
		}
	}
}

// scatterNumbers stores values until the end of data, a string, a jump, or a cell out of range.
// data has rowPaddingBytes of capacity past its length, and bits is as long as kinds.
func scatterNumbers(kinds []row.Kind, bits []uint64, data []byte, offset, cell, stride int) (nextOffset, nextCell int) {
	if bits = bits[:len(kinds)]; cap(data)-len(data) < rowPaddingBytes {
		panic("rows lack their padding")
	}
	for ; uint(offset) < uint(len(data)) && uint(cell) < uint(len(kinds)); cell += stride {
		tag := data[offset]
		if tag >= byte(row.KindString)<<tagKindShift {
			break
		}
		layout := &tagLayouts[tag]
		payload := binary.LittleEndian.Uint64((*[9]byte)(unsafe.Pointer(&data[offset]))[1:]) & layout.mask
		kinds[cell], bits[cell] = row.Kind(tag>>tagKindShift), payload>>(layout.signBit&1)^-(payload&layout.signBit)
		size := int(tag & tagSizeMask)
		offset += 1 + size + (size+1)>>3
	}
	return offset, cell
}

// moveColumns appends a column to block for each field that has a value. data holds the rows' strings.
func (m *matrix) moveColumns(block *segment.Block, data []byte) {
	rowCount := len(block.Timestamps)
	for start := 0; start < len(m.kinds); start += m.stride {
		kinds, bits := m.kinds[start:start+rowCount], m.bits[start:start+rowCount]
		if bytes.Equal(viewAsBytes(kinds), absentKinds[:rowCount]) {
			continue
		}
		column := block.AddColumn(row.FieldIndex(start / m.stride))
		appendPresent(column, kinds, bits, 0)
		if values := &column.Values; m.hasText && bytes.IndexByte(viewAsBytes(kinds), byte(row.KindString)) >= 0 {
			// Appending the column to itself, emptied, copies the strings out of data.
			from := codec.Column{Kinds: values.Kinds, Bits: values.Bits, Text: data}
			values.Reset()
			values.AppendRange(&from, 0, from.Len())
		}
	}
}
