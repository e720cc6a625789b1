package segment

import (
	"math/bits"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A block is a column set. All numbers are varints:
//
//	| header_length | lists | entries | timestamps of each list | columns |
//
// header_length covers lists and entries. A list is row_count and timestamps_length, and several lists follow a 0 and their
// number. An entry is (column_length<<list_bits | list)<<2 | sparse<<1 | has_gap, followed, if has_gap, by the number of
// field indexes skipped. A sole list that shares the timestamps of an earlier block has a timestamps_length of 0, followed
// by their distance before the block and their length.
const (
	entryHasGap      = 1
	entrySparse      = 2
	entryFlagBits    = 2
	headerGuessBytes = 512
	columnGuessBytes = 256
	wholeBlockBytes  = 12 << 10 // Up to this size, one read fetches a column set.
)

type columnEntry struct {
	field  row.FieldIndex
	sparse bool
	list   uint8
	end    int64 // The offset after the column.
}

// timestampList locates the timestamps of a group of columns.
type timestampList struct {
	Extent
	rowCount int
}

// ColumnSet is the decoded header of a block.
type ColumnSet struct {
	lists         []timestampList
	isShared      bool // The timestamps of the sole list belong to an earlier block.
	columnsOffset int64
	entries       []columnEntry
	// prefetched holds the payload from prefetchOffset on; see Reader.Prefetch.
	prefetched     []byte
	prefetchOffset int64
}

// ListCount returns the number of the block's timestamp lists. A timestamp may be in several.
func (s *ColumnSet) ListCount() int { return len(s.lists) }

// FindList returns the timestamp list of the column that has the given index.
func (s *ColumnSet) FindList(index int) int { return int(s.entries[index].list) }

// RowCount returns the number of timestamps in a list.
func (s *ColumnSet) RowCount(list int) int { return s.lists[list].rowCount }

// EstimateDecodedBytes returns the memory that the header and its prefetched columns take.
func (s *ColumnSet) EstimateDecodedBytes() int {
	return 256 + 24*len(s.lists) + 16*len(s.entries) + len(s.prefetched)
}

// SumCapacity returns the memory that its buffers hold.
func (s *ColumnSet) SumCapacity() int {
	return 256 + 24*cap(s.lists) + 16*cap(s.entries) + cap(s.prefetched)
}

// LocateFields returns the extent that spans the columns of the ascending fields, and the total length of those columns.
func (s *ColumnSet) LocateFields(fields []row.FieldIndex) (span Extent, selectedBytes int64) {
	for _, field := range fields {
		if index, found := s.FindField(field); found {
			column := s.locateColumn(index)
			if selectedBytes == 0 {
				span.Offset = column.Offset
			}
			span.Length, selectedBytes = column.end()-span.Offset, selectedBytes+column.Length
		}
	}
	return span, selectedBytes
}

// Prefetch keeps the bytes of span in set, so that reading a column within it needs no I/O.
func (r *Reader) Prefetch(set *ColumnSet, span Extent) error {
	encoded, err := r.data.read(r.file, span)
	set.prefetched = append(set.prefetched[:0], encoded...)
	set.prefetchOffset = span.Offset
	return err
}

func (r *Reader) readColumnBytes(set *ColumnSet, index int) ([]byte, error) {
	column := set.locateColumn(index)
	if start := column.Offset - set.prefetchOffset; start >= 0 && column.Length >= 0 && start+column.Length <= int64(len(set.prefetched)) {
		return set.prefetched[start : start+column.Length], nil
	}
	return r.data.read(r.file, column)
}

// FindField returns the index of the column of field.
func (s *ColumnSet) FindField(field row.FieldIndex) (index int, found bool) {
	if int(field) < len(s.entries) && s.entries[field].field == field {
		return int(field), true
	}
	return slices.BinarySearchFunc(s.entries, field, func(entry columnEntry, field row.FieldIndex) int {
		return int(entry.field) - int(field)
	})
}

func (s *ColumnSet) locateColumn(index int) Extent {
	start := s.columnsOffset
	if index > 0 {
		start = s.entries[index-1].end
	}
	return Extent{Offset: start, Length: s.entries[index].end - start}
}

// ReadColumnSet decodes the header of the block at extent. It may omit the columns after lastField.
func (r *Reader) ReadColumnSet(dst *ColumnSet, extent Extent, lastField row.FieldIndex) error {
	// One read should fetch a small block up to the last column needed, if columns have a typical size.
	prefix := Extent{Offset: extent.Offset, Length: min(extent.Length, headerGuessBytes+(int64(lastField)+1)*columnGuessBytes)}
	if extent.Length > wholeBlockBytes {
		prefix.Length = headerGuessBytes
	}
	encoded, err := r.data.read(r.file, prefix)
	if err != nil {
		return err
	}
	parser := NewParser(encoded)
	header := Extent{Length: parser.Bounded(extent.Length)}
	header.Offset = extent.Offset + int64(parser.offset)
	encoded, err = r.data.read(r.file, header)
	if err != nil {
		return err
	}

	parser = NewParser(encoded)
	dst.prefetched = dst.prefetched[:0]
	dst.parseLists(&parser, extent, header.end())
	listBits := bits.Len(uint(len(dst.lists) - 1))
	entries := dst.entries[:0]
	end := dst.columnsOffset
	for field := int64(0); parser.remaining() > 0 && end <= extent.end(); field++ {
		if field > int64(lastField) {
			dst.entries = entries
			parser.offset = len(encoded)
			return r.checkDecoding(parser.Finish("column set header"))
		}
		entry := parser.Uvarint()
		if entry&entryHasGap != 0 {
			field += parser.Bounded(row.MaxFieldIndex - field)
		}
		list := entry >> entryFlagBits & (1<<listBits - 1)
		if list >= uint64(len(dst.lists)) {
			parser.fail()
		}
		end += int64(entry >> entryFlagBits >> listBits)
		entries = append(entries, columnEntry{field: row.FieldIndex(field), sparse: entry&entrySparse != 0, list: uint8(list), end: end})
	}
	dst.entries = entries
	if end != extent.end() {
		parser.fail()
	}
	return r.checkDecoding(parser.Finish("column set header"))
}

// parseLists decodes at least one list of the block at extent, whose timestamps start at offset.
func (s *ColumnSet) parseLists(parser *Parser, extent Extent, offset int64) {
	listCount := 1
	if parser.remaining() > 0 && parser.data[parser.offset] == 0 {
		parser.offset++
		if listCount = int(parser.Bounded(maxTimestampLists)); listCount < 2 {
			parser.fail()
		}
	}
	s.lists = s.lists[:0]
	for range max(1, listCount) {
		rowCount := int(parser.Bounded(MaxBlockRows))
		list := timestampList{Extent{Offset: offset, Length: parser.Bounded(extent.Length)}, rowCount}
		s.lists, offset = append(s.lists, list), list.end()
	}
	s.columnsOffset = offset
	s.isShared = listCount == 1 && s.lists[0].Length == 0
	if s.isShared {
		distance := parser.Bounded(extent.Offset)
		s.lists[0].Extent = Extent{Offset: extent.Offset - distance, Length: parser.Bounded(distance)}
	}
}
