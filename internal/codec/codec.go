// Package codec implements the lossless block encodings of values, timestamps
// and presence sets.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// MaxBlockValues is the greatest number of values or timestamps in one block.
const MaxBlockValues = 8192

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed block")

// Effort selects the trade-off between encoding time and size.
type Effort uint8

const (
	// Fast minimizes the encoding time.
	Fast Effort = iota
	// Compact minimizes the size.
	Compact
)

// Encoder encodes blocks. The zero value is ready; it is not safe for concurrent use.
type Encoder struct{ Effort Effort }

// Decoder decodes blocks. The zero value is ready; it is not safe for concurrent use.
type Decoder struct{}

// AppendValues appends the encoding of column to dst.
func (e *Encoder) AppendValues(dst []byte, column *Column) []byte {
	var previous uint64
	for index := range column.Kinds {
		value := column.Value(index)
		dst = append(dst, byte(value.Kind))
		if value.Kind == row.KindString {
			dst = append(binary.AppendVarint(dst, int64(len(value.Text))), value.Text...)
			continue
		}
		dst = binary.AppendVarint(dst, int64(value.Bits-previous))
		previous = value.Bits
	}
	return dst
}

// DecodeValues appends the count values of the block src to dst.
func (d *Decoder) DecodeValues(dst *Column, src []byte, count int) error {
	var previous uint64
	for index := range count {
		if len(src) == 0 || row.Kind(src[0]) > row.KindString {
			return fmt.Errorf("%w: value %d has no valid kind", ErrMalformed, index)
		}
		kind := row.Kind(src[0])
		number, length := binary.Varint(src[1:])
		if length <= 0 || kind == row.KindString && uint64(number) > uint64(len(src)-1-length) {
			return fmt.Errorf("%w: value %d is truncated", ErrMalformed, index)
		}
		src = src[1+length:]
		if kind == row.KindString {
			dst.Append(row.Value{Kind: kind, Text: src[:number]})
			src = src[number:]
			continue
		}
		previous += uint64(number)
		dst.Append(row.Value{Kind: kind, Bits: previous})
	}
	return nil
}

// AppendTimestamps appends the encoding of timestamps to dst.
func (e *Encoder) AppendTimestamps(dst []byte, timestamps []int64) []byte {
	var previous int64
	for _, timestamp := range timestamps {
		dst = binary.AppendVarint(dst, timestamp-previous)
		previous = timestamp
	}
	return dst
}

// DecodeTimestamps appends the count timestamps of the block src to dst.
func (d *Decoder) DecodeTimestamps(dst []int64, src []byte, count int) ([]int64, error) {
	var previous int64
	for index := range count {
		delta, length := binary.Varint(src)
		if length <= 0 {
			return dst, fmt.Errorf("%w: timestamp %d is truncated", ErrMalformed, index)
		}
		previous += delta
		dst, src = append(dst, previous), src[length:]
	}
	return dst, nil
}

// AppendPresence appends the encoding of the strictly ascending positions, each below rowCount.
func (e *Encoder) AppendPresence(dst []byte, positions []uint16, rowCount int) []byte {
	if len(positions) == rowCount {
		return append(dst, 0)
	}
	dst, bitmap := extendSlice(append(dst, 1), (rowCount+7)/8)
	clear(bitmap)
	for _, position := range positions {
		bitmap[position/8] |= 1 << (position % 8)
	}
	return dst
}

// DecodePresence appends the positions encoded at the start of src to dst.
func (d *Decoder) DecodePresence(dst []uint16, src []byte, rowCount int) (positions []uint16, consumed int, err error) {
	consumed = 1
	if len(src) > 0 && src[0] != 0 {
		consumed += (rowCount + 7) / 8
	}
	if len(src) < consumed {
		return dst, 0, fmt.Errorf("%w: presence has %d bytes, expected %d", ErrMalformed, len(src), consumed)
	}
	for position := range rowCount {
		if src[0] == 0 || src[1+position/8]>>(position%8)&1 != 0 {
			dst = append(dst, uint16(position))
		}
	}
	return dst, consumed, nil
}
