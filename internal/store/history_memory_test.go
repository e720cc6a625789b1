package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/vfs/memfs"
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
	for _, stored := range replica.version.segments {
		if stored.Definitions.Length > maxMergedDefinitionsBytes {
			t.Fatalf("a segment has %d bytes of definitions, expected at most %d", stored.Definitions.Length, maxMergedDefinitionsBytes)
		}
	}
	if count := len(replica.version.segments); count > 8 {
		t.Fatalf("the store has %d segments, expected that merges leave at most 8", count)
	}
}

// checkDeletionCycles returns an error if the catalog's memory doubles while write and a deletion of its fields alternate.
func checkDeletionCycles(t *testing.T, sources []string, listFields func(cycle int) []string) error {
	replica := openReplica(t, memfs.New(), SharedOptions{Layout: sharding.Layout{ShardCount: 1, ShardKey: "turbine", LocalityKey: "farm"}})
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
	return nil
}

func TestKnownIssueDeletedFieldsKeepMemory(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, checkDeletionCycles(t, []string{"t0"}, func(cycle int) []string {
		return listSourceNames(fmt.Sprint("temporary", cycle, "_"), 1000)
	}))
}

func TestKnownIssueRepeatedDeletionsFillSeriesMemory(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, checkDeletionCycles(t, listSourceNames("t", 1000), func(int) []string { return []string{"temporary"} }))
}

func TestKnownIssueExpiredSeriesCountTowardTheLimit(t *testing.T) {
	t.Parallel()
	replica := openReplica(t, memfs.New(), SharedOptions{})
	replica.writeFields(listSourceNames("t", 10), "power")
	replica.applyNext(EncodeRetention(segment.Day, segment.Day))
	requireNoError(t, replica.flushAll())
	requireNoError(t, replica.Compact(t.Context()))
	if actual := replica.Stats().StoredReadings; actual != 0 {
		t.Fatalf("the store has %d readings, expected none", actual)
	}
	var result error
	if actual := replica.Stats().SeriesCount; actual != 0 {
		result = fmt.Errorf("%d series without data count toward the limit, expected none", actual)
	}
	knownissue.ExpectFailure(t, result)
}
