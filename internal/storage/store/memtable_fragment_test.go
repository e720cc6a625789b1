package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestLargeMemtableSourceIsTransposedInSteps(t *testing.T) {
	store, _, err := Open(memfs.New(), "/shard", NewShared(SharedOptions{}))
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	const timestampCount, textBytes = 400, 30_000
	makeText := func(timestamp int64, version int) []byte {
		return fmt.Appendf(nil, "%d:%0*d", version, textBytes, timestamp)
	}
	var index topology.LogIndex
	for version := range 3 { // Each timestamp has three rows, which a step must not separate.
		for _, timestamp := range rand.New(rand.NewPCG(1, uint64(version))).Perm(timestampCount) {
			index++
			value := row.StringValue(makeText(int64(timestamp), version))
			header := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
			store.Apply(index, row.AppendNamedRow(header, makeSourceKey("t0"), int64(timestamp), row.NamedField{Name: "a", Value: value}, row.NamedField{Name: "b", Value: row.IntValue(int64(version))}))
		}
	}
	snapshot := store.Snapshot()
	defer snapshot.Release()
	reader := snapshot.NewReader()
	var counts [2]int64
	err = reader.Read(selectAllFields(snapshot.Catalog(), 0), row.AllTime, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
		if transposedCount := reader.fragments[0].pending.next; counts[0] == 0 && transposedCount > 3*timestampCount/4 {
			t.Errorf("%d of %d rows were transposed before the first chunk", transposedCount, 3*timestampCount)
		}
		for position, timestamp := range timestamps {
			expected := [...]row.Value{row.StringValue(makeText(timestamp, 2)), row.IntValue(2)}[field]
			if timestamp != counts[field] || !values.Value(position).Equal(expected) {
				return fmt.Errorf("reading %d of field %d has the timestamp %d, or an overwritten value", counts[field], field, timestamp)
			}
			counts[field]++
		}
		return nil
	})
	if err != nil || counts != [2]int64{timestampCount, timestampCount} {
		t.Errorf("%v readings, expected %d per field; error %v", counts, timestampCount, err)
	}
}
