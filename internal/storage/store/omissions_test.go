package store

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestOmittedRowsAreFoundAfterAFlushAMergeAndAStart(t *testing.T) {
	t.Parallel()
	fileSystem := memfs.New()
	replica := openReplica(t, fileSystem, makeSmallOptions())
	header := row.BatchHeader{HasID: true, Key: row.BatchKey{ID: 1, Content: 2, MaxTimestamp: 10}}
	omitted := encodeNamedRows(header, 10, "omitted")[row.BatchHeaderBytes:]
	replica.applyNext(row.AppendOmissions(encodeNamedRows(header, 10, "stored"), row.Omissions{Fingerprints: row.Fingerprints{}.AppendRow(omitted)}))
	complete := row.BatchHeader{HasID: true, Key: row.BatchKey{ID: 3, Content: 4, MaxTimestamp: 10}}
	replica.applyNext(encodeNamedRows(complete, 10, "omitted"))
	marked := row.BatchHeader{HasID: true, HasCompleteOmissions: true, Key: row.BatchKey{ID: 5, Content: 6, MaxTimestamp: 10}}
	replica.applyNext(encodeNamedRows(marked, 10, "stored"))

	named := encodeNamedRows(header, 10, "stored", "omitted")[row.BatchHeaderBytes:]
	numbered, _ := replica.resolveNames(named)
	requireOmissions := func(current *testReplica, event string) {
		t.Helper()
		for key, expected := range map[row.BatchKey]dedup.State{header.Key: dedup.Partial, complete.Key: dedup.Applied, marked.Key: dedup.Applied} {
			state, err := current.lookUpBatch(key)
			if err != nil || state != expected {
				t.Fatalf("after %s, batch %d has state %d and error %v, expected state %d", event, key.ID, state, err, expected)
			}
			if isComplete, err := current.Batches().HasCompleteOmissions(key); err != nil || isComplete != (key == marked.Key) {
				t.Fatalf("after %s, HasCompleteOmissions of batch %d = %t, %v", event, key.ID, isComplete, err)
			}
		}
		ordinals, err := current.Batches().FindOmittedRows(header.Key, slices.Concat(named, numbered), current.Catalog())
		if err != nil || !slices.Equal(ordinals, []int{1, 3}) {
			t.Fatalf("after %s, the omitted rows are %v with error %v, expected [1 3]", event, ordinals, err)
		}
	}
	requireOmissions(replica, "the write")
	requireNoError(t, replica.flushAll())
	requireOmissions(replica, "a flush")
	for range 16 {
		replica.applyNext(encodeNamedRows(row.BatchHeader{}, 10, "stored"))
		requireNoError(t, replica.flushAll())
	}
	requireNoError(t, replica.mergeAll())
	requireOmissions(replica, "a merge")
	requireOmissions(openReplica(t, fileSystem.Clone(), makeSmallOptions()), "a start")
}
