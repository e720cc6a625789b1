// Package wire holds the primitives of the replication and log record encodings.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed reports input that is truncated or holds an out-of-range value.
var ErrMalformed = errors.New("malformed encoding")

// AppendUvarints appends each value as an unsigned varint.
func AppendUvarints(dst []byte, values ...uint64) []byte {
	for _, value := range values {
		dst = binary.AppendUvarint(dst, value)
	}
	return dst
}

// AppendBytes appends data with a length prefix.
func AppendBytes(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

// AppendStrings appends each of texts as AppendBytes does.
func AppendStrings(dst []byte, texts ...string) []byte {
	for _, text := range texts {
		dst = append(binary.AppendUvarint(dst, uint64(len(text))), text...)
	}
	return dst
}

// AppendFloats appends the bits of each of numbers as a little-endian 64-bit word.
func AppendFloats(dst []byte, numbers ...float64) []byte {
	for _, number := range numbers {
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(number))
	}
	return dst
}

// AppendBool appends value as one byte.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// Decoder reads values from a buffer. After the first failure every method
// returns a zero value and Err returns ErrMalformed.
type Decoder struct {
	data   []byte
	failed bool
}

// NewDecoder returns a Decoder whose results alias data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.data) }

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.data, d.failed = nil, true }

// Err returns ErrMalformed if any read failed.
func (d *Decoder) Err() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

// Byte reads one byte.
func (d *Decoder) Byte() byte {
	if len(d.data) == 0 {
		d.Fail()
		return 0
	}
	value := d.data[0]
	d.data = d.data[1:]
	return value
}

// Bool reads a value written by AppendBool.
func (d *Decoder) Bool() bool { return d.Byte() != 0 }

// Uvarint reads an unsigned varint.
func (d *Decoder) Uvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

// Uint64 reads eight little-endian bytes.
func (d *Decoder) Uint64() uint64 {
	if len(d.data) < 8 {
		d.Fail()
		return 0
	}
	value := binary.LittleEndian.Uint64(d.data)
	d.data = d.data[8:]
	return value
}

// Count reads the length of a list whose elements take at least one byte each.
func (d *Decoder) Count() int {
	count := d.Uvarint()
	if count > uint64(len(d.data)) {
		d.Fail()
		return 0
	}
	return int(count)
}

// Bytes reads a value written by AppendBytes.
func (d *Decoder) Bytes() []byte {
	size := d.Count()
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

// FixedBytes reads size bytes.
func (d *Decoder) FixedBytes(size int) []byte {
	if size > len(d.data) {
		d.Fail()
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

// Float64 reads one number of AppendFloats.
func (d *Decoder) Float64() float64 { return math.Float64frombits(d.Uint64()) }

// Varint reads a signed varint.
func (d *Decoder) Varint() int64 {
	zigzag := d.Uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}
