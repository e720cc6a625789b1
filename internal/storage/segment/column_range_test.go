package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// No limit ends a block within one timestamp.
func TestLargeBlockIsReadInPartsThatBufferOnlyTheirColumns(t *testing.T) {
	t.Run("many fields", func(t *testing.T) {
		requireReadInParts(t, 300_000, func(index int) row.Value { return row.IntValue(int64(index)) })
	})
	t.Run("long strings", func(t *testing.T) {
		requireReadInParts(t, 300, func(index int) row.Value {
			text := make([]byte, 32_000)
			_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(text) // It never fails.
			return row.StringValue(text)
		})
	})
}

func requireReadInParts(t *testing.T, fieldCount int, makeValue func(index int) row.Value) {
	const fieldStep = 3
	fileSystem := memfs.New()
	output, err := fileSystem.Create("/test.segment")
	requireNoError(t, err)
	var writer Writer
	writer.Reset(output, Header{}, codec.Fast)
	writer.BeginSource(0)
	writer.BeginBlock([]int64{7})
	for index := range fieldCount {
		var values codec.Column
		values.Append(makeValue(index))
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
			if actual := column.Values.Value(0); int(column.Field) != index*fieldStep || !actual.Equal(makeValue(index)) {
				t.Fatalf("column %d has field %d or another value, expected field %d", index, column.Field, index*fieldStep)
			}
			index++
		}
	}
	if bufferBytes := cap(reader.data.payload); index != fieldCount || int64(bufferBytes) > result.Size/8 {
		t.Fatalf("%d columns were read through a buffer of %d bytes, expected %d and at most %d", index, bufferBytes, fieldCount, result.Size/8)
	}
}
