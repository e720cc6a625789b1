package history

import (
	"net/http"
	"slices"
)

// checkDeletions requires that committedBy is final in every effect.
func (c *checker) checkDeletions() {
	for index := range c.history.Deletions {
		c.addDeletion(&c.history.Deletions[index])
	}
	for _, read := range c.history.Reads {
		for _, batch := range read.DeletedBatches {
			if effect := c.findEffect(read.Group, batch); effect != nil {
				effect.deletedBy = min(effect.deletedBy, read.Return)
			}
		}
	}
	for index := range c.history.Reads {
		switch read := &c.history.Reads[index]; {
		case !read.hasAnswer():
		case read.Kind == ReadLedger:
			for _, batch := range read.Batches {
				_, isDeleted := slices.BinarySearch(read.DeletedBatches, batch)
				c.checkDeletable(read, batch, isDeleted)
			}
		case read.Kind == ReadLatest:
			c.checkLatestDeletable(read)
		case read.Kind == ReadCounts:
			c.checkDeletedCounts(read)
		}
	}
}

func (c *checker) addDeletion(deletion *Deletion) {
	status := deletion.Result.Status
	if status != 0 && status != http.StatusOK && status != http.StatusServiceUnavailable {
		c.report(PromiseResponses, "deletion %+v", *deletion)
	}
	for _, effect := range c.effects[deletion.Group] {
		isBeforeWrite := status == http.StatusOK && deletion.Return < effect.possibleFrom
		if deletion.Result.IsUnsent || isBeforeWrite || int(effect.batch) < deletion.FirstBatch || int(effect.batch) >= deletion.EndBatch {
			continue
		}
		effect.deletableFrom = min(effect.deletableFrom, deletion.Call)
		if status == http.StatusOK && effect.committedBy < deletion.Call {
			effect.deletedBy = min(effect.deletedBy, deletion.Return)
		}
	}
}

// checkDeletable checks what a read shows of the deletable reading of a batch that has taken effect.
func (c *checker) checkDeletable(read *Read, batch int32, isDeleted bool) {
	switch effect := c.findEffect(read.Group, batch); {
	case effect == nil: // Reported as PromiseNoEffect.
	case isDeleted && effect.deletableFrom > read.Return:
		c.report(PromiseDeletion, "%v lacks the deletable reading of batch %d, which no deletion can have removed", read, batch)
	case !isDeleted && !read.IsFollower && effect.deletedBy < read.Call:
		c.report(PromiseDeletion, "%v shows the deletable reading of batch %d, deleted by %v", read, batch, effect.deletedBy)
	}
}

func (c *checker) checkLatestDeletable(read *Read) {
	c.checkDeletable(read, read.LatestDeletable, false)
	for _, effect := range c.effects[read.Group] {
		isInLedger := slices.Contains(read.Batches, effect.batch) || !read.IsFollower && effect.committedBy < read.Call
		if len(read.Batches) > 0 && effect.batch > read.LatestDeletable && effect.batch <= read.Batches[0] && isInLedger {
			c.checkDeletable(read, effect.batch, true)
		}
	}
}

func (c *checker) checkDeletedCounts(read *Read) {
	for group, count := range read.DeletedCounts {
		minimum, maximum := 0, 0
		for _, effect := range c.effects[group] {
			if !read.IsFollower && effect.deletedBy < read.Call {
				minimum++
			}
			if effect.committedBy != never && max(effect.possibleFrom, effect.deletableFrom) <= read.Return {
				maximum++
			}
		}
		if count < minimum || count > maximum {
			c.report(PromiseDeletion, "%v counts %d deleted readings in group %d, expected %d to %d", read, count, group, minimum, maximum)
		}
	}
}
