package aggregate

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

func TestSketchHalfCountsEveryKeyWithinItsEstimate(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		var merged Sketch
		var expected []int
		for range 1 + random.IntN(3) {
			var part Sketch
			center, keyCount := random.IntN(4000)-2000, 1+random.IntN(1<<random.IntN(14))
			for range random.IntN(1 << random.IntN(13)) {
				key := center + random.IntN(keyCount)
				if random.IntN(500) == 0 {
					key = random.IntN(1_400_000) - 700_000
				}
				part.positive.addKey(key, 1)
				expected = append(expected, key)
			}
			encoded, err := AppendSketch(nil, &part)
			if err != nil {
				t.Fatal(err)
			}
			decoder := wire.NewDecoder(encoded)
			merged.mergeSketch(DecodeSketch(&decoder))
		}
		slices.Sort(expected)
		half := &merged.positive
		var actual []int
		for key, count := range half.visitBins {
			actual = append(actual, slices.Repeat([]int{key}, int(count))...)
		}
		if !slices.Equal(actual, expected) || len(maps.Collect(half.visitBins)) != len(slices.Compact(actual)) {
			t.Fatalf("seed %d: the bins differ from the %d added keys", seed, len(expected))
		}
		for rank := 0; rank < len(expected); rank += 1 + len(expected)/7 {
			if key := half.findKey(uint64(rank)); key != expected[rank] {
				t.Fatalf("seed %d: findKey(%d) = %d, expected %d", seed, rank, key, expected[rank])
			}
		}
		if sizeBytes := 8*cap(half.counts) + 4*cap(half.otherKeys); sizeBytes > merged.EstimateBytes() {
			t.Fatalf("seed %d: the sketch takes %d bytes, expected at most its estimate %d", seed, sizeBytes, merged.EstimateBytes())
		}
	}
}
