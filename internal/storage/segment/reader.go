package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

const (
	// A merge reads ahead in up to 32 files, and all of that should stay in the processor's cache.
	scanReadaheadBytes = 32 << 10
	// maxKeptSharedRows bounds the memory of each of the thousands of readers that a query may have.
	maxKeptSharedRows = 1024
	// Of an intact local block above maxBufferedBlockBytes, OpenColumns reads only the columns that it opens.
	maxBufferedBlockBytes = 1 << 20
	// Only a large row takes a block past maxRegularBlockBytes. OpenColumns then opens about maxOpenedBytes at a time.
	maxRegularBlockBytes, maxOpenedBytes = 3 << 20, 512 << 10
)

// Decoder holds the scratch memory of decoding. Readers on one goroutine may share it.
type Decoder struct {
	// Objects applies to all Readers that use the Decoder.
	Objects ObjectAccess
	held    heldRequests

	presence   decodedPresence
	listed     []uint16 // Of presence.
	values     codec.Decoder
	columnSet  ColumnSet
	timestamps []int64
	series     []byte
}

// Access is the pattern in which a Reader is used.
type Access uint8

const (
	// RandomAccess reads as little as possible, and caches index pages.
	RandomAccess Access = iota
	// SequentialAccess reads ahead, and bypasses the cache.
	SequentialAccess
	// RollupAccess caches only the source directory, and reads ahead while its reads are close together.
	RollupAccess
)

// Reader decodes the parts of one file on one goroutine. Malformed data marks the file as damaged.
type Reader struct {
	file    *File
	decoder *Decoder

	tables, chunks, indexes, data readBuffer
	shared                        readBuffer // Of timestamps that belong to an earlier block.
	lastReadings                  readBuffer // Of a stub.

	// The shared timestamps that were decoded last. Only SequentialAccess keeps more than maxKeptSharedRows.
	sharedExtent     Extent
	sharedTimestamps []int64

	sources     []SourceEntry // The directory chunk that was read last.
	sourceChunk int           // Its index.
	batches     []Batch
	joinedChunk []byte // A rollup chunk, completed with its shared times.
}

// Reset directs the reader to file and keeps its buffers. A nil file only drops the reference.
func (r *Reader) Reset(file *File, decoder *Decoder, access Access) {
	r.file = file
	r.decoder = decoder
	r.sources = r.sources[:0]
	r.sharedTimestamps = r.sharedTimestamps[:0]
	random := access != SequentialAccess
	for _, index := range [...]*readBuffer{&r.tables, &r.chunks, &r.indexes, &r.shared} {
		*index = readBuffer{useCache: random, payload: index.payload[:0]}
	}
	r.data = (readBuffer{payload: r.data.payload[:0]})
	r.lastReadings.payload = r.lastReadings.payload[:0]
	r.data.decoder, r.shared.decoder = decoder, decoder
	if !random {
		r.data.readaheadBytes = scanReadaheadBytes
	}
	if access == RollupAccess {
		r.indexes.useCache = false
		r.indexes.adaptsReadahead = true
		r.data.adaptsReadahead = true
	}
}

// File returns the file of the last Reset.
func (r *Reader) File() *File { return r.file }

func (r *Reader) checkDecoding(err error) error {
	if err != nil {
		return r.file.ReportCorruption(err)
	}
	return nil
}

// ReadTimestamps stores the timestamps of one list of a block in dst's memory, and returns them.
func (r *Reader) ReadTimestamps(dst []int64, block *ColumnSet, list int) ([]int64, error) {
	extent, rowCount := block.lists[list].Extent, block.lists[list].rowCount
	if block.isShared && extent == r.sharedExtent && rowCount == len(r.sharedTimestamps) && rowCount > 0 {
		return append(dst[:0], r.sharedTimestamps...), nil
	}
	encoded, err := r.readTimestampBytes(block, list)
	if err != nil {
		return dst[:0], err
	}
	dst, err = r.decodeTimestamps(dst, encoded, rowCount)
	if block.isShared && (!r.shared.useCache || rowCount <= maxKeptSharedRows) {
		r.sharedExtent, r.sharedTimestamps = extent, append(r.sharedTimestamps[:0], dst...)
	}
	return dst, err
}

func (r *Reader) readTimestampBytes(block *ColumnSet, list int) ([]byte, error) {
	extent := block.lists[list].Extent
	if block.isShared && !r.data.contains(extent) {
		return r.shared.read(r.file, extent)
	}
	return r.data.read(r.file, extent)
}

