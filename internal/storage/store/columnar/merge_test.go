package columnar

import (
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// timestampLoader yields a block with one decoded column for each element of blocks.
type timestampLoader struct{ blocks [][]int64 }

func (l *timestampLoader) CountBlocks() int { return len(l.blocks) }

func (l *timestampLoader) LoadBlock(block *segment.Block) error {
	block.Reset()
	block.Timestamps, l.blocks = append(block.Timestamps, l.blocks[0]...), l.blocks[1:]
	column := block.AddColumn(0)
	for _, timestamp := range block.Timestamps {
		column.Values.Append(row.IntValue(timestamp))
	}
	return nil
}

func (*timestampLoader) LoadColumns(*segment.Block, segment.HeaderPosition) error {
	return errors.ErrUnsupported
}

func (*timestampLoader) DecodeValues(*codec.Column, segment.EncodedValues) error {
	return errors.ErrUnsupported
}

func (*timestampLoader) ReportCorruption(cause error) error {
	return errors.Join(segment.ErrCorruption, cause)
}

func TestOverlappingBlocksOfOneInputAreCorruption(t *testing.T) {
	for start, expected := range map[int64]error{2: segment.ErrCorruption, 3: segment.ErrCorruption, 4: nil} {
		file, err := memfs.New().Create("/test.segment")
		if err != nil {
			t.Fatal(err)
		}
		var writer segment.Writer
		writer.Reset(file, segment.Header{}, codec.Fast)
		writer.BeginSource(0)
		loader := &timestampLoader{blocks: [][]int64{{1, 3}, {}, {start, 9}}}
		if err := new(Merger).WriteBlocks(t.Context(), &writer, []BlockLoader{loader}, segment.MaxBlockRows); !errors.Is(err, expected) {
			t.Errorf("a block from %d after one through 3 gave the error %v, expected %v", start, err, expected)
		}
	}
}
