package replica

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// A request has only a row or two for each shard, and a log entry costs more than its rows. So the writes of one wave
// that have no batch ID share one entry per shard. Each is still atomic on a shard. journal/combined-writes.md has the gain.
const (
	// maxCombinedPartBytes is the mean size of a write's parts above which the copy costs more than it saves.
	maxCombinedPartBytes = 4 << 10
	// maxDeadlineSpread bounds the time that a write can lose, since the first deadline cancels all of a combined write.
	maxDeadlineSpread = 100 * time.Millisecond
	// maxSpareCombinedWrites and maxSpareCommandBytes bound the memory that is kept for later waves.
	maxSpareCombinedWrites = 4
	maxSpareCommandBytes   = 4 * waveBytes
)

// combinedWrite is the Write that carries the rows of several callers.
type combinedWrite struct {
	Write
	// members lists, for each part, the callers' parts that it holds.
	members [][]member
}

type member struct {
	write *callerWrite
	part  *Part
}

// combiner builds combined writes.
type combiner struct {
	// partNumbers holds, by shard, 1 plus the index of its part in the write under construction. Otherwise it is all zero.
	partNumbers     []int
	spare, finished []*combinedWrite
}

// canCombine reports whether parts hold only numbered rows, whose outcome needs nothing that is particular to their request.
func canCombine(parts []Part, sizeBytes int) bool {
	return len(parts) > 0 && sizeBytes <= len(parts)*maxCombinedPartBytes && !slices.ContainsFunc(parts, func(part Part) bool {
		return part.Term != 0 || part.Shard >= denseShardCount || !row.IsAnonymousBatch(part.Command)
	})
}

// combineWrites returns one write for those in held that can share entries, and sets their combined field.
// It returns nil if there are fewer than two. savedBytes is the size of the batch headers that it has left out.
func (c *combiner) combineWrites(held []*callerWrite) (_ *Write, savedBytes int) {
	var latestDeadline time.Time
	for _, write := range held {
		if write.isCombinable && write.deadline.After(latestDeadline) {
			latestDeadline = write.deadline
		}
	}
	count := 0
	for _, write := range held {
		if write.isCombinable = write.isCombinable && latestDeadline.Sub(write.deadline) <= maxDeadlineSpread; write.isCombinable {
			count++
		}
	}
	if count < 2 {
		return nil, 0
	}
	combined := c.allocateWrite()
	combined.extraCallerCount = count - 1
	for _, write := range held {
		if write.isCombinable {
			write.combined, write.remainingCount = combined, len(write.Parts)
			for i := range write.Parts {
				savedBytes += c.addPart(combined, member{write, &write.Parts[i]})
			}
		}
	}
	for i := range combined.Parts {
		c.partNumbers[combined.Parts[i].Shard] = 0
	}
	return &combined.Write, savedBytes
}

func (c *combiner) addPart(combined *combinedWrite, added member) (savedBytes int) {
	shard, command := added.part.Shard, added.part.Command
	if missing := int(shard) + 1 - len(c.partNumbers); missing > 0 {
		c.partNumbers = append(c.partNumbers, make([]int, missing)...)
	}
	if index := c.partNumbers[shard] - 1; index >= 0 {
		if joined, ok := row.JoinBatches(combined.Parts[index].Command, command); ok {
			combined.Parts[index].Command, combined.members[index] = joined, append(combined.members[index], added)
			return row.BatchHeaderBytes
		}
	}
	// The elements beyond the length hold the buffers of earlier waves.
	index := len(combined.Parts)
	combined.Parts, combined.members = slices.Grow(combined.Parts, 1)[:index+1], slices.Grow(combined.members, 1)[:index+1]
	combined.Parts[index] = Part{Shard: shard, Command: append(combined.Parts[index].Command[:0], command...)}
	combined.members[index], c.partNumbers[shard] = append(combined.members[index][:0], added), index+1
	return 0
}

func (c *combiner) allocateWrite() *combinedWrite {
	if last := len(c.spare) - 1; last >= 0 {
		combined := c.spare[last]
		c.spare = c.spare[:last]
		combined.Parts, combined.members = combined.Parts[:0], combined.members[:0]
		return combined
	}
	combined := &combinedWrite{}
	combined.partDone = combined.reportOutcome
	combined.Done = func() { c.finished = append(c.finished, combined) }
	return combined
}

// reportOutcome passes a part's outcome to its callers, so that none waits for a shard that it does not write.
func (combined *combinedWrite) reportOutcome(index int) {
	result := &combined.Parts[index]
	for _, m := range combined.members[index] {
		*m.part = Part{Shard: m.part.Shard, Command: m.part.Command, Outcome: result.Outcome, Reason: result.Reason, Epoch: result.Epoch}
		if m.write.remainingCount--; m.write.remainingCount == 0 {
			m.write.Done()
		}
	}
	clear(combined.members[index])
}

func (c *combiner) recycleFinished() {
	for _, combined := range c.finished {
		capacityBytes := 0
		for _, part := range combined.Parts[:cap(combined.Parts)] {
			capacityBytes += cap(part.Command)
		}
		if len(c.spare) < maxSpareCombinedWrites && capacityBytes <= maxSpareCommandBytes {
			c.spare = append(c.spare, combined)
		}
	}
	clear(c.finished)
	c.finished = c.finished[:0]
}
