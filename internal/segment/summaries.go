package segment

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// AppendSummaryList appends the number of summaries and their encoding.
func AppendSummaryList(encoder *rollup.Encoder, dst []byte, starts []int64, summaries []rollup.Summary) []byte {
	return encoder.AppendSummaries(binary.AppendUvarint(dst, uint64(len(summaries))), starts, summaries)
}

// DecodeSummaryList appends the buckets that AppendSummaryList encoded.
func DecodeSummaryList(decoder *rollup.Decoder, starts []int64, summaries []rollup.Summary, encoded []byte,
) ([]int64, []rollup.Summary, error) {
	parser := NewParser(encoded)
	count, first := int(parser.Bounded(MaxBlockRows)), len(summaries)
	if count == 0 {
		return starts, summaries, fmt.Errorf("%w: malformed summary list of %d bytes", ErrCorruption, len(encoded))
	}
	starts, summaries, err := decoder.DecodeSummaries(starts, summaries, encoded[parser.offset:], count)
	if err != nil {
		return starts, summaries, fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	for i := first; i < len(summaries); i++ {
		if summary := &summaries[i]; summary.FirstTimestamp > summary.LastTimestamp ||
			i > first && summaries[i-1].LastTimestamp >= summary.FirstTimestamp {
			return starts, summaries, fmt.Errorf("%w: summary %d of %d is out of order", ErrCorruption, i-first, count)
		}
	}
	return starts, summaries, nil
}

// LocateBucket returns the epoch-aligned bucket of the given width that contains timestamp.
func LocateBucket(timestamp, width int64) row.TimeRange {
	remainder := timestamp % width
	if remainder < 0 {
		remainder += width
	}
	bucket := row.TimeRange{Min: timestamp - remainder, Max: timestamp + (width - 1 - remainder)}
	if bucket.Min > timestamp {
		bucket.Min = math.MinInt64
	}
	if bucket.Max < timestamp {
		bucket.Max = math.MaxInt64
	}
	return bucket
}

// CountBuckets returns the number of buckets of the given width that hold one of the ascending timestamps.
func CountBuckets(timestamps []int64, width int64) (count int) {
	for ; len(timestamps) > 0; count++ {
		_, end := FindRows(timestamps, LocateBucket(timestamps[0], width))
		timestamps = timestamps[end:]
	}
	return count
}
