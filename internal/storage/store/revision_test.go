package store

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestBoundChanges(t *testing.T) {
	t.Parallel()
	store := openReplica(t, memfs.New(), makeSmallOptions())
	defer store.Close()
	var snapshots []*Snapshot // Snapshot i has the timestamps 0 to i, each in a memtable of its own.
	for index := range uint64(maxSealRecords + 2) {
		header := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		store.Apply(topology.LogIndex(index+1), row.AppendNamedRow(header, makeSourceKey("t0"), int64(index), row.NamedField{Name: "f", Value: row.IntValue(1)}))
		snapshots = append(snapshots, store.Snapshot())
		store.Seal(makePosition(topology.LogIndex(index + 1)))
	}
	store.Apply(100, EncodeRetention(segment.Day, segment.Day))
	snapshots = append(snapshots, store.Snapshot())
	const last = maxSealRecords + 1
	for _, test := range []struct {
		current, earlier int
		expected         row.TimeRange
	}{
		{3, 3, segment.NoTime},
		{5, 3, row.TimeRange{Min: 3, Max: 5}},
		{3, 5, row.AllTime},
		{last, 1, row.TimeRange{Min: 1, Max: last}},
		{last, 0, row.AllTime},
		{last + 1, last, row.AllTime},
	} {
		if actual := snapshots[test.current].BoundChanges(snapshots[test.earlier].Revision()); actual != test.expected {
			t.Errorf("changes of snapshot %d since %d = %v, expected %v", test.current, test.earlier, actual, test.expected)
		}
	}
	for _, snapshot := range snapshots {
		snapshot.Release()
	}
}
