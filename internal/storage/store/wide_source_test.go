package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// The headers of the blocks exceed the block cache.
func TestReadOfAWideSourceCostsAsMuchAsItsParts(t *testing.T) {
	const fieldCount, selectedCount, blockCount, partCount = 3000, 40, 800, 8
	store := newScriptedStore(t, SharedOptions{BlockRows: 1, CacheBytes: 1})
	var fields []row.NamedField
	for _, name := range listSourceNames("f", fieldCount) {
		fields = append(fields, row.NamedField{Name: name, Value: row.IntValue(1)})
	}
	for timestamp := range int64(blockCount) {
		store.applyNext(row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("t0"), timestamp*1e9, fields...))
	}
	requireNoError(t, store.flushAll())
	countReads := func(times row.TimeRange) int {
		return store.countReads(func() {
			snapshot := store.Snapshot()
			defer snapshot.Release()
			selection := selectAllFields(snapshot.Catalog(), 0)
			selection.Fields = selection.Fields[fieldCount-selectedCount:]
			requireNoError(t, querySummaries(times, 1)(snapshot.NewReader(), selection))
		})
	}
	partReadCount := 0
	for first := int64(0); first < blockCount; first += blockCount / partCount {
		partReadCount += countReads(row.TimeRange{Min: first * 1e9, Max: (first+blockCount/partCount)*1e9 - 1})
	}
	if actual := countReads(row.TimeRange{Min: 0, Max: blockCount*1e9 - 1}); actual > 2*partReadCount {
		t.Errorf("the whole range took %d reads, expected at most twice the %d of its %d parts", actual, partReadCount, partCount)
	}
}

// newWideStore returns a source whose block headers exceed the block cache, with gaps, strings, a pending deletion and a memtable.
// Its model has only the fields of the selection, which are among the last.
func newWideStore(t *testing.T) (*scriptedStore, catalog.Selection) {
	const fieldCount, selectedCount, rowCount = 3000, 200, 1000
	store := newScriptedStore(t, SharedOptions{BlockRows: 2, CacheBytes: 1})
	random, names := rand.New(rand.NewPCG(1, 1)), listSourceNames("f", fieldCount)
	isSelected := func(index int) bool { return index >= fieldCount-selectedCount && index%5 != 0 }
	for second := range int64(rowCount) {
		var fields []row.NamedField
		var entry testEntry
		for index, name := range names {
			value := row.IntValue(1)
			if isSelected(index) {
				if second > 0 && random.IntN(2) == 0 {
					continue
				}
				if value = row.IntValue(random.Int64N(1000)); index%7 == 0 {
					value = row.StringValue(fmt.Append(nil, value.Bits))
				}
				entry.readings = append(entry.readings, testReading{testSeries{"t0", name}, second * 1e9, value})
			}
			fields = append(fields, row.NamedField{Name: name, Value: value})
		}
		entry.command = row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("t0"), second*1e9, fields...)
		if store.apply(entry); second == rowCount-10 {
			requireNoError(t, store.flushAll())
		}
	}
	deleted := row.TimeRange{Min: 901e9, Max: 950e9}
	for _, name := range names[fieldCount-9 : fieldCount-6] {
		command, err := EncodeDeletion([]string{name}, deleted)
		requireNoError(t, err)
		store.apply(testEntry{command: command, deletion: &testDeletion{series: testSeries{"t0", name}, times: deleted}})
	}
	var selection catalog.Selection
	for field := range row.FieldIndex(fieldCount) {
		if isSelected(slices.Index(names, store.Catalog().FieldName(0, field))) {
			selection.Fields = append(selection.Fields, field)
		}
	}
	return store, selection
}

func TestWideSourceIsReadExactly(t *testing.T) {
	t.Parallel()
	store, selection := newWideStore(t)
	snapshot := store.Snapshot()
	defer snapshot.Release()
	requireNoError(t, store.expected.checkReadings(snapshot.NewReader(), selection, row.TimeRange{Min: 3e9, Max: 995e9}))

	readFields := func(reader *Reader, part catalog.Selection, times row.TimeRange, readings *[]testReading) {
		requireNoError(t, reader.Read(part, times, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			for index, timestamp := range timestamps {
				*readings = append(*readings, testReading{nameSeries(snapshot.Catalog(), 0, field), timestamp, cloneValue(values.Value(index))})
			}
			return nil
		}))
	}
	var expected, actual []testReading
	reader, times := snapshot.NewReader(), row.TimeRange{Min: 800e9, Max: 995e9}
	expectedCount := store.countReads(func() { readFields(snapshot.NewReader(), selection, times, &expected) })
	actualCount := store.countReads(func() {
		reader.AnnounceFields(selection)
		for fields := range slices.Chunk(selection.Fields, 1) {
			readFields(reader, catalog.Selection{Fields: fields}, times, &actual)
		}
	})
	requireNoError(t, compareReadings("announced fields", actual, expected))
	if actualCount > expectedCount {
		t.Errorf("the announced fields took %d reads, expected at most the %d of one call", actualCount, expectedCount)
	}
	// A read of other times must not use the fragments of the announcement.
	requireNoError(t, store.expected.checkReadings(reader, catalog.Selection{Fields: selection.Fields[:1]}, row.AllTime))
}

// The block is too large for one read of all selected columns.
func TestScanOfAWideBlockReadsManyColumnsAtOnce(t *testing.T) {
	t.Parallel()
	const fieldCount, rowCount = 600, 100
	store, random := newScriptedStore(t, SharedOptions{}), rand.New(rand.NewPCG(1, 1))
	for timestamp := range int64(rowCount) {
		var entry testEntry
		var fields []row.NamedField
		for field := range fieldCount {
			fields = append(fields, row.NamedField{Name: fmt.Sprint("f", field), Value: row.IntValue(random.Int64())})
			entry.readings = append(entry.readings, testReading{testSeries{"t0", fields[field].Name}, timestamp, fields[field].Value})
		}
		entry.command = row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("t0"), timestamp, fields...)
		store.apply(entry)
	}
	store.flush()
	readCount := store.countReads(func() {
		snapshot := store.Snapshot()
		defer snapshot.Release()
		requireNoError(t, querySummaries(row.AllTime, 7)(snapshot.NewReader(), selectAllFields(snapshot.Catalog(), 0)))
	})
	if readCount == 0 || readCount > fieldCount/10 {
		t.Errorf("the scan of %d fields made %d reads, expected 1 to %d", fieldCount, readCount, fieldCount/10)
	}
	store.expected.requireEqual(t, store.Store)
}
