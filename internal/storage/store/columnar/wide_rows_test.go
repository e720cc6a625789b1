package columnar

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// maxBlockCells bounds the values of a block, but not its columns, which take far more memory than a value.
func TestMergeOfWideRowsStaysWithinItsMemoryBound(t *testing.T) {
	const inputCount, fieldCount, maxBlockBytes = 4, 65_536, 3 << 20 // docs/storage.md states maxBlockBytes.
	var values codec.Column
	values.Append(row.IntValue(1))
	for name, shape := range map[string]struct{ blockCount, fieldStep int }{
		"one pass": {1, 0}, "several passes": {2, 0}, "new fields in each row": {2, fieldCount},
	} {
		var loaders []BlockLoader
		for input := range inputCount {
			loaders = append(loaders, writeSource(t, func(writer *segment.Writer) error {
				for block := range shape.blockCount {
					timestamp := input*shape.blockCount + block
					writer.BeginBlock([]int64{int64(timestamp)})
					for field := range fieldCount {
						writer.WriteColumn(row.FieldIndex(timestamp*shape.fieldStep+field), &values, nil)
					}
					writer.EndBlock()
				}
				return nil
			}))
		}
		var merger Merger
		cellCount, _ := measureBlocks(t, writeSource(t, func(writer *segment.Writer) error {
			return merger.WriteBlocks(t.Context(), writer, loaders, segment.MaxBlockRows)
		}))
		if expected := inputCount * shape.blockCount * fieldCount; cellCount != expected {
			t.Errorf("%s: the output has %d values, expected %d", name, cellCount, expected)
		}
		if actual, limit := merger.SumCapacity(), (inputCount+1)*maxBlockBytes; actual > limit {
			t.Errorf("%s: the merge of %d inputs with %d fields holds %d bytes, expected at most %d", name, inputCount, fieldCount, actual, limit)
		}
	}
}
