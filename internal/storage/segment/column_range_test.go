package segment

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// No limit ends a block within one timestamp.
func TestLargeBlockIsReadInPartsThatBufferOnlyTheirColumns(t *testing.T) {
	const fieldCount, fieldStep = 300_000, 3
	fileSystem := memfs.New()
	output, err := fileSystem.Create("/test.segment")
	requireNoError(t, err)
	var writer Writer
	writer.Reset(output, Header{}, codec.Fast)
	writer.BeginSource(0)
	writer.BeginBlock([]int64{7})
	for index := range fieldCount {
		var values codec.Column
		values.Append(row.IntValue(int64(index)))
		writer.WriteColumn(row.FieldIndex(index*fieldStep), &values, nil)
	}
	writer.EndBlock()
	writer.EndSource()
	result, err := writer.Finish(nil, nil)
	requireNoError(t, err)
	var reader Reader
	reader.Reset(NewFile(NewCache(memory.NewBudget(0), 1), fileSystem, "/test.segment", result.Size, result.Info), new(Decoder), SequentialAccess)
	entries, err := reader.ReadSources(0)
	requireNoError(t, err)

	var block Block
	index := 0
	for index == 0 || !block.NextColumns.IsZero() {
		requireNoError(t, reader.ReadColumns(&block, entries[0].data, block.NextColumns, MaxLoadedColumns))
		for _, column := range block.Columns {
			if actual := column.Values.Value(0); int(column.Field) != index*fieldStep || !actual.Equal(row.IntValue(int64(index))) {
				t.Fatalf("column %d has field %d and value %v, expected %d and %d", index, column.Field, actual, index*fieldStep, index)
			}
			index++
		}
	}
	if bufferBytes := cap(reader.data.payload); index != fieldCount || int64(bufferBytes) > result.Size/8 {
		t.Fatalf("%d columns were read through a buffer of %d bytes, expected %d and at most %d", index, bufferBytes, fieldCount, result.Size/8)
	}
}
