package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// searchTimeout bounds the search in one group. A timeout is reported as a violation.
const searchTimeout = time.Minute

// searchState is the content of a group, and for each cell the number of reads of that content that are not ordered yet.
type searchState struct {
	cells        cells
	pendingReads [cellCount]int32
}

// search looks for a linearization. A cell never returns to an earlier batch, so a write
// must not overwrite what a remaining read shows. A read that matches, and a permitted write
// that no read shows, never prevent a later step, so the search branches only on the other writes.
type search struct {
	operations []operation // Ascending by Call.
	readCounts map[int32][cellCount]int32
	deadline   time.Time
	order      []int
	isOrdered  []byte // One bit for each operation. It determines which steps remain possible.
	visited    map[string]bool

	longestCount int
	evidence     string
}

// findOrder returns a linearization, or an error that describes how far the search came.
func findOrder(operations []operation) ([]operation, error) {
	s := &search{
		operations: slices.SortedFunc(slices.Values(operations), func(a, b operation) int { return cmp.Compare(a.Call, b.Call) }),
		readCounts: map[int32][cellCount]int32{},
		deadline:   time.Now().Add(searchTimeout),
		isOrdered:  make([]byte, len(operations)/8+1),
		visited:    map[string]bool{},
	}
	for _, current := range operations {
		if read, isRead := current.input.(*Read); isRead {
			for cell, batch := range read.Cells {
				counts := s.readCounts[batch]
				counts[cell]++
				s.readCounts[batch] = counts
			}
		}
	}
	if !s.extendOrder(searchState{pendingReads: s.readCounts[0]}) {
		return nil, fmt.Errorf("no order after %d of %d operations (timeout=%t), %s", s.longestCount, len(operations), time.Now().After(s.deadline), s.evidence)
	}
	var order []operation
	for _, index := range s.order {
		order = append(order, s.operations[index])
	}
	return order, nil
}

// listCandidates returns the remaining operations that no remaining one precedes in time.
func (s *search) listCandidates() (indexes []int) {
	firstReturn := never
	for index := 0; index < len(s.operations) && s.operations[index].Call <= firstReturn; index++ {
		if s.isOrdered[index/8]&(1<<(index%8)) == 0 {
			indexes, firstReturn = append(indexes, index), min(firstReturn, s.operations[index].Return)
		}
	}
	return indexes
}

func (s *search) applyOperation(state searchState, index int) (next searchState, isPermitted bool) {
	if read, isRead := s.operations[index].input.(*Read); isRead {
		for cell := range cellCount {
			state.pendingReads[cell]--
		}
		return state, state.cells == read.Cells
	}
	write := s.operations[index].input.(*effect)
	for cell := range cellCount {
		if write.cellMask&(1<<cell) != 0 {
			if state.pendingReads[cell] > 0 {
				return state, false
			}
			state.cells[cell], state.pendingReads[cell] = write.batch, s.readCounts[write.batch][cell]
		}
	}
	return state, true
}

// extendOrder completes s.order, or leaves it unchanged and returns false.
func (s *search) extendOrder(state searchState) bool {
	candidates := s.listCandidates()
	if len(candidates) == 0 {
		return true
	}
	if s.visited[string(s.isOrdered)] || time.Now().After(s.deadline) {
		return false
	}
	choices := candidates
	for position, index := range candidates {
		write, isWrite := s.operations[index].input.(*effect)
		if _, isPermitted := s.applyOperation(state, index); isPermitted && (!isWrite || s.readCounts[write.batch] == [cellCount]int32{}) {
			choices = candidates[position : position+1]
			break
		}
	}
	for _, index := range choices {
		if next, isPermitted := s.applyOperation(state, index); isPermitted {
			s.order = append(s.order, index)
			s.isOrdered[index/8] ^= 1 << (index % 8)
			if s.extendOrder(next) {
				return true
			}
			s.order = s.order[:len(s.order)-1]
			s.isOrdered[index/8] ^= 1 << (index % 8)
		}
	}
	s.visited[string(s.isOrdered)] = true
	if len(s.order) >= s.longestCount {
		s.longestCount, s.evidence = len(s.order), fmt.Sprintf("in state %+v; next are:", state)
		for _, index := range candidates {
			if read, isRead := s.operations[index].input.(*Read); isRead {
				s.evidence += fmt.Sprintf("\n\t%v with cells %v", read, read.Cells)
			} else {
				s.evidence += fmt.Sprintf("\n\twrite %+v", s.operations[index].input)
			}
		}
	}
	return false
}
