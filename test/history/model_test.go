package history

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// plainModel is the specification without any reduction.
var plainModel = porcupine.Model{
	Init: func() any { return cells{} },
	Step: func(state, input, _ any) (bool, any) {
		next, isValid := input.(*operation).applyTo(state.(cells))
		return isValid, next
	},
}

// generateOperations returns a linearizable history in its order. Operation i takes effect at time i,
// and its interval reaches up to maxOverlap to each side.
func generateOperations(random *rand.Rand, operationCount, maxOverlap, readPercent int) (operations []*operation) {
	var content cells
	for index := range operationCount {
		current := &operation{Interval: Interval{time.Duration(index - random.IntN(maxOverlap)), time.Duration(index + random.IntN(maxOverlap))}}
		if random.IntN(100) < readPercent {
			current.read = &Read{Cells: content}
		} else {
			current.write = &effect{batch: int32(index + 1), cellMask: uint8(1 + random.IntN(1<<cellCount-1))}
			content, _ = current.applyTo(content)
		}
		operations = append(operations, current)
	}
	return operations
}

func listReads(operations []*operation) []*operation {
	return slices.DeleteFunc(slices.Clone(operations), func(current *operation) bool { return current.read == nil })
}

func TestReductionKeepsTheResultOfThePlainModel(t *testing.T) {
	resultCounts := map[bool]int{}
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := generateOperations(random, 14, 1+random.IntN(6), 45)
		// One read gets the answer of another, in one cell or in all.
		if reads := listReads(operations); len(reads) > 0 {
			changed, other := reads[random.IntN(len(reads))].read, reads[random.IntN(len(reads))].read
			if cell := random.IntN(2 * cellCount); cell < cellCount {
				changed.Cells[cell] = other.Cells[cell]
			} else {
				changed.Cells = other.Cells
			}
		}
		expected := porcupine.CheckOperations(plainModel, convertOperations(operations))
		if err := checkOperations(operations); (err == nil) != expected {
			t.Fatalf("seed %d: error %v, expected linearizable=%t for %v", seed, err, expected, operations)
		}
		resultCounts[expected]++
	}
	if resultCounts[false] < 5000 || resultCounts[true] < 5000 {
		t.Errorf("results = %v, expected at least 5000 of each", resultCounts)
	}
}

// During an outage, many writes overlap and few reads succeed.
func TestHistoryWithManyOverlappingWritesIsDecided(t *testing.T) {
	for seed := range uint64(10) {
		operations := generateOperations(rand.New(rand.NewPCG(seed, 1)), 2000, 70, 4)
		if err := checkOperations(operations); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		reads := listReads(operations)
		reads[len(reads)/2].read.Cells = reads[len(reads)/4].read.Cells
		if err := checkOperations(operations); err == nil || !strings.Contains(err.Error(), "no order") {
			t.Fatalf("seed %d: error %v after a read was made stale, expected no order", seed, err)
		}
	}
}
