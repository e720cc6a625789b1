package routing

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestProposalTableMatchesAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	table := proposalTable{lastID: math.MaxUint64 - 100}
	var unfinished []*proposal
	isUsed := map[uint64]bool{}
	for step := range 20000 {
		if len(unfinished) == 0 || random.IntN(100) < 52 {
			a := &proposal{}
			table.add(a)
			if isUsed[a.attempt.RequestID] {
				t.Fatalf("step %d: request ID %d was assigned twice", step, a.attempt.RequestID)
			}
			unfinished = append(unfinished, a)
			isUsed[a.attempt.RequestID] = true
			continue
		}
		// Recent attempts usually finish first, so some old ones stay in the way of new IDs.
		index := len(unfinished) - 1 - random.IntN(min(len(unfinished), 8))
		a := unfinished[index]
		if table.find(a.attempt.RequestID) != a {
			t.Fatalf("step %d: request ID %d was not found", step, a.attempt.RequestID)
		}
		table.remove(a)
		if table.find(a.attempt.RequestID) != nil {
			t.Fatalf("step %d: finished request ID %d was found", step, a.attempt.RequestID)
		}
		unfinished = slices.Delete(unfinished, index, index+1)
	}
	for _, a := range unfinished {
		if table.find(a.attempt.RequestID) != a || table.find(a.attempt.RequestID+1<<40) != nil {
			t.Fatalf("request ID %d is not found, or is found under another ID", a.attempt.RequestID)
		}
	}
}
