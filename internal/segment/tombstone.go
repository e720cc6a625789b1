package segment

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// SeriesID identifies a series within its shard. IDs order by source, then by field.
type SeriesID uint64

// MakeSeriesID combines a source and a field. An archive source has the IDs of the source that it stands for.
func MakeSeriesID(source row.SourceID, field row.FieldIndex) SeriesID {
	return SeriesID(source&^ArchiveSource)<<32 | SeriesID(field)
}

// Split is the inverse of MakeSeriesID.
func (id SeriesID) Split() (row.SourceID, row.FieldIndex) {
	return row.SourceID(id >> 32), row.FieldIndex(id)
}

// Tombstone is a deletion. It hides the writes before Index to Series within Times. It is immutable.
type Tombstone struct {
	Index uint64
	Times row.TimeRange
	// Floor is the readings floor at Index. Archived rollups at or above it were computed after the
	// deletion and are not affected. Below it, Times consists of whole days.
	Floor  int64
	Series []SeriesID // Strictly ascending.
}

// TimesOf returns the range that the tombstone hides in source. It may be empty.
func (t *Tombstone) TimesOf(source row.SourceID) row.TimeRange {
	switch {
	case source&ArchiveSource == 0:
		return t.Times
	case t.Floor <= t.Times.Min:
		return NoTime
	default:
		return row.TimeRange{Min: t.Times.Min, Max: min(t.Times.Max, t.Floor-1)}
	}
}

// HasSeries reports whether the tombstone names the field of source.
func (t *Tombstone) HasSeries(source row.SourceID, field row.FieldIndex) bool {
	_, found := slices.BinarySearch(t.Series, MakeSeriesID(source, field))
	return found
}

// HasSource reports whether the tombstone names any field of source.
func (t *Tombstone) HasSource(source row.SourceID) bool {
	first := MakeSeriesID(source, 0)
	index, _ := slices.BinarySearch(t.Series, first)
	return index < len(t.Series) && t.Series[index]>>32 == first>>32
}

func appendTombstones(dst []byte, tombstones []*Tombstone) []byte {
	for _, tombstone := range tombstones {
		dst = AppendTimeRange(binary.AppendUvarint(dst, tombstone.Index), tombstone.Times)
		dst = binary.AppendUvarint(binary.AppendVarint(dst, tombstone.Floor), uint64(len(tombstone.Series)))
		var previous SeriesID
		for _, series := range tombstone.Series {
			dst, previous = binary.AppendUvarint(dst, uint64(series-previous)), series
		}
	}
	return dst
}

// ReadTombstones returns the segment's tombstones in log order.
func (f *File) ReadTombstones() ([]*Tombstone, error) {
	encoded, err := f.ReadExtent(f.Tombstones)
	if err != nil {
		return nil, err
	}
	var tombstones []*Tombstone
	parser := NewParser(encoded)
	for parser.remaining() > 0 {
		tombstone := &Tombstone{Index: parser.Uvarint(), Times: parser.TimeRange(), Floor: parser.Varint()}
		tombstone.Series = make([]SeriesID, parser.Count())
		var series int64
		for i := range tombstone.Series {
			series += parser.Bounded(math.MaxInt64 - series)
			tombstone.Series[i] = SeriesID(series)
		}
		tombstones = append(tombstones, tombstone)
	}
	if err := parser.Finish("tombstone list"); err != nil {
		return nil, f.ReportCorruption(err)
	}
	return tombstones, nil
}
