package segment

import (
	"encoding/binary"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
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
	Index topology.LogIndex
	Times row.TimeRange
	// Floor is the readings floor at Index. Archived rollups at or above it were computed after the
	// deletion and are not affected. Below it, Times consists of whole days.
	Floor  int64
	Series series.Set
	// Dropped are those of Series that leave the catalog, because they have no data outside Times.
	Dropped series.Set
	// HasRanges selects the encoding of cluster format 2. Otherwise Dropped is empty, and Series has only defined IDs.
	HasRanges bool
	// IsExpiry means that nobody has asked for the deletion: it hides only readings that had expired. It needs topology.Format7.
	IsExpiry bool
}

// SizeBytes returns the memory of the tombstone.
func (t *Tombstone) SizeBytes() int64 { return 96 + 16*int64(len(t.Series)+len(t.Dropped)) }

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
	return t.Series.Contains(source&^ArchiveSource, field)
}

// HasSource reports whether the tombstone names any field of source.
func (t *Tombstone) HasSource(source row.SourceID) bool {
	return t.Series.FindCoverage(source&^ArchiveSource) != series.NoField
}

func appendTombstones(dst []byte, tombstones []*Tombstone) []byte {
	for _, tombstone := range tombstones {
		if tombstone.IsExpiry {
			dst = append(dst, 0) // No entry has this log index.
		}
		dst = AppendTimeRange(binary.AppendUvarint(dst, uint64(tombstone.Index)), tombstone.Times)
		dst = binary.AppendVarint(dst, tombstone.Floor)
		if tombstone.HasRanges {
			dst = AppendBytes(append(dst, 0), tombstone.Series.Append(nil))
			dst = AppendBytes(dst, tombstone.Dropped.Append(nil))
		} else {
			dst = appendSeriesList(dst, tombstone.Series)
		}
	}
	return dst
}

func appendSeriesList(dst []byte, set series.Set) []byte {
	var count, previous series.ID
	for _, ids := range set {
		count += ids.Last - ids.First + 1
	}
	dst = binary.AppendUvarint(dst, uint64(count))
	for _, ids := range set {
		for id := ids.First; id <= ids.Last; id++ {
			dst = binary.AppendUvarint(dst, uint64(id-previous))
			previous = id
		}
	}
	return dst
}

// SeriesSet reads what AppendBytes wrote of an encoded set.
func (p *Parser) SeriesSet() series.Set {
	set, isValid := series.Decode(p.Bytes())
	if !isValid {
		p.fail()
		return nil
	}
	return set
}

// ReadTombstones returns the segment's tombstones in log order.
func (f *File) ReadTombstones() ([]*Tombstone, error) {
	encoded, err := f.ReadExtent(f.Tombstones)
	if err != nil {
		return nil, err
	}
	tombstones, err := DecodeTombstones(encoded)
	if err != nil {
		return nil, f.ReportCorruption(err)
	}
	return tombstones, nil
}

// EncodeTombstones returns the encoding of tombstones in a segment.
func EncodeTombstones(tombstones []*Tombstone) []byte { return appendTombstones(nil, tombstones) }

// DecodeTombstones reverses EncodeTombstones.
func DecodeTombstones(encoded []byte) (tombstones []*Tombstone, err error) {
	parser := NewParser(encoded)
	for parser.remaining() > 0 {
		tombstone := &Tombstone{Index: parser.LogIndex()}
		if tombstone.Index == 0 {
			tombstone.IsExpiry, tombstone.Index = true, parser.LogIndex()
		}
		tombstone.Times, tombstone.Floor = parser.TimeRange(), parser.Varint()
		var id series.ID
		count := parser.Count()
		for range count {
			id += series.ID(parser.Bounded(math.MaxInt64 - int64(id)))
			tombstone.Series = tombstone.Series.Add(series.Range{First: id, Last: id})
		}
		if count == 0 {
			tombstone.HasRanges = true
			tombstone.Series = parser.SeriesSet()
			tombstone.Dropped = parser.SeriesSet()
		}
		tombstones = append(tombstones, tombstone)
	}
	return tombstones, parser.Finish("tombstone list")
}
