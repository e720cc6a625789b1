package store

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A RollupWriter keeps the descriptor of each chunk until Finish, and a rollup job writes all series of a shard to one file.
func TestKnownIssueRollupWriterGrowsWithTheSeriesCount(t *testing.T) {
	measureWriter := func(sourceCount row.SourceID) int {
		file, err := memfs.New().Create("/test.rollup")
		requireNoError(t, err)
		var writer segment.RollupWriter
		writer.Reset(file, segment.RollupHeader{Level: segment.LevelFinal}, 0)
		for source := range sourceCount {
			for field := range row.FieldIndex(67) {
				writer.AddRecords(source, field, uint64(field), []rollup.Record{{Summary: rollup.Summary{Count: 1}}})
			}
		}
		requireNoError(t, writer.Err())
		return writer.SumCapacity()
	}
	var result error
	if smallBytes, largeBytes := measureWriter(300), measureWriter(3000); largeBytes > 2*smallBytes {
		result = fmt.Errorf("the writer holds %d bytes for 3,000 sources, expected at most twice the %d for 300", largeBytes, smallBytes)
	}
	knownissue.ExpectFailure(t, result)
}

// The block cache keeps 32 MiB of a source's headers. Each further block has its header read and decoded again for each field.
func TestKnownIssueReadOfAWideSourceRepeatsBlockHeaders(t *testing.T) {
	const fieldCount, selectedCount, blockCount, partCount = 3000, 40, 800, 8
	store := newScriptedStore(t, SharedOptions{BlockRows: 1, CacheBytes: 1})
	var fields []row.NamedField
	for _, name := range listSourceNames("f", fieldCount) {
		fields = append(fields, row.NamedField{Name: name, Value: row.IntValue(1)})
	}
	for timestamp := range int64(blockCount) {
		store.applyNext(row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("t0"), timestamp*1e9, fields...))
	}
	requireNoError(t, store.flushAll())
	countReads := func(times row.TimeRange) int {
		return store.countReads(func() {
			snapshot := store.Snapshot()
			defer snapshot.Release()
			selection := selectAllFields(snapshot.Catalog(), 0)
			selection.Fields = selection.Fields[fieldCount-selectedCount:]
			requireNoError(t, querySummaries(times, 1)(snapshot.NewReader(), selection))
		})
	}
	partReadCount := 0
	for first := int64(0); first < blockCount; first += blockCount / partCount {
		partReadCount += countReads(row.TimeRange{Min: first * 1e9, Max: (first+blockCount/partCount)*1e9 - 1})
	}
	var result error
	if actual := countReads(row.TimeRange{Min: 0, Max: blockCount*1e9 - 1}); actual > 2*partReadCount {
		result = fmt.Errorf("the whole range took %d reads, expected at most twice the %d of its %d parts", actual, partReadCount, partCount)
	}
	knownissue.ExpectFailure(t, result)
}
