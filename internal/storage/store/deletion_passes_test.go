package store

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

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
