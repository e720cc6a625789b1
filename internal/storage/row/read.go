package row

import (
	"encoding/binary"
	"math"
)

// Row is the encoding of one source's values at one timestamp, header included.
type Row []byte

// NextRow splits the first row off the non-empty rows.
func NextRow(rows []byte) (first Row, rest []byte) {
	length := binary.LittleEndian.Uint32(rows) &^ namedFlag
	return Row(rows[:length]), rows[length:]
}

// Named reports whether r carries names instead of numbers.
func (r Row) Named() bool { return r[3]&(namedFlag>>24) != 0 }

// Source returns the source of a numbered row.
func (r Row) Source() SourceID { return SourceID(binary.LittleEndian.Uint32(r[4:])) }

// Timestamp returns the timestamp of r in nanoseconds.
func (r Row) Timestamp() int64 { return int64(binary.LittleEndian.Uint64(r[8:])) }

// Names returns the source key and the field names of a named row. Read the names with NextName.
func (r Row) Names() (key, names []byte) {
	key, names, _ = cutText(r[HeaderBytes:r.valuesOffset()])
	return key, names
}

// NextName splits the first name off the non-empty names.
func NextName(names []byte) (name, rest []byte) {
	name, rest, _ = cutText(names)
	return name, rest
}

func (r Row) valuesOffset() uint32 {
	if r.Named() {
		return binary.LittleEndian.Uint32(r[4:])
	}
	return HeaderBytes
}

// Values returns a cursor before the first value of r.
func (r Row) Values() Cursor {
	return Cursor{encoded: r, offset: int(r.valuesOffset()), Field: ^FieldIndex(0)}
}

// Cursor iterates over the values of a row in the order they were written:
//
//	for cursor := r.Values(); cursor.Next(); { use(cursor.Field, cursor.Value) }
//
// Hot loops declare it before the for statement, which would otherwise copy it in each iteration.
type Cursor struct {
	// Field is the field index of Value. In a named row it is the ordinal of the name.
	Field FieldIndex
	// Value is the current value. Its Text points into the row.
	Value   Value
	encoded []byte
	offset  int
}

// Next advances to the next value, and reports whether there is one.
func (c *Cursor) Next() bool {
	offset := c.offset
	if offset >= len(c.encoded) {
		return false
	}
	kind, payload, offset := readNumber(c.encoded, offset)
	c.Field++
	if kind == KindJump {
		c.Field = FieldIndex(payload)
		kind, payload, offset = readNumber(c.encoded, offset)
	}
	c.Value.Kind = kind
	c.Value.Bits = toBits(kind, payload)
	if kind == KindString {
		end := offset + int(payload)
		c.Value.Bits = 0
		c.Value.Text = c.encoded[offset:end:end]
		offset = end
	} else if c.Value.Text != nil {
		c.Value.Text = nil
	}
	c.offset = offset
	return true
}

// payloadBytes returns the size of the payload that follows tag: 0 to 6, or 8.
func payloadBytes(tag byte) int {
	code := int(tag & 7)
	return code + (code+1)>>3
}

// readNumber decodes the tag and payload at offset. It loads the 8 bytes that end
// with the payload, which the row's header keeps in bounds.
func readNumber(encoded []byte, offset int) (kind Kind, payload uint64, end int) {
	tag := encoded[offset]
	size := payloadBytes(tag)
	end = offset + 1 + size
	return Kind(tag >> 3), binary.LittleEndian.Uint64(encoded[end-8:end]) >> uint(64-8*size), end
}

func toBits(kind Kind, payload uint64) uint64 {
	signed := uint64(signedKinds) >> (kind & 31) & 1
	return payload>>signed ^ -(payload & signed)
}

// Find returns the last value that a numbered row has for field. It decodes no other value.
func (r Row) Find(field FieldIndex) (value Value, found bool) {
	foundOffset := 0
	var current FieldIndex
	lastField := field // Once past it, the search ends unless a jump may lead back.
	for offset := HeaderBytes; offset < len(r); {
		if current > lastField {
			if !r.mayJumpBack(offset, field) {
				break
			}
			lastField = math.MaxUint32
		}
		start := offset
		tag := r[offset]
		if Kind(tag>>3) < KindString {
			offset += 1 + payloadBytes(tag)
		} else {
			kind, payload, end := readNumber(r, offset)
			if kind == KindJump {
				current = FieldIndex(payload)
				offset = end
				continue
			}
			offset = end + int(payload)
		}
		if current == field {
			foundOffset = start
		}
		current++
	}
	if foundOffset == 0 {
		return Value{}, false
	}
	cursor := Cursor{encoded: r, offset: foundOffset}
	cursor.Next()
	return cursor.Value, true
}

// mayJumpBack reports false only if no jump from offset on has a target of at most field. It needs no value's position, so it
// reads 8 bytes at a time: such a jump has no payload, or its first payload byte is at most field.
func (r Row) mayJumpBack(offset int, field FieldIndex) bool {
	const lowBits, highBits, jumpTags = 0x0101010101010101, 0x8080808080808080, 0x0101010101010101 * uint64(KindJump) << 3
	if field >= 127 {
		return true
	}
	// markLess sets the high bit of each byte of word that is less than that of limits, and may set others.
	markLess := func(word, limits uint64) uint64 { return (word - limits) &^ word }
	limits := lowBits * uint64(field+1)
	var marks uint64
	for lastOffset := len(r) - 9; offset < len(r)-1; offset += 8 { // A value follows a jump, so the last byte is none.
		window := (*[9]byte)(r[min(offset, lastOffset):])
		tags := binary.LittleEndian.Uint64(window[:]) ^ jumpTags
		marks |= markLess(tags, lowBits) | markLess(tags, 8*lowBits)&markLess(binary.LittleEndian.Uint64(window[1:]), limits)
	}
	return marks&highBits != 0
}

// FieldLimit returns one more than the greatest field index of a numbered row.
func (r Row) FieldLimit() int {
	var current, limit int
	for offset := HeaderBytes; offset < len(r); {
		if tag := r[offset]; Kind(tag>>3) < KindString {
			offset += 1 + payloadBytes(tag)
			current++
			continue
		}
		kind, payload, end := readNumber(r, offset)
		if kind == KindJump {
			limit = max(limit, current)
			current = int(payload)
			offset = end
		} else {
			current++
			offset = end + int(payload)
		}
	}
	return max(limit, current)
}
