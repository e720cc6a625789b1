package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// Reads of memtables, flushes and merges hold only some columns of these blocks at a time. The rows are sparse, overwrite each other, and are deleted in part.
func TestWideSourceKeepsItsReadingsThroughFlushesAndMerges(t *testing.T) {
	t.Parallel()
	const fieldCount, timestampCount = 5 * segment.MaxLoadedColumns, 12
	type readingKey struct {
		field     string
		timestamp int64
	}
	formatValue := func(value row.Value) string { return fmt.Sprint(value.Kind, value.Bits, string(value.Text)) }
	random := rand.New(rand.NewPCG(1, 0))
	replica := openReplica(t, memfs.New(), SharedOptions{BlockRows: 5})
	expected := map[readingKey]string{}
	// Of an early range of fields, and of a late one, so that some rows are left with values in only one range of columns.
	deletions := map[string]func(field string) bool{
		`{__name__=~"f0[0-8].*"}`:     func(field string) bool { return field < "f09" },
		`{__name__=~"f(0[1-9]|1).*"}`: func(field string) bool { return field >= "f01" },
		`{turbine="t0"}`:              func(string) bool { return true },
	}
	requireExpectedReadings := func(round int) {
		snapshot := replica.Snapshot()
		names, actual := snapshot.Catalog(), map[readingKey]string{}
		requireNoError(t, snapshot.NewReader().Read(selectAllFields(names, 0), row.AllTime, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			for index, timestamp := range timestamps {
				actual[readingKey{names.FieldName(0, field), timestamp}] = formatValue(values.Value(index))
			}
			return nil
		}))
		snapshot.Release()
		if !maps.Equal(actual, expected) {
			t.Fatalf("the %d readings after round %d differ from the expected %d", len(actual), round, len(expected))
		}
	}
	for round, selector := range slices.Repeat(slices.Sorted(maps.Keys(deletions)), 2) {
		for range 8 {
			timestamp, step := random.Int64N(timestampCount), 1+random.IntN(8)
			var fields []row.NamedField
			for index := random.IntN(step); index < fieldCount; index += step {
				field := row.NamedField{Name: fmt.Sprintf("f%05d", index), Value: row.IntValue(random.Int64N(100))}
				if index%7 == 0 {
					field.Value = row.StringValue(fmt.Append(nil, "state", random.IntN(2)))
				}
				fields, expected[readingKey{field.Name, timestamp}] = append(fields, field), formatValue(field.Value)
			}
			replica.applyNext(row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("t0"), timestamp, fields...))
		}
		if round%2 == 0 {
			requireNoError(t, replica.flushAll())
		}
		first := random.Int64N(timestampCount)
		times := row.TimeRange{Min: first, Max: first + 2}
		replica.deleteSeries(t, selector, times)
		maps.DeleteFunc(expected, func(key readingKey, _ string) bool {
			return times.Contains(key.timestamp) && deletions[selector](key.field)
		})
		requireExpectedReadings(round)
		requireNoError(t, replica.flushAll())
		if round%3 != 2 {
			continue
		}
		requireNoError(t, replica.Compact(t.Context()))
		requireExpectedReadings(round)
	}
}

func TestReadOfWideRowsInAMemtableNeedsNoColumnPerField(t *testing.T) {
	t.Parallel()
	const fieldCount, maxBytesPerValue = 100_000, 128 // The matrix takes 72, and a segment.Column would take 176.
	replica := openReplica(t, memfs.New(), SharedOptions{})
	replica.writeFields([]string{"t0"}, listSourceNames("f", fieldCount)...)
	snapshot := replica.Snapshot()
	defer snapshot.Release()
	reader, readingCount := new(layers.Reader), 0
	reader.Attach(snapshot.state)
	requireNoError(t, reader.Read(selectAllFields(snapshot.Catalog(), 0), row.AllTime, 0, func(_ row.FieldIndex, timestamps []int64, _ *codec.Column) error {
		readingCount += len(timestamps)
		return nil
	}))
	if actual, limit := reader.EstimateBytes(), maxBytesPerValue*fieldCount; readingCount != fieldCount || actual > limit {
		t.Fatalf("the read of %d readings holds %d bytes, expected %d and at most %d", readingCount, actual, fieldCount, limit)
	}
}