func (r *Reader) decodeTimestamps(dst []int64, encoded []byte, rowCount int) (_ []int64, err error) {
	if rowCount == 0 {
		return dst[:0], r.file.ReportCorruption(errors.New("block has no rows"))
	}
	dst, err = r.decoder.values.DecodeTimestamps(dst[:0], encoded, rowCount)
	if err != nil {
		return dst[:0], r.file.ReportCorruption(err)
	}
	previous := dst[0]
	for _, timestamp := range dst[1:] {
		if timestamp <= previous {
			return dst[:0], r.file.ReportCorruption(fmt.Errorf("timestamp %d follows %d in a block", timestamp, previous))
		}
		previous = timestamp
	}
	return dst, nil
}

// ReadColumn replaces the contents of dst with the column of a block that has the given index. Its positions
// refer to the timestamps of its list.
func (r *Reader) ReadColumn(dst *Column, block *ColumnSet, index int) error {
	encoded, err := r.readColumnBytes(block, index)
	if err != nil {
		return err
	}
	return r.decodeColumn(dst, encoded, block.entries[index], block.RowCount(block.FindList(index)))
}

func (r *Reader) decodeColumn(dst *Column, encoded []byte, entry columnEntry, rowCount int) error {
	dst.Field = entry.field
	dst.Sparse = dst.Sparse[:0]
	dst.Values.Reset()
	values := EncodedValues{data: encoded, Count: rowCount}
	if entry.sparse {
		last := &r.decoder.presence
		if !last.isPrefixOf(encoded, rowCount) {
			r.decoder.listed = r.decoder.listed[:0]
			set, consumed, err := r.decodePresence(&r.decoder.listed, encoded, rowCount)
			*last = decodedPresence{encoded: append(last.encoded[:0], encoded[:consumed]...), rowCount: rowCount, set: set}
			if err != nil {
				return err
			}
		}
		dst.Sparse = r.decoder.values.AppendPositions(dst.Sparse, last.set, rowCount)
		values = last.skip(encoded)
	}
	return r.DecodeValues(&dst.Values, values)
}

// DecodeValues appends the values of a column of this reader's file to dst.
func (r *Reader) DecodeValues(dst *codec.Column, values EncodedValues) error {
	return r.checkDecoding(r.decoder.values.DecodeValues(dst, values.data, values.Count))
}

// decodedPresence is the presence set that was decoded last. Fields that are sampled together have the same.
type decodedPresence struct {
	encoded  []byte
	rowCount int
	set      codec.Presence
}

func (p *decodedPresence) isPrefixOf(column []byte, rowCount int) bool {
	return rowCount == p.rowCount && len(p.encoded) > 0 && bytes.HasPrefix(column, p.encoded)
}

// skip returns the values of a column that starts with the set.
func (p *decodedPresence) skip(column []byte) EncodedValues {
	return EncodedValues{data: column[len(p.encoded):], Count: p.set.CountRows(p.rowCount)}
}

// decodePresence is codec.Decoder.DecodePresence for the non-empty set at the start of column.
func (r *Reader) decodePresence(buffer *[]uint16, column []byte, rowCount int) (set codec.Presence, consumed int, err error) {
	set, consumed, err = r.decoder.values.DecodePresence(buffer, column, rowCount)
	if err == nil && set.CountRows(rowCount) == 0 {
		return set, 0, r.file.ReportCorruption(errors.New("column has no values"))
	}
	return set, consumed, r.checkDecoding(err)
}

// ReadSeries decodes one field of the block at extent into column, and stores the timestamps of its list in dst's
// memory. It returns no timestamps if the block lacks the field. It caches the encoded timestamps and column,
// so that a repeated query of one field across many sources does not make a system call for each.
func (r *Reader) ReadSeries(dst []int64, column *Column, extent Extent, field row.FieldIndex) (_ []int64, err error) {
	key := cacheKey{r.file.id, extent.Offset, uint64(field)}
	encoded, found := r.file.cache.find(key)
	if !found {
		encoded, err = r.extractSeries(extent, field)
		if err != nil {
			return dst[:0], err
		}
		r.file.cache.insert(key, encoded)
	}
	if len(encoded) == 0 {
		return dst[:0], nil
	}
	parser := NewParser(encoded)
	rowCount, entry := int(parser.Uvarint()), columnEntry{field: field, sparse: parser.Uvarint() != 0}
	dst, err = r.decodeTimestamps(dst, parser.Bytes(), rowCount)
	if err != nil {
		return dst, err
	}
	return dst, r.decodeColumn(column, encoded[parser.offset:], entry, rowCount)
}

// extractSeries returns the row count, the sparse flag, the timestamps and the column, or nothing.
func (r *Reader) extractSeries(extent Extent, field row.FieldIndex) ([]byte, error) {
	block := &r.decoder.columnSet
	if err := r.ReadColumnSet(block, extent, field); err != nil {
		return nil, err
	}
	index, found := block.FindField(field)
	if !found {
		return nil, nil
	}
	list := block.FindList(index)
	timestamps, err := r.readTimestampBytes(block, list)
	if err != nil {
		return nil, err
	}
	series := binary.AppendUvarint(r.decoder.series[:0], uint64(block.RowCount(list)))
	series = AppendBytes(binary.AppendUvarint(series, toFlag(block.entries[index].sparse)), timestamps)
	values, err := r.data.read(r.file, block.locateColumn(index))
	series = append(series, values...)
	r.decoder.series = series
	return series, err
}

