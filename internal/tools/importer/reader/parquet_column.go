package reader

import (
	"errors"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"
)

// columnReader reads one value per row from a column chunk without repetition.
type columnReader struct {
	pages  parquet.Pages
	page   parquet.Page
	values parquet.ValueReader // Of page.
	buffer [64]parquet.Value
	unread []parquet.Value

	// The library cannot decompress a version 2 page that has only nulls and so no bytes.
	// The reader parses each header itself, to count those nulls and to check the sizes.
	headers            *io.SectionReader
	metadata           *parquetformat.ColumnMetaData
	maxDefinitionLevel int
	pendingNullCount   int32
}

func newColumnReader(file io.ReaderAt, chunk parquet.ColumnChunk, metadata *parquetformat.ColumnMetaData, maxDefinitionLevel int) *columnReader {
	offset := metadata.DataPageOffset
	if metadata.DictionaryPageOffset != 0 {
		offset = metadata.DictionaryPageOffset
	}
	return &columnReader{pages: chunk.Pages(), metadata: metadata, maxDefinitionLevel: maxDefinitionLevel, headers: io.NewSectionReader(file, offset, metadata.TotalCompressedSize)}
}

// readValue returns the next value, which is valid until the next call.
func (r *columnReader) readValue() (parquet.Value, error) {
	for len(r.unread) == 0 {
		if r.pendingNullCount > 0 {
			r.pendingNullCount--
			return parquet.Value{}, nil
		}
		if err := r.fillBuffer(); err != nil {
			return parquet.Value{}, err
		}
	}
	value := r.unread[0]
	r.unread = r.unread[1:]
	return value, nil
}

func (r *columnReader) fillBuffer() error {
	if r.values != nil {
		count, err := r.values.ReadValues(r.buffer[:])
		r.unread = r.buffer[:count]
		if count == 0 && err == nil {
			return io.ErrNoProgress
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
		r.values = nil
		return nil
	}
	r.releasePage()
	header, err := r.parseNextHeader()
	if err != nil {
		return err
	}
	page, err := r.pages.ReadPage()
	if err == nil {
		r.page = page
		r.values = page.Values()
		return nil
	}
	details := header.DataPageHeaderV2.V
	if !header.DataPageHeaderV2.Valid || details.NumNulls != details.NumValues ||
		header.CompressedPageSize != details.DefinitionLevelsByteLength+details.RepetitionLevelsByteLength {
		return err
	}
	r.pendingNullCount = details.NumNulls
	return nil
}

// parseNextHeader returns the header of the data page that the library reads next.
func (r *columnReader) parseNextHeader() (header parquetformat.PageHeader, err error) {
	decoder := thrift.NewDecoder(pageHeaderReader{new(thrift.CompactProtocol).NewReader(r.headers), r.headers.Size()})
	for {
		header = parquetformat.PageHeader{}
		if err := decoder.Decode(&header); err != nil {
			return header, err
		}
		offset, _ := r.headers.Seek(0, io.SeekCurrent) // This cannot fail.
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
