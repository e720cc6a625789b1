package reader

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"

	"github.com/parquet-go/parquet-go"
	parquetformat "github.com/parquet-go/parquet-go/format"

	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// maxPaddingValues is the number of values by which an encoding may exceed its page, since writers pad the last run.
const maxPaddingValues = 1 << 20

// checkEncodedCounts compares the counts within a data page's body with its header, since the library allocates
// them before it verifies them. It leaves all other damage to the library. The page must have passed checkPageSizes.
func (r *columnReader) checkEncodedCounts(header *parquetformat.PageHeader, offset int64) error {
	isVersion1 := header.Type == parquetformat.DataPage
	if !isVersion1 && header.Type != parquetformat.DataPageV2 {
		return nil
	}
	body := make([]byte, header.CompressedPageSize)
	if _, err := io.ReadFull(io.NewSectionReader(r.headers, offset, int64(len(body))), body); err != nil {
		return fmt.Errorf("the Parquet file is damaged: %w", err)
	}
	var levels []byte
	valueCount, encoding, isCompressed := header.DataPageHeader.V.NumValues, header.DataPageHeader.V.Encoding, true
	if details := &header.DataPageHeaderV2.V; !isVersion1 {
		valueCount, encoding, isCompressed = details.NumValues, details.Encoding, !details.IsCompressed.Valid || details.IsCompressed.V
		sections := wire.NewDecoder(body)
		sections.FixedBytes(int(max(0, details.RepetitionLevelsByteLength)))
		levels = sections.FixedBytes(int(max(0, details.DefinitionLevelsByteLength)))
		body = sections.FixedBytes(sections.Len())
	}
	if isCompressed && len(body) > 0 {
		var err error
		if body, err = parquet.LookupCompressionCodec(r.metadata.Codec).Decode(make([]byte, header.UncompressedPageSize), body); err != nil {
			return fmt.Errorf("decompressing a page: %w", err)
		}
	}
	values := wire.NewDecoder(body)
	var levelCount uint64
	if r.maxDefinitionLevel > 0 {
		if isVersion1 {
			levels = readLengthPrefixed(&values)
		}
		if !isVersion1 || header.DataPageHeader.V.DefinitionLevelEncoding == parquetformat.RLE {
			levelCount = countRunValues(levels, bits.Len(uint(r.maxDefinitionLevel)))
		}
	}
	if count := max(levelCount, countEncodedValues(&values, encoding)); count > uint64(valueCount)+maxPaddingValues {
		return fmt.Errorf("the Parquet file is damaged: a page encodes %d values, and its header declares %d", count, valueCount)
	}
	return nil
}

// countEncodedValues returns 0 for an encoding that states no count.
func countEncodedValues(values *wire.Decoder, encoding parquetformat.Encoding) uint64 {
	switch encoding {
	case parquetformat.DeltaBinaryPacked, parquetformat.DeltaLengthByteArray:
		return skipDeltaValues(values)
	case parquetformat.DeltaByteArray:
		prefixCount := skipDeltaValues(values)
		return max(prefixCount, skipDeltaValues(values))
	case parquetformat.PlainDictionary, parquetformat.RLEDictionary: //nolint:staticcheck // Writers still use the deprecated PlainDictionary.
		bitWidth := int(values.Byte())
		return countRunValues(values.FixedBytes(values.Len()), bitWidth)
	case parquetformat.RLE:
		return countRunValues(readLengthPrefixed(values), 1)
	default:
		return 0
	}
}

func readLengthPrefixed(decoder *wire.Decoder) []byte {
	length := decoder.FixedBytes(4)
	if decoder.Err() != nil {
		return nil
	}
	return decoder.FixedBytes(int(binary.LittleEndian.Uint32(length)))
}

// countRunValues adds up the lengths of the runs in Parquet's hybrid of run-length encoding and bit packing.
func countRunValues(encoded []byte, bitWidth int) (count uint64) {
	for runs := wire.NewDecoder(encoded); runs.Len() > 0; {
		header := runs.Uvarint()
		length := min(header>>1, math.MaxInt32)
		if isBitPacked := header&1 == 1; isBitPacked {
			count += 8 * length
			runs.FixedBytes(int(length) * bitWidth)
		} else if length > 0 {
			count += length
			runs.FixedBytes((bitWidth + 7) / 8)
		}
	}
	return count
}

// skipDeltaValues skips one DELTA_BINARY_PACKED sequence, and returns the count that it states.
func skipDeltaValues(values *wire.Decoder) uint64 {
	blockSize, miniblockCount, count := values.Uvarint(), values.Uvarint(), values.Uvarint()
	values.Uvarint() // The first value.
	if miniblockCount == 0 || miniblockCount > blockSize || blockSize > math.MaxInt32 {
		return count
	}
	miniblockSize := blockSize / miniblockCount
	for skippedCount := uint64(1); skippedCount < count && values.Len() > 0; {
		values.Uvarint() // The block's minimum delta.
		for _, bitWidth := range values.FixedBytes(int(miniblockCount)) {
			if skippedCount < count {
				values.FixedBytes(int(miniblockSize) * int(bitWidth) / 8)
				skippedCount += miniblockSize
			}
		}
	}
	return count
}
