package history

import (
	"slices"
	"time"
)

func (c *checker) checkLinearizability(group int, reads []*Read) {
	var operations []*operation
	// A batch that no acknowledgment and no read confirms took no effect, since the final reads show all that did.
	for _, effect := range c.effects[group] {
		if effect.committedBy != never {
			operations = append(operations, &operation{Interval: Interval{effect.possibleFrom, effect.committedBy}, write: effect})
		}
	}
	// Of the follower reads with equal answers, the one that ended first implies the others.
	reads = slices.SortedFunc(slices.Values(reads), func(a, b *Read) int { return int(a.Return - b.Return) })
	isAdded := map[cells]bool{}
	for _, read := range reads {
		switch {
		case read.Kind != ReadCells:
		case !read.IsFollower:
			operations = append(operations, &operation{Interval: read.Interval, read: read})
		case !isAdded[read.Cells]:
			isAdded[read.Cells] = true
			operations = append(operations, &operation{Interval: c.boundFollowerRead(read), read: read})
		}
	}
	if err := checkOperations(operations); err != nil {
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
