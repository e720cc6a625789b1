package columnar

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/guardtest"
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

// The matrix and its vector kernels each decode rows by themselves. They must agree with row.Cursor.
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
	var converter Transposer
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
		converter.Rows.Entries = append(converter.Rows.Entries, Entry{Timestamp: row.Row(rows[start:]).Timestamp(), Offset: uint32(start)})
		for cursor := row.Row(rows[start:]).Values(); cursor.Next(); {
			expected[cell{cursor.Field, row.Row(rows[start:]).Timestamp()}] = cursor.Value
		}
	}
	converter.Rows.Data = guardtest.Clone(t, rows, PaddingBytes)[:len(rows)+PaddingBytes]
	converter.Rows.Entries = converter.Rows.Sort(converter.Rows.Entries)
	var block TransposedBlock
	converter.Begin(fieldCount, nil, nil)
	converter.FillBlock(&block, segment.MaxBlockRows)
	if block.CountValues() != len(expected) {
		t.Fatalf("seed %d: %d values, expected %d", seed, block.CountValues(), len(expected))
	}
	for _, column := range block.Columns {
		for i, position := range column.Positions() {
			key := cell{column.Field, block.Timestamps[position]}
			if value, found := expected[key]; !found || value.Kind != column.Values.Kinds[i] || !value.Equal(column.Values.Value(i)) {
				t.Fatalf("seed %d: %+v = %v, expected %v", seed, key, column.Values.Value(i), value)
			}
		}
	}
}

func TestSelectionKeepsExactlyThePresentCells(t *testing.T) {
	const maxCount = 200
	inputKinds, outputKinds := guardtest.Allocate[row.Kind](t, maxCount, compressPaddingCells), guardtest.Allocate[row.Kind](t, maxCount, compressPaddingCells)
	inputBits, outputBits := guardtest.Allocate[uint64](t, maxCount, compressPaddingCells), guardtest.Allocate[uint64](t, maxCount, compressPaddingCells)
	words := guardtest.Allocate[uint64](t, (maxCount+63)/64, 0)
	for round, kernel := range []*bool{new(bool), &hasCellKernels, &hasAVX2} {
		supported := *kernel
		t.Cleanup(func() { *kernel = supported })
		*kernel = false
		for seed := range uint64(500) {
			random := rand.New(rand.NewPCG(seed, 0))
			var actual, expected segment.Column
			for firstRow := 0; firstRow < 400; {
				count, absentPercent := 1+random.IntN(maxCount), random.IntN(120)-10
				kinds, bits := inputKinds[maxCount-count:], inputBits[maxCount-count:]
				for i := range kinds {
					kinds[i], bits[i] = kindAbsent, random.Uint64()
					if random.IntN(100) >= absentPercent {
						kinds[i] = row.Kind(random.IntN(int(row.KindString)))
						setValue(&expected, firstRow+i, &row.Value{Kind: kinds[i], Bits: bits[i]})
					}
				}
				cells := presentCells{values: codec.Column{Kinds: outputKinds[maxCount-count:], Bits: outputBits[maxCount-count:]}}
				cells.rows = words[len(words)-(count+63)/64:]
				cells.selectFrom(kinds, bits)
				appendRows(&actual, &cells.values, cells.rows, firstRow, count)
				firstRow += count
			}
			if !slices.Equal(actual.Positions(), expected.Positions()) || !slices.Equal(actual.Values.Kinds, expected.Values.Kinds) ||
				!slices.Equal(actual.Values.Bits, expected.Values.Bits) {
				t.Fatalf("seed %d, round %d: column = %v, expected %v", seed, round, actual, expected)
			}
		}
	}
}
