package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/bitmix"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func (r *testReplica) applyNext(command []byte) {
	r.applied++
	r.Apply(r.applied, command)
}

func encodeNamedRows(header row.BatchHeader, timestamp int64, sources ...string) []byte {
	header.HasNamedRows = true
	command := row.AppendBatchHeader(nil, header)
	for _, source := range sources {
		command = row.AppendNamedRow(command, makeSourceKey(source), timestamp, row.NamedField{Name: "power"}, row.NamedField{Name: "wind"})
	}
	return command
}

func listSourceNames(prefix string, count int) (names []string) {
	for number := range count {
		names = append(names, fmt.Sprint(prefix, number))
	}
	return names
}

func (r *testReplica) deleteSeries(t *testing.T, selector string, times row.TimeRange) {
	t.Helper()
	command, err := EncodeDeletion([]string{selector}, times)
	requireNoError(t, err)
	deletion := r.NewDeletion(command)
	requireNoError(t, errors.Join(deletion.Resolve(t.Context()), deletion.Resolve(t.Context())))
	r.applyNext(deletion.Command())
}

func countReadings(t *testing.T, store *Store) uint64 {
	t.Helper()
	snapshot := store.Snapshot()
	defer snapshot.Release()
	digest, err := snapshot.Digest(context.Background())
	requireNoError(t, err)
	return digest.ReadingCount
}

func TestDeletingSeriesFreesTheirMemoryAlsoAfterAStart(t *testing.T) {
	t.Parallel()
	for name, times := range map[string]row.TimeRange{"all time": row.AllTime, "a range with all their readings": {Min: 5, Max: 20}} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memfs.New()
			replica := openReplica(t, fileSystem, SharedOptions{})
			replica.applyNext(encodeNamedRows(row.BatchHeader{}, 1, "t0"))
			initialBytes, _ := replica.shared.CatalogMemory()
			replica.applyNext(encodeNamedRows(row.BatchHeader{}, 10, listSourceNames("junk", 5000)...))
			requireNoError(t, replica.flushAll())
			cachedRow := row.AppendRow(nil, 1, 11, row.Field{})
			replica.deleteSeries(t, `{turbine=~"junk.*"}`, times)
			if err := replica.CheckIDs(row.BatchHeader{}, cachedRow, 0, 0, nil); !errors.Is(err, ErrDroppedSeries) {
				t.Fatalf("CheckIDs of a dropped source returned %v", err)
			}
			requireNoError(t, replica.flushAll())
			for _, current := range []*testReplica{replica, openReplica(t, fileSystem.Clone(), SharedOptions{})} {
				if usedBytes, _ := current.shared.CatalogMemory(); usedBytes > initialBytes+100 || current.Stats().SeriesCount != 2 {
					t.Fatalf("%d series take %d bytes, expected 2 and %d", current.Stats().SeriesCount, usedBytes, initialBytes)
				}
				current.applyNext(encodeNamedRows(row.BatchHeader{}, 12, "junk0"))
				if source, _ := current.Catalog().LookupSource(makeSourceKey("junk0")); source != 5001 || countReadings(t, current.Store) != 4 {
					t.Fatalf("a dropped key came back as source %d with %d readings in all, expected 5001 and 4", source, countReadings(t, current.Store))
				}
				current.Close()
				if usedBytes := current.shared.Memory().UsedBytes(memory.Series); usedBytes != 0 {
					t.Fatalf("a closed store holds %d bytes", usedBytes)
				}
			}
		})
	}
}

// A flush replaces the catalog on another goroutine than the one that defines sources.
func TestDefinitionsSurviveConcurrentCompactions(t *testing.T) {
	t.Parallel()
	replica := openReplica(t, memfs.New(), SharedOptions{})
	sourceCount := 0
	for round := range 20 {
		replica.applyNext(encodeNamedRows(row.BatchHeader{}, 1, "junk"))
		replica.deleteSeries(t, `{turbine="junk"}`, row.AllTime)
		replica.Seal(makePosition(replica.applied))
		flushed := make(chan error, 1)
		go func() { flushed <- replica.Flush() }()
		for number := 0; len(flushed) == 0 && number < 100; number++ {
			replica.applyNext(EncodeMarkers(0, fmt.Append(nil, round, "-", number)))
			replica.applyNext(encodeNamedRows(row.BatchHeader{}, 1, fmt.Sprint(round, "-", number)))
			sourceCount += 2
		}
		requireNoError(t, <-flushed)
	}
	if actual := len(slices.Collect(replica.Catalog().Sources())); actual != sourceCount {
		t.Fatalf("the catalog has %d sources, expected %d", actual, sourceCount)
	}
}

