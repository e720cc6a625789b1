package format

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
)

const (
	// blockValues is the number of values that are printed at a time.
	blockValues = 128
	// copyBlockBytes is the unit in which text is copied, and so the padding that it needs.
	copyBlockBytes = 64
	laneCount      = 4
	kindInt        = row.KindInt // Used by the assembly kernel.
)

// valueTexts holds the JSON text of consecutive values.
type valueTexts struct {
	text             []byte // Has copyBlockBytes of further capacity.
	offsets, lengths [blockValues]uint32
}

// printValues takes 1 to blockValues values.
func (v *valueTexts) printValues(column *codec.Column, start, end int) {
	kinds := column.Kinds[start:end]
	bits := column.Bits[start:end]
	text := slices.Grow(v.text[:0], 8*blockValues)[:8*len(kinds)]
	lengths := v.lengths[:len(kinds)]
	if hasKernels && len(kinds) >= laneCount {
		printShortNumbers(&text[0], &lengths[0], &kinds[0], &bits[0], len(kinds))
	} else {
		clear(lengths)
	}
	for index, length := range lengths {
		v.offsets[index] = uint32(8 * index)
		if length != 0 {
			continue
		}
		kind := kinds[index]
		offset := len(text)
		var first, limit int
		text = slices.Grow(text, numberSlotBytes)[:offset+numberSlotBytes]
		if magnitude, scale, isShort := splitShortDecimal(kind, bits[index]); isShort {
			text[offset], first = '-', 1-int(bits[index]>>63)
			limit = 1 + putShortDecimal((*[shortDecimalBytes]byte)(text[offset+1:]), magnitude, scale)
		} else if kind <= row.KindFloat32 {
			first, limit = putFloat((*[numberSlotBytes]byte)(text[offset:]), row.ToFloat64(kind, bits[index]))
		}
		if first == limit {
			text = appendJSONCell(text[:offset], kind, bits[index], column, start+index)
			limit = len(text) - offset
		}
		v.offsets[index], lengths[index] = uint32(offset+first), uint32(limit-first)
	}
	v.text = slices.Grow(text, copyBlockBytes)
}

// appendElements appends the column as the elements of an array, after a comma if isContinued.
func (v *valueTexts) appendElements(dst []byte, column *codec.Column, isContinued bool) []byte {
	for start := 0; start < column.Len(); start += blockValues {
		count := min(blockValues, column.Len()-start)
		v.printValues(column, start, start+count)
		offset := len(dst)
		text := v.text[:cap(v.text)]
		dst = slices.Grow(dst, len(v.text)+count+8)
		dst = dst[:cap(dst)]
		for index, length := range v.lengths[:count] {
			dst[offset] = ','
			if isContinued {
				offset++
			}
			if source := text[v.offsets[index]:]; length <= 8 {
				binary.LittleEndian.PutUint64(dst[offset:], binary.LittleEndian.Uint64(source))
			} else {
				copy(dst[offset:], source[:length])
			}
			offset += int(length)
			isContinued = true
		}
		dst = dst[:offset]
	}
	return dst
}

// SampleTexts prints numbers for the Prometheus HTTP API, a block at a time.
type SampleTexts struct{ block valueTexts }

// PrintBlock prints the values from start on, up to end or the size of a block, and returns their number.
func (s *SampleTexts) PrintBlock(column *codec.Column, start, end int) int {
	end = min(end, start+blockValues)
	s.block.printValues(column, start, end)
	return end - start
}

// Text returns the text of the block's value at index, without quotes.
func (s *SampleTexts) Text(index int) []byte {
	text := s.block.text[s.block.offsets[index]:][:s.block.lengths[index]]
	if text[0] == '"' { // It is not finite.
		return text[1 : len(text)-1]
	}
	return text
}
