package store

import (
	"context"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// Digest is a checksum of a set of readings. It depends on their names, timestamps, types and values, but not
// on IDs, shards or the shape of segments.
type Digest struct {
	ReadingCount uint64
	Sum          uint64 // Of one hash per reading.
}

// Add returns the digest of the union of two disjoint sets.
func (d Digest) Add(other Digest) Digest {
	return Digest{ReadingCount: d.ReadingCount + other.ReadingCount, Sum: d.Sum + other.Sum}
}

// Digest reads every retained reading of the snapshot.
func (s *Snapshot) Digest(ctx context.Context) (Digest, error) {
	var digest Digest
	var selection catalog.Selection
	reader, names := s.NewReader(), s.Catalog()
	for source := range names.Sources() {
		selection.Source, selection.Fields = source, selection.Fields[:0]
		for field := range row.FieldIndex(names.FieldCount(source)) {
			selection.Fields = append(selection.Fields, field)
		}
		sourceHash := xxh3.Hash(names.SourceKey(source))
		err := reader.Read(selection, row.AllTime, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			seriesHash := xxh3.HashStringSeed(names.FieldName(source, field), sourceHash)
			for i, timestamp := range timestamps {
				digest.Sum += hashReading(seriesHash, timestamp, values.Value(i))
			}
			digest.ReadingCount += uint64(len(timestamps))
			return ctx.Err()
		})
		if err != nil {
			return Digest{}, err
		}
	}
	return digest, nil
}

func hashReading(seriesHash uint64, timestamp int64, value row.Value) uint64 {
	valueType, bits := value.Type(), value.Bits
	switch valueType {
	case row.TypeFloat:
		bits = math.Float64bits(value.Float64())
	case row.TypeString:
		bits = xxh3.Hash(value.Text)
	default:
	}
	return mixBits(mixBits(mixBits(seriesHash+uint64(valueType))^uint64(timestamp)) ^ bits)
}

// mixBits is the finalizer of SplitMix64, a bijection in which every input bit affects every output bit.
func mixBits(bits uint64) uint64 {
	bits = (bits ^ bits>>30) * 0xbf58476d1ce4e5b9
	bits = (bits ^ bits>>27) * 0x94d049bb133111eb
	return bits ^ bits>>31
}
