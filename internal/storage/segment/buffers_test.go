package segment

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestReusedBlockKeepsNoTextOfEarlierBlocks(t *testing.T) {
	const fieldCount, textBytes = 100, 100_000
	var block Block
	for active := range row.FieldIndex(fieldCount) {
		block.Reset()
		for field := range row.FieldIndex(fieldCount) {
			if column := block.AddColumn(field); field == active {
				column.Values.Append(row.StringValue(make([]byte, textBytes)))
			}
		}
	}
	if actual := block.SumCapacity(); actual > 2*textBytes {
		t.Fatalf("a block with %d bytes of text holds %d", textBytes, actual)
	}
}

func TestRegularGapsDoNotEndRollupChunks(t *testing.T) {
	const year = 365 * Day
	for _, period := range []int64{31 * Day, 92 * Day, year} {
		file, err := memfs.New().Create("/rollup")
		if err != nil {
			t.Fatal(err)
		}
		var records []rollup.Record
		addRecord := func(timestamp int64) {
			records = append(records, rollup.Record{})
			records[len(records)-1].SetSingle(timestamp, rollup.Number{Kind: row.KindInt, Bits: 1}, false)
		}
		addRecord(0) // Wrong clocks precede and follow the others.
		for index := range int64(40) {
			addRecord(40*year + index*period)
		}
		addRecord(130 * year)
		var writer RollupWriter
		writer.Reset(file, RollupHeader{Level: LevelDay}, 0)
		writer.AddRecords(0, 0, 0, records)
		result, err := writer.Finish()
		if err != nil || len(writer.chunks) > 4 || result.Info.Times.Overlaps(row.TimeRange{Min: year, Max: 39 * year}) ||
			result.Info.Times.Overlaps(row.TimeRange{Min: 81 * year, Max: 129 * year}) {
			t.Errorf("period %d: %d chunks cover %v (error: %v), expected at most 4 without the gaps to the wrong clocks", period, len(writer.chunks), result.Info.Times, err)
		}
	}
}
