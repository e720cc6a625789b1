package store

import (
	"math"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// Under retention, silent_for lists every series of the catalog that has no data. So a deletion must drop the series
// that it empties, and must keep those that retention has emptied.
func TestDeletionDropsExactlyTheSeriesThatItEmpties(t *testing.T) {
	t.Parallel()
	daysByField := map[string][]int64{"retained": {6}, "both": {3, 6}, "summarized": {3}, "continued": {6, 8}, "expired": {0}}
	withRollups := Floors{Readings: 5 * segment.Day, Rollups: 2 * segment.Day}
	for name, test := range map[string]struct {
		floors   Floors
		times    row.TimeRange
		expected []string
	}{
		"no retention":    {Floors(segment.NoFloors), selectDays(6, 1), []string{"retained"}},
		"retained day":    {withRollups, selectDays(6, 1), []string{"retained"}},
		"summarized day":  {withRollups, selectDays(3, 1), []string{"summarized"}},
		"across a floor":  {withRollups, selectDays(2, 5), []string{"both", "retained", "summarized"}},
		"rollups forever": {Floors{Readings: 5 * segment.Day, Rollups: math.MinInt64}, selectDays(6, 3), []string{"continued", "retained"}},
		"equal floors":    {Floors{Readings: 5 * segment.Day, Rollups: 5 * segment.Day}, selectDays(6, 1), []string{"both", "retained"}},
		"empty range":     {Floors{Readings: 9 * segment.Day, Rollups: 9 * segment.Day}, selectDays(10, 1), nil},
		"all the past":    {withRollups, segment.Before(5 * segment.Day), []string{"expired", "summarized"}},
	} {
		t.Run(name, func(t *testing.T) {
			store := newScriptedStore(t, SharedOptions{})
			for field, days := range daysByField {
				for _, day := range days {
					store.write(row.BatchHeader{}, testReading{testSeries{"t0", field}, day*segment.Day + segment.Hour, row.IntValue(1)})
				}
			}
			store.apply(testEntry{command: EncodeRetention(test.floors.Readings, test.floors.Rollups)})
			command, err := EncodeDeletion([]string{`{turbine="t0"}`}, test.times)
			requireNoError(t, err)
			for range 2 { // In the memtable, and in segments and final rollups.
				deletion := store.NewDeletion(command)
				requireNoError(t, deletion.Resolve(t.Context()))
				requireNoError(t, deletion.Resolve(t.Context()))
				var actual []string
				store.Catalog().VisitSet(deletion.DroppedSeries(), func(selection catalog.Selection) bool {
					for _, field := range selection.Fields {
						actual = append(actual, store.Catalog().FieldName(selection.Source, field))
					}
					return true
				})
				slices.Sort(actual)
				if !slices.Equal(actual, test.expected) {
					t.Fatalf("dropped series = %v, expected %v", actual, test.expected)
				}
				store.flush()
			}
		})
	}
}

func TestDeletionDropsASeriesThatAppearsBetweenItsPasses(t *testing.T) {
	t.Parallel()
	for name, isWrittenOutside := range map[string]bool{"emptied": false, "written outside the range before the last pass": true} {
		t.Run(name, func(t *testing.T) {
			store := newScriptedStore(t, SharedOptions{})
			write := func(field string, day int64) {
				store.write(row.BatchHeader{}, testReading{testSeries{"t0", field}, day * segment.Day, row.IntValue(1)})
			}
			write("kept", 1)
			command, err := EncodeDeletion([]string{`{turbine="t0"}`}, selectDays(6, 1))
			requireNoError(t, err)
			deletion := store.NewDeletion(command)
			requireNoError(t, deletion.Resolve(t.Context()))
			write("new", 6)
			requireNoError(t, deletion.Resolve(t.Context()))
			if deletion.IsFinal() {
				t.Fatal("the second pass is final, although rows of the new series were not held")
			}
			expectedCount := 1
			if isWrittenOutside {
				write("new", 7)
				expectedCount = 2
			}
			requireNoError(t, deletion.Resolve(t.Context()))
			store.apply(testEntry{command: deletion.Command()})
			if actual := store.Catalog().SeriesCount(); actual != expectedCount || !deletion.IsFinal() {
				t.Fatalf("%d series remain and IsFinal is %t, expected %d and true", actual, deletion.IsFinal(), expectedCount)
			}
		})
	}
}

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
