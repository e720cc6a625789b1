package importer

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
	// After an error the reader finds the page's header itself, to count those nulls.
	headers                    *io.SectionReader
	pageCount, parsedPageCount int
	pendingNullCount           int32
}

func newColumnReader(file io.ReaderAt, chunk parquet.ColumnChunk, metadata *parquetformat.ColumnMetaData) *columnReader {
	offset := metadata.DataPageOffset
	if metadata.DictionaryPageOffset != 0 {
		offset = metadata.DictionaryPageOffset
	}
	return &columnReader{pages: chunk.Pages(), headers: io.NewSectionReader(file, offset, metadata.TotalCompressedSize)}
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
	page, err := r.pages.ReadPage()
	r.pageCount++
	if err == nil {
		r.page = page
		r.values = page.Values()
		return nil
	}
	header, headerErr := r.parseCurrentHeader()
	details := header.DataPageHeaderV2.V
	if headerErr != nil || !header.DataPageHeaderV2.Valid || details.NumNulls != details.NumValues ||
		header.CompressedPageSize != details.DefinitionLevelsByteLength+details.RepetitionLevelsByteLength {
		return err
	}
	r.pendingNullCount = details.NumNulls
	return nil
}

// parseCurrentHeader returns the header of the data page that was last requested from the library.
func (r *columnReader) parseCurrentHeader() (header parquetformat.PageHeader, err error) {
	decoder := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(r.headers))
	for r.parsedPageCount < r.pageCount {
		header = parquetformat.PageHeader{}
		if err := decoder.Decode(&header); err != nil {
			return header, err
		}
		if _, err := r.headers.Seek(int64(max(0, header.CompressedPageSize)), io.SeekCurrent); err != nil {
			return header, err
		}
		if header.Type != parquetformat.DictionaryPage {
			r.parsedPageCount++
		}
	}
	return header, nil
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
