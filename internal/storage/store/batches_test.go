package store

import (
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestBatchIDsAcrossRestartMergeAndTime(t *testing.T) {
	t.Parallel()
	now := testStartTime
	options := makeSmallOptions()
	options.Now = func() time.Time { return now }
	store := newScriptedStore(t, options)
	makeKey := func(number int64) row.BatchKey {
		return row.BatchKey{ID: uint64(number), Content: uint64(number) * 0x9e3779b97f4a7c15, MaxTimestamp: number * 1e7}
	}
	const batchCount = 6000
	for number := range int64(batchCount) {
		key := makeKey(number)
		if number%1000 == 0 {
			key.MaxTimestamp += segment.Day // A gateway with a wrong clock.
		}
		store.write(row.BatchHeader{HasID: true, Key: key})
		if number%1000 == 999 {
			store.flush()
		}
	}
	requireStates := func(expectedReuse dedup.State) {
		t.Helper()
		reused := makeKey(batchCount + 1)
		reused.ID = 17
		if actual := store.Batches().Find(makeKey(batchCount+300), 0); actual != dedup.Absent {
			t.Fatalf("a live batch has state %d, expected it absent without a disk lookup", actual)
		}
		for key, expected := range map[row.BatchKey]dedup.State{makeKey(1): dedup.Applied, makeKey(batchCount - 1): dedup.Applied, reused: expectedReuse} {
			if actual, err := store.lookUpBatch(key); err != nil || actual != expected {
				t.Fatalf("batch %+v has state %d and error %v, expected %d", key, actual, err, expected)
			}
		}
	}
	requireStates(dedup.Conflict)
	now = now.Add(dedup.RecentPeriod - time.Second)
	store.testReplica = openReplica(t, store.fileSystem, options)
	requireStates(dedup.Conflict)
	now = now.Add(2 * dedup.RecentPeriod)
	requireStates(dedup.Absent)
	requireNoError(t, store.Compact(t.Context()))
	requireStates(dedup.Absent)
	if actual := float64(store.Stats().SegmentBytes) / batchCount; actual > 8.3 {
		t.Fatalf("a merged batch ID takes %.2f bytes, expected at most 8.3", actual)
	}
}

func TestRecentBatchIDsAreBoundedAndRetriesStayRecognized(t *testing.T) {
	t.Parallel()
	const batchCount = 50_000
	fileSystem := memfs.New()
	replica := openReplica(t, fileSystem, SharedOptions{Memory: memory.NewBudget(8 << 20)})
	for number := range uint64(batchCount) {
		replica.applyNext(encodeNamedRows(row.BatchHeader{HasID: true, Key: makeBatchKey(number, int64(number)<<20)}, int64(number)<<20, "t0"))
		if number%7000 == 0 {
			requireNoError(t, replica.flushAll())
		}
	}
	reused := makeBatchKey(batchCount-1, 0)
	reused.Content++
	replica.requireBatchState(t, reused, dedup.Conflict)
	requireNoError(t, replica.flushAll())
	for _, current := range []*testReplica{replica, openReplica(t, fileSystem.Clone(), SharedOptions{Memory: memory.NewBudget(8 << 20)})} {
		recent, budget := current.shared.recent, current.shared.Memory()
		if sizeBytes := recent.SizeBytes(); sizeBytes > budget.LimitBytes(memory.Series)/recentBatchesDivisor {
			t.Fatalf("the table holds %d bytes of IDs", sizeBytes)
		}
		for number := uint64(0); number < batchCount; number += 97 {
			current.requireBatchState(t, makeBatchKey(number, int64(number)<<20), dedup.Applied)
			current.requireBatchState(t, makeBatchKey(batchCount+number, int64(number)<<20), dedup.Absent)
		}
	}
}

func TestStuckFutureTimestampSearchesFewSegments(t *testing.T) {
	t.Parallel()
	const segmentCount, batchesPerSegment, stuckTimestamp = 200, 50, 4_000_000_000e9
	now := testStartTime
	replica := openReplica(t, memfs.New(), SharedOptions{Now: func() time.Time { return now }})
	var number uint64
	diskCount := 0
	for range segmentCount {
		now = now.Add(time.Hour)
		for range batchesPerSegment {
			number++
			key := makeBatchKey(number, stuckTimestamp)
			if replica.Batches().Find(key, 0) == dedup.NeedsDisk {
				diskCount++
			}
			replica.requireBatchState(t, key, dedup.Absent)
			replica.applyNext(encodeNamedRows(row.BatchHeader{HasID: true, Key: key}, now.UnixNano(), "t0"))
		}
		requireNoError(t, replica.flushAll())
	}
	// One lookup extends the filter by each segment, and all go to disk until there is a filter.
	if limit := segmentCount + dedup.MinFilteredSegments*batchesPerSegment + int(number)/200; diskCount > limit {
		t.Fatalf("%d of %d new batches searched the disk, expected at most %d", diskCount, number, limit)
	}
	for ; number > 0; number -= min(number, 37) {
		replica.requireBatchState(t, makeBatchKey(number, stuckTimestamp), dedup.Applied)
	}
}

// The conflict is only a diagnostic, which a full table gives up. The other content must never be taken for a duplicate, which would lose it.
func TestReencodedRetryIsAConflictAfterItHasLeftAFullTable(t *testing.T) {
	t.Parallel()
	for _, segmentCount := range []uint64{0, 1, 2 * dedup.MinFilteredSegments} {
		now := time.Now()
		replica := openReplica(t, memfs.New(), SharedOptions{Memory: memory.NewBudget(8 << 20), Now: func() time.Time { return now }})
		batchCount := uint64(2*replica.shared.recent.GenerationSize() + 1)
		for number := range batchCount {
			replica.applyNext(encodeNamedRows(row.BatchHeader{HasID: true, Key: makeBatchKey(number, 1)}, 1, "t0"))
			if number < segmentCount {
				requireNoError(t, replica.flushAll())
			}
		}
		first := makeBatchKey(0, 1)
		reused := first
		reused.Content++
		for range 2 { // The first lookup builds the filter.
			replica.requireBatchState(t, first, dedup.Applied)
			replica.requireBatchState(t, reused, dedup.Conflict)
			replica.requireBatchState(t, makeBatchKey(batchCount, 1), dedup.Absent)
		}
		later := reused
		later.MaxTimestamp += segment.Day
		replica.requireBatchState(t, later, dedup.Absent)
		now = now.Add(2 * dedup.RecentPeriod)
		replica.requireBatchState(t, reused, dedup.Absent)
	}
}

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

// A leader looks up every batch with an ID, so an allocation here would cost each write.
func TestLookupOfALiveBatchDoesNotAllocate(t *testing.T) {
	replica := openReplica(t, memfs.New(), SharedOptions{})
	for number := range uint64(3) { // The batches end up in a segment, a frozen memtable and the active one.
		replica.applyNext(encodeNamedRows(row.BatchHeader{HasID: true, Key: makeBatchKey(number, 1)}, 1, "t0"))
		switch number {
		case 0:
			requireNoError(t, replica.flushAll())
		case 1:
			replica.Seal(makePosition(replica.applied))
		}
	}
	key := makeBatchKey(3, 1)
	allocationCount := testing.AllocsPerRun(100, func() {
		if state := replica.Batches().Find(key, 0); state != dedup.Absent {
			t.Fatalf("a new batch has the state %d, expected %d", state, dedup.Absent)
		}
	})
	if allocationCount != 0 {
		t.Errorf("a lookup allocates %v times, expected 0", allocationCount)
	}
}

// Release 0.5.0 recorded the name as sent, and a retry has the normalized one.
func TestOmissionUnderABucketAliasIsFound(t *testing.T) {
	encodeRows := func(bucket string, fields ...string) (rows []byte) {
		key := row.AppendKeyWithBucket(nil, row.AppendLabel(nil, "turbine", "t1"), []byte(bucket))
		for _, field := range fields {
			rows = row.AppendNamedRow(rows, key, 10, row.NamedField{Name: field, Value: row.FloatValue(1)})
		}
		return rows
	}
	for _, alias := range []string{"wind/autogen", "wind/", "default/autogen"} {
		replica := openReplica(t, memfs.New(), makeSmallOptions())
		header := row.BatchHeader{HasID: true, HasNamedRows: true, Key: row.BatchKey{ID: 1, Content: 2, MaxTimestamp: 10}}
		command := append(row.AppendBatchHeader(nil, header), encodeRows(alias, "stored")...)
		replica.applyNext(row.AppendOmissions(command, row.Omissions{Fingerprints: row.Fingerprints{}.AppendRow(encodeRows(alias, "omitted"))}))
		retry := slices.Concat(encodeRows(row.NormalizeBucket(alias), "stored", "omitted"), encodeRows("other", "omitted"))
		if ordinals, err := replica.Batches().FindOmittedRows(header.Key, retry, replica.Catalog()); err != nil || !slices.Equal(ordinals, []int{1}) {
			t.Errorf("%s: the omitted rows are %v with error %v, expected [1]", alias, ordinals, err)
		}
	}
}
