package store

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/merge"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// writeFields applies one reading of each field for each source.
func (r *testReplica) writeFields(sources []string, fields ...string) {
	var values []row.NamedField
	for _, field := range fields {
		values = append(values, row.NamedField{Name: field, Value: row.IntValue(1)})
	}
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	for _, source := range sources {
		command = row.AppendNamedRow(command, makeSourceKey(source), 1, values...)
	}
	r.applyNext(command)
}

func TestMergesLoadBoundedDefinitions(t *testing.T) {
	t.Parallel()
	replica := openReplica(t, memfs.New(), SharedOptions{})
	for cycle := range 24 {
		replica.writeFields(listSourceNames(fmt.Sprint(cycle, strings.Repeat("x", 10_000)), 100), "code")
		replica.deleteSeries(t, "code", row.AllTime)
		requireNoError(t, replica.flushAll())
	}
	requireNoError(t, replica.Compact(t.Context()))
	for _, stored := range replica.versions.Current().Segments {
		if stored.Definitions.Length > merge.MaxMergedDefinitionsBytes {
			t.Fatalf("a segment has %d bytes of definitions, expected at most %d", stored.Definitions.Length, merge.MaxMergedDefinitionsBytes)
		}
	}
	if count := len(replica.versions.Current().Segments); count > 8 {
		t.Fatalf("the store has %d segments, expected that merges leave at most 8", count)
	}
}

// checkDeletionCycles returns an error if the catalog's memory doubles while write and a deletion of its fields alternate.
func checkDeletionCycles(t *testing.T, sources []string, listFields func(cycle int) []string) error {
	fileSystem := memfs.New()
	replica := openReplica(t, fileSystem, SharedOptions{Layout: sharding.Layout{ShardCount: 1, ShardKey: "turbine", LocalityKey: "farm"}})
	replica.writeFields(sources, "power")
	var sizes []int64
	for cycle := range 40 {
		replica.writeFields(sources, listFields(cycle)...)
		replica.deleteSeries(t, `{__name__=~"temporary.*"}`, row.AllTime)
		requireNoError(t, replica.flushAll())
		usedBytes, _ := replica.shared.CatalogMemory()
		sizes = append(sizes, usedBytes)
	}
	if actual := replica.Stats().SeriesCount; actual != len(sources) {
		t.Fatalf("the store has %d series, expected %d", actual, len(sources))
	}
	if first, last := sizes[0], sizes[len(sizes)-1]; last > 2*first {
		return fmt.Errorf("the same series take %d bytes after %d deletions, and %d after the first", last, len(sizes), first)
	}
	restarted := openReplica(t, fileSystem.Clone(), replica.options)
	restarted.writeFields(sources, "wind_speed")
	if usedBytes, _ := restarted.shared.CatalogMemory(); usedBytes > 2*sizes[0] {
		return fmt.Errorf("the series take %d bytes after a restart and one further field, and %d after the first deletion", usedBytes, sizes[0])
	}
	return nil
}

func TestDeletedFieldsKeepNoMemory(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkDeletionCycles(t, []string{"t0"}, func(cycle int) []string {
		return listSourceNames(fmt.Sprint("temporary", cycle, "_"), 1000)
	}))
}

// silent_for lists such series, and needs their definitions for that.
func TestExpiredSeriesKeepTheirMemoryUntilADeletion(t *testing.T) {
	t.Parallel()
	replica := openReplica(t, memfs.New(), SharedOptions{})
	replica.writeFields(listSourceNames("t", 1000), "power")
	initialBytes, _ := replica.shared.CatalogMemory()
	replica.applyNext(EncodeRetention(segment.Day, segment.Day))
	requireNoError(t, replica.flushAll())
	requireNoError(t, replica.Compact(t.Context()))
	if count, err := replica.CountExpiredSeries(t.Context()); count != replica.Stats().SeriesCount || err != nil {
		t.Fatalf("%d of %d series have expired (error: %v), expected all", count, replica.Stats().SeriesCount, err)
	}
	if actual := replica.Stats().SeriesCount; actual != 1000 {
		t.Fatalf("the catalog has %d series after their expiry, expected 1000", actual)
	}
	replica.deleteSeries(t, "power", row.AllTime)
	requireNoError(t, replica.flushAll())
	if usedBytes, _ := replica.shared.CatalogMemory(); usedBytes > initialBytes/2 {
		t.Fatalf("the deleted series take %d of their %d bytes, expected at most half", usedBytes, initialBytes)
	}
}

func TestRepeatedDeletionsKeepNoSeriesMemory(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkDeletionCycles(t, listSourceNames("t", 1000), func(int) []string { return []string{"temporary"} }))
}

func TestDeletionsKeepOnlyTheMarkersThatNameATurbineLast(t *testing.T) {
	t.Parallel()
	fileSystem := memfs.New()
	replica := openReplica(t, fileSystem, SharedOptions{Layout: sharding.Layout{ShardCount: 1, ShardKey: "turbine", LocalityKey: "farm"}})
	for _, prefix := range []string{"once", "even", "odd", "even", "odd", "even", "odd"} {
		replica.writeFields(listSourceNames(prefix, 10), "power")
		replica.deleteSeries(t, "power", row.AllTime)
		requireNoError(t, replica.flushAll())
	}
	requireNoError(t, replica.Compact(t.Context()))
	follower := openReplica(t, memfs.New(), replica.options)
	for follower.applied < replica.applied {
		requireNoError(t, follower.installFrom(replica.Store, follower.applied+1))
	}
	for name, current := range map[string]*testReplica{"leader": replica, "follower": follower, "restarted": openReplica(t, fileSystem.Clone(), replica.options)} {
		snapshot := current.Snapshot()
		markerCount := 0
		isListed := map[string]bool{}
		for marker := range snapshot.Markers() {
			markerCount++
			for offset := 9; offset < len(marker); offset += 8 {
				isListed[string(marker[offset:offset+8])] = true
			}
		}
		snapshot.Release()
		if markerCount != 3 || len(isListed) != 30 {
			t.Errorf("%s: %d markers name %d turbines, expected 3 and 30", name, markerCount, len(isListed))
		}
	}
}

func TestIdleFlushWorkspaceRetainsNoDroppedCatalog(t *testing.T) {
	t.Parallel()
	replica := openReplica(t, memfs.New(), SharedOptions{})
	replica.writeFields([]string{"t0"}, "power", "temporary")
	previous := weak.Make(replica.Catalog())
	replica.deleteSeries(t, "temporary", row.AllTime)
	requireNoError(t, replica.flushAll())
	runtime.GC()
	if previous.Value() != nil {
		t.Fatal("the catalog from before the deletion is reachable after the flush, expected it to be freed")
	}
	runtime.KeepAlive(replica)
}
