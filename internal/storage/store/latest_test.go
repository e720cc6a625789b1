package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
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

// Narrow selections of slow fields extend one cache entry, across flushes and new fields.
func TestLatestOfFewFieldsEqualsModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := newScriptedStore(t, SharedOptions{})
		var entries []testEntry
		for step := range int64(120) {
			timestamp := step - random.Int64N(3)*random.Int64N(3)
			var readings []testReading
			for field := range 20 + int(step)/4 { // The field with the number n is in one of n + 1 rows.
				if step == 0 || random.IntN(field+1) == 0 {
					value := []row.Value{row.IntValue(step), row.StringValue(fmt.Append(nil, step))}[field%7/6]
					readings = append(readings, testReading{testSeries{"t0", fmt.Sprint("f", field)}, timestamp, value})
				}
			}
			store.write(row.BatchHeader{}, readings...)
			entries = append(entries, testEntry{readings: readings})
			if random.IntN(15) == 0 {
				store.flush()
			}
			if random.IntN(3) > 0 {
				continue
			}
			snapshot := store.Snapshot()
			fields := selectAllFields(snapshot.Catalog(), 0).Fields
			first := min(10+random.IntN(1+int(step)/8), len(fields)-3)
			selection := catalog.Selection{Fields: fields[first : first+1+random.IntN(2)]}
			times := []row.TimeRange{row.AllTime, {Min: step - 9, Max: step - 1}}[random.IntN(2)]
			err := replayIntoModel(entries).checkReadings(snapshot.NewReader(), selection, times)
			snapshot.Release()
			if err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
	}
}
