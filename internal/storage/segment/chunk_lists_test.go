package segment

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const listedFieldCount = 67

// writeManySeries writes one record for each series of the even sources, and returns the file and the writer's memory.
func writeManySeries(t *testing.T, sourceCount row.SourceID, tileBytes int) (file *File, capacityBytes int) {
	fileSystem := memfs.New()
	output, err := fileSystem.Create("/test.rollup")
	requireNoError(t, err)
	var writer RollupWriter
	writer.Reset(output, RollupHeader{Level: LevelFinal}, tileBytes)
	for index := range sourceCount {
		for field := range row.FieldIndex(listedFieldCount) {
			timestamp := int64(index)*Day + int64(field)
			record := rollup.Record{Summary: rollup.Summary{Count: 1}}
			record.FirstTimestamp, record.LastTimestamp = timestamp, timestamp
			writer.AddRecords(2*index, field, uint64(field), []rollup.Record{record})
		}
	}
	result, err := writer.Finish()
	requireNoError(t, err)
	return NewRollupFile(NewCache(memory.NewBudget(0), 1), fileSystem, "/test.rollup", result.Size, result.Info), writer.SumCapacity()
}

func TestRollupWriterDoesNotGrowWithTheSeriesCount(t *testing.T) {
	_, smallBytes := writeManySeries(t, 300, 0)
	if _, largeBytes := writeManySeries(t, 3000, 0); largeBytes > 2*smallBytes {
		t.Errorf("the writer holds %d bytes for 3,000 sources, expected at most twice the %d for 300", largeBytes, smallBytes)
	}
}

func TestChunkListsBetweenChunksLocateEverySeries(t *testing.T) {
	const sourceCount = 1500 // Their lists have over twice chunkListBufferBytes.
	for _, tileBytes := range []int{0, 10_000} {
		file, _ := writeManySeries(t, sourceCount, tileBytes)
		for _, access := range []Access{RandomAccess, SequentialAccess} {
			var reader Reader
			reader.Reset(file, new(Decoder), access)
			for source := range row.SourceID(2 * sourceCount) {
				entry, found, err := reader.FindSource(source)
				requireNoError(t, err)
				if found != (source%2 == 0) {
					t.Fatalf("source %d: found is %t", source, found)
				} else if found {
					requireListedSeries(t, &reader, entry)
				}
			}
		}
	}
}

func requireListedSeries(t *testing.T, reader *Reader, entry SourceEntry) {
	chunks, err := reader.ReadChunks(nil, entry, LevelFinal)
	requireNoError(t, err)
	if len(chunks) != listedFieldCount {
		t.Fatalf("source %d has %d chunks, expected %d", entry.Source, len(chunks), listedFieldCount)
	}
	for _, field := range []int{0, listedFieldCount - 1} {
		records, err := reader.ReadRecords(nil, chunks[field].Extent, 0)
		requireNoError(t, err)
		if expected := int64(entry.Source/2)*Day + int64(field); len(records) != 1 || records[0].FirstTimestamp != expected {
			t.Fatalf("source %d, field %d has %+v, expected one record at %d", entry.Source, field, records, expected)
		}
	}
}
