package segment

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A block is a column set. All numbers are varints:
//
//	| header_length | row_count | timestamps_length | entries | timestamps | columns |
//
// header_length covers row_count to entries. An entry is column_length<<2 | sparse<<1 | has_gap, followed,
// if has_gap, by the number of field indexes skipped. A block that shares the timestamps of an earlier one has
// a timestamps_length of 0, followed by their distance before the block and their length.
const (
	entryHasGap      = 1
	entrySparse      = 2
	entryFlagBits    = 2
	headerGuessBytes = 512
	columnGuessBytes = 256
	wholeBlockBytes  = 12 << 10 // Up to this size, one read fetches a column set.
)

// columnSetBuilder assembles a column set. The caller appends columns to body.
type columnSetBuilder struct {
	entries, body, head []byte
	fields              []row.FieldIndex // Of the columns.
	columnStart         int
	nextField           row.FieldIndex
}

func (b *columnSetBuilder) reset() {
	b.entries = b.entries[:0]
	b.body = b.body[:0]
	b.fields = b.fields[:0]
	b.columnStart = 0
	b.nextField = 0
}

// endColumn records the bytes that were appended to body since the last call as the column of field.
func (b *columnSetBuilder) endColumn(field row.FieldIndex, sparse bool) {
	entry := uint64(len(b.body)-b.columnStart)<<entryFlagBits | toFlag(sparse)*entrySparse | toFlag(field != b.nextField)
	b.entries = binary.AppendUvarint(b.entries, entry)
	if field != b.nextField {
		b.entries = binary.AppendUvarint(b.entries, uint64(field-b.nextField))
	}
	b.fields = append(b.fields, field)
	b.columnStart = len(b.body)
	b.nextField = field + 1
}

// writeTo writes the column set with either its own encoded timestamps or, if those are empty, the extent of shared ones.
func (b *columnSetBuilder) writeTo(pages *pageWriter, rowCount int, timestamps []byte, shared Extent) (length int64) {
	var buffer [4 * binary.MaxVarintLen64]byte
	counts := binary.AppendUvarint(binary.AppendUvarint(buffer[:0], uint64(rowCount)), uint64(len(timestamps)))
	if len(timestamps) == 0 {
		counts = binary.AppendUvarint(binary.AppendUvarint(counts, uint64(pages.offset-shared.Offset)), uint64(shared.Length))
	}
	b.head = binary.AppendUvarint(b.head[:0], uint64(len(counts)+len(b.entries)))
	b.head = append(append(append(b.head, counts...), b.entries...), timestamps...)
	return pages.write(b.head).Length + pages.write(b.body).Length
}

type columnEntry struct {
	field  row.FieldIndex
	sparse bool
	end    int64 // The offset after the column.
}

// ColumnSet is the decoded header of a block.
type ColumnSet struct {
	rowCount      int
	timestamps    Extent
	isShared      bool // The timestamps belong to an earlier block.
	columnsOffset int64
	entries       []columnEntry
	// prefetched holds the payload from prefetchOffset on; see Reader.Prefetch.
	prefetched     []byte
	prefetchOffset int64
}

// RowCount returns the number of a block's timestamps.
func (s *ColumnSet) RowCount() int { return s.rowCount }

// EstimateDecodedBytes returns the memory that the header and its prefetched columns take.
func (s *ColumnSet) EstimateDecodedBytes() int { return 256 + 16*len(s.entries) + len(s.prefetched) }

// SumCapacity returns the memory that its buffers hold.
func (s *ColumnSet) SumCapacity() int { return 256 + 16*cap(s.entries) + cap(s.prefetched) }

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
	dst.rowCount = int(parser.Bounded(MaxBlockRows))
	dst.prefetched = dst.prefetched[:0]
	dst.timestamps = Extent{Offset: header.end(), Length: parser.Bounded(extent.Length)}
	dst.columnsOffset = dst.timestamps.end()
	dst.isShared = dst.rowCount > 0 && dst.timestamps.Length == 0
	if dst.isShared {
		distance := parser.Bounded(extent.Offset)
		dst.timestamps = Extent{Offset: extent.Offset - distance, Length: parser.Bounded(distance)}
	}
	entries := dst.entries[:0]
	end := dst.columnsOffset
	for field := int64(0); parser.remaining() > 0 && end <= extent.end(); field++ {
		if field > int64(lastField) {
			dst.entries = entries
			return nil
		}
		entry := parser.Uvarint()
		if entry&entryHasGap != 0 {
			field += parser.Bounded(row.MaxFieldIndex - field)
		}
		end += int64(entry >> entryFlagBits)
		entries = append(entries, columnEntry{field: row.FieldIndex(field), sparse: entry&entrySparse != 0, end: end})
	}
	dst.entries = entries
	if end != extent.end() {
		parser.fail()
	}
	return r.checkDecoding(parser.Finish("column set header"))
}
