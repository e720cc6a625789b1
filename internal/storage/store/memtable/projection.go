package memtable

import "github.com/juniper-grid/sensorlog/internal/storage/row"

// The parts of a value's tag. docs/formats/row.md defines the encoding.
const (
	tagKindShift = 3
	tagSizeMask  = 7
)

// appendProjection appends a row with the values of fields, renumbered from 0, unless encoded has none of them.
func appendProjection(dst []byte, link *Link, encoded row.Row, fields []row.FieldIndex) []byte {
	start := len(dst)
	nextIndex := 0
	dst = append(dst, encoded[:row.HeaderBytes]...)
	for index, field := range fields {
		offset := findValue(link, encoded, field)
		if offset == 0 {
			continue
		}
		if index != nextIndex {
			dst = append(dst, byte(row.KindJump)<<tagKindShift|1, byte(index))
		}
		_, end := skipValue(encoded, offset)
		dst = append(dst, encoded[offset:end]...)
		nextIndex = index + 1
	}
	if nextIndex == 0 {
		return dst[:start]
	}
	row.PutHeader(dst[start:], encoded.Source(), encoded.Timestamp())
	return dst
}

// skipValue returns the end of the value or jump at offset, and the payload of a string or a jump.
func skipValue(encoded row.Row, offset int) (payload uint64, end int) {
	tag := encoded[offset]
	size := int(tag & tagSizeMask)
	end = offset + 1 + size + (size+1)>>3
	if kind := row.Kind(tag >> tagKindShift); kind >= row.KindString {
		for i := end - 1; i > offset; i-- {
			payload = payload<<8 | uint64(encoded[i])
		}
		if kind == row.KindString {
			end += int(payload)
		}
	}
	return payload, end
}

// findValue returns the offset of the row's last value of field, or 0.
func findValue(link *Link, encoded row.Row, field row.FieldIndex) (found int) {
	ordered, knownOrdered, lastField := true, link.ordered.Load(), ^row.FieldIndex(0)
	if knownOrdered {
		lastField = field
	}
	for offset, current := row.HeaderBytes, row.FieldIndex(0); offset < len(encoded) && current <= lastField; {
		start := offset
		tag := encoded[offset]
		if tag < byte(row.KindString)<<tagKindShift {
			size := int(tag & tagSizeMask)
			offset += 1 + size + (size+1)>>3
		} else {
			var payload uint64
			payload, offset = skipValue(encoded, offset)
			if row.Kind(tag>>tagKindShift) != row.KindString {
				ordered = ordered && row.FieldIndex(payload) >= current
				current = row.FieldIndex(payload)
				continue
			}
		}
		if current == field {
			found = start
		}
		current++
	}
	if ordered && !knownOrdered {
		link.ordered.Store(true)
	}
	return found
}
