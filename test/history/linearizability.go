package history

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds Porcupine's search in one group. A timeout is reported as a violation.
const searchTimeout = time.Minute

// cellModel is the sequential specification of a group. An input is an *effect or a *Read.
var cellModel = porcupine.Model{
	Init: func() any { return cells{} },
	Step: func(state, input, _ any) (bool, any) {
		current := state.(cells)
		write, isWrite := input.(*effect)
		if !isWrite {
			return current == input.(*Read).Cells, current
		}
		for cell := range current {
			if write.cellMask&(1<<cell) != 0 {
				current[cell] = write.batch
			}
		}
		return true, current
	},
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
	blockedRead, blockedAt := &Read{}, int64(never)
	for index, operation := range operations {
		if read, isRead := operation.Input.(*Read); isRead && !isLinearized[index] && operation.Return < blockedAt {
			blockedRead, blockedAt = read, operation.Return
		}
	}
	c.report(PromiseLinearizable, "group %d: search result %s after %d of %d operations, in state %v; next is the %v, with cells %v",
		group, result, len(longest), len(operations), state, blockedRead, blockedRead.Cells)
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
