package columnar

import (
	"bytes"
	"encoding/binary"
	"math"
	mathbits "math/bits"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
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

// presentCells holds those cells of one field that have a value.
type presentCells struct {
	values codec.Column
	rows   codec.Bitmap
}

// compressPaddingCells is the spare capacity of its inputs and outputs that compressPresent may access.
const compressPaddingCells = 64

// selectFrom takes the cells that have a value. It keeps the text of values. Both slices have compressPaddingCells spare capacity.
func (p *presentCells) selectFrom(kinds []row.Kind, bits []uint64) {
	capacity := len(kinds) + compressPaddingCells
	outputKinds := slices.Grow(p.values.Kinds[:0], capacity)[:capacity]
	outputBits := slices.Grow(p.values.Bits[:0], capacity)[:capacity]
	wordCount := (len(kinds) + 63) / 64
	p.rows = slices.Grow(p.rows[:0], wordCount)[:wordCount]
	var count int
	switch {
	case hasCellKernels:
		count = compressPresent(outputKinds, outputBits, p.rows, kinds, bits[:len(kinds)])
	case hasAVX2:
		count = compressPresentAVX2(outputKinds, outputBits, p.rows, kinds[:capacity][:len(kinds)], bits[:capacity])
	default:
		count = compressPresentPortable(outputKinds, outputBits, p.rows, kinds, bits)
	}
	p.values.Kinds = outputKinds[:count]
	p.values.Bits = outputBits[:count]
}

// appendRows appends the kinds and bits of values to column. Of rowCount rows that start at firstRow, they belong to all, or else to present.
func appendRows(column *segment.Column, values *codec.Column, present codec.Bitmap, firstRow, rowCount int) {
	oldCount := column.Values.Len()
	switch {
	case values.Len() < rowCount:
		column.MakeSparse()
		column.Sparse = present.AppendPositions(column.Sparse, values.Len())
		for i := oldCount; i < len(column.Sparse) && firstRow > 0; i++ {
			column.Sparse[i] += uint16(firstRow)
		}
	case len(column.Sparse) > 0 || oldCount != firstRow:
		column.MakeSparse()
		column.Sparse = append(column.Sparse, segment.AllPositions[firstRow:][:rowCount]...)
	}
	column.Values.Kinds = append(column.Values.Kinds, values.Kinds...)
	column.Values.Bits = append(column.Values.Bits, values.Bits...)
}

func (p *presentCells) sumCapacity() int { return 9*cap(p.values.Bits) + cap(p.values.Text) }

// compressPresentPortable copies the kind and bits of each cell that has a value, sets its bit in rows, and returns their number.
func compressPresentPortable(outputKinds []row.Kind, outputBits, rows []uint64, kinds []row.Kind, bits []uint64) (count int) {
	for start := 0; start < len(kinds); start += 64 {
		present := maskPresent(viewAsBytes(kinds[start:min(start+64, len(kinds))]))
		rows[start/64] = present
		if present == math.MaxUint64 {
			copy(outputKinds[count:], kinds[start:start+64])
			count += copy(outputBits[count:], bits[start:start+64])
			continue
		}
		for ; present != 0; present &= present - 1 {
			i := start + mathbits.TrailingZeros64(present)
			outputKinds[count] = kinds[i]
			outputBits[count] = bits[i]
			count++
		}
	}
	return count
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
