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

// Fields is a set of the fields of a Summary other than its count and its timestamps.
type Fields uint16

// The fields, each of which is one stored column.
const (
	FieldMin   Fields = 1 << columnMin
	FieldMax   Fields = 1 << columnMax
	FieldFirst Fields = 1 << columnFirst
	FieldLast  Fields = 1 << columnLast
	FieldSum   Fields = 1 << columnSum
	FieldM2    Fields = 1 << columnM2
	AllFields         = FieldMin | FieldMax | FieldFirst | FieldLast | FieldSum | FieldM2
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
	// Omitted lists the fields that need not be decoded. They are then zero.
	Omitted Fields

	values  codec.Decoder
	columns blockColumns
	floats  []float64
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
	if err := d.decodeColumns(src, count, d.Omitted); err != nil {
		return bucketStarts, summaries, err
	}
	first := len(summaries)
	extended := slices.Grow(summaries, count)[:first+count]
	// MayHaveOverflowed needs the extremes of a summary whose sums are not finite.
	if isFinite := d.fillSummaries(extended[first:]); !isFinite && d.Omitted&(FieldMin|FieldMax) != 0 {
		if err := d.decodeColumns(src, count, 0); err != nil {
			return bucketStarts, summaries, err
		}
		d.fillSummaries(extended[first:])
	}
	for _, start := range d.columns[columnBucketStart].Bits {
		bucketStarts = append(bucketStarts, int64(start))
	}
	return bucketStarts, extended, nil
}

// fillSummaries transposes the decoded columns, and reports whether all sums are finite.
func (d *Decoder) fillSummaries(summaries []Summary) (isFinite bool) {
	clear(summaries)
	columns, count := &d.columns, len(summaries)
	starts, counts := columns[columnBucketStart].Bits[:count], columns[columnCount].Bits[:count]
	firstOffsets, lastOffsets := columns[columnFirstOffset].Bits[:count], columns[columnLastOffset].Bits[:count]
	for index := range summaries {
		summary := &summaries[index]
		summary.Count = counts[index]
		summary.FirstTimestamp, summary.LastTimestamp = int64(starts[index]+firstOffsets[index]), int64(starts[index]+lastOffsets[index])
	}
	for index, bits := range columns[columnMin].Bits {
		summaries[index].Min = Number{columns[columnMin].Kinds[index], bits}
	}
	for index, bits := range columns[columnMax].Bits {
		summaries[index].Max = Number{columns[columnMax].Kinds[index], bits}
	}
	for index, bits := range columns[columnFirst].Bits {
		summaries[index].First = Number{columns[columnFirst].Kinds[index], bits}
	}
	for index, bits := range columns[columnLast].Bits {
		summaries[index].Last = Number{columns[columnLast].Kinds[index], bits}
	}
	isFinite = true
	d.floats = columns[columnSum].AppendFloats(d.floats[:0])
	for index, sum := range d.floats {
		summaries[index].Sum, isFinite = sum, isFinite && IsFinite(sum)
	}
	d.floats = columns[columnM2].AppendFloats(d.floats[:0])
	for index, m2 := range d.floats {
		summaries[index].M2, isFinite = m2, isFinite && IsFinite(m2)
	}
	return isFinite
}

func (d *Decoder) decodeColumns(src []byte, count int, omitted Fields) error {
	d.columns.reset()
	for index := range d.columns {
		length, headerLength := binary.Uvarint(src)
		if headerLength <= 0 || length > uint64(len(src)-headerLength) {
			return fmt.Errorf("%w: summary column %d exceeds the %d remaining bytes", codec.ErrMalformed, index, len(src))
		}
		src = src[headerLength:]
		if omitted&(1<<index) == 0 {
			if err := d.values.DecodeValues(&d.columns[index], src[:length], count); err != nil {
				return fmt.Errorf("summary column %d: %w", index, err)
			}
		}
		src = src[length:]
	}
	if len(src) > 0 {
		return fmt.Errorf("%w: %d trailing bytes after the summaries", codec.ErrMalformed, len(src))
	}
	return nil
}
