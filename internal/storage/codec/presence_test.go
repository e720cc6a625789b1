package codec

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPresenceRoundTrips(t *testing.T) {
	checkPresenceRoundTrips(t)
	runWithPortableKernels(func() { checkPresenceRoundTrips(t) })
}

func checkPresenceRoundTrips(t *testing.T) {
	var encoder Encoder
	var decoder Decoder
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 7))
		rowCount, period := random.IntN(1<<random.IntN(17)+1), 1+random.IntN(2)*random.IntN(20)
		probability := []float64{0, 0.01, 0.3, 0.5, 0.7, 0.99, 1}[random.IntN(7)]
		var expected []uint16
		for position := 0; position < rowCount; position += period {
			if random.Float64() < probability {
				expected = append(expected, uint16(position))
			}
		}
		encoder.Effort = Effort(seed % 2)
		encoded := encoder.AppendPresence(nil, MakeBitmap(nil, expected, rowCount), len(expected), rowCount)
		set, consumed, err := decoder.DecodePresence(new([]uint16), append(encoded, "next block"...), rowCount)
		actual := decoder.AppendPositions(nil, set, rowCount)
		if err != nil || set.CountRows(rowCount) != len(expected) || consumed != len(encoded) || !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: DecodePresence = %v, %d, %v; expected %v, %d", seed, actual, consumed, err, expected, len(encoded))
		}
		if len(expected) == rowCount && len(encoded) != 1 {
			t.Fatalf("seed %d: the full set takes %d bytes, expected 1", seed, len(encoded))
		}
	}
}

func FuzzDecodePresence(f *testing.F) {
	var mostPositions []uint16
	for position := range uint16(97) {
		mostPositions = append(mostPositions, 2+position)
	}
	for _, positions := range [][]uint16{{1, 2, 3, 5}, {0, 30, 60, 90}, mostPositions} {
		f.Add(new(Encoder).AppendPresence(nil, MakeBitmap(nil, positions, 100), len(positions), 100), uint16(100))
	}
	f.Fuzz(func(t *testing.T, src []byte, rowCount uint16) {
		set, consumed, _ := new(Decoder).DecodePresence(new([]uint16), src, int(rowCount))
		positions := new(Decoder).AppendPositions(nil, set, int(rowCount))
		if len(positions) != set.CountRows(int(rowCount)) {
			t.Fatalf("the set %v has the positions %v of %d rows", set, positions, rowCount)
		}
		if consumed > len(src) {
			t.Fatalf("consumed %d of %d bytes", consumed, len(src))
		}
		for index, position := range positions {
			if position >= rowCount || index > 0 && position <= positions[index-1] {
				t.Fatalf("positions %v do not ascend within rowCount %d", positions, rowCount)
			}
		}
	})
}

func TestExtractRowsRanksTheSubset(t *testing.T) {
	check := func() {
		var actual Bitmap
		for seed := range uint64(3000) {
			random := rand.New(rand.NewPCG(seed, 12))
			probabilities := []float64{0, 0.02, 0.5, 0.98, 1}
			rowCount, inSuperset, inSubset := random.IntN(400), probabilities[random.IntN(5)], probabilities[random.IntN(5)]
			var superset, subset, ranks []uint16
			for position := range uint16(rowCount) {
				if random.Float64() >= inSuperset {
					continue
				}
				if random.Float64() < inSubset {
					subset, ranks = append(subset, position), append(ranks, uint16(len(superset)))
				}
				superset = append(superset, position)
			}
			actual = MakeBitmap(nil, subset, rowCount).ExtractRows(actual, MakeBitmap(nil, superset, rowCount))
			if expected := MakeBitmap(nil, ranks, len(superset)); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: ExtractRows = %x, expected %x", seed, actual, expected)
			}
		}
	}
	check()
	runWithPortableKernels(check)
}
