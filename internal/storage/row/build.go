package row

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// HeaderBytes is the size of a row's fixed header.
const HeaderBytes = 16

// MaxNumberBytes is the space that PutNumber needs.
const MaxNumberBytes = 9

// KindJump is the kind of no value. Its payload is the field index of the next value.
const KindJump Kind = 31

const (
	namedFlag = 1 << 31
	// signedKinds has a bit for each kind whose payload is zigzag-encoded.
	signedKinds = 1<<(MaxScale+1) - 1 | 1<<KindInt
)

// Field is a value and its field index.
type Field struct {
	Index FieldIndex
	Value Value
}

// NamedField is a value and its field name.
type NamedField struct {
	Name  string
	Value Value
}

// AppendRow appends a row that refers to its source and fields by number.
func AppendRow(dst []byte, source SourceID, timestamp int64, fields ...Field) []byte {
	builder := BeginRow(dst, source, timestamp)
	for _, field := range fields {
		builder.Add(field.Index, field.Value)
	}
	return builder.Finish()
}

// AppendNamedRow appends a row that carries its source key and field names.
func AppendNamedRow(dst, key []byte, timestamp int64, fields ...NamedField) []byte {
	start := len(dst)
	dst = BeginNamedRow(dst, key)
	for _, field := range fields {
		dst = AppendName(dst, field.Name)
	}
	valuesStart := len(dst)
	for _, field := range fields {
		dst = AppendValue(dst, field.Value)
	}
	PutNamedHeader(dst[start:], valuesStart-start, timestamp)
	return dst
}

// AppendResolvedRow appends the numbered form of a named row. fields holds the index of each name.
func AppendResolvedRow(dst []byte, named Row, source SourceID, fields []FieldIndex) []byte {
	builder := BeginRow(dst, source, named.Timestamp())
	// Values keep their encoding, so each run of consecutive fields is one copy.
	runStart := int(named.valuesOffset())
	offset := runStart
	nextField := FieldIndex(0)
	for _, field := range fields {
		if field != nextField {
			builder.buffer = AppendNumber(append(builder.buffer, named[runStart:offset]...), KindJump, uint64(field))
			runStart = offset
		}
		nextField = field + 1
		if tag := named[offset]; Kind(tag>>3) != KindString {
			offset += 1 + payloadBytes(tag)
			continue
		}
		_, length, textStart := readNumber(named, offset)
		offset = textStart + int(length)
	}
	builder.buffer = append(builder.buffer, named[runStart:offset]...)
	return builder.Finish()
}

// Builder appends one numbered row to a buffer.
type Builder struct {
	buffer    []byte
	start     int
	nextField FieldIndex
}

// BeginRow starts a numbered row at the end of dst.
func BeginRow(dst []byte, source SourceID, timestamp int64) Builder {
	var header [HeaderBytes]byte
	PutHeader(header[:], source, timestamp)
	return Builder{buffer: append(dst, header[:]...), start: len(dst)}
}

// Add appends a value. Fields may come in any order; if one repeats, the later value wins.
func (b *Builder) Add(field FieldIndex, value Value) {
	if field != b.nextField {
		b.buffer = AppendNumber(b.buffer, KindJump, uint64(field))
	}
	b.buffer = AppendValue(b.buffer, value)
	b.nextField = field + 1
}

// Finish completes the row and returns the extended buffer.
func (b *Builder) Finish() []byte {
	binary.LittleEndian.PutUint32(b.buffer[b.start:], uint32(len(b.buffer)-b.start))
	return b.buffer
}

// BeginNamedRow appends a blank header and the source key. The caller continues with
// AppendName for each field, AppendValue for each field, and PutNamedHeader.
func BeginNamedRow(dst, key []byte) []byte {
	var header [HeaderBytes]byte
	return appendText(append(dst, header[:]...), key)
}

// AppendName appends a field name to a named row.
func AppendName[Text string | []byte](dst []byte, name Text) []byte { return appendText(dst, name) }

// PutNamedHeader writes the header of the named row that fills encoded, whose values start at valuesOffset.
func PutNamedHeader(encoded []byte, valuesOffset int, timestamp int64) {
	binary.LittleEndian.PutUint32(encoded, uint32(len(encoded))|namedFlag)
	binary.LittleEndian.PutUint32(encoded[4:], uint32(valuesOffset))
	binary.LittleEndian.PutUint64(encoded[8:], uint64(timestamp))
}

// PutHeader writes the header of the numbered row that fills encoded.
func PutHeader(encoded []byte, source SourceID, timestamp int64) {
	binary.LittleEndian.PutUint32(encoded, uint32(len(encoded)))
	binary.LittleEndian.PutUint32(encoded[4:], uint32(source))
	binary.LittleEndian.PutUint64(encoded[8:], uint64(timestamp))
}

// AppendValue appends the encoding of one value.
func AppendValue(dst []byte, value Value) []byte {
	if value.Kind == KindString {
		return append(AppendNumber(dst, KindString, uint64(len(value.Text))), value.Text...)
	}
	return AppendNumber(dst, value.Kind, Payload(value.Kind, value.Bits))
}

// AppendNumber appends what PutNumber writes.
func AppendNumber(dst []byte, kind Kind, payload uint64) []byte {
	dst = slices.Grow(dst, MaxNumberBytes)
	start := len(dst)
	return dst[:start+PutNumber((*[MaxNumberBytes]byte)(dst[start:start+MaxNumberBytes]), kind, payload)]
}

// Payload converts the Bits of a non-string value to the number that PutNumber stores.
func Payload(kind Kind, valueBits uint64) uint64 {
	if signedKinds>>(kind&31)&uint32(1) != 0 {
		return valueBits<<1 ^ uint64(int64(valueBits)>>63)
	}
	return valueBits
}

// PutNumber writes a tag and a payload, and returns their size. It overwrites all of dst.
// For KindString the payload is the length of the text, which the caller appends.
func PutNumber(dst *[MaxNumberBytes]byte, kind Kind, payload uint64) int {
	code := min((bits.Len64(payload)+7)>>3, 7)
	dst[0] = byte(kind)<<3 | byte(code)
	binary.LittleEndian.PutUint64(dst[1:], payload)
	return 1 + code + (code+1)>>3
}
