package store

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The received file's records combine the entries that the survivor keeps with those that its forced recovery discards.
func TestKnownIssueTruncatedRollupsKeepDiscardedWrites(t *testing.T) {
	t.Parallel()
	sender, survivor := newDailyStore(t, 1), newDailyStore(t, 1)
	sender.write(row.BatchHeader{}, testReading{powerSeries, 1, row.IntValue(1)})
	sender.flush()
	sender.expireReadings(1)
	survivor.fileSystem = memfs.New()
	survivor.testReplica = openReplica(t, survivor.fileSystem, sender.options)
	requireNoError(t, survivor.installFrom(sender.Store, 1))
	survivor.expected.floors.Readings = segment.Day
	requireNoError(t, survivor.TruncateRollups(t.Context(), makePosition(1)))
	snapshot := survivor.Snapshot()
	defer snapshot.Release()
	knownissue.ExpectFailure(t, survivor.expected.checkAll(snapshot))
}
