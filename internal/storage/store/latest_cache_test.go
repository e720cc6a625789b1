package store

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestLatestCacheServesSnapshotsInAnyOrder(t *testing.T) {
	t.Parallel()
	store, _, err := Open(memfs.New(), "/shard", NewShared(SharedOptions{}))
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var snapshots []*Snapshot
	for generation := range int64(4) { // Each generation overwrites the same timestamp.
		fields := make([]row.NamedField, latest.MinCachedFields)
		for i := range fields {
			fields[i] = row.NamedField{Name: fmt.Sprint("f", i), Value: row.IntValue(generation)}
		}
		header := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		store.Apply(topology.LogIndex(generation+1), row.AppendNamedRow(header, makeSourceKey("t0"), row.AllTime.Min, fields...))
		snapshots = append(snapshots, store.Snapshot())
		if generation == 1 {
			store.Seal(Position{Index: 2, Term: 1})
		}
	}
	for _, generation := range []int{1, 0, 1, 3, 2, 0, 3} {
		snapshot, count := snapshots[generation], 0
		err := snapshot.NewReader().Latest(selectAllFields(snapshot.Catalog(), 0), row.AllTime, func(_ row.FieldIndex, timestamp int64, value row.Value) error {
			if timestamp == row.AllTime.Min && value.Equal(row.IntValue(int64(generation))) {
				count++
			}
			return nil
		})
		if err != nil || count != latest.MinCachedFields {
			t.Errorf("snapshot %d: %d fields have its value, expected %d; error %v", generation, count, latest.MinCachedFields, err)
		}
	}
	for _, snapshot := range snapshots {
		snapshot.Release()
	}
}
