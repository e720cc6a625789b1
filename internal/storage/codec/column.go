package codec

import (
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Column is a sequence of values of any mix of kinds, held as parallel arrays.
// The zero value is an empty column.
//
// Invariant: len(Kinds) == len(Bits). The Bits of a string are
// offset<<32|length into Text; several strings may share bytes of Text.
type Column struct {
	Kinds []row.Kind
	Bits  []uint64
	Text  []byte
}

// Len returns the number of values.
func (c *Column) Len() int { return len(c.Kinds) }

// Reset empties the column and keeps its capacity.
func (c *Column) Reset() {
	c.Kinds = c.Kinds[:0]
	c.Bits = c.Bits[:0]
	c.Text = c.Text[:0]
}

// Append appends value, copying its text.
func (c *Column) Append(value row.Value) {
	if value.Kind == row.KindString {
		value.Bits = c.AppendText(value.Text)
	}
	c.Kinds = append(c.Kinds, value.Kind)
	c.Bits = append(c.Bits, value.Bits)
}

// Value returns the value at index. The Text of a string aliases c.Text.
func (c *Column) Value(index int) row.Value {
	kind := c.Kinds[index]
	bits := c.Bits[index]
	if kind == row.KindString {
		return row.Value{Kind: kind, Text: c.resolveText(bits)}
	}
	return row.Value{Kind: kind, Bits: bits}
}

// AppendRange appends the values of from at indexes [start, end), copying their text.
func (c *Column) AppendRange(from *Column, start, end int) {
	firstIndex := len(c.Bits)
	c.Kinds = append(c.Kinds, from.Kinds[start:end]...)
	c.Bits = append(c.Bits, from.Bits[start:end]...)
	if len(from.Text) == 0 {
		return
	}
	for index := firstIndex; index < len(c.Bits); index++ {
		if c.Kinds[index] == row.KindString {
			c.Bits[index] = c.AppendText(from.resolveText(c.Bits[index]))
		}
	}
}

// SumTextLengths returns the total length of the strings at indexes [start, end). Equal strings may share their bytes, so this can exceed len(c.Text).
func (c *Column) SumTextLengths(start, end int) (textBytes int) {
	for index := start; index < end && len(c.Text) > 0; index++ {
		if c.Kinds[index] == row.KindString {
			textBytes += int(uint32(c.Bits[index]))
		}
	}
	return textBytes
}

// AppendFloats appends row.Value.Float64 of every value to dst.
func (c *Column) AppendFloats(dst []float64) []float64 {
	dst, floats := extendSlice(dst, len(c.Kinds))
	if kernels.collectKinds(c.Kinds)&(1<<row.KindString) == 0 {
		kernels.convertFloats(floats, c.Bits[:len(floats)], c.Kinds)
	} else {
		convertFloats(floats, c.Bits, c.Kinds)
	}
	return dst
}

// AppendText stores text and returns its reference. A repetition of the most
// recently stored string shares its bytes.
func (c *Column) AppendText(text []byte) uint64 {
	if len(text) == 0 {
		return 0
	}
	offset := len(c.Text) - len(text)
	if offset < 0 || string(c.Text[offset:]) != string(text) {
		offset = len(c.Text)
		c.Text = append(c.Text, text...)
	}
	return uint64(offset)<<32 | uint64(len(text))
}

func (c *Column) resolveText(reference uint64) []byte {
	offset := reference >> 32
	end := offset + uint64(uint32(reference))
	return c.Text[offset:end:end]
}
