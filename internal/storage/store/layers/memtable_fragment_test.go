package layers

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
)

func TestLargeMemtableSourceIsTransposedInSteps(t *testing.T) {
	const timestampCount, textBytes = 400, 30_000
	makeText := func(timestamp int64, version int) []byte {
		return fmt.Appendf(nil, "%d:%0*d", version, textBytes, timestamp)
	}
	names := catalog.New()
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t0"}})
	_, fieldNames := row.Row(row.AppendNamedRow(nil, key, 0, row.NamedField{Name: "a", Value: row.IntValue(0)}, row.NamedField{Name: "b", Value: row.IntValue(0)})).Names()
	source := names.DefineSource(key)
	selection := catalog.Selection{Source: source, Fields: names.DefineFields(nil, source, fieldNames)}
	table := memtable.New(1, catalog.Mark{})
	for version := range 3 { // Each timestamp has three rows, which a step must not separate.
		for _, timestamp := range rand.New(rand.NewPCG(1, uint64(version))).Perm(timestampCount) {
			builder := row.BeginRow(nil, source, int64(timestamp))
			builder.Add(0, row.StringValue(makeText(int64(timestamp), version)))
			builder.Add(1, row.IntValue(int64(version)))
			table.AddRows(builder.Finish(), names, 0, nil)
		}
	}
	var reader Reader
	reader.Attach(State{Version: new(manifest.Version), Catalog: names, Memtables: []memtable.View{table.View()}})
	var counts [2]int64
	err := reader.Read(selection, row.AllTime, 0, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
		if transposedCount := reader.fragments[0].pending.next; counts[0] == 0 && transposedCount > 3*timestampCount/4 {
			t.Errorf("%d of %d rows were transposed before the first chunk", transposedCount, 3*timestampCount)
		}
		for position, timestamp := range timestamps {
			expected := [...]row.Value{row.StringValue(makeText(timestamp, 2)), row.IntValue(2)}[field]
			if timestamp != counts[field] || !values.Value(position).Equal(expected) {
				return fmt.Errorf("reading %d of field %d has the timestamp %d, or an overwritten value", counts[field], field, timestamp)
			}
			counts[field]++
		}
		return nil
	})
	if err != nil || counts != [2]int64{timestampCount, timestampCount} {
		t.Errorf("%v readings, expected %d per field; error %v", counts, timestampCount, err)
	}
}
