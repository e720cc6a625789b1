package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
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

// The matrix, its vector kernel and the projection each decode rows by themselves. They must agree with row.Cursor.
func TestRowDecodersAgreeWithCursor(t *testing.T) {
	// Each round disables one more kernel.
	for _, kernel := range []*bool{new(bool), &hasCellKernels, &hasAVX2, &hasLaneKernel} {
		supported := *kernel
		t.Cleanup(func() { *kernel = supported })
		*kernel = false
		for seed := range uint64(200) {
			checkRowDecoders(t, seed)
		}
	}
}

func checkRowDecoders(t *testing.T, seed uint64) {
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
			expected[cell{cursor.Field, row.Row(rows[start:]).Timestamp()}] = cloneValue(cursor.Value)
		}
	}
	table := newMemtable(1, catalog.Mark{})
	names := catalog.New()
	names.DefineSource(makeSourceKey("t0"))
	table.addRows(rows, names, 0)
	view, projected := table.view(), row.FieldIndex(random.IntN(fieldCount))
	for _, fields := range [][]row.FieldIndex{nil, {projected}, {projected}, {projected / 2, projected + 1}} {
		var converter transposer
		var block segment.Block
		converter.rows.collect(&view, 0, fields, row.AllTime)
		converter.begin(nil, 0, fieldCount, fields)
		converter.fillBlock(&block, segment.MaxBlockRows)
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

func TestAppendPresentKeepsExactlyThePresentCells(t *testing.T) {
	defer func(supported bool) { hasCellKernels = supported }(hasCellKernels)
	for _, hasCellKernels = range []bool{hasCellKernels, false} {
		for seed := range uint64(500) {
			random := rand.New(rand.NewPCG(seed, 0))
			var actual, expected segment.Column
			for firstRow := 0; firstRow < 400; {
				count, absentPercent := 1+random.IntN(200), random.IntN(120)-10
				kinds, bits := make([]row.Kind, count), make([]uint64, count)
				for i := range kinds {
					kinds[i], bits[i] = kindAbsent, random.Uint64()
					if random.IntN(100) >= absentPercent {
						kinds[i] = row.Kind(random.IntN(int(row.KindString)))
						setValue(&expected, firstRow+i, &row.Value{Kind: kinds[i], Bits: bits[i]})
					}
				}
				appendPresent(&actual, kinds, bits, firstRow)
				firstRow += count
			}
			if !slices.Equal(actual.Positions(), expected.Positions()) || !slices.Equal(actual.Values.Kinds, expected.Values.Kinds) ||
				!slices.Equal(actual.Values.Bits, expected.Values.Bits) {
				t.Fatalf("seed %d, kernel %t: column = %v, expected %v", seed, hasCellKernels, actual, expected)
			}
		}
	}
}
