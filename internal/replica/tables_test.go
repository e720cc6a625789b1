package replica

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAttemptTableMatchesAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	table := attemptTable{lastID: math.MaxUint64 - 100}
	var unfinished []*attempt
	isUsed := map[uint64]bool{}
	for step := range 20000 {
		if len(unfinished) == 0 || random.IntN(100) < 52 {
			a := &attempt{}
			if table.add(a); isUsed[a.requestID] {
				t.Fatalf("step %d: request ID %d was assigned twice", step, a.requestID)
			}
			unfinished, isUsed[a.requestID] = append(unfinished, a), true
			continue
		}
		// Recent attempts usually finish first, so some old ones stay in the way of new IDs.
		index := len(unfinished) - 1 - random.IntN(min(len(unfinished), 8))
		a := unfinished[index]
		if table.find(a.requestID) != a {
			t.Fatalf("step %d: request ID %d was not found", step, a.requestID)
		}
		if table.remove(a); table.find(a.requestID) != nil {
			t.Fatalf("step %d: finished request ID %d was found", step, a.requestID)
		}
		unfinished = slices.Delete(unfinished, index, index+1)
	}
	for _, a := range unfinished {
		if table.find(a.requestID) != a || table.find(a.requestID+1<<40) != nil {
			t.Fatalf("request ID %d is not found, or is found under another ID", a.requestID)
		}
	}
}
