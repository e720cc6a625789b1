package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// The block is too large for one read of all selected columns.
func TestScanOfAWideBlockReadsManyColumnsAtOnce(t *testing.T) {
	t.Parallel()
	const fieldCount, rowCount = 600, 100
	store, random := newScriptedStore(t, SharedOptions{}), rand.New(rand.NewPCG(1, 1))
	for timestamp := range int64(rowCount) {
		var entry testEntry
		var fields []row.NamedField
		for field := range fieldCount {
			fields = append(fields, row.NamedField{Name: fmt.Sprint("f", field), Value: row.IntValue(random.Int64())})
			entry.readings = append(entry.readings, testReading{testSeries{"t0", fields[field].Name}, timestamp, fields[field].Value})
		}
		entry.command = row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("t0"), timestamp, fields...)
		store.apply(entry)
	}
	store.flush()
	readCount := store.countReads(func() {
		snapshot := store.Snapshot()
		defer snapshot.Release()
		requireNoError(t, querySummaries(row.AllTime, 7)(snapshot.NewReader(), selectAllFields(snapshot.Catalog(), 0)))
	})
	if readCount == 0 || readCount > fieldCount/10 {
		t.Errorf("the scan of %d fields made %d reads, expected 1 to %d", fieldCount, readCount, fieldCount/10)
	}
	store.expected.requireEqual(t, store.Store)
}
