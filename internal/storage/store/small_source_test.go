package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// The rows are those of Telegraf's OPC UA input: a value and its quality. Some are late, repeated or incomplete.
func TestLatestOfSmallSourcesEqualsModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := newScriptedStore(t, SharedOptions{})
		// Consecutive stores give other names the same IDs, and reuse one reader.
		names := []string{powerSeries.field, []string{"Quality", "quality"}[seed%2]}
		for step := range int64(150) {
			entry := testEntry{command: row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})}
			timestamp := step - random.Int64N(2)*random.Int64N(4)
			var fields []row.NamedField
			for index, name := range names {
				if value := []row.Value{row.IntValue(step), row.StringValue(fmt.Append(nil, step))}[index]; step == 0 || random.IntN(10) > 0 {
					fields = append(fields, row.NamedField{Name: name, Value: value})
					entry.readings = append(entry.readings, testReading{testSeries{powerSeries.source, name}, timestamp, value})
				}
			}
			if len(fields) == 0 {
				continue
			}
			entry.command, _ = appendTestRow(entry.command, store.names, makeSourceKey(powerSeries.source), timestamp, fields)
			store.apply(entry)
			switch random.IntN(30) {
			case 0, 1:
				store.flush()
			case 2:
				store.Seal(Position{Index: store.applied, Term: 1})
			case 3:
				deleted := row.TimeRange{Min: step - 1, Max: step}
				command, err := EncodeDeletion([]string{"power"}, deleted)
				requireNoError(t, err)
				store.apply(testEntry{command: command, deletion: &testDeletion{series: powerSeries, times: deleted}})
			}
			snapshot := store.Snapshot()
			times := []row.TimeRange{row.AllTime, row.AllTime, {Min: step - 9, Max: step - 1}, {Min: step, Max: step + 1}}[random.IntN(4)]
			err := store.expected.checkReadings(snapshot.NewReader(), selectAllFields(snapshot.Catalog(), 0), times)
			snapshot.Release()
			if err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
	}
}
