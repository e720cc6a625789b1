package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Narrow selections of slow fields extend one cache entry, across flushes and new fields.
func TestLatestOfFewFieldsEqualsModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := newScriptedStore(t, SharedOptions{})
		var entries []testEntry
		for step := range int64(120) {
			timestamp := step - random.Int64N(3)*random.Int64N(3)
			var readings []testReading
			for field := range 20 + int(step)/4 { // The field with the number n is in one of n + 1 rows.
				if step == 0 || random.IntN(field+1) == 0 {
					value := []row.Value{row.IntValue(step), row.StringValue(fmt.Append(nil, step))}[field%7/6]
					readings = append(readings, testReading{testSeries{"t0", fmt.Sprint("f", field)}, timestamp, value})
				}
			}
			store.write(row.BatchHeader{}, readings...)
			entries = append(entries, testEntry{readings: readings})
			if random.IntN(15) == 0 {
				store.flush()
			}
			if random.IntN(3) > 0 {
				continue
			}
			snapshot := store.Snapshot()
			fields := selectAllFields(snapshot.Catalog(), 0).Fields
			first := min(10+random.IntN(1+int(step)/8), len(fields)-3)
			selection := catalog.Selection{Fields: fields[first : first+1+random.IntN(2)]}
			times := []row.TimeRange{row.AllTime, {Min: step - 9, Max: step - 1}}[random.IntN(2)]
			err := replayIntoModel(entries).checkReadings(snapshot.NewReader(), selection, times)
			snapshot.Release()
			if err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
	}
}
