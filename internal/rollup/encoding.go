package rollup

import (
	"encoding/binary"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/codec"
)

// Encoder encodes blocks of summaries. The zero value is ready; it is not safe for concurrent use.
type Encoder struct{}

// Decoder decodes blocks of summaries. The zero value is ready; it is not safe for concurrent use.
type Decoder struct{}

// AppendSummaries appends the encoding of 1 to codec.MaxBlockValues non-empty
// summaries and their bucket starts to dst.
func (e *Encoder) AppendSummaries(dst []byte, bucketStarts []int64, summaries []Summary) []byte {
	dst, _ = binary.Append(dst, binary.LittleEndian, bucketStarts) // Both types have a fixed size.
	dst, _ = binary.Append(dst, binary.LittleEndian, summaries)
	return dst
}

// DecodeSummaries appends the count buckets of the block src to bucketStarts and summaries.
func (d *Decoder) DecodeSummaries(bucketStarts []int64, summaries []Summary, src []byte, count int) ([]int64, []Summary, error) {
	bucketStarts = append(bucketStarts, make([]int64, count)...)
	summaries = append(summaries, make([]Summary, count)...)
	consumed, err := binary.Decode(src, binary.LittleEndian, bucketStarts[len(bucketStarts)-count:])
	if err == nil {
		_, err = binary.Decode(src[consumed:], binary.LittleEndian, summaries[len(summaries)-count:])
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %d summaries: %w", codec.ErrMalformed, count, err)
	}
	return bucketStarts, summaries, nil
}
