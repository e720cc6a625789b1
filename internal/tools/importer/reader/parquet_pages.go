package reader

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// maxUncheckedPageSize is the size or count up to which a page may exceed its column chunk, whose totals some writers misstate.
const maxUncheckedPageSize = 16 << 20

// checkPageSizes compares what a page declares with the footer, since the library allocates that before it verifies it.
// The page's content starts at offset in chunk.
func checkPageSizes(header *parquetformat.PageHeader, metadata *parquetformat.ColumnMetaData, chunk io.ReaderAt, offset int64) error {
	details := &header.DataPageHeaderV2.V
	uncompressedBytes := uint64(header.UncompressedPageSize)
	isCompressed := !details.IsCompressed.Valid || details.IsCompressed.V
	levelBytes := int64(details.DefinitionLevelsByteLength) + int64(details.RepetitionLevelsByteLength)
	openBody := func() io.Reader {
		return io.NewSectionReader(chunk, offset+levelBytes, int64(header.CompressedPageSize)-levelBytes)
	}
	if isCompressed {
		uncompressedBytes = max(uncompressedBytes, readDecodedSize(openBody(), metadata.Codec))
	}
	for _, size := range []struct {
		unit     string
		declared uint64
		limit    int64
	}{
		{"bytes", uint64(header.CompressedPageSize), metadata.TotalCompressedSize},
		{"uncompressed bytes", uncompressedBytes, metadata.TotalUncompressedSize},
		{"values", max(uint64(header.DataPageHeader.V.NumValues), uint64(details.NumValues)), metadata.NumValues},
		{"dictionary entries", uint64(header.DictionaryPageHeader.V.NumValues), metadata.TotalUncompressedSize},
	} {
		if size.declared > uint64(max(size.limit, maxUncheckedPageSize)) {
			return fmt.Errorf("the Parquet file is damaged: a page declares %d %s, and its column chunk at most %d", size.declared, size.unit, size.limit)
		}
	}
	if isCompressed && metadata.Codec == parquetformat.Lz4Raw {
		return checkLZ4Block(openBody(), uncompressedBytes)
	}
	return nil
}

// checkLZ4Block decodes a block, since the library doubles its buffer after every error of LZ4, without a limit.
func checkLZ4Block(compressed io.Reader, uncompressedBytes uint64) error {
	block, err := io.ReadAll(compressed)
	if err != nil {
		return err
	}
	if _, err := lz4.UncompressBlock(block, make([]byte, uncompressedBytes+1)); err != nil { // It refuses an empty buffer.
		return fmt.Errorf("the Parquet file is damaged: %w", err)
	}
	return nil
}

// thriftReader lets the interface be embedded although it has a method of its own name.
type thriftReader = thrift.Reader

// pageHeaderReader checks the size of a page's statistics, which the library's reader allocates before it reads them.
type pageHeaderReader struct {
	thriftReader
	chunkSizeBytes int64
}

// ReadBytes implements thrift.Reader.
func (r pageHeaderReader) ReadBytes() ([]byte, error) {
	length, err := r.ReadLength()
	if err != nil {
		return nil, err
	}
	if int64(length) > r.chunkSizeBytes {
		return nil, fmt.Errorf("the Parquet file is damaged: a page declares %d bytes of statistics, and its column chunk has %d", length, r.chunkSizeBytes)
	}
	value := make([]byte, length)
	_, err = io.ReadFull(r.Reader(), value)
	return value, err
}

// readDecodedSize returns the size that compressed data declares at its start, or 0.
func readDecodedSize(compressed io.Reader, codec parquetformat.CompressionCodec) (sizeBytes uint64) {
	var prefix [zstd.HeaderMaxSize]byte
	length, _ := io.ReadFull(compressed, prefix[:]) // The library reports a failed read.
	var frame zstd.Header
	if codec == parquetformat.Snappy {
		sizeBytes, _ = binary.Uvarint(prefix[:length])
	} else if codec == parquetformat.Zstd && frame.Decode(prefix[:length]) == nil {
		sizeBytes = frame.FrameContentSize
	}
	return sizeBytes
}
