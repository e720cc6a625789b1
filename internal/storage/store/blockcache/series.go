package blockcache

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const (
	// maxCachedBlockBytes limits the blocks whose columns the node caches. Only a source's sole block qualifies, as in
	// recent segments, so that a scan of history does not evict them.
	maxCachedBlockBytes = 256 << 10
	// A block has slow fields if it has this many rows per byte of the selected columns that are left.
	minRowsPerSlowByte = 2
)

// Series holds the readings of one field in one block at a time.
type Series struct {
	// The caller sets these.
	Field   row.FieldIndex
	Times   row.TimeRange // A block without a row in it may give no readings.
	Deleted []row.TimeRange

	// The readings that are not deleted. They are valid until the next block or Cache.Reset.
	Timestamps []int64
	Values     *codec.Column

	header          blockHeader
	column          segment.Column
	decodedValues   codec.Column // Aliases memory of a decodedFields.
	listBuffer      []int64      // Holds the result of ReadSeries.
	timestampBuffer []int64
}

// SumCapacity returns the bytes of memory that its buffers hold.
func (s *Series) SumCapacity() int {
	return s.header.sumCapacity() + 8*cap(s.listBuffer) + 9*cap(s.column.Values.Bits) + cap(s.column.Values.Text)
}

// SetColumn takes the readings of column, given its block's timestamps. It removes the deleted ones from column.
func (s *Series) SetColumn(column *segment.Column, timestamps []int64) {
	for _, deleted := range s.Deleted { // Repeating this on a memtable's block changes nothing.
		column.RemoveRows(segment.FindRows(timestamps, deleted))
	}
	s.Timestamps = column.SelectTimestamps(timestamps, &s.timestampBuffer)
	s.Values = &column.Values
}

// ReadBlock takes the readings of blocks[index], where blocks are all that the source has in the reader's file. There may be none.
func (s *Series) ReadBlock(cache *Cache, reader *segment.Reader, blocks []segment.BlockEntry, index int) (err error) {
	s.Timestamps = nil
	if cache.enabled || len(blocks) > 1 || blocks[index].Length > maxCachedBlockBytes {
		return s.readColumn(cache, reader, blocks[index].Extent)
	}
	s.listBuffer, err = reader.ReadSeries(s.listBuffer, &s.column, blocks[index].Extent, s.Field)
	if len(s.listBuffer) > 0 && err == nil {
		s.SetColumn(&s.column, s.listBuffer)
	}
	return err
}

// readColumn makes the field's readings in a block the current ones. There may be none.
func (s *Series) readColumn(cache *Cache, reader *segment.Reader, extent segment.Extent) error {
	header, err := cache.load(reader, extent, s.Field, &s.header)
	if err != nil {
		return err
	}
	if header == nil {
		return s.readUncachedBlock(cache, reader, extent)
	}
	return s.decodeColumn(cache, reader, header)
}

// decodeColumn is readColumn for a block whose header is loaded.
func (s *Series) decodeColumn(cache *Cache, reader *segment.Reader, header *blockHeader) error {
	index, found := header.columns.FindField(s.Field)
	if !found {
		return nil
	}
	if header != &s.header && len(s.Deleted) == 0 {
		if isServed, err := s.readSlowField(cache, reader, header, header.columns.RowCount(header.columns.FindList(index))); isServed || err != nil {
			return err
		}
	}
	oldCount := header.timestamps.decodedCount
	timestamps, err := header.timestamps.loadList(reader, &header.columns, index)
	if err != nil {
		return err
	}
	if header != &s.header {
		cache.sizeBytes += 8 * (header.timestamps.decodedCount - oldCount)
	}
	if start, end := segment.FindRows(timestamps, s.Times); start == end {
		return nil
	}
	err = reader.ReadColumn(&s.column, &header.columns, index)
	if err == nil {
		s.SetColumn(&s.column, timestamps)
	}
	return err
}

// readSlowField serves the field from the header's slow fields, which it decodes if that is worthwhile.
// rowCount is the length of the field's timestamp list.
func (s *Series) readSlowField(cache *Cache, reader *segment.Reader, header *blockHeader, rowCount int) (isServed bool, err error) {
	fields := cache.fields
	current, isSelected := slices.BinarySearch(fields, s.Field)
	if !isSelected {
		return false, nil
	}
	slowFields := &header.slowFields
	if len(slowFields.ends) == 0 {
		if header.timestamps.decodedCount > 0 {
			return false, nil
		}
		if _, selectedBytes := header.columns.LocateFields(fields[current:]); minRowsPerSlowByte*selectedBytes > int64(rowCount) {
			return false, nil
		}
		s.header.timestamps.reset()
		slowFields.reset(current)
		maxBytes := decodedFieldBytes*len(fields[current:]) + decodedReadingBytes*(rowCount/2)
		if err := s.decodeFields(slowFields, reader, &header.columns, fields[current:], maxBytes); err != nil || len(slowFields.ends) < len(fields[current:]) {
			slowFields.reset(0)
			header.timestamps, s.header.timestamps = s.header.timestamps, header.timestamps
			cache.sizeBytes += 8 * header.timestamps.decodedCount
			return false, err
		}
		cache.sizeBytes += slowFields.sumLength()
	}
	return s.setDecodedField(slowFields, current), nil
}
