package segment

import (
	"encoding/binary"
	"math"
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
	headerGuessBytes = 512 // It exceeds the longest header_length and lists.
	columnGuessBytes = 256
	wholeBlockBytes  = 12 << 10 // Up to this size, one read fetches a column set.
	maxEntryBytes    = 2 * binary.MaxVarintLen64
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
	isShared      bool  // The timestamps of the sole list belong to an earlier block.
	columnsOffset int64 // That of the column of entries[0].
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

// CountMinValues returns a lower bound of the number of values of the column that has the given index.
func (s *ColumnSet) CountMinValues(index int) int {
	if s.entries[index].sparse {
		return 1
	}
	return s.RowCount(s.FindList(index))
}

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

// IsPrefetched reports whether Reader.Prefetch has kept the column that has the given index.
func (s *ColumnSet) IsPrefetched(index int) bool { return s.isPrefetched(s.locateColumn(index)) }

func (s *ColumnSet) isPrefetched(column Extent) bool {
	return column.Offset >= s.prefetchOffset && column.Length >= 0 && column.end() <= s.prefetchOffset+int64(len(s.prefetched))
}

func (r *Reader) readColumnBytes(set *ColumnSet, index int) ([]byte, error) {
	column := set.locateColumn(index)
	if set.isPrefetched(column) {
		return set.prefetched[column.Offset-set.prefetchOffset:][:column.Length], nil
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

// HeaderPosition locates an entry of a block's header. The zero value locates the first.
type HeaderPosition struct {
	entryOffset, columnOffset int64
	field                     int64 // The least index that the entry can have.
}

// IsZero reports whether p is the zero value.
func (p HeaderPosition) IsZero() bool { return p.entryOffset == 0 }

// ReadColumnSet decodes the header of the block at extent. It may omit the columns after lastField.
func (r *Reader) ReadColumnSet(dst *ColumnSet, extent Extent, lastField row.FieldIndex) error {
	return r.ReadColumnRange(dst, extent, &HeaderPosition{}, 0, lastField)
}

// ReadColumnRange is ReadColumnSet without the columns before firstField. It reads the header from *start on, which must be zero or
// the result of a call for the same block without a greater firstField, and advances *start past the omitted entries.
func (r *Reader) ReadColumnRange(dst *ColumnSet, extent Extent, start *HeaderPosition, firstField, lastField row.FieldIndex) error {
	_, err := r.readColumnEntries(dst, extent, start, firstField, lastField, math.MaxInt, math.MaxInt64)
	return err
}

// readColumnEntries is ReadColumnRange for at most maxCount columns, the last of which starts within maxBytes of the first.
// It returns the position after them, or zero if it has read all.
func (r *Reader) readColumnEntries(dst *ColumnSet, extent Extent, start *HeaderPosition, firstField, lastField row.FieldIndex, maxCount int, maxBytes int64,
) (next HeaderPosition, err error) {
	// One read should fetch a small block up to the last column needed, if columns have a typical size.
	prefix := Extent{Offset: extent.Offset, Length: min(extent.Length, headerGuessBytes+(int64(lastField)+1)*columnGuessBytes)}
	if extent.Length > wholeBlockBytes {
		prefix.Length = headerGuessBytes
	}
	encoded, err := r.data.read(r.file, prefix)
	if err != nil {
		return next, err
	}
	parser := NewParser(encoded)
	headerEnd := extent.Offset + parser.Bounded(extent.Length)
	headerEnd += int64(parser.offset)
	parser.data = encoded[:min(int64(len(encoded)), headerEnd-extent.Offset)]
	dst.prefetched = dst.prefetched[:0]
	dst.parseLists(&parser, extent, headerEnd)
	if parser.failed {
		return next, r.checkDecoding(parser.Finish("column set header"))
	}
	if start.IsZero() {
		*start = HeaderPosition{entryOffset: extent.Offset + int64(parser.offset), columnOffset: dst.columnsOffset}
	}
	// The read exceeds the entries through lastField, unless it reaches the end of the header.
	entriesOffset := start.entryOffset
	entryCount := int64(lastField) - start.field + 1
	if int64(firstField) <= start.field { // No entry is skipped.
		entryCount = min(entryCount, int64(maxCount))
	}
	encoded, err = r.data.read(r.file, Extent{Offset: entriesOffset, Length: min(headerEnd-entriesOffset, entryCount*maxEntryBytes+1)})
	if err != nil {
		return next, err
	}

	parser = NewParser(encoded)
	listBits := bits.Len(uint(len(dst.lists) - 1))
	entries := dst.entries[:0]
	field, end := start.field, start.columnOffset
	for ; parser.remaining() > 0 && end <= extent.end() && field <= int64(lastField); field++ {
		if len(entries) == maxCount || end-start.columnOffset >= maxBytes {
			next = HeaderPosition{entryOffset: entriesOffset + int64(parser.offset), columnOffset: end, field: field}
			break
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
		if field < int64(firstField) {
			*start = HeaderPosition{entryOffset: entriesOffset + int64(parser.offset), columnOffset: end, field: field + 1}
			continue
		}
		entries = append(entries, columnEntry{field: row.FieldIndex(field), sparse: entry&entrySparse != 0, list: uint8(list), end: end})
	}
	dst.entries, dst.columnsOffset = entries, start.columnOffset
	if end > extent.end() || parser.remaining() == 0 && end != extent.end() {
		parser.fail()
	}
	parser.offset = len(encoded)
	return next, r.checkDecoding(parser.Finish("column set header"))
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
