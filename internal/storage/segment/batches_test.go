package segment

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortBatchesEqualsComparisonSort(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		batches, tickCount, hashShift := make([]Batch, random.IntN(300)), 1+random.Int64N(400), 60*random.IntN(2)
		for i := range batches {
			batches[i] = Batch{tick: random.Int64N(tickCount) - 50, Content: random.Uint64() >> hashShift}
		}
		if actual, expected := SortBatches(nil, batches), slices.SortedFunc(slices.Values(batches), CompareBatches); !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: records = %v, expected %v", seed, actual, expected)
		}
	}
}
