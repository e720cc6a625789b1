package history

import (
	"fmt"
	"slices"
	"time"
)

// operation is a write or a read of a group's cells. Its input is an *effect or a *Read.
type operation struct {
	Interval
	input any
}

// checkOrder is the specification: it returns nil if order respects the operations'
// intervals, and each read shows the last write before it in every cell.
func checkOrder(order []operation) error {
	var content cells
	var latestCall time.Duration
	for _, current := range order {
		if latestCall = max(latestCall, current.Call); current.Return < latestCall {
			return fmt.Errorf("%v ended before %v", current, latestCall)
		}
		switch input := current.input.(type) {
		case *Read:
			if input.Cells != content {
				return fmt.Errorf("%v has cells %v, expected %v", input, input.Cells, content)
			}
		case *effect:
			for cell := range content {
				if input.cellMask&(1<<cell) != 0 {
					content[cell] = input.batch
				}
			}
		}
	}
	return nil
}

func (c *checker) checkLinearizability(group int, reads []*Read) {
	var operations []operation
	addOperation := func(input any, interval Interval) {
		operations = append(operations, operation{interval, input})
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
	order, err := findOrder(operations)
	if err == nil && len(order) != len(operations) {
		err = fmt.Errorf("the order has %d operations, expected %d", len(order), len(operations))
	}
	if err == nil {
		err = checkOrder(order)
	}
	if err != nil {
		c.report(PromiseLinearizable, "group %d: %v", group, err)
	}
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