func TestNewSeriesAreRefusedByMemoryWhileKnownOnesPass(t *testing.T) {
	t.Parallel()
	replica := openReplica(t, memfs.New(), SharedOptions{Memory: memory.NewBudget(4 << 20)})
	replica.applyNext(encodeNamedRows(row.BatchHeader{}, 1, "t0"))
	for round := 0; ; round++ {
		usedBytes, limitBytes := replica.shared.CatalogMemory()
		if usedBytes > limitBytes*5/4 || round > 1000 {
			t.Fatalf("the catalog takes %d bytes after %d batches, with a limit of %d", usedBytes, round, limitBytes)
		}
		command := encodeNamedRows(row.BatchHeader{}, 1, append([]string{"t0"}, listSourceNames(fmt.Sprint(round, "-"), 100)...)...)
		refused, _ := replica.ReserveSeries(command[row.BatchHeaderBytes:], SeriesBudget{SeriesCount: math.MaxInt32, SizeBytes: limitBytes - usedBytes})
		if len(refused) > 0 {
			if refused[0] == 0 || usedBytes < limitBytes*9/10 {
				t.Fatalf("rows %v were refused at %d of %d bytes", refused, usedBytes, limitBytes)
			}
			return
		}
		replica.applyNext(command)
	}
}

func TestPastDeletionsLeaveMemoryButReachALateFollower(t *testing.T) {
	t.Parallel()
	const sourceCount, deletionCount = 250, 220
	leader, follower := openReplica(t, memfs.New(), SharedOptions{}), openReplica(t, memfs.New(), SharedOptions{})
	for _, replica := range []*testReplica{leader, follower} {
		for timestamp := range int64(deletionCount) {
			replica.applyNext(encodeNamedRows(row.BatchHeader{}, 2*timestamp, listSourceNames("t", sourceCount)...))
		}
		requireNoError(t, replica.flushAll())
	}
	for timestamp := range int64(deletionCount) { // Every second range is empty.
		leader.deleteSeries(t, `{turbine!=""}`, row.TimeRange{Min: timestamp, Max: timestamp})
		requireNoError(t, leader.flushAll())
	}
	requireNoError(t, leader.mergeAll())
	for follower.applied < leader.applied {
		requireNoError(t, follower.installFrom(leader.Store, follower.applied+1))
	}
	for _, replica := range []*testReplica{leader, follower} {
		if actual := countReadings(t, replica.Store); actual != sourceCount*deletionCount {
			t.Fatalf("%d readings remain, expected %d", actual, sourceCount*deletionCount)
		}
		requireNoError(t, replica.mergeAll())
		var sectionBytes int64
		for _, stored := range replica.versions.Current().Segments {
			sectionBytes += stored.Tombstones.Length
		}
		if len(replica.versions.Current().Tombstones) > 0 || sectionBytes > 40*deletionCount {
			t.Fatalf("%d tombstones are in memory and %d bytes on disk, expected none and at most 40 each", len(replica.versions.Current().Tombstones), sectionBytes)
		}
	}
}

// A repair inserts a segment from before a deletion, while the only local record of that deletion is damaged too.
func TestRepairWithUnreadableTombstonesGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	fileSystem := memfs.New()
	replica, peer := openReplica(t, fileSystem, SharedOptions{}), openReplica(t, memfs.New(), SharedOptions{})
	for _, current := range []*testReplica{replica, peer} {
		current.applyNext(encodeNamedRows(row.BatchHeader{}, 1, "t0"))
		current.applyNext(encodeNamedRows(row.BatchHeader{}, 2, "t0"))
		requireNoError(t, current.flushAll())
		current.deleteSeries(t, `{turbine="t0"}`, row.TimeRange{Min: 1, Max: 1})
		requireNoError(t, current.flushAll())
	}
	requireNoError(t, replica.mergeAll())
	for _, stored := range replica.versions.Current().Segments {
		requireNoError(t, fileSystem.FlipBits(replica.directory.LocateSegment(stored.Number), 0, 1))
	}
	requireNoError(t, errors.Join(replica.Scrub(1<<30), replica.installFrom(peer.Store, 1), replica.mergeAll()))
	snapshot := replica.Snapshot()
	if digest, err := snapshot.Digest(t.Context()); !errors.Is(err, ErrCorruption) {
		t.Fatalf("a read without the deletion returned %d readings and %v, expected a corruption error", digest.ReadingCount, err)
	}
	snapshot.Release()
	requireNoError(t, replica.installFrom(peer.Store, 3))
	if actual := countReadings(t, replica.Store); actual != 2 {
		t.Fatalf("%d readings after the repair, expected 2", actual)
	}
}

func makeBatchKey(number uint64, maxTimestamp int64) row.BatchKey {
	return row.BatchKey{ID: bitmix.Mix(2 * number), Content: bitmix.Mix(2*number + 1), MaxTimestamp: maxTimestamp}
}

func (r *testReplica) requireBatchState(t *testing.T, key row.BatchKey, expected dedup.State) {
	t.Helper()
	if actual, err := r.lookUpBatch(key); err != nil || actual != expected {
		t.Fatalf("batch %+v has state %d and error %v, expected state %d", key, actual, err, expected)
	}
}
