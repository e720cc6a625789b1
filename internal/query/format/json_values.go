package format

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// blockValues is the number of values that are printed at a time.
	blockValues = 128
	// copyBlockBytes is the unit in which text is copied, and so the padding that it needs.
	copyBlockBytes = 32
	laneCount      = 4
)

// valueTexts holds the JSON text of consecutive values.
type valueTexts struct {
	text             []byte // Has copyBlockBytes of further capacity.
	offsets, lengths [blockValues]uint32
	keepsNaNBits     bool // An unusual NaN is printed with its bits, as in CSV.
	// repeated describes the texts if they are all of one timestamp. Consecutive sources of one device share theirs.
	repeated repeatedTimestamp
	// prefetchAddress, unless 0, is the next cache line of the output, which the kernels prefetch while they compute, and advance.
	// It is never dereferenced, so it may pass the end of a buffer.
	prefetchAddress uintptr
}

type repeatedTimestamp struct {
	timestamp, precision int64
	count                int
}

// maxScalarValues is the most values that scalar code prints faster than printNumbers, whose latency is that of a whole vector.
const maxScalarValues = 2

// resetSlots makes v.text count slots of numberSlotBytes.
func (v *valueTexts) resetSlots(count int) {
	v.repeated.count = 0
	v.text = slices.Grow(v.text[:0], blockValues*numberSlotBytes+copyBlockBytes)[:count*numberSlotBytes]
}

func (v *valueTexts) getText(index int) []byte { return v.text[v.offsets[index]:][:v.lengths[index]] }

// boundTextBytes returns at least the total length of the count texts that were printed last. Texts may share a slot, so this can
// exceed len(v.text). A text that is longer than a slot has its own bytes after the slots.
func (v *valueTexts) boundTextBytes(count int) int { return max(len(v.text), count*numberSlotBytes) }

// printValues takes 1 to blockValues values.
func (v *valueTexts) printValues(column *codec.Column, start, end int) {
	kinds := column.Kinds[start:end]
	bits := column.Bits[start:end]
	lengths := v.lengths[:len(kinds)]
	v.resetSlots(len(kinds))
	switch {
	case hasWideKernels && len(kinds) > maxScalarValues:
		hasRest := printNumbers(v, &kinds[0], &bits[0], len(kinds), &row.PowersOfTen[0])
		if !hasRest {
			return
		}
	case hasKernels && len(kinds) >= laneCount:
		printShortNumbers(&v.text[0], &lengths[0], &kinds[0], &bits[0], len(kinds))
		for index := range lengths {
			v.offsets[index] = uint32(8 * index)
		}
	default:
		clear(lengths)
	}
	text := v.text
	for index, length := range lengths {
		if length != 0 {
			continue
		}
		kind := kinds[index]
		offset := len(text)
		var first, limit int
		text = slices.Grow(text, numberSlotBytes)[:offset+numberSlotBytes]
		if magnitude, scale, isShort := splitShortDecimal(kind, bits[index]); isShort {
			text[offset] = '-'
			first = 1 - int(bits[index]>>63)
			limit = 1 + putShortDecimal((*[shortDecimalBytes]byte)(text[offset+1:]), magnitude, scale)
		} else if kind <= row.KindFloat32 {
			first, limit = putFloat((*[numberSlotBytes]byte)(text[offset:]), row.ToFloat64(kind, bits[index]))
		}
		if first == limit {
			if v.keepsNaNBits && isUnusualNaN(kind, bits[index]) {
				text = append(appendNaNBits(append(text[:offset], '"'), bits[index]), '"')
			} else {
				text = appendJSONCell(text[:offset], kind, bits[index], column, start+index)
			}
			limit = len(text) - offset
		}
		v.offsets[index] = uint32(offset + first)
		lengths[index] = uint32(limit - first)
	}
	v.text = slices.Grow(text, copyBlockBytes)
}

// printTimestamps takes 1 to blockValues timestamps in nanoseconds.
func (v *valueTexts) printTimestamps(timestamps []int64, table *Table) {
	// The fields of one row share a timestamp.
	if count := len(timestamps); count > 1 && timestamps[0] == timestamps[count-1] && slices.Equal(timestamps[1:], timestamps[:count-1]) {
		repeated := repeatedTimestamp{timestamps[0], table.Precision, count}
		if v.repeated == repeated {
			return
		}
		v.printTimestamps(timestamps[:1], table)
		v.repeated = repeated
		for index := range count {
			v.offsets[index] = v.offsets[0]
			v.lengths[index] = v.lengths[0]
		}
		return
	}
	v.resetSlots(len(timestamps))
	if hasWideKernels && table.Precision == 1 {
		hasRest := printLongIntegers(v, &timestamps[0], len(timestamps))
		if !hasRest {
			return
		}
	}
	// Neighbors share their first 8 of 19 digits for 100 seconds.
	var prefix, prefixText uint64
	for index, timestamp := range timestamps {
		if index > 0 && timestamp == timestamps[index-1] {
			v.offsets[index] = v.offsets[index-1]
			v.lengths[index] = v.lengths[index-1]
			continue
		}
		slot := (*[numberSlotBytes]byte)(v.text[index*numberSlotBytes:])
		v.offsets[index] = uint32(index * numberSlotBytes)
		timestamp = table.scaleTimestamp(timestamp)
		if timestamp < 1e18 {
			v.lengths[index] = uint32(len(strconv.AppendInt(slot[:0], timestamp, 10)))
			continue
		}
		if uint64(timestamp)-prefix >= 1e11 {
			prefix = uint64(timestamp) / 1e11 * 1e11
			prefixText = spreadDigits(uint64(timestamp) / 1e11)
		}
		rest := uint64(timestamp) - prefix
		binary.LittleEndian.PutUint64(slot[:], prefixText)
		binary.LittleEndian.PutUint32(slot[8:], threeDigits[rest/1e8])
		binary.LittleEndian.PutUint64(slot[11:], spreadDigits(rest%1e8))
		v.lengths[index] = 19
	}
}

// appendElements appends the column as the elements of an array, after a comma if isContinued.
func (v *valueTexts) appendElements(dst []byte, column *codec.Column, isContinued bool) []byte {
	for start := 0; start < column.Len(); start += blockValues {
		count := min(blockValues, column.Len()-start)
		v.printValues(column, start, start+count)
		dst = v.appendBlock(dst, count, isContinued || start > 0)
	}
	return dst
}

// appendBlock is appendElements for the count texts that were printed last.
func (v *valueTexts) appendBlock(dst []byte, count int, isContinued bool) []byte {
	offset := len(dst)
	text := v.text[:cap(v.text)]
	dst = slices.Grow(dst, v.boundTextBytes(count)+count+copyBlockBytes+1)
	dst = dst[:cap(dst)]
	if isContinued {
		dst[offset] = ','
		offset++
	}
	for index, length := range v.lengths[:count] {
		source := text[v.offsets[index]:]
		if length < copyBlockBytes {
			target := (*[copyBlockBytes]byte)(dst[offset:])
			*target = [copyBlockBytes]byte(source)
			target[length] = ','
		} else {
			copy(dst[offset:], source[:length])
			dst[offset+int(length)] = ','
		}
		offset += int(length) + 1
	}
	return dst[:offset-1]
}
