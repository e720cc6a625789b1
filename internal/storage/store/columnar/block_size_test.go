package columnar

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// fileLoader yields the blocks of the only source of a segment.
type fileLoader struct {
	segment.Reader
	blocks []segment.BlockEntry
	extent segment.Extent // Of the last LoadBlock.
}

func (l *fileLoader) CountBlocks() int { return len(l.blocks) }

func (l *fileLoader) LoadBlock(block *segment.Block) error {
	l.extent, l.blocks = l.blocks[0].Extent, l.blocks[1:]
	return l.LoadColumns(block, segment.HeaderPosition{})
}

func (l *fileLoader) LoadColumns(block *segment.Block, start segment.HeaderPosition) error {
	return l.OpenColumns(block, l.extent, start, segment.MaxLoadedColumns)
}

func (l *fileLoader) ReportCorruption(cause error) error { return l.File().ReportCorruption(cause) }

// writeSource returns a loader for the blocks that write produces.
func writeSource(t *testing.T, write func(*segment.Writer) error) *fileLoader {
	fileSystem := memfs.New()
	output, err := fileSystem.Create("/test.segment")
	if err != nil {
		t.Fatal(err)
	}
	writer := segment.Writer{GroupsFields: true}
	writer.Reset(output, segment.Header{}, codec.Fast)
	writer.BeginSource(0)
	writeErr := write(&writer)
	writer.EndSource()
	result, err := writer.Finish(nil, nil)
	if err = errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	var loader fileLoader
	loader.Reset(segment.NewFile(segment.NewCache(memory.NewBudget(0), 1), fileSystem, "/test.segment", result.Size, result.Info), new(segment.Decoder), segment.RandomAccess)
	entries, err := loader.ReadSources(0)
	var index segment.SourceIndex
	if err == nil {
		err = loader.ReadIndex(&index, entries[0])
	}
	if err != nil {
		t.Fatal(err)
	}
	loader.blocks = index.Blocks
	return &loader
}

// measureBlocks returns the size in cells of all blocks that remain, and of the largest.
func measureBlocks(t *testing.T, loader *fileLoader) (totalCells, maxCells int) {
	var block segment.Block
	for _, entry := range loader.blocks {
		if err := loader.ReadBlock(&block, entry.Extent); err != nil {
			t.Fatal(err)
		}
		cellCount := block.CountValues()
		for _, column := range block.Columns {
			for index := 0; index < column.Len() && len(column.Values.Text) > 0; index++ {
				cellCount += len(column.Values.Value(index).Text) / textBytesPerCell
			}
		}
		totalCells, maxCells = totalCells+cellCount, max(maxCells, cellCount)
	}
	return totalCells, maxCells
}

// requireBoundedMerge merges inputs, whose timestamps are distinct and whose rows have at most maxRowCells.
func requireBoundedMerge(t *testing.T, inputs []*fileLoader, maxRowCells int) {
	var loaders []BlockLoader
	expectedCells := 0
	for _, input := range inputs {
		cellCount, _ := measureBlocks(t, input)
		loaders, expectedCells = append(loaders, input), expectedCells+cellCount
	}
	totalCells, maxCells := measureBlocks(t, writeSource(t, func(writer *segment.Writer) error {
		return new(Merger).WriteBlocks(t.Context(), writer, loaders, segment.MaxBlockRows)
	}))
	if totalCells != expectedCells || maxCells > maxBlockCells+maxRowCells {
		t.Errorf("the output has %d cells and a block of %d, expected %d and at most %d", totalCells, maxCells, expectedCells, maxBlockCells+maxRowCells)
	}
}

// Each input has a backlog of large rows, which precedes the small rows of all inputs.
func TestMergedBlocksEndAtTheirRealSize(t *testing.T) {
	const largeRowCount, smallRowCount = 10, 2000
	random := rand.New(rand.NewPCG(1, 0))
	for name, shape := range map[string]struct {
		fieldCount int
		drawValue  func() row.Value
	}{
		"wide rows":        {5000, func() row.Value { return row.IntValue(random.Int64N(4)) }},
		"repeated strings": {400, func() row.Value { return row.StringValue(make([]byte, 96)) }},
		"long strings":     {1, func() row.Value { return row.StringValue(bytes.Repeat([]byte{byte(random.Uint32())}, 64_000)) }},
	} {
		t.Run(name, func(t *testing.T) {
			var inputs []*fileLoader
			for input := range int64(16) {
				var block segment.Block
				for field := range 1 + shape.fieldCount {
					block.AddColumn(row.FieldIndex(field))
				}
				for position := range largeRowCount + smallRowCount {
					timestamp := input*smallRowCount + int64(position)
					if position >= largeRowCount {
						timestamp += 1e6
						setValue(&block.Columns[0], position, new(row.IntValue(timestamp)))
					}
					for field := 1; field <= shape.fieldCount && position < largeRowCount; field++ {
						setValue(&block.Columns[field], position, new(shape.drawValue()))
					}
					block.Timestamps = append(block.Timestamps, timestamp)
				}
				inputs = append(inputs, writeSource(t, func(writer *segment.Writer) error { writer.WriteBlock(&block); return nil }))
			}
			requireBoundedMerge(t, inputs, shape.fieldCount*(1+len(shape.drawValue().Text)/textBytesPerCell))
		})
	}
}

// Release 0.6.0 could write a block of over 2^24 values.
func TestOversizedBlockOpensAndIsDivided(t *testing.T) {
	const fieldCount = 1<<24/segment.MaxBlockRows + 1
	var timestamps []int64
	var values codec.Column
	for timestamp := range int64(segment.MaxBlockRows) {
		timestamps = append(timestamps, timestamp)
		values.Append(row.IntValue(1))
	}
	requireBoundedMerge(t, []*fileLoader{writeSource(t, func(writer *segment.Writer) error {
		writer.BeginBlock(timestamps)
		for field := range row.FieldIndex(fieldCount) {
			writer.WriteColumn(field, &values, nil)
		}
		writer.EndBlock()
		return nil
	})}, fieldCount)
}
