package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// writeRow applies a batch with one row of source.
func (s *scriptedStore) writeRow(source string, timestamp int64, fields ...row.NamedField) {
	entry := testEntry{rowStarts: []int{0}}
	entry.command, _ = appendTestRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), s.names, makeSourceKey(source), timestamp, fields)
	for _, field := range fields {
		entry.readings = append(entry.readings, testReading{testSeries{source, field.Name}, timestamp, field.Value})
	}
	s.apply(entry)
}

func TestLatestOfSmallSourcesReadsNoSegmentAfterFlushes(t *testing.T) {
	t.Parallel()
	store := newScriptedStore(t, SharedOptions{})
	store.Snapshot().Release() // A shard without queries keeps no rows.
	write := func(source string, timestamp int64) {
		store.writeRow(source, timestamp, row.NamedField{Name: "power", Value: row.IntValue(timestamp)}, row.NamedField{Name: "Quality", Value: row.StringValue([]byte("OK"))})
	}
	write("silent", 10)
	for timestamp := range int64(3) {
		write("fast", 100+timestamp)
		write("slow", 20+timestamp)
		requireNoError(t, store.flushAll())
	}
	write("slow", 50) // The newest segment has later readings of another source.
	snapshot := store.Snapshot()
	defer snapshot.Release()
	readCount := store.countReads(func() {
		for source, expected := range []int64{10, 102, 50} {
			latest, err := snapshot.NewReader().FindLatestRow(selectAllFields(store.Catalog(), row.SourceID(source)), row.AllTime)
			if err != nil || len(latest.Timestamps) != 2 || latest.Timestamps[0] != expected {
				t.Fatalf("source %d has the latest row %+v and the error %v, expected 2 readings at %d", source, latest, err, expected)
			}
		}
	})
	if readCount > 0 {
		t.Errorf("the latest readings took %d file reads, expected none", readCount)
	}
}

// Copies of all rows would exceed the largest entry of a cache, so each flush would build and discard them.
func TestCopiesOfFlushedRowsEndAtTheSizeThatACacheKeeps(t *testing.T) {
	t.Parallel()
	const sourceCount = 2000
	budget := memory.NewBudget(1 << 30)
	budget.SetLimitBytes(memory.Caches, 1<<20)
	store := newScriptedStore(t, SharedOptions{Memory: budget})
	store.Snapshot().Release()
	for source := range sourceCount {
		store.writeRow(fmt.Sprint("t", source), 1, row.NamedField{Name: "state", Value: row.StringValue(fmt.Appendf(nil, "%0100d", source))})
	}
	requireNoError(t, store.flushAll())
	snapshot := store.Snapshot()
	defer snapshot.Release()
	for source, isCopied := range map[row.SourceID]bool{0: true, sourceCount - 1: false} {
		readCount := store.countReads(func() {
			latest, err := snapshot.NewReader().FindLatestRow(selectAllFields(store.Catalog(), source), row.AllTime)
			if err != nil || len(latest.Timestamps) != 1 || string(latest.Values.Value(0).Text) != fmt.Sprintf("%0100d", source) {
				t.Fatalf("source %d has the latest row %+v and the error %v, expected its number", source, latest, err)
			}
		})
		if isCopied != (readCount == 0) {
			t.Errorf("source %d took %d file reads, expected none only if its row is copied (%v)", source, readCount, isCopied)
		}
	}
}

// The rows are late, repeated, incomplete or in another order at times, and earlier snapshots are read after later flushes and deletions.
func TestSmallSourcesEqualModel(t *testing.T) {
	t.Parallel()
	values := []row.Value{
		row.StringValue([]byte("OK")), row.StringValue([]byte("KO")), row.StringValue([]byte("Bad (0x80000000)")), row.StringValue([]byte("Sad (0x80000000)")),
		row.StringValue(nil), row.BoolValue(false), row.FloatValue(0.25), row.IntValue(1 << 60),
	}
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := newScriptedStore(t, SharedOptions{})
		isRare := func() bool { return random.IntN(4+int(seed)) == 0 }
		var earlier *Snapshot
		var earlierModel *model
		quality := values[0]
		for step := range int64(150) {
			timestamp := step
			if isRare() {
				timestamp, quality = step-random.Int64N(30), values[random.IntN(len(values))]
			}
			source := random.IntN(1 + random.IntN(4))
			fields := []row.NamedField{{Name: "power", Value: row.FloatValue(float64(random.IntN(999)) / 10)}, {Name: "Quality", Value: quality}, {Name: "unit", Value: values[0]}}
			if fields = fields[:1+(source+1)%3]; isRare() {
				fields[0].Value = values[random.IntN(len(values))]
				random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
				fields = fields[:1+random.IntN(len(fields))]
			}
			store.writeRow(fmt.Sprint("t", source), timestamp, fields...)
			switch random.IntN(40) {
			case 0, 1, 2:
				store.flush()
			case 3:
				deleted := row.TimeRange{Min: step - random.Int64N(9), Max: step}
				command, err := EncodeDeletion([]string{"power"}, deleted)
				requireNoError(t, err)
				store.apply(testEntry{command: command, deletion: &testDeletion{series: testSeries{field: "power"}, times: deleted}})
			}
			snapshot := store.Snapshot()
			times := []row.TimeRange{row.AllTime, {Min: step - 20, Max: step - 2}}[random.IntN(2)]
			for source := range snapshot.Catalog().Sources() {
				selection := selectAllFields(snapshot.Catalog(), source)
				selection.Fields = selection.Fields[random.IntN(2)*random.IntN(len(selection.Fields)):]
				err := store.expected.checkReadings(snapshot.NewReader(), selection, times)
				if err == nil && earlier != nil {
					err = earlierModel.checkReadings(earlier.NewReader(), selection, times)
				}
				if err != nil {
					t.Fatalf("seed %d, step %d: %v", seed, step, err)
				}
			}
			if step%25 > 0 {
				snapshot.Release()
				continue
			}
			if earlier != nil {
				earlier.Release()
			}
			earlier, earlierModel = snapshot, newModel()
			for series, readings := range store.expected.readings {
				earlierModel.readings[series] = maps.Clone(readings)
			}
		}
		earlier.Release()
	}
}
