package replica

import (
	"errors"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

var errFlushAbandoned = errors.New("this replica cannot write its disk, and no longer leads")

// FlushOrResign is Flush for a caller that can repeat it on the next leader. An idle leader has no other occasion
// to notice a stalled or full disk, and would keep its shard.
func (h *Host) FlushOrResign(shard topology.ShardID) (Condition, error) {
	isFlushed, err := h.Flush(shard)
	if err != nil {
		return nil, err
	}
	g := h.groups.find(shard)
	if g.durableIndex < g.core.Applied() { // A write to the WAL shows a stall, after which the leader steps down.
		g.core.RewriteAfter(g.core.LastIndex())
		h.queueAdvance(g)
	}
	return func() (bool, error) {
		isDone, err := isFlushed()
		switch {
		case isDone || err != nil:
		case g.isLeader() && g.flushFailure.err != nil:
			h.leadership.handOver(g)
		case !g.isLeader() && h.leadership.health.hasDiskFailed():
			err = errFlushAbandoned
		}
		return isDone, err
	}, nil
}