// ReadBlock replaces the contents of dst with the whole block at extent.
func (r *Reader) ReadBlock(dst *Block, extent Extent) error {
	return r.ReadColumns(dst, extent, HeaderPosition{}, math.MaxInt)
}

// ReadColumns is OpenColumns with the decoding of ReadBlock.
func (r *Reader) ReadColumns(dst *Block, extent Extent, start HeaderPosition, maxCount int) error {
	if err := r.OpenColumns(dst, extent, start, maxCount); err != nil {
		return err
	}
	for i := range dst.Columns {
		column := &dst.Columns[i]
		if rows := dst.ListRows(column.list); column.Len() < len(dst.Timestamps) {
			column.Sparse = r.decoder.values.AppendPositions(column.Sparse, column.presence, len(rows))
			for j, position := range column.Sparse {
				column.Sparse[j] = rows[position]
			}
		}
		column.list, column.presence = 0, codec.Presence{}
		if err := r.DecodeColumn(column); err != nil {
			return err
		}
	}
	dst.lists = dst.lists[:0]
	return nil
}

// DecodeColumn moves the encoded values of a column, if it has any, to its Values.
func (r *Reader) DecodeColumn(column *Column) error {
	encoded := column.Encoded
	if encoded.Count == 0 {
		return nil
	}
	column.Encoded = EncodedValues{}
	return r.DecodeValues(&column.Values, encoded)
}

// OpenColumns replaces the contents of dst with all timestamps of the block at extent, and with up to maxCount of its columns from
// start on, which is zero or an earlier Block.NextColumns. A maxCount of math.MaxInt opens all of them.
// The result is not modified, and only Block.LocateValues reads its positions.
// The numbers and repeated strings stay in Column.Encoded, which is valid until the reader reads other columns.
func (r *Reader) OpenColumns(dst *Block, extent Extent, start HeaderPosition, maxCount int) (err error) {
	dst.Reset()
	dst.positions = dst.positions[:0]
	// One read of the whole block serves those below. In a damaged file, it also tells whether any part of the block is unreadable.
	if extent.Length <= maxBufferedBlockBytes || r.file.IsStub() || r.file.Damaged() {
		whole, err := r.data.read(r.file, extent)
		if err != nil {
			return err
		}
		prefetch.Slice(whole[:min(len(whole), scanReadaheadBytes)])
	}
	block, maxBytes := &r.decoder.columnSet, int64(math.MaxInt64)
	if extent.Length > maxRegularBlockBytes && maxCount != math.MaxInt {
		maxBytes = maxOpenedBytes
	}
	if dst.NextColumns, err = r.readColumnEntries(block, extent, &start, 0, math.MaxUint32, maxCount, maxBytes); err != nil {
		return err
	}
	if err := r.openLists(dst, block); err != nil {
		return err
	}
	span := Extent{Offset: block.columnsOffset}
	if count := len(block.entries); count > 0 {
		span.Length = block.entries[count-1].end - span.Offset
	}
	encoded, err := r.data.read(r.file, span)
	if err != nil {
		return err
	}
	var last decodedPresence
	for index, entry := range block.entries {
		location := block.locateColumn(index)
		column := dst.AddColumn(entry.field)
		column.Encoded = EncodedValues{data: encoded[location.Offset-span.Offset:][:location.Length], Count: block.RowCount(int(entry.list))}
		column.list = int(entry.list)
		if entry.sparse {
			if err := r.openPresence(dst, column, &last); err != nil {
				return err
			}
		}
		if _, isKnown := codec.MeasureText(column.Encoded.data, column.Encoded.Count); isKnown {
			continue
		}
		if err := r.DecodeColumn(column); err != nil {
			return err
		}
	}
	return nil
}

// openPresence moves the presence set out of the encoded bytes of a column of block. last is that of a previous one.
func (r *Reader) openPresence(block *Block, column *Column, last *decodedPresence) error {
	encoded := column.Encoded.data
	if rowCount := column.Encoded.Count; !last.isPrefixOf(encoded, rowCount) {
		set, consumed, err := r.decodePresence(&block.positions, encoded, rowCount)
		if err != nil {
			return err
		}
		*last = decodedPresence{encoded: encoded[:consumed], rowCount: rowCount, set: set}
	}
	column.presence = last.set
	column.Encoded = last.skip(encoded)
	return nil
}
