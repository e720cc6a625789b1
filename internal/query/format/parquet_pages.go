package format

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"
)

var parquetCompression = &zstd.Codec{Level: zstd.SpeedFastest}

// encodedPages is a sequence of compressed pages of one column, with their headers.
type encodedPages struct {
	data                         []byte
	uncompressedBytes, nullCount int64
	minimum, maximum             parquet.Value // Null unless the pages have a number.
}

func (p *encodedPages) reset() { *p = encodedPages{data: p.data[:0]} }

func (p *encodedPages) appendPages(later *encodedPages, nodeType parquet.Type) {
	p.data = append(p.data, later.data...)
	p.uncompressedBytes += later.uncompressedBytes
	p.nullCount += later.nullCount
	if later.minimum.IsNull() {
		return
	}
	if p.minimum.IsNull() || nodeType.Compare(later.minimum, p.minimum) < 0 {
		p.minimum = later.minimum
	}
	if p.maximum.IsNull() || nodeType.Compare(later.maximum, p.maximum) > 0 {
		p.maximum = later.maximum
	}
}

func (c *parquetColumn) chooseEncoding() parquetformat.Encoding {
	switch {
	case c.cellType == cellLabel:
		return parquetformat.RLEDictionary
	case c.cellType == cellTime && c.isRequired:
		return parquetformat.DeltaBinaryPacked
	}
	return parquetformat.Plain
}

// pageEncoder holds the buffers for one page.
type pageEncoder struct{ body, values, compressed []byte }

var pageEncoderPool = sync.Pool{New: func() any { return &pageEncoder{} }}

// appendRun appends a run of the encoding RLE, unless count is 0.
func appendRun(dst []byte, count int32, value uint64, widthBytes int) []byte {
	if count == 0 {
		return dst
	}
	dst = binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, uint64(count)<<1), value)
	return dst[:len(dst)-8+widthBytes]
}

// encodeLevels starts the page with the definition levels, which tell the rows of spans from the nulls.
func (e *pageEncoder) encodeLevels(spans []rowSpan, rowCount int) {
	e.body = append(e.body[:0], 0, 0, 0, 0)
	var end int32
	for index := 0; index < len(spans); {
		start := spans[index].start
		e.body = appendRun(e.body, start-end, 0, 1)
		for end = start; index < len(spans) && spans[index].start == end; index++ {
			end = spans[index].end
		}
		e.body = appendRun(e.body, end-start, 1, 1)
	}
	e.body = appendRun(e.body, int32(rowCount)-end, 0, 1)
	binary.LittleEndian.PutUint32(e.body, uint32(len(e.body)-4))
}

func (e *pageEncoder) encodeValues(column *parquetColumn, cells *batchColumn) (err error) {
	e.values = e.values[:0]
	switch column.cellType {
	case cellLabel:
		width := 1
		if len(cells.words) > 0 {
			width = bits.Len64(slices.Max(cells.words) | 1)
		}
		e.values = append(e.values, byte(width))
		for index, span := range cells.spans {
			e.values = appendRun(e.values, span.end-span.start, cells.words[index], (width+7)/8)
		}
	case cellString:
		for index := range cells.words {
			text := cells.getText(index)
			e.values = append(binary.LittleEndian.AppendUint32(e.values, uint32(len(text))), text...)
		}
	case cellBool:
		e.values = append(e.values, make([]byte, (len(cells.words)+7)/8)...)
		for index, word := range cells.words {
			e.values[index/8] |= byte(word) << (index % 8)
		}
	default:
		e.values, err = parquet.LookupEncoding(column.chooseEncoding()).EncodeInt64(e.values, viewWords[int64](cells.words))
	}
	return err
}

// computeBounds returns nulls unless words has a number other than NaN.
func computeBounds(column *parquetColumn, words []uint64) (minimum, maximum parquet.Value) {
	values := encoding.Int64Values(viewWords[int64](words))
	switch column.cellType {
	case cellFloat:
		values = encoding.DoubleValues(viewWords[float64](words))
	case cellBool, cellString, cellLabel:
		return minimum, maximum
	}
	minimum, maximum, _ = column.nodeType.NewPage(0, len(words), values).Bounds()
	if column.cellType == cellFloat && math.IsNaN(minimum.Double()) {
		return parquet.Value{}, parquet.Value{}
	}
	return minimum, maximum
}

// encodeDataPage fills the empty dst.
func (e *pageEncoder) encodeDataPage(dst *encodedPages, column *parquetColumn, cells *batchColumn, rowCount int) error {
	if e.body = e.body[:0]; !column.isRequired {
		e.encodeLevels(cells.spans, rowCount)
	}
	if err := e.encodeValues(column, cells); err != nil {
		return err
	}
	e.body = append(e.body, e.values...)
	dst.nullCount = int64(rowCount - cells.countValues())
	dst.minimum, dst.maximum = computeBounds(column, cells.words)
	header := parquetformat.PageHeader{Type: parquetformat.DataPage}
	header.DataPageHeader.Set(parquetformat.DataPageHeader{
		NumValues: int32(rowCount), Encoding: column.chooseEncoding(), DefinitionLevelEncoding: parquetformat.RLE, RepetitionLevelEncoding: parquetformat.RLE,
		Statistics: parquetformat.Statistics{NullCount: dst.nullCount},
	})
	return e.compressPage(dst, &header)
}

// encodeDictionaryPage fills the empty dst.
func (e *pageEncoder) encodeDictionaryPage(dst *encodedPages, texts []string) error {
	e.body = e.body[:0]
	for _, text := range texts {
		e.body = append(binary.LittleEndian.AppendUint32(e.body, uint32(len(text))), text...)
	}
	header := parquetformat.PageHeader{Type: parquetformat.DictionaryPage}
	header.DictionaryPageHeader.Set(parquetformat.DictionaryPageHeader{NumValues: int32(len(texts)), Encoding: parquetformat.Plain})
	return e.compressPage(dst, &header)
}

// compressPage completes header, and appends it and e.body to dst.
func (e *pageEncoder) compressPage(dst *encodedPages, header *parquetformat.PageHeader) (err error) {
	if e.compressed, err = parquetCompression.Encode(e.compressed, e.body); err != nil {
		return err
	}
	header.UncompressedPageSize, header.CompressedPageSize, header.CRC = int32(len(e.body)), int32(len(e.compressed)), int32(crc32.ChecksumIEEE(e.compressed))
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), header)
	dst.data = append(append(dst.data, encoded...), e.compressed...)
	dst.uncompressedBytes += int64(len(encoded) + len(e.body))
	return err
}
