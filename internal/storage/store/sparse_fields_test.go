package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// encodeValues returns a batch with one named row of source t0.
func encodeValues(timestamp int64, valueByName map[string]uint64) []byte {
	var fields []row.NamedField
	for _, name := range slices.Sorted(maps.Keys(valueByName)) {
		fields = append(fields, row.NamedField{Name: name, Value: row.IntValue(int64(valueByName[name]))})
	}
	return row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("t0"), timestamp, fields...)
}

// requireLastValues compares the last reading of each field, and its latest one, with expected.
func requireLastValues(t *testing.T, store *Store, expected map[string]uint64) {
	t.Helper()
	snapshot := store.Snapshot()
	defer snapshot.Release()
	names, reader := snapshot.Catalog(), snapshot.NewReader()
	last, latest := map[string]uint64{}, map[string]uint64{}
	names.Select([][]*labels.Matcher{nil}, func(selection catalog.Selection) bool {
		requireNoError(t, reader.Read(selection, row.AllTime, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			last[names.FieldName(selection.Source, field)] = values.Value(len(timestamps) - 1).Bits
			return nil
		}))
		requireNoError(t, reader.Latest(selection, row.AllTime, func(field row.FieldIndex, _ int64, value row.Value) error {
			latest[names.FieldName(selection.Source, field)] = value.Bits
			return nil
		}))
		return true
	})
	if !maps.Equal(last, expected) || !maps.Equal(latest, expected) {
		t.Fatalf("the last readings are %v and the latest %v, expected %v", last, latest, expected)
	}
}

func TestSourceWithManyDeletedFieldsIsEqualOnEveryReplica(t *testing.T) {
	t.Parallel()
	fileSystem := memfs.New()
	leader := openReplica(t, fileSystem, SharedOptions{})
	unflushed := openReplica(t, memfs.New(), SharedOptions{}) // Its catalog is never compacted.
	follower := openReplica(t, memfs.New(), SharedOptions{})
	expected := map[string]uint64{}
	for cycle := range uint64(4) {
		for _, replica := range []*testReplica{leader, unflushed} {
			replica.writeFields([]string{"t0"}, listSourceNames("temporary", 6000)...)
			values := map[string]uint64{"power": 10 + cycle, fmt.Sprint("kept", cycle): 20 + cycle, fmt.Sprint("kept", cycle/2): 30 + cycle}
			maps.Copy(expected, values)
			replica.applyNext(encodeValues(int64(cycle), values))
			replica.deleteSeries(t, `{__name__=~"temporary.*"}`, row.AllTime)
		}
		requireNoError(t, leader.flushAll())
		requireLastValues(t, leader.Store, expected)
		if cycle%2 == 1 {
			requireNoError(t, leader.Compact(t.Context()))
			for follower.applied < leader.applied {
				requireNoError(t, follower.installFrom(leader.Store, follower.applied+1))
			}
		}
	}
	// A client has cached the IDs of kept3.
	field, _ := unflushed.Catalog().LookupField(0, []byte("kept3"))
	_, named, _ := row.ParseBatch(encodeValues(9, map[string]uint64{"kept3": 99}))
	numbered := row.AppendResolvedRow(nil, named, 0, []row.FieldIndex{field})
	checksum, _ := unflushed.Catalog().ChecksumRow(numbered)
	expected["kept3"], expected["temporary1"] = 99, 98
	var resolutions []string
	for _, replica := range []*testReplica{unflushed, openReplica(t, fileSystem.Clone(), leader.options), leader, follower} {
		requireNoError(t, replica.CheckIDs(row.BatchHeader{}, numbered, checksum, 0, nil))
		replica.applyNext(append(row.AppendBatchHeader(nil, row.BatchHeader{}), numbered...))
		replica.applied++
		resolutions = append(resolutions, string(replica.Apply(replica.applied, encodeValues(9, map[string]uint64{"temporary1": 98}))))
		requireLastValues(t, replica.Store, expected)
		if count := len(replica.Catalog().ListStoredFields(0)); replica != unflushed && count != len(expected) {
			t.Fatalf("the catalog stores %d fields, expected %d", count, len(expected))
		}
		if replica != unflushed {
			var fields row.FieldSetHash
			for name := range expected {
				field, _ := replica.Catalog().LookupField(0, []byte(name))
				fields += row.HashField(field, row.HashName([]byte(name)))
			}
			schemas := row.HashSource(0, row.HashName(replica.Catalog().SourceKey(0))).ChecksumSchema(fields)
			if actual := replica.Catalog().ChecksumSchemas(numbered); actual != schemas {
				t.Fatalf("the schema checksum is %x, expected %x of the fields that remain", actual, schemas)
			}
		}
		requireNoError(t, replica.flushAll())
		requireLastValues(t, replica.Store, expected)
	}
	if len(slices.Compact(resolutions)) != 1 {
		t.Fatalf("the replicas assigned the IDs %x, expected equal ones", resolutions)
	}
}

// A segment cannot hold an index above row.MaxFieldIndex, so a flush would lose such a field's readings.
func TestSourceWithoutSpareFieldIndexesRefusesNewFields(t *testing.T) {
	t.Parallel()
	const fieldCount = (row.MaxFieldIndex + 1) / 2
	// See docs/formats/definitions.md: the field power, and then deleted fields that all have the second name.
	definitions := wire.AppendBytes(binary.AppendUvarint([]byte{1, 0, 0, 1}, fieldCount), makeSourceKey("t0"))
	definitions = wire.AppendBytes(append(definitions, 0, 0), []byte("power"))
	definitions = wire.AppendBytes(append(definitions, 0, 0), []byte("deleted"))
	definitions = append(definitions, slices.Repeat([]byte{0, 2}, fieldCount-2)...)
	names := catalog.New().Drop(series.Set{{First: 1, Last: fieldCount - 1}})
	requireNoError(t, names.LoadDefinitions(definitions))
	replica := openReplica(t, memfs.New(), SharedOptions{})
	replica.catalog.Store(names.BeginCompaction().Finish(names))

	var rows []byte
	for _, added := range []testSeries{{"t0", "power"}, {"t0", "new"}, {"t1", "new"}} {
		rows = row.AppendNamedRow(rows, makeSourceKey(added.source), 1, row.NamedField{Name: added.field, Value: row.IntValue(1)})
	}
	if refused, _ := replica.ReserveSeries(rows, SeriesBudget{SeriesCount: math.MaxInt32, SizeBytes: math.MaxInt64 / 2}); !slices.Equal(refused, []int{1}) {
		t.Fatalf("the rows %v are refused, expected [1]", refused)
	}
}
