package replica

import (
	"os"

	"github.com/juniper-grid/sensorlog/internal/store"
)

// shipsSegments makes followers download the leader's flushed and merged segments instead of building them.
// It is an experiment: journal/segment-shipping.md.
var shipsSegments = os.Getenv("SENSORLOG_EXPERIMENT") == "ship"

// fetchFromLeader reports whether g leaves the segment that covers more than built to its leader.
func (h *Host) fetchFromLeader(g *group, built store.IndexRange) bool {
	if !shipsSegments || g.isLeader() || g.leader == 0 {
		return false
	}
	if t := &g.transfer; t.download == nil && h.now >= t.retryTick && h.transfers.count < maxDownloads {
		h.startDownload(&download{group: g, from: g.leader.Node(), index: built.First, minLast: built.Last + 1, isRepair: true})
	}
	return true
}
