// Package codec implements the lossless block encodings of values, timestamps
// and presence sets. docs/formats/codec.md specifies the layouts.
//
// Every block reduces to integer streams. The encoder estimates from a sample
// which representation is smallest; a wrong estimate costs bytes, never exactness.
package codec

import (
	"errors"
	"fmt"
)

// MaxBlockValues is the greatest number of values or timestamps in one block.
const MaxBlockValues = 8192

// maxNestingDepth is the greatest number of integer streams that enclose an
// integer stream, and of value blocks that enclose a value block.
const maxNestingDepth = 3

// ErrMalformed is wrapped by every decoding error. Blocks have no checksum, so
// damaged bytes can also decode to wrong values without an error.
var ErrMalformed = errors.New("malformed block")

// Effort selects the trade-off between encoding time and size. Every Decoder
// reads the blocks of every effort.
type Effort uint8

const (
	// Fast uses fixed predictors and Rice codes.
	Fast Effort = iota
	// Compact also tries a fitted predictor, Huffman codes, numeric
	// dictionaries and compression of text.
	Compact
)

// Encoder encodes blocks. The zero value is ready, and it stops allocating once
// its buffers have grown. It is not safe for concurrent use.
type Encoder struct {
	Effort Effort

	arena     arena
	hashSlots []uint16
	model     linearModel // The result of tryLinearModel.

	// Kernels are called indirectly, so as local variables these would be allocated on the heap.
	divisor   exactDivisor
	huffman   prefixCode
	filter    linearFilter
	equations normalEquations
}

// Decoder decodes blocks. The zero value is ready, and it stops allocating once
// its buffers have grown. It is not safe for concurrent use. It may read, and then ignores, the spare capacity of a block.
type Decoder struct {
	input
	arena   arena
	huffman *huffmanTable
}

// AppendTimestamps appends the encoding of at most MaxBlockValues timestamps to
// dst. Any int64 sequence is valid; regular intervals give the smallest blocks.
func (e *Encoder) AppendTimestamps(dst []byte, timestamps []int64) []byte {
	e.beginBlock(len(timestamps))
	return e.appendIntegers(dst, reinterpretSlice[uint64](timestamps), 0)
}

// DecodeTimestamps appends the count timestamps of the block src to dst.
// After an error it returns dst unchanged.
func (d *Decoder) DecodeTimestamps(dst []int64, src []byte, count int) ([]int64, error) {
	if err := d.beginBlock(src, count); err != nil {
		return dst, err
	}
	extended, added := extendSlice(dst, count)
	d.readIntegers(reinterpretSlice[uint64](added), 0)
	if err := d.finishBlock(); err != nil {
		return dst, err
	}
	return extended, nil
}

func (e *Encoder) beginBlock(count int) {
	if count > MaxBlockValues {
		panic(fmt.Sprintf("block of %d values exceeds MaxBlockValues %d", count, MaxBlockValues))
	}
	e.arena.reset()
}

func (d *Decoder) beginBlock(src []byte, count int) error {
	if count < 0 || count > MaxBlockValues {
		return fmt.Errorf("%w: count %d is outside [0, %d]", ErrMalformed, count, MaxBlockValues)
	}
	d.arena.reset()
	d.loadInput(src)
	return nil
}

func (d *Decoder) finishBlock() error {
	if d.offset != d.end {
		d.recordError("%d trailing bytes", d.end-d.offset)
	}
	return d.err
}
