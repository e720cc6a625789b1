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
