package reader

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"

	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxDecodedRows is the number of rows that are decoded together, column by column.
const maxDecodedRows = 256

// headerBufferBytes covers most page headers.
const headerBufferBytes = 256

// columnReader reads one value per row from a column chunk without repetition.
type columnReader struct {
	index    int // Of its column.
	declared *columnType
	convert  func(parquet.Value) row.Value
	// cells holds the result of decodeRows.
	cells codec.Column

	pages parquet.Pages
	page  parquet.Page // Nil for one that has only nulls.
	// The unread part of the page: its rows, their definition levels, and their values in one of four forms.
	rowCount   int
	levels     []byte
	indexes    []int32 // Into dictionary.
	doubles    []float64
	integers   []int64
	values     parquet.ValueReader
	dictionary codec.Column
	buffer     []parquet.Value
	text       []byte // The memory of cells.Text, unless that is the dictionary's.

	// The library cannot decompress a version 2 page that has only nulls and so no bytes.
	// The reader parses each header itself, to count those nulls and to check the sizes.
	headers            *io.SectionReader
	metadata           *parquetformat.ColumnMetaData
	maxDefinitionLevel int
}

func newColumnReader(file io.ReaderAt, chunk parquet.ColumnChunk, metadata *parquetformat.ColumnMetaData, maxDefinitionLevel int) *columnReader {
	offset := metadata.DataPageOffset
	if metadata.DictionaryPageOffset != 0 {
		offset = metadata.DictionaryPageOffset
	}
	return &columnReader{pages: chunk.Pages(), metadata: metadata, maxDefinitionLevel: maxDefinitionLevel, headers: io.NewSectionReader(file, offset, metadata.TotalCompressedSize)}
}

// decodeRows replaces r.cells with the next count rows, which must not exceed r.rowCount.
func (r *columnReader) decodeRows(count int) error {
	r.rowCount -= count
	valueCount := count
	var levels []byte
	if r.page == nil {
		valueCount = 0
	} else if r.values == nil && r.maxDefinitionLevel > 0 {
		levels, r.levels = r.levels[:count], r.levels[count:]
		valueCount = bytes.Count(levels, []byte{byte(r.maxDefinitionLevel)})
	}
	if err := r.decodeValues(valueCount); err != nil || valueCount == count {
		return err
	}
	kinds, bits := slices.Grow(r.cells.Kinds, count)[:count], slices.Grow(r.cells.Bits, count)[:count]
	for index := count - 1; index >= 0; index-- {
		if valueCount > 0 && int(levels[index]) == r.maxDefinitionLevel {
			valueCount--
			kinds[index], bits[index] = kinds[valueCount], bits[valueCount]
		} else {
			kinds[index], bits[index] = format.KindMissing, 0
		}
	}
	r.cells.Kinds, r.cells.Bits = kinds, bits
	return nil
}

// decodeValues replaces r.cells with count values. Only those of r.values include nulls.
func (r *columnReader) decodeValues(count int) error {
	kinds, bits := slices.Grow(r.cells.Kinds[:0], count)[:count], slices.Grow(r.cells.Bits[:0], count)[:count]
	r.cells = codec.Column{Kinds: kinds, Bits: bits, Text: r.text[:0]}
	switch {
	case count == 0:
	case r.indexes != nil:
		for index, entry := range r.indexes[:count] {
			kinds[index], bits[index] = r.dictionary.Kinds[entry], r.dictionary.Bits[entry]
		}
		r.indexes, r.cells.Text = r.indexes[count:], r.dictionary.Text
		return nil
	case r.doubles != nil:
		for index, number := range r.doubles[:count] {
			kinds[index], bits[index] = row.CompactFloat(number)
		}
		r.doubles = r.doubles[count:]
	case r.integers != nil:
		factor := r.declared.integerFactor
		limit := math.MaxInt64 / 2 / factor // convert knows the exact range of a timestamp.
		for index, number := range r.integers[:count] {
			if kinds[index], bits[index] = row.KindInt, uint64(number*factor); number > limit || number < -limit {
				r.setCell(index, r.convert(parquet.Int64Value(number)))
			}
		}
		r.integers = r.integers[count:]
	default:
		r.buffer = slices.Grow(r.buffer[:0], count)[:count]
		for unread := r.buffer; len(unread) > 0; {
			readCount, err := r.values.ReadValues(unread)
			if unread = unread[readCount:]; readCount == 0 || err != nil && !errors.Is(err, io.EOF) {
				return cmp.Or(err, io.ErrNoProgress)
			}
		}
		for index, value := range r.buffer {
			if kinds[index], bits[index] = format.KindMissing, 0; !value.IsNull() {
				r.setCell(index, r.convert(value))
			}
		}
	}
	r.text = r.cells.Text
	return nil
}

