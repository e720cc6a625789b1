package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds Porcupine's search in one group. A timeout is reported as a violation.
const searchTimeout = time.Minute

// modelState is the content of a group, and for each cell the number of reads
// of that content that are not linearized yet.
type modelState struct {
	cells        cells
	pendingReads [cellCount]int32
	// linearizedWrites has one bit for each write.
	linearizedWrites string
}

// newCellModel returns the sequential specification of a group, whose inputs are
// of type *effect and *Read. A cell never returns to an earlier batch, so the
// model refuses to overwrite one that a remaining read shows, and refuses a write
// before its predecessors. That accepts the same histories, and ends a wrong branch of the search at its first step.
func newCellModel(operations []porcupine.Operation) porcupine.Model {
	readCounts := map[int32][cellCount]int32{}
	for _, operation := range operations {
		if read, isRead := operation.Input.(*Read); isRead {
			for cell, batch := range read.Cells {
				counts := readCounts[batch]
				counts[cell]++
				readCounts[batch] = counts
			}
		}
	}
	indexes, predecessors := findPredecessors(operations)
	return porcupine.Model{
		Init: func() any {
			return modelState{pendingReads: readCounts[0], linearizedWrites: string(make([]byte, len(indexes)/8+1))}
		},
		Step: func(state, input, _ any) (bool, any) {
			next := state.(modelState)
			if read, isRead := input.(*Read); isRead {
				for cell := range cellCount {
					next.pendingReads[cell]--
				}
				return next.cells == read.Cells, next
			}
			write := input.(*effect)
			index := indexes[write.batch]
			if slices.ContainsFunc(predecessors[index], func(earlier int) bool { return next.linearizedWrites[earlier/8]&(1<<(earlier%8)) == 0 }) {
				return false, state
			}
			for cell := range cellCount {
				if write.cellMask&(1<<cell) == 0 {
					continue
				}
				if next.pendingReads[cell] > 0 {
					return false, state
				}
				next.cells[cell], next.pendingReads[cell] = write.batch, readCounts[write.batch][cell]
			}
			bits := []byte(next.linearizedWrites)
			bits[index/8] |= 1 << (index % 8)
			next.linearizedWrites = string(bits)
			return true, next
		},
	}
}

// findPredecessors numbers the writes by batch, and lists for each the concurrent ones that precede
// it in every linearization: they ended before a read that shows it began, and write that cell too.
func findPredecessors(operations []porcupine.Operation) (indexes map[int32]int, predecessors [][]int) {
	indexes = map[int32]int{}
	var writes []*effect
	lastReadCalls := map[int32][cellCount]time.Duration{}
	for _, operation := range operations {
		switch input := operation.Input.(type) {
		case *effect:
			indexes[input.batch], writes = len(writes), append(writes, input)
		case *Read:
			for cell, batch := range input.Cells {
				calls := lastReadCalls[batch]
				calls[cell] = max(calls[cell], time.Duration(operation.Call))
				lastReadCalls[batch] = calls
			}
		}
	}
	predecessors = make([][]int, len(writes))
	for index, write := range writes {
		for cell, lastReadCall := range lastReadCalls[write.batch] {
			for otherIndex := 0; lastReadCall > 0 && otherIndex < len(writes); otherIndex++ {
				other := writes[otherIndex]
				if other != write && other.cellMask&(1<<cell) != 0 && other.committedBy >= write.possibleFrom && other.committedBy < lastReadCall {
					predecessors[index] = append(predecessors[index], otherIndex)
				}
			}
		}
	}
	return indexes, predecessors
}

func (c *checker) checkLinearizability(group int, reads []*Read) {
	var operations []porcupine.Operation
	addOperation := func(input any, interval Interval) {
		operations = append(operations, porcupine.Operation{Input: input, Call: int64(interval.Call), Return: int64(interval.Return)})
	}
	// A batch that no acknowledgment and no read confirms took no effect, since the final reads show all that did.
	for _, effect := range c.effects[group] {
		if effect.committedBy != never {
			addOperation(effect, Interval{effect.possibleFrom, effect.committedBy})
		}
	}
	// Of the follower reads with equal answers, the one that ended first implies the others.
	reads = slices.SortedFunc(slices.Values(reads), func(a, b *Read) int { return int(a.Return - b.Return) })
	isAdded := map[cells]bool{}
	for _, read := range reads {
		switch {
		case read.Kind != ReadCells:
		case !read.IsFollower:
			addOperation(read, read.Interval)
		case !isAdded[read.Cells]:
			isAdded[read.Cells] = true
			addOperation(read, c.boundFollowerRead(read))
		}
	}
	cellModel := newCellModel(operations)
	result, info := porcupine.CheckOperationsVerbose(cellModel, operations, searchTimeout)
	if result == porcupine.Ok {
		return
	}
	var longest []int
	for _, partial := range info.PartialLinearizations()[0] {
		if len(partial) > len(longest) {
			longest = partial
		}
	}
	state := cellModel.Init()
	isLinearized := make([]bool, len(operations))
	for _, index := range longest {
		_, state = cellModel.Step(state, operations[index].Input, nil)
		isLinearized[index] = true
	}
	// The evidence is the first remaining read, and those that keep a write from overwriting that state.
	content := state.(modelState).cells
	var remaining []string
	for index, operation := range operations {
		if read, isRead := operation.Input.(*Read); isRead && !isLinearized[index] && len(remaining) < 4 {
			showsContent := false
			for cell, batch := range read.Cells {
				showsContent = showsContent || batch == content[cell]
			}
			if showsContent || len(remaining) == 0 {
				remaining = append(remaining, fmt.Sprintf("\n\t%v with cells %v", read, read.Cells))
			}
		}
	}
	c.report(PromiseLinearizable, "group %d: search result %s after %d of %d operations, in state %v; remaining reads:%s",
		group, result, len(longest), len(operations), content, strings.Join(remaining, ""))
}

// boundFollowerRead returns the interval in which the state that a follower read
// shows can have been current. The read may lag without limit, so the interval
// could begin at zero, but narrow bounds keep the search small: the state begins
// after all of its batches were sent, and ends with any batch sent after they committed.
func (c *checker) boundFollowerRead(read *Read) Interval {
	interval := Interval{Return: read.Return}
	committedBy := time.Duration(-1)
	for _, batch := range read.Cells {
		if effect := c.findEffect(read.Group, batch); effect != nil && effect.possibleFrom <= read.Return {
			interval.Call, committedBy = max(interval.Call, effect.possibleFrom), max(committedBy, effect.committedBy)
		}
	}
	for _, effect := range c.effects[read.Group] {
		if effect.cellMask != 0 && effect.possibleFrom > committedBy {
			interval.Return = min(interval.Return, effect.committedBy)
		}
	}
	return interval
}
