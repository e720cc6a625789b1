package rollup

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// The columns of a block of summaries, in stored order. Each is a length and a
// value block; docs/formats/codec.md has the details.
const (
	columnBucketStart = iota
	columnCount
	columnFirstOffset // FirstTimestamp minus the bucket start.
	columnLastOffset  // LastTimestamp minus the bucket start.
	columnMin
	columnMax
	columnFirst
	columnLast
	columnSum
	columnM2
	blockColumnCount
)

type blockColumns [blockColumnCount]codec.Column

// Encoder encodes blocks of summaries. The zero value is ready; it is not safe for concurrent use.
type Encoder struct {
	values  codec.Encoder
	columns blockColumns
	block   []byte
}

// Decoder decodes blocks of summaries. The zero value is ready; it is not safe for concurrent use.
type Decoder struct {
	values  codec.Decoder
	columns blockColumns
}

func (c *blockColumns) reset() {
	for index := range c {
		c[index].Reset()
	}
}

// AppendSummaries appends the encoding of at most codec.MaxBlockValues summaries and their
// bucket starts to dst. It is exact, except as MayHaveOverflowed reports. The count is not stored.
func (e *Encoder) AppendSummaries(dst []byte, bucketStarts []int64, summaries []Summary) []byte {
	columns := &e.columns
	columns.reset()
	for index := range summaries {
		summary, bucketStart := &summaries[index], bucketStarts[index]
		columns[columnBucketStart].Append(row.IntValue(bucketStart))
		columns[columnCount].Append(row.UintValue(summary.Count))
		columns[columnFirstOffset].Append(row.IntValue(summary.FirstTimestamp - bucketStart))
		columns[columnLastOffset].Append(row.IntValue(summary.LastTimestamp - bucketStart))
		columns[columnMin].Append(summary.Min.Value())
		columns[columnMax].Append(summary.Max.Value())
		columns[columnFirst].Append(summary.First.Value())
		columns[columnLast].Append(summary.Last.Value())
		columns[columnSum].Append(row.Value{Kind: row.KindFloat64, Bits: math.Float64bits(summary.Total())})
		columns[columnM2].Append(row.Value{Kind: row.KindFloat64, Bits: math.Float64bits(summary.unscale(summary.unscale(summary.M2)))})
	}
	e.values.Effort = codec.Compact
	for index := range columns {
		e.block = e.values.AppendValues(e.block[:0], &columns[index])
		dst = append(binary.AppendUvarint(dst, uint64(len(e.block))), e.block...)
	}
	return dst
}

// DecodeSummaries appends the count buckets of the block src to bucketStarts and
// summaries. After an error, which wraps codec.ErrMalformed, it returns them unchanged.
func (d *Decoder) DecodeSummaries(bucketStarts []int64, summaries []Summary, src []byte, count int) ([]int64, []Summary, error) {
	if err := d.decodeColumns(src, count); err != nil {
		return bucketStarts, summaries, err
	}
	columns := &d.columns
	bucketStarts, summaries = slices.Grow(bucketStarts, count), slices.Grow(summaries, count)
	for index := range count {
		readNumber := func(column int) Number { return Number{columns[column].Kinds[index], columns[column].Bits[index]} }
		bucketStart := int64(columns[columnBucketStart].Bits[index])
		bucketStarts, summaries = append(bucketStarts, bucketStart), summaries[:len(summaries)+1]
		summary := &summaries[len(summaries)-1]
		summary.Count, summary.IsScaled = columns[columnCount].Bits[index], false
		summary.Sum, summary.M2 = readNumber(columnSum).Float64(), readNumber(columnM2).Float64()
		summary.Min, summary.Max = readNumber(columnMin), readNumber(columnMax)
		summary.First, summary.Last = readNumber(columnFirst), readNumber(columnLast)
		summary.FirstTimestamp = bucketStart + int64(columns[columnFirstOffset].Bits[index])
		summary.LastTimestamp = bucketStart + int64(columns[columnLastOffset].Bits[index])
	}
	return bucketStarts, summaries, nil
}

func (d *Decoder) decodeColumns(src []byte, count int) error {
	d.columns.reset()
	for index := range d.columns {
		length, headerLength := binary.Uvarint(src)
		if headerLength <= 0 || length > uint64(len(src)-headerLength) {
			return fmt.Errorf("%w: summary column %d exceeds the %d remaining bytes", codec.ErrMalformed, index, len(src))
		}
		src = src[headerLength:]
		if err := d.values.DecodeValues(&d.columns[index], src[:length], count); err != nil {
			return fmt.Errorf("summary column %d: %w", index, err)
		}
		src = src[length:]
	}
	if len(src) > 0 {
		return fmt.Errorf("%w: %d trailing bytes after the summaries", codec.ErrMalformed, len(src))
	}
	return nil
}
