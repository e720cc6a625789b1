package replica

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

const (
	// diskBackoffTicks is how long after a disk failure this node declines leadership.
	diskBackoffTicks = 10 * ticksPerSecond
	// lagCheckTicks is how far a follower may be behind the commit index and still count as keeping up.
	lagCheckTicks = 8
)

// leaderHealth tracks whether this node should lead. Only its peers can tell that it is slow: see latencyMonitor.
type leaderHealth struct {
	*groupSet
	maintenance *maintenance
	latency     *latencyMonitor
	backlog     flushBacklog

	// diskHealthyTick ends the backoff after a disk failure, and flushHealthyTick that after flushes that were too slow.
	diskHealthyTick, flushHealthyTick uint64
	// caughtUpTick follows the last notice of any leader that this node lags.
	caughtUpTick uint64
	// lagTicks holds, for each node, the last tick at which a voter on it was behind a local leader.
	lagTicks map[topology.NodeID]uint64
}

func (h *leaderHealth) hasDiskFailed() bool {
	return h.now < max(h.diskHealthyTick, h.flushHealthyTick)
}

// refusesWrites reports whether this node's leaders can commit nothing, whatever their followers do.
func (h *leaderHealth) refusesWrites() bool {
	m := h.maintenance
	return h.config.IsCampaignDisabled || m.hasFlushFailed && (m.isMemoryFull || m.isFlushBehind)
}

func (h *leaderHealth) isUnhealthyLeader() bool {
	return h.refusesWrites() || h.maintenance.hasFlushFailed || h.backlog.isSlowerThanPeers()
}

func (h *leaderHealth) tick() {
	if h.config.IsCampaignDisabled || h.maintenance.hasFlushFailed {
		h.diskHealthyTick = h.now + diskBackoffTicks
	}
	h.backlog.tick()
	if h.backlog.isSlowerThanPeers() && h.now >= h.flushHealthyTick {
		h.options.Logger.Warn("this node's segment flushes are too slow for its writes, while its peers keep up; it hands over its shards")
	}
	// As a follower the node drops entries instead of blocking writes, so any backlog extends the backoff.
	if h.backlog.isSlowerThanPeers() || h.now < h.flushHealthyTick && h.maintenance.isFlushBehind {
		h.flushHealthyTick = h.now + diskBackoffTicks
	}
	isAccused := h.latency.accusedTick != 0 && h.now < h.latency.accusedTick+settleTicks
	h.config.DeclinesTransfers = h.hasDiskFailed() || h.now < h.caughtUpTick || isAccused
	h.config.IsOnlySlow = !h.hasDiskFailed()
	if h.now%lagCheckTicks == 0 {
		h.recordLaggingPeers()
	}
}

func (h *leaderHealth) recordLaggingPeers() {
	for _, g := range h.sortedGroups {
		if g.isLeader() && g.core.SlowestMatch() < g.earlierCommit {
			for _, follower := range g.core.Followers() {
				if follower.MatchIndex < g.earlierCommit && g.core.Membership().IsVoter(follower.ID) {
					h.recordLaggingPeer(follower)
				}
			}
		}
		g.earlierCommit = g.core.Commit()
	}
}

// recordLaggingPeer also tells the peer, which then declines transfers. Another leader may see it keep up, because
// a full network link can favor one connection, and the follower itself cannot see what is queued for it.
func (h *leaderHealth) recordLaggingPeer(follower consensus.FollowerStatus) {
	node := follower.ID.Node()
	if h.lagTicks[node] != h.now && follower.State != "unreachable" {
		h.outbox.AddLagNotice(node)
	}
	h.lagTicks[node] = h.now
}
