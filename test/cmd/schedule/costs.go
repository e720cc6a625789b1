package main

import (
	"cmp"
	_ "embed"
	"fmt"
	"math"
	"strings"
)

const (
	// headroom is the ratio of a job's reserved cores to its mean use. It covers a host that steals half of the CPU time.
	headroom = 2
	// minLoadCoreCount covers the bursts of a job that would fill a group.
	minLoadCoreCount = 4
	// unknownSeconds is the assumed duration of a job without a record.
	unknownSeconds = 30
)

//go:embed costs.txt
var recordedCosts string

// cost is what one run of a job took.
type cost struct{ seconds, cpuSeconds float64 }

// demand is what a job asks of the queue.
type demand struct {
	slotCount int
	// priority is the duration times slotCount. By duration alone, long jobs of one slot would hold groups that large jobs wait for.
	priority int64
}

// parseCosts reads lines of a name, seconds and CPU seconds. It ignores further columns.
func parseCosts(text string) (map[string]cost, error) {
	costs := map[string]cost{}
	for line := range strings.Lines(text) {
		var name string
		var parsed cost
		if _, err := fmt.Sscan(line, &name, &parsed.seconds, &parsed.cpuSeconds); err != nil {
			return nil, fmt.Errorf("line %q of costs.txt: %w", line, err)
		}
		costs[name] = parsed
	}
	return costs, nil
}

// estimateDemand treats a job without a record as a test with load, so that a new test needs no registration.
func estimateDemand(costs map[string]cost, j job) demand {
	recorded, exists := costs[j.name]
	slotCount := cmp.Or(j.coreCount, minLoadCoreCount) * slotsPerCore
	if !exists {
		recorded.seconds = unknownSeconds
	} else if j.coreCount == 0 {
		slotCount = min(recorded.countSlots(), j.maxCoreCount*slotsPerCore)
	}
	return demand{slotCount, int64(math.Ceil(recorded.seconds)) * int64(slotCount)}
}

// countSlots returns a quarter or a half of a group, or whole groups.
func (c cost) countSlots() int {
	meanCoreCount := c.cpuSeconds / max(c.seconds, 1) // Below a second, the start of the process dominates.
	slotCount := max(1, int(math.Ceil(headroom*meanCoreCount*slotsPerCore)))
	if slotCount <= slotsPerGroup/2 {
		return slotCount
	}
	if slotCount < slotsPerGroup {
		return slotsPerGroup
	}
	groupCount := (slotCount + slotsPerGroup - 1) / slotsPerGroup
	return max(groupCount*slotsPerGroup, minLoadCoreCount*slotsPerCore)
}
