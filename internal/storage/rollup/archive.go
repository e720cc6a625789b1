package rollup

import (
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// The columns of an archived day, in stored order. Each is a length and a value block.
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
	archiveColumnCount
)

// ArchiveDecoder decodes the 10-minute summaries that segments of versions 1 and 2 hold in place of expired
// readings. The zero value is ready; it is not safe for concurrent use.
type ArchiveDecoder struct {
	values  codec.Decoder
	columns [archiveColumnCount]codec.Column
}

// DecodeDay appends the records of one archived day to dst. Those of several readings have neither integrals nor
// directions. An error wraps codec.ErrMalformed.
func (d *ArchiveDecoder) DecodeDay(dst []Record, encoded []byte) ([]Record, error) {
	input := wire.NewDecoder(encoded)
	count := int(min(input.Uvarint(), codec.MaxBlockValues))
	for index := range d.columns {
		d.columns[index].Reset()
		if err := d.values.DecodeValues(&d.columns[index], input.Bytes(), count); err != nil {
			return dst, fmt.Errorf("archive column %d: %w", index, err)
		}
	}
	if input.Err() != nil || input.Len() > 0 {
		return dst, fmt.Errorf("%w: archived day of %d bytes", codec.ErrMalformed, len(encoded))
	}
	dst = slices.Grow(dst, count)
	for index := range count {
		read := func(column int) Number { return Number{d.columns[column].Kinds[index], d.columns[column].Bits[index]} }
		start := read(columnBucketStart).Bits
		record := Record{Summary: Summary{
			Count: read(columnCount).Bits, Sum: read(columnSum).Float64(), M2: read(columnM2).Float64(),
			Min: read(columnMin), Max: read(columnMax), First: read(columnFirst), Last: read(columnLast),
			FirstTimestamp: int64(start + read(columnFirstOffset).Bits), LastTimestamp: int64(start + read(columnLastOffset).Bits),
		}}
		if record.Count == 1 {
			record.SetSingle(record.FirstTimestamp, record.First, true)
		}
		dst = append(dst, record)
	}
	return dst, nil
}
