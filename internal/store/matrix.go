package store

import (
	"bytes"
	"encoding/binary"
	"math"
	mathbits "math/bits"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// kindAbsent marks a cell without a value. It is neither a kind nor the tag of a value.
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
	next := values.Len()
	length := values.Len() + len(kinds) - absentCount
	spare := length - next + compressPaddingCells
	outputKinds, outputBits := slices.Grow(values.Kinds, spare)[:length], slices.Grow(values.Bits, spare)[:length]
	positions := slices.Grow(column.Sparse, spare)[:length]
	rowPositions := segment.AllPositions[firstRow:][:len(kinds)]
	if hasCellKernels && length > next {
		compressPresent(outputKinds[next:], outputBits[next:], positions[next:], kinds, bits[:len(kinds)], rowPositions)
	} else {
		compressPresentPortable(outputKinds[next:], outputBits[next:], positions[next:], kinds, bits, rowPositions)
	}
	values.Kinds = outputKinds
	values.Bits = outputBits
	column.Sparse = positions
}

// compressPaddingCells is the spare capacity of its outputs that compressPresent may overwrite.
const compressPaddingCells = 32

// compressPresentPortable copies the kind, bits and row position of each cell that has a value.
func compressPresentPortable(outputKinds []row.Kind, outputBits []uint64, positions []uint16, kinds []row.Kind, bits []uint64, rowPositions []uint16) {
	for start, next := 0, 0; start < len(kinds); start += 64 {
		present := maskPresent(viewAsBytes(kinds[start:min(start+64, len(kinds))]))
		if present == math.MaxUint64 {
			copy(outputKinds[next:], kinds[start:start+64])
			copy(outputBits[next:], bits[start:start+64])
			next += copy(positions[next:], rowPositions[start:start+64])
			continue
		}
		for ; present != 0; present &= present - 1 {
			i := start + mathbits.TrailingZeros64(present)
			outputKinds[next], outputBits[next], positions[next] = kinds[i], bits[i], rowPositions[i]
			next++
		}
	}
}

// maskPresent returns a bit for each of up to 64 kinds, which is set unless the kind is absent.
func maskPresent(kinds []byte) (mask uint64) {
	const highBits, gatherHighBits = 0x8080808080808080, 0x0002040810204081
	index := 0
	for ; index+8 <= len(kinds); index += 8 {
		inverted := ^binary.LittleEndian.Uint64(kinds[index:]) // The sum carries into the high bit of a nonzero byte.
		mask |= (inverted&^highBits + ^uint64(highBits) | inverted) & highBits * gatherHighBits >> 56 << (index & 63)
	}
	for ; index < len(kinds); index++ {
		mask |= (uint64(^kinds[index]) + math.MaxUint8) >> 8 << (index & 63)
	}
	return mask
}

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
	m.kinds, m.bits = slices.Grow(m.kinds[:0], cellCount)[:cellCount], slices.Grow(m.bits[:0], cellCount)[:cellCount]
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
	entries   []rowEntry
	position  int   // Of the current row.
	timestamp int64 // Of the current row.
}

// addRows stores the rows at the positions of their timestamps. It reports false if a field is out of range.
func (m *matrix) addRows(rows *sourceRows, entries []rowEntry, timestamps []int64) bool {
	if hasLaneKernel {
		var lanes [laneCount]lane
		for index := laneCount - 1; index >= 0 && len(entries) > 0; index-- {
			start := len(entries) * index / (index + 1)
			for start > 0 && entries[start-1].timestamp == entries[start].timestamp {
				start--
			}
			position, _ := slices.BinarySearch(timestamps, entries[start].timestamp)
			lanes[index], entries = lane{entries: entries[start:], position: position, timestamp: timestamps[position]}, entries[:start]
		}
		return scatterLanes(m, &rows.data[0], &lanes)
	}
	position := 0
	for _, entry := range entries {
		if timestamps[position] != entry.timestamp {
			position++
		}
		if offset, end := rows.locateValues(entry); !m.addValues(rows.data, offset, end, position) {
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
// data has rowPaddingBytes of capacity past its length, and bits is as long as kinds.
func scatterNumbers(kinds []row.Kind, bits []uint64, data []byte, offset, cell, stride int) (nextOffset, nextCell int) {
	bits = bits[:len(kinds)]
	if cap(data)-len(data) < rowPaddingBytes {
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

// moveColumns appends a column to block for each field that has a value. data holds the rows' strings.
func (m *matrix) moveColumns(block *segment.Block, data []byte) {
	rowCount := len(block.Timestamps)
	for start := 0; start < len(m.kinds); start += m.stride {
		kinds := m.kinds[start : start+rowCount]
		bits := m.bits[start : start+rowCount]
		if bytes.Equal(viewAsBytes(kinds), absentKinds[:rowCount]) {
			continue
		}
		column := block.AddColumn(row.FieldIndex(start / m.stride))
		appendPresent(column, kinds, bits, 0)
		values := &column.Values
		switch count := values.Len() &^ 3; {
		case hasCellKernels:
			decodeCells(values.Kinds, values.Bits)
		case hasAVX2:
			decodeCellsAVX2(values.Kinds[:count], values.Bits[:count])
			decodeCellsPortable(values.Kinds[count:], values.Bits[count:])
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
}
