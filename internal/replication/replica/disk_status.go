package replica

import (
	"fmt"
	"time"
)

// diskProblemTicks is how long a sync takes, or a replica's flushes or merges fail, before the status says so.
const diskProblemTicks = 5 * ticksPerSecond

// DiskStatus describes what a node cannot write. Both errors are nil on a working disk.
type DiskStatus struct {
	// WriteFailure means that the replicas accept no entries, or soon will not: the disk is full, failed or stalled.
	WriteFailure error
	// MergeFailure means that segments are not merged, so that deleted and expired data keeps its space.
	MergeFailure error
	// IsExhausted means that the free space and the ballast together do not exceed the space for control and flushes.
	IsExhausted bool
}

// jobFailure is a run of failures of one replica's flushes, or of its merges.
type jobFailure struct {
	err       error
	firstTick uint64
}

func (f *jobFailure) record(err error, now uint64) {
	if f.err == nil {
		f.firstTick = now
	}
	f.err = err
}

func (f *jobFailure) isPersistent(now uint64) bool {
	return f.err != nil && now-f.firstTick >= diskProblemTicks
}

func (g *group) isFlushFailing(now uint64) bool {
	return g.flushFailure.isPersistent(now) && g.sealedIndex > g.durableIndex
}

// DiskStatus returns the present failures of the node's disk.
func (h *Host) DiskStatus() (status DiskStatus) {
	status.IsExhausted = h.maintenance.isDiskFull
	if m := h.maintenance; m.isFlushStalled() {
		status.WriteFailure = fmt.Errorf("a segment flush has taken %v so far", (TickInterval * time.Duration(h.now-m.flushProgressTick)).Round(time.Second))
	}
	for _, g := range h.sortedGroups {
		if g.isFlushFailing(h.now) {
			status.WriteFailure = fmt.Errorf("flushing shard %d: %w", g.shard, g.flushFailure.err)
		}
		if g.mergeFailure.isPersistent(h.now) && g.store.NeedsMerge() {
			status.MergeFailure = fmt.Errorf("merging shard %d: %w", g.shard, g.mergeFailure.err)
		}
	}
	if age := h.persistence.syncAge(); h.persistence.failure != nil {
		status.WriteFailure = fmt.Errorf("writing the write-ahead log: %w", h.persistence.failure)
	} else if age >= diskProblemTicks {
		status.WriteFailure = fmt.Errorf("a sync has taken %v so far", (TickInterval * time.Duration(age)).Round(time.Second))
	}
	return status
}
