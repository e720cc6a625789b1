package replica

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// LogWatch waits until one of Shards has applied another index than its element of Indexes, or is not led here.
type LogWatch struct {
	Shards  []topology.ShardID
	Indexes []topology.LogIndex
	// Notify is called at most once, and must not block. Before that, Err is set to ErrNotLeader if that is the cause.
	Notify func()
	Err    error
}

// StartLogWatch starts watch.
func (h *Host) StartLogWatch(watch *LogWatch) {
	for index, shard := range watch.Shards {
		g := h.groups.find(shard)
		if g == nil || !g.isLeader() || g.core.Applied() != watch.Indexes[index] {
			h.finishLogWatch(watch, g)
			return
		}
		g.logWatches, g.watchedIndex = append(g.logWatches, watch), g.core.Applied()
	}
}

// StopLogWatch ends watch without a notification, unless it has ended.
func (h *Host) StopLogWatch(watch *LogWatch) {
	for _, shard := range watch.Shards {
		if g := h.groups.find(shard); g != nil {
			g.logWatches = slices.DeleteFunc(g.logWatches, func(other *LogWatch) bool { return other == watch })
		}
	}
}

// checkLogWatches follows each step of g.
func (h *Host) checkLogWatches(g *group) {
	if g.isLeader() && g.core.Applied() == g.watchedIndex {
		return
	}
	watches := g.logWatches
	g.logWatches = nil
	for _, watch := range watches {
		h.finishLogWatch(watch, g)
	}
}

// finishLogWatch notifies watch of a change in g, which is nil for an absent replica.
func (h *Host) finishLogWatch(watch *LogWatch, g *group) {
	h.StopLogWatch(watch)
	if g == nil || !g.isLeader() {
		watch.Err = ErrNotLeader
	}
	watch.Notify()
}
