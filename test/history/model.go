package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds Porcupine's search in one group. A timeout is reported as a violation.
const searchTimeout = time.Minute

// operation is a write or a read of a group's cells. Exactly one of write and read is set.
type operation struct {
	Interval
	write *effect
	read  *Read
}

func (o *operation) String() string {
	if o.read != nil {
		return fmt.Sprintf("%v with cells %v", o.read, o.read.Cells)
	}
	return fmt.Sprintf("write of batch %d to cells %06b during %v", o.write.batch, o.write.cellMask, o.Interval)
}

// applyTo is the specification: a write replaces its cells, and a read shows all of them.
func (o *operation) applyTo(content cells) (next cells, isValid bool) {
	if o.read != nil {
		return content, o.read.Cells == content
	}
	for cell := range content {
		if o.write.cellMask&(1<<cell) != 0 {
			content[cell] = o.write.batch
		}
	}
	return content, true
}

func convertOperations(operations []*operation) (converted []porcupine.Operation) {
	for _, current := range operations {
		converted = append(converted, porcupine.Operation{Input: current, Call: int64(current.Call), Return: int64(current.Return)})
	}
	return converted
}

// reducedModel is the specification with a partial order reduction, without which Porcupine
// tries every subset of the writes that overlap during an outage. The reduction only
// refuses steps, so an error in it can cause a false alarm, but not a pass. It has two rules:
//
//   - A cell never returns to an earlier batch, so a write must not overwrite what a remaining read shows.
//   - A permitted read, or a permitted write that no read shows, prevents no later step.
//     While there is one, the first of them is the only step.
type reducedModel struct {
	operations []*operation // Ascending by Call.
	readCounts map[int32][cellCount]int32
	deepest    *modelState
}

// modelState is immutable once it is complete. The set of linearized operations determines which steps remain possible.
type modelState struct {
	cells cells
	// pendingReads counts the remaining reads of each cell's content.
	pendingReads [cellCount]int32
	// candidates are the remaining operations before operations[nextIndex]. No remaining operation precedes them in time.
	candidates []*operation
	nextIndex  int
	onlyStep   *operation
}

func (s *modelState) countLinearized() int { return s.nextIndex - len(s.candidates) }

func (s *modelState) isPermitted(current *operation) bool {
	for cell, count := range s.pendingReads {
		if count > 0 && current.write != nil && current.write.cellMask&(1<<cell) != 0 {
			return false
		}
	}
	_, isValid := current.applyTo(s.cells)
	return isValid
}

// completeState adds the operations that have become candidates, and sets onlyStep.
func (m *reducedModel) completeState(state *modelState) *modelState {
	firstReturn := never
	for _, candidate := range state.candidates {
		firstReturn = min(firstReturn, candidate.Return)
	}
	for ; state.nextIndex < len(m.operations) && m.operations[state.nextIndex].Call <= firstReturn; state.nextIndex++ {
		state.candidates = append(state.candidates, m.operations[state.nextIndex])
		firstReturn = min(firstReturn, m.operations[state.nextIndex].Return)
	}
	for _, candidate := range state.candidates {
		if state.isPermitted(candidate) && (candidate.read != nil || m.readCounts[candidate.write.batch] == [cellCount]int32{}) {
			state.onlyStep = candidate
			break
		}
	}
	if m.deepest == nil || state.countLinearized() >= m.deepest.countLinearized() {
		m.deepest = state
	}
	return state
}

func (m *reducedModel) applyStep(state *modelState, current *operation) (bool, any) {
	if state.onlyStep != nil && state.onlyStep != current || !state.isPermitted(current) {
		return false, nil
	}
	next := &modelState{pendingReads: state.pendingReads, nextIndex: state.nextIndex}
	next.cells, _ = current.applyTo(state.cells)
	next.candidates = slices.DeleteFunc(slices.Clone(state.candidates), func(candidate *operation) bool { return candidate == current })
	for cell, batch := range next.cells {
		if current.read != nil {
			next.pendingReads[cell]--
		} else if batch == current.write.batch {
			next.pendingReads[cell] = m.readCounts[batch][cell]
		}
	}
	return true, m.completeState(next)
}

// checkOperations returns nil if Porcupine finds a linearization, and otherwise describes how far it came.
func checkOperations(operations []*operation) error {
	m := &reducedModel{
		operations: slices.SortedFunc(slices.Values(operations), func(a, b *operation) int { return cmp.Compare(a.Call, b.Call) }),
		readCounts: map[int32][cellCount]int32{},
	}
	for _, current := range operations {
		if current.Return < current.Call {
			return fmt.Errorf("%v has the empty interval %v", current, current.Interval)
		}
		if current.read != nil {
			for cell, batch := range current.read.Cells {
				counts := m.readCounts[batch]
				counts[cell]++
				m.readCounts[batch] = counts
			}
		}
	}
	initial := m.completeState(&modelState{pendingReads: m.readCounts[0]})
	result := porcupine.CheckOperationsTimeout(porcupine.Model{
		Init:  func() any { return initial },
		Step:  func(state, input, _ any) (bool, any) { return m.applyStep(state.(*modelState), input.(*operation)) },
		Equal: func(_, _ any) bool { return true }, // Porcupine compares only states with the same linearized operations.
	}, convertOperations(operations), searchTimeout)
	switch result {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return fmt.Errorf("no result for %d operations within %v", len(operations), searchTimeout)
	}
	evidence := fmt.Sprintf("no order after %d of %d operations, with cells %v and pending reads %v; next are:",
		m.deepest.countLinearized(), len(operations), m.deepest.cells, m.deepest.pendingReads)
	for _, candidate := range m.deepest.candidates {
		evidence += fmt.Sprintf("\n\t%v", candidate)
	}
	return errors.New(evidence)
}
