package store

import (
	"math"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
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
