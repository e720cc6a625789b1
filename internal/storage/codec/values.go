package codec

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A value block's header is a floatForm in its high bits and a scale in its low
// bits, or one of these layouts.
const (
	layoutInt = 7<<scaleBits + iota
	layoutUint
	layoutBool
	layoutFloat32
	layoutFloat32SignLast
	layoutFloat64
	layoutFloat64SignLast
	layoutConstantString
	layoutStrings
	layoutCompressedStrings
	layoutPartition
	layoutCorrected // Precedes the header of a floatModel; corrections follow the mantissas.

	scaleBits = 5
)

// kindSet has bit k set if it contains row.Kind k.
type kindSet uint32

const (
	decimalKinds kindSet = 1<<(row.MaxScale+1) - 1
	floatKinds           = decimalKinds | 1<<row.KindFloat64 | 1<<row.KindFloat32
)

func (s kindSet) minKind() row.Kind { return row.Kind(bits.TrailingZeros32(uint32(s))) }

func (s kindSet) maxKind() row.Kind { return row.Kind(bits.Len32(uint32(s)) - 1) }

// AppendValues appends the encoding of column, which has at most MaxBlockValues
// values, to dst. The count is not stored.
func (e *Encoder) AppendValues(dst []byte, column *Column) []byte {
	if len(column.Bits) != len(column.Kinds) {
		panic(fmt.Sprintf("column has %d Bits and %d Kinds", len(column.Bits), len(column.Kinds)))
	}
	e.beginBlock(column.Len())
	return e.appendValues(dst, column, 0)
}

// appendValues appends column as a value block inside depth partitions.
func (e *Encoder) appendValues(dst []byte, column *Column, depth int) []byte {
	switch kinds := kernels.collectKinds(column.Kinds); {
	case kinds == 0:
		return dst
	case kinds&^floatKinds == 0:
		return e.appendFloats(dst, column, kinds, depth)
	case kinds == 1<<row.KindString:
		return e.appendStrings(dst, column)
	case kinds&(kinds-1) == 0:
		return e.appendIntegers(append(dst, layoutInt+byte(kinds.maxKind()-row.KindInt)), column.Bits, 0)
	default:
		classes := e.arena.words.allocate(column.Len())
		for index, kind := range column.Kinds {
			classes[index] = uint64(kind.Type())
		}
		dst = e.appendIntegers(append(dst, layoutPartition), classes, 0)
		var part Column
		for class := range uint64(maxClassCount) {
			part = e.selectClass(column, classes, class)
			dst = e.appendValues(dst, &part, depth+1)
		}
		return dst
	}
}

// maxClassCount is the greatest number of parts of a partition: one per row.Type.
const maxClassCount = int(row.TypeString) + 1

// selectClass returns the values of column whose element of classes is class.
func (e *Encoder) selectClass(column *Column, classes []uint64, class uint64) Column {
	count := 0
	for _, candidate := range classes {
		if candidate == class {
			count++
		}
	}
	part := Column{Kinds: e.arena.kinds.allocate(count)[:0], Bits: e.arena.words.allocate(count)[:0], Text: column.Text}
	for index, candidate := range classes {
		if candidate == class {
			part.Kinds, part.Bits = append(part.Kinds, column.Kinds[index]), append(part.Bits, column.Bits[index])
		}
	}
	return part
}

// DecodeValues appends the count values of the block src to dst. Each equals the
// encoded value according to row.Value.Equal; a float may have another kind, and a
// decimal may have trailing zeros. After an error dst has the same values.
func (d *Decoder) DecodeValues(dst *Column, src []byte, count int) error {
	if err := d.beginBlock(src, count); err != nil {
		return err
	}
	// The fields are set one by one: a copy of a whole Column would wait for the stores of its parts.
	var added Column
	length := dst.Len()
	dst.Kinds, dst.Bits = slices.Grow(dst.Kinds, count), slices.Grow(dst.Bits, count)
	added.Kinds, added.Bits, added.Text = dst.Kinds[length:length+count], dst.Bits[length:length+count], dst.Text
	d.readValues(&added, 0)
	if err := d.finishBlock(); err != nil {
		return err
	}
	dst.Kinds, dst.Bits, dst.Text = dst.Kinds[:length+count], dst.Bits[:length+count], added.Text
	return nil
}

// MeasureText returns the total length of the strings in the value block src of count values, if its header shows that.
func MeasureText(src []byte, count int) (textBytes int, isKnown bool) {
	if IsRepeatedString(src) {
		return count * max(0, len(src)-2), true
	}
	return 0, len(src) > 0 && (src[0] < layoutConstantString || src[0] == layoutCorrected)
}

// IsRepeatedString reports whether the value block src is one short string. Such a block is valid for any count.
func IsRepeatedString(src []byte) bool {
	return len(src) >= 2 && src[0] == layoutConstantString && src[1] < 0x80
}

// readValues fills the Kinds and Bits of column, and appends to its Text, from a
// value block inside depth partitions.
func (d *Decoder) readValues(column *Column, depth int) {
	if column.Len() == 0 || d.err != nil {
		return
	}
	switch header := d.readByte(); header {
	case layoutInt, layoutUint, layoutBool:
		d.readIntegers(column.Bits, 0)
		fillKinds(column.Kinds, row.KindInt+row.Kind(header-layoutInt))
	case layoutFloat32, layoutFloat32SignLast, layoutFloat64, layoutFloat64SignLast:
		d.readBinaryFloats(column, header)
	case layoutConstantString, layoutStrings, layoutCompressedStrings:
		d.readStrings(column, header)
	case layoutPartition:
		d.readPartition(column, depth+1)
	default:
		d.readDecimalFloats(column, header)
	}
}

func (d *Decoder) readPartition(column *Column, depth int) {
	if depth > maxNestingDepth {
		d.recordError("partitions are nested deeper than %d", maxNestingDepth)
		return
	}
	classes := d.arena.words.allocate(column.Len())
	d.readIntegers(classes, 0)
	var counts, offsets [maxClassCount]int
	for _, class := range classes {
		if class >= uint64(maxClassCount) {
			d.recordError("partition class %d exceeds %d", class, maxClassCount-1)
			return
		}
		counts[class]++
	}
	kinds := d.arena.kinds.allocate(len(classes))
	words := d.arena.words.allocate(len(classes))
	start := 0
	var part Column
	for class, count := range counts {
		part = Column{Kinds: kinds[start : start+count], Bits: words[start : start+count], Text: column.Text}
		d.readValues(&part, depth)
		column.Text, offsets[class] = part.Text, start
		start += count
	}
	for index, class := range classes {
		column.Kinds[index], column.Bits[index] = kinds[offsets[class]], words[offsets[class]]
		offsets[class]++
	}
}

func fillKinds(kinds []row.Kind, kind row.Kind) {
	rest := reinterpretSlice[byte](kinds)
	for repeated := uint64(kind) * 0x0101010101010101; len(rest) >= 16; rest = rest[16:] {
		binary.LittleEndian.PutUint64(rest, repeated)
		binary.LittleEndian.PutUint64(rest[8:], repeated)
	}
	for index := range rest {
		rest[index] = byte(kind)
	}
}
