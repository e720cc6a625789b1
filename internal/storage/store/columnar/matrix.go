package columnar

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxMatrixCells bounds the memory of a matrix, at 9 bytes per cell.
const maxMatrixCells = 1 << 20

// matrix transposes rows whose fields are mostly present. It has a cell for every field and timestamp,
// so that storing a value takes no lookup, and a later value overwrites an earlier one by itself.
// A cell holds a tag and the 8 bytes after it, which decodeCells converts a vector at a time.
type matrix struct {
	kinds   []row.Kind
	bits    []uint64
	stride  int // The cell of a field and a position is field*stride + position.
	hasText bool
}

// reset prepares for valueBytes of encoded values. It reports false if they would fill too few of the cells.
func (m *matrix) reset(fieldCount, rowCount, valueBytes int) bool {
	// With a stride of an odd number of cache lines, the columns spread over all sets of the cache.
	m.stride = (rowCount+7)&^7 | 8
	m.hasText = false
	cellCount := fieldCount * m.stride
	if cellCount > min(maxMatrixCells, 8*valueBytes+4096) {
		return false
	}
	m.kinds = slices.Grow(m.kinds[:0], cellCount+compressPaddingCells)[:cellCount]
	m.bits = slices.Grow(m.bits[:0], cellCount+compressPaddingCells)[:cellCount]
	fillAbsent(m.kinds)
	return true
}

// tagLayout describes the payload that follows a tag byte. docs/formats/row.md defines the encoding.
type tagLayout struct{ mask, signBit uint64 }

const (
	tagKindShift = 3
	tagSizeMask  = 7 // The greatest size code stands for 8 bytes.
	// textTag is the tag of a cell that holds a string's offset and length.
	textTag = row.KindString<<tagKindShift | tagSizeMask
)

var tagLayouts = func() (layouts [256]tagLayout) {
	for tag := range layouts {
		layouts[tag].mask = 1<<(8*(tag&tagSizeMask)) - 1
		if tag&tagSizeMask == tagSizeMask {
			layouts[tag].mask = math.MaxUint64
		}
		if kind := row.Kind(tag >> tagKindShift); kind <= row.MaxScale || kind == row.KindInt {
			layouts[tag].signBit = 1
		}
	}
	return layouts
}()

// laneCount is the number of rows that scatterLanes decodes side by side.
const laneCount = 4

// lane is a run of entries that starts with a new timestamp, so that no two lanes write the same cell.
type lane struct {
	entries   []Entry
	position  int   // Of the current row.
	timestamp int64 // Of the current row.
}

// addRows stores the rows at the positions of their timestamps. It reports false if a field is out of range.
func (m *matrix) addRows(rows *Rows, entries []Entry, timestamps []int64) bool {
	if hasLaneKernel {
		var lanes [laneCount]lane
		for index := laneCount - 1; index >= 0 && len(entries) > 0; index-- {
			start := len(entries) * index / (index + 1)
			for start > 0 && entries[start-1].Timestamp == entries[start].Timestamp {
				start--
			}
			position, _ := slices.BinarySearch(timestamps, entries[start].Timestamp)
			lanes[index], entries = lane{entries: entries[start:], position: position, timestamp: timestamps[position]}, entries[:start]
		}
		return scatterLanes(m, &rows.Data[0], &lanes)
	}
	position := 0
	for _, entry := range entries {
		if timestamps[position] != entry.Timestamp {
			position++
		}
		if offset, end := rows.locateValues(entry); !m.addValues(rows.Data, offset, end, position) {
			return false
		}
	}
	return true
}

// addValues stores the values in data[offset:end] at position. It does what row.Cursor does, without a call per value.
func (m *matrix) addValues(data []byte, offset, end, position int) bool {
	for cell := position; ; {
		offset, cell = scatterNumbers(m.kinds, m.bits, data[:end], offset, cell, m.stride)
		if offset >= end {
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
			m.kinds[cell], m.bits[cell], m.hasText = textTag, uint64(offset)<<32|payload, true
			offset += int(payload)
			cell += m.stride
		}
	}
}

// scatterNumbers stores values until the end of data, a string, a jump, or a cell out of range.
// data has PaddingBytes of capacity past its length, and bits is as long as kinds.
func scatterNumbers(kinds []row.Kind, bits []uint64, data []byte, offset, cell, stride int) (nextOffset, nextCell int) {
	bits = bits[:len(kinds)]
	if cap(data)-len(data) < PaddingBytes {
		panic("rows lack their padding")
	}
	for ; uint(offset) < uint(len(data)) && uint(cell) < uint(len(kinds)); cell += stride {
		tag := data[offset]
		if tag >= byte(row.KindString)<<tagKindShift {
			break
		}
		kinds[cell], bits[cell] = row.Kind(tag), binary.LittleEndian.Uint64((*[9]byte)(unsafe.Pointer(&data[offset]))[1:])
		// A branch, not arithmetic: each value's offset waits for this result, and long payloads follow a pattern.
		if tag&tagSizeMask == tagSizeMask {
			offset += row.MaxNumberBytes
			continue
		}
		offset += 1 + int(tag&tagSizeMask)
	}
	return offset, cell
}

// decode returns the row.Value.Bits of a number, given the 8 bytes after its tag.
func (l *tagLayout) decode(word uint64) uint64 {
	payload := word & l.mask
	return payload>>(l.signBit&1) ^ -(payload & l.signBit)
}

// decodeCellsPortable replaces tags and the words after them with kinds and bits.
func decodeCellsPortable(kinds []row.Kind, bits []uint64) {
	bits = bits[:len(kinds)]
	for i, tag := range kinds {
		kinds[i], bits[i] = tag>>tagKindShift, tagLayouts[tag].decode(bits[i])
	}
}

// selectColumn replaces cells with the decoded values of a field in the first rowCount rows. data holds the rows' strings.
func (m *matrix) selectColumn(cells *presentCells, field, rowCount int, data []byte) {
	start := field * m.stride
	cells.selectFrom(m.kinds[start:start+rowCount], m.bits[start:start+rowCount])
	values := &cells.values
	values.Text = values.Text[:0]
	switch count := (values.Len() + 3) &^ 3; {
	case hasCellKernels:
		decodeCells(values.Kinds, values.Bits)
	case hasAVX2:
		decodeCellsAVX2(values.Kinds[:count], values.Bits[:count])
	default:
		decodeCellsPortable(values.Kinds, values.Bits)
	}
	if m.hasText && bytes.IndexByte(viewAsBytes(values.Kinds), byte(row.KindString)) >= 0 {
		// Appending the column to itself, emptied, copies the strings out of data.
		from := codec.Column{Kinds: values.Kinds, Bits: values.Bits, Text: data}
		values.Reset()
		values.AppendRange(&from, 0, from.Len())
	}
}
