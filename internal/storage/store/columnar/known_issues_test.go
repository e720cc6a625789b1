package columnar

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// maxBlockCells bounds the values of a block, but not its columns, which take far more memory than a value.
func TestKnownIssueMergeOfWideRowsExceedsItsMemoryBound(t *testing.T) {
	const inputCount, fieldCount, maxBlockBytes = 4, 65_536, 3 << 20 // docs/storage.md states maxBlockBytes.
	var values codec.Column
	values.Append(row.IntValue(1))
	var loaders []BlockLoader
	for timestamp := range int64(inputCount) {
		loaders = append(loaders, writeSource(t, func(writer *segment.Writer) error {
			writer.BeginBlock([]int64{timestamp})
			for field := range row.FieldIndex(fieldCount) {
				writer.WriteColumn(field, &values, nil)
			}
			writer.EndBlock()
			return nil
		}))
	}
	var merger Merger
	writeSource(t, func(writer *segment.Writer) error {
		return merger.WriteBlocks(t.Context(), writer, loaders, segment.MaxBlockRows)
	})
	var result error
	if actual, limit := merger.SumCapacity(), (inputCount+1)*maxBlockBytes; actual > limit {
		result = fmt.Errorf("the merge of %d rows with %d fields holds %d bytes, expected at most %d", inputCount, fieldCount, actual, limit)
	}
	knownissue.ExpectFailure(t, result)
}
