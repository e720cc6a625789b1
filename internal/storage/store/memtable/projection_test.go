package memtable

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
)

// drawRawValue returns a value of any kind and any payload size.
func drawRawValue(random *rand.Rand, stringPercent int) row.Value {
	kind := row.Kind(random.IntN(int(row.KindString)))
	switch bits := random.Uint64() >> random.IntN(65); {
	case random.IntN(100) < stringPercent:
		return row.StringValue(make([]byte, random.IntN(300)))
	case kind <= row.MaxScale:
		return row.Value{Kind: kind, Bits: uint64(int64(random.Uint64()) >> (11 + random.IntN(53)))}
	default:
		return row.Value{Kind: kind, Bits: bits}
	}
}

// A projection decodes rows by itself. It must agree with row.Cursor.
func TestProjectionAgreesWithCursor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		checkProjections(t, seed)
	}
}

func checkProjections(t *testing.T, seed uint64) {
	type cell struct {
		field     row.FieldIndex
		timestamp int64
	}
	random := rand.New(rand.NewPCG(seed, 0))
	fieldCount, irregularPercent := 1+random.IntN(40), []int{0, 0, 1, 20}[random.IntN(4)]
	var rows []byte
	expected := map[cell]row.Value{}
	for range 1 + random.IntN(200) {
		builder := row.BeginRow(rows, 0, random.Int64N(300))
		for field := range row.FieldIndex(fieldCount) {
			if random.IntN(100) < irregularPercent {
				field = row.FieldIndex(random.IntN(fieldCount))
			}
			builder.Add(field, drawRawValue(random, irregularPercent))
		}
		start := len(rows)
		rows = builder.Finish()
		for cursor := row.Row(rows[start:]).Values(); cursor.Next(); {
			expected[cell{cursor.Field, row.Row(rows[start:]).Timestamp()}] = cursor.Value
		}
	}
	table := New(1, catalog.Mark{})
	names := catalog.New()
	names.DefineSource(row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t0"}}))
	table.AddRows(rows, names, 0, nil)
	view, projected := table.View(), row.FieldIndex(random.IntN(fieldCount))
	for _, fields := range [][]row.FieldIndex{nil, {projected}, {projected}, {projected / 2, projected + 1}} {
		var converter columnar.Transposer
		var block columnar.TransposedBlock
		view.collectRows(&converter.Rows, 0, fields, row.AllTime)
		converter.Begin(fieldCount, fields, nil)
		converter.FillBlock(&block, segment.MaxBlockRows)
		expectedCount := 0
		for key := range expected {
			if fields == nil || slices.Contains(fields, key.field) {
				expectedCount++
			}
		}
		if block.CountValues() != expectedCount {
			t.Fatalf("seed %d, fields %v: %d values, expected %d", seed, fields, block.CountValues(), expectedCount)
		}
		for _, column := range block.Columns {
			for i, position := range column.Positions() {
				key := cell{column.Field, block.Timestamps[position]}
				if value, found := expected[key]; !found || value.Kind != column.Values.Kinds[i] || !value.Equal(column.Values.Value(i)) {
					t.Fatalf("seed %d, fields %v: %+v = %v, expected %v", seed, fields, key, column.Values.Value(i), value)
				}
			}
		}
	}
}
