package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
)

const (
	scanReadaheadBytes = 128 << 10
	// maxBlockValues bounds the memory of a decoded block. It admits a row with every possible field.
	maxBlockValues = 1 << 24
)

// Decoder holds the scratch memory of decoding. Readers on one goroutine may share it.
type Decoder struct {
	presence  decodedPresence
	values    codec.Decoder
	columnSet ColumnSet
	series    []byte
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

	// The shared timestamps that were decoded last, with SequentialAccess.
	sharedExtent     Extent
	sharedTimestamps []int64

	sources     []SourceEntry // The directory chunk that was read last.
	sourceChunk int           // Its index.
	batches     []Batch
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

// ReadTimestamps stores the timestamps of a block in dst's memory, and returns them.
func (r *Reader) ReadTimestamps(dst []int64, block *ColumnSet) ([]int64, error) {
	if block.isShared && block.timestamps == r.sharedExtent && block.rowCount == len(r.sharedTimestamps) {
		return append(dst[:0], r.sharedTimestamps...), nil
	}
	encoded, err := r.readTimestampBytes(block)
	if err != nil {
		return dst[:0], err
	}
	dst, err = r.decodeTimestamps(dst, encoded, block.rowCount)
	if block.isShared && !r.shared.useCache {
		r.sharedExtent, r.sharedTimestamps = block.timestamps, append(r.sharedTimestamps[:0], dst...)
	}
	return dst, err
}

func (r *Reader) readTimestampBytes(block *ColumnSet) ([]byte, error) {
	if block.isShared && !r.data.contains(block.timestamps) {
		return r.shared.read(r.file, block.timestamps)
	}
	return r.data.read(r.file, block.timestamps)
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

// ReadColumn replaces the contents of dst with the column of a block that has the given index.
func (r *Reader) ReadColumn(dst *Column, block *ColumnSet, index int) error {
	encoded, err := r.readColumnBytes(block, index)
	if err != nil {
		return err
	}
	return r.decodeColumn(dst, encoded, block.entries[index], block.rowCount)
}

func (r *Reader) decodeColumn(dst *Column, encoded []byte, entry columnEntry, rowCount int) error {
	values, err := r.openColumn(dst, encoded, entry, rowCount)
	if err != nil {
		return err
	}
	return r.DecodeValues(&dst.Values, values)
}

// openColumn sets the field and the positions of dst, and empties its values.
func (r *Reader) openColumn(dst *Column, encoded []byte, entry columnEntry, rowCount int) (EncodedValues, error) {
	dst.Field = entry.field
	dst.Sparse = dst.Sparse[:0]
	dst.Values.Reset()
	values := EncodedValues{data: encoded, Count: rowCount}
	if entry.sparse {
		consumed, err := r.decodePresence(dst, encoded, rowCount)
		if err != nil {
			return values, r.file.ReportCorruption(err)
		}
		values = EncodedValues{data: encoded[consumed:], Count: len(dst.Sparse)}
	}
	if values.Count == 0 {
		return values, r.file.ReportCorruption(fmt.Errorf("column of field %d has no values", dst.Field))
	}
	return values, nil
}

// DecodeValues appends the values of a column of this reader's file to dst.
func (r *Reader) DecodeValues(dst *codec.Column, values EncodedValues) error {
	return r.checkDecoding(r.decoder.values.DecodeValues(dst, values.data, values.Count))
}

// decodedPresence is the presence set that was decoded last. Fields that are sampled together have the same.
type decodedPresence struct {
	encoded   []byte
	rowCount  int
	positions []uint16
}

// decodePresence sets dst.Sparse from the start of encoded, and returns the length of the set's encoding.
func (r *Reader) decodePresence(dst *Column, encoded []byte, rowCount int) (consumed int, err error) {
	last := &r.decoder.presence
	if rowCount != last.rowCount || len(last.encoded) == 0 || !bytes.HasPrefix(encoded, last.encoded) {
		last.positions, consumed, err = r.decoder.values.DecodePresence(last.positions[:0], encoded, rowCount)
		last.encoded = append(last.encoded[:0], encoded[:consumed]...)
		last.rowCount = rowCount
	}
	dst.Sparse = append(dst.Sparse[:0], last.positions...)
	return len(last.encoded), err
}

// ReadSeries decodes one field of the block at extent into column, and stores the block's timestamps in dst's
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
	timestamps, err := r.readTimestampBytes(block)
	if err != nil {
		return nil, err
	}
	series := binary.AppendUvarint(r.decoder.series[:0], uint64(block.rowCount))
	series = AppendBytes(binary.AppendUvarint(series, toFlag(block.entries[index].sparse)), timestamps)
	values, err := r.data.read(r.file, block.locateColumn(index))
	series = append(series, values...)
	r.decoder.series = series
	return series, err
}

// ReadBlock replaces the contents of dst with the whole block at extent.
func (r *Reader) ReadBlock(dst *Block, extent Extent) error { return r.readBlock(dst, extent, false) }

// OpenBlock is ReadBlock, but leaves the columns of numbers in Column.Encoded, which is valid until the reader reads another block.
func (r *Reader) OpenBlock(dst *Block, extent Extent) error { return r.readBlock(dst, extent, true) }

func (r *Reader) readBlock(dst *Block, extent Extent, defersNumbers bool) error {
	dst.Reset()
	encoded, err := r.data.read(r.file, extent)
	if err != nil {
		return err
	}
	// These reads are served from the buffer that holds encoded, or from another.
	block := &r.decoder.columnSet
	if err = r.ReadColumnSet(block, extent, math.MaxUint32); err != nil {
		return err
	}
	dst.Timestamps, err = r.ReadTimestamps(dst.Timestamps, block)
	if err != nil {
		return err
	}
	valueCount := 0
	for index, entry := range block.entries {
		column := dst.AddColumn(0)
		location := block.locateColumn(index)
		values, err := r.openColumn(column, encoded[location.Offset-extent.Offset:][:location.Length], entry, block.rowCount)
		if err != nil {
			return err
		}
		valueCount += values.Count
		if valueCount > maxBlockValues {
			return r.file.ReportCorruption(fmt.Errorf("block has more than %d values", maxBlockValues))
		}
		if defersNumbers && codec.HasOnlyNumbers(values.data) {
			column.Encoded = values
		} else if err := r.DecodeValues(&column.Values, values); err != nil {
			return err
		}
	}
	return nil
}
