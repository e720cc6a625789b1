package columnar

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/guardtest"
)

func TestInterleaverKeepsTheNewestValueOfEachRow(t *testing.T) {
	for _, kernel := range []*bool{new(bool), &hasCellKernels} {
		supported := *kernel
		t.Cleanup(func() { *kernel = supported })
		*kernel = false
		var merger interleaver
		for seed := range uint64(300) {
			checkInterleaver(t, &merger, seed)
		}
	}
}

func checkInterleaver(t *testing.T, merger *interleaver, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	rowCount := min(segment.MaxBlockRows, 1+random.IntN(2<<random.IntN(14)))
	firstRow := random.IntN(segment.MaxBlockRows - rowCount + 1)
	inputs := make([]codec.Column, 1+random.IntN(5))
	words := make([][]rowWord, len(inputs))
	expected := map[uint16]row.Value{}
	merger.reset(rowCount)
	for i := range inputs {
		var rows []uint16
		percent := []int{1, 50, 97, 100}[random.IntN(4)]
		for position := random.IntN(rowCount) * random.IntN(2); position < rowCount; position++ {
			if random.IntN(100) < percent {
				expected[uint16(position)] = drawRawValue(random, 0)
				inputs[i].Append(expected[uint16(position)])
				rows = append(rows, uint16(firstRow+position))
			}
		}
		words[i] = appendRowWords(nil, rows, firstRow)
		merger.addRows(words[i])
	}
	rows, actual := merger.finishRows()
	for i := range inputs {
		merger.depositValues(guardtest.Clone(t, words[i], 0), guardtest.Clone(t, inputs[i].Kinds, 0), guardtest.Clone(t, inputs[i].Bits, 0))
	}
	positions := slices.Sorted(maps.Keys(expected))
	if !slices.Equal(rows, codec.MakeBitmap(nil, positions, rowCount)) || actual.Len() != len(positions) {
		t.Fatalf("seed %d: %d values in the rows %x, expected the rows %v", seed, actual.Len(), rows, positions)
	}
	for i, position := range positions {
		if value := expected[position]; actual.Kinds[i] != value.Kind || actual.Bits[i] != value.Bits {
			t.Fatalf("seed %d: row %d = %v, expected %v", seed, position, actual.Value(i), value)
		}
	}
}