func (r *columnReader) setCell(index int, value row.Value) {
	if value.Kind == row.KindString {
		value.Bits = r.cells.AppendText(value.Text)
	}
	r.cells.Kinds[index], r.cells.Bits[index] = value.Kind, value.Bits
}

// openPage chooses the fastest form of the page's values. A dictionary is converted once.
func (r *columnReader) openPage(page parquet.Page) {
	r.page, r.rowCount, r.levels = page, int(page.NumValues()), page.DefinitionLevels()
	r.indexes, r.doubles, r.integers, r.values = nil, nil, nil, nil
	switch dictionary, data := page.Dictionary(), page.Data(); {
	case dictionary != nil:
		for index := r.dictionary.Len(); index < dictionary.Len(); index++ {
			r.dictionary.Append(r.convert(dictionary.Index(int32(index))))
		}
		r.indexes = slices.Clip(data.Int32())
	case r.declared.isDouble:
		r.doubles = slices.Clip(data.Double())
	case r.declared.integerFactor != 0 && page.Type().Kind() == parquet.Int64:
		r.integers = slices.Clip(data.Int64())
	default:
		r.values = page.Values()
	}
}

// readNextPage requires that r.rowCount is 0.
func (r *columnReader) readNextPage() error {
	r.releasePage()
	header, err := r.parseNextHeader()
	if err != nil {
		return err
	}
	page, err := r.pages.ReadPage()
	if err == nil {
		r.openPage(page)
		return nil
	}
	details := header.DataPageHeaderV2.V
	if !header.DataPageHeaderV2.Valid || details.NumNulls != details.NumValues ||
		header.CompressedPageSize != details.DefinitionLevelsByteLength+details.RepetitionLevelsByteLength {
		return err
	}
	r.rowCount = int(details.NumNulls)
	return nil
}

// parseNextHeader returns the header of the data page that the library reads next.
func (r *columnReader) parseNextHeader() (header parquetformat.PageHeader, err error) {
	for {
		buffered := bufio.NewReaderSize(r.headers, headerBufferBytes)
		decoder := thrift.NewDecoder(pageHeaderReader{new(thrift.CompactProtocol).NewReader(buffered), r.headers.Size()})
		header = parquetformat.PageHeader{}
		if err := decoder.Decode(&header); err != nil {
			return header, err
		}
		offset, _ := r.headers.Seek(-int64(buffered.Buffered()), io.SeekCurrent) // This cannot fail.
		if err := checkPageSizes(&header, r.metadata, r.headers, offset); err != nil {
			return header, err
		}
		if err := r.checkEncodedCounts(&header, offset); err != nil {
			return header, err
		}
		if _, err := r.headers.Seek(int64(max(0, header.CompressedPageSize)), io.SeekCurrent); err != nil {
			return header, err
		}
		if header.Type != parquetformat.DictionaryPage {
			return header, nil
		}
	}
}

func (r *columnReader) releasePage() {
	if r.page != nil {
		parquet.Release(r.page)
		r.page = nil
	}
}

func (r *columnReader) close() {
	r.releasePage()
	r.pages.Close()
}
