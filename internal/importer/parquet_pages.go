package importer

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	parquetformat "github.com/parquet-go/parquet-go/format"
)

// maxUncheckedPageSize is the size or count up to which a page may exceed its column chunk, whose totals some writers misstate.
const maxUncheckedPageSize = 16 << 20

// checkPageSizes compares what a page declares with the footer, since the library allocates that before it verifies it.
// The page's content starts at offset in chunk.
func checkPageSizes(header *parquetformat.PageHeader, metadata *parquetformat.ColumnMetaData, chunk io.ReaderAt, offset int64) error {
	details := &header.DataPageHeaderV2.V
	uncompressedBytes := uint64(header.UncompressedPageSize)
	if !details.IsCompressed.Valid || details.IsCompressed.V {
		levelBytes := int64(details.DefinitionLevelsByteLength) + int64(details.RepetitionLevelsByteLength)
		uncompressedBytes = max(uncompressedBytes, readDecodedSize(io.NewSectionReader(chunk, offset+levelBytes, int64(header.CompressedPageSize)-levelBytes), metadata.Codec))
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
	return nil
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
