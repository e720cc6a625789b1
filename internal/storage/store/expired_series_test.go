package store

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestExpiredSeriesAreCountedAfterTheirSegmentsAreGone(t *testing.T) {
	t.Parallel()
	fileSystem := memfs.New()
	replica := openReplica(t, fileSystem, SharedOptions{})
	requireExpiredCount := func(state string, current *testReplica, expected int) {
		t.Helper()
		if actual, err := current.CountExpiredSeries(t.Context()); err != nil || actual != expected {
			t.Errorf("%s: CountExpiredSeries returned %d and %v, expected %d", state, actual, err, expected)
		}
	}
	replica.writeFields(listSourceNames("t", 10), "power")
	requireNoError(t, replica.flushAll())
	requireExpiredCount("without a floor", replica, 0)
	replica.applyNext(EncodeRetention(segment.Day, segment.Day))
	requireExpiredCount("before the compaction", replica, 10)
	requireNoError(t, replica.flushAll())
	requireNoError(t, replica.Compact(t.Context()))
	if actual := replica.Stats().StoredReadings; actual != 0 {
		t.Fatalf("the store has %d readings, expected none", actual)
	}
	requireExpiredCount("after the compaction", replica, 10)
	requireExpiredCount("after a restart", openReplica(t, fileSystem.Clone(), replica.options), 10)
}
