package replica

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// A follower may be slow without harm, but a slow leader delays every request. journal/slow-nodes.md has the measurements.
const (
	// diskBackoffTicks is how long after a disk failure this node declines leadership.
	diskBackoffTicks = 10 * ticksPerSecond
	// A node is slow once commits have taken slowCommitTicks during slowScoreLimit more ticks than they have not.
	slowCommitTicks = 10
	slowScoreLimit  = 2 * ticksPerSecond
	// A slow node declines leadership for minSlowBackoffTicks, doubling with each relapse.
	minSlowBackoffTicks = 15 * ticksPerSecond
	maxSlowBackoffTicks = 32 * minSlowBackoffTicks
	// In a large cluster a write waits for the slowest of many leaders, and moving one costs no balance. So a node with up to
	// maxJitterGroups replicas is also slow after slowSyncLimit syncs of slowSyncTicks in one sample: journal/scale.md.
	maxJitterGroups     = 4
	slowSyncTicks       = 2
	slowSyncLimit       = 8
	slowSyncSampleTicks = 8 * ticksPerSecond
	// lagCheckTicks is how far a follower may be behind the commit index and still count as keeping up.
	lagCheckTicks = 8
)

// leaderHealth tracks whether this node should lead.
type leaderHealth struct {
	*groupSet
	maintenance *maintenance
	persistence *persistence

	// The backoffs end at these ticks.
	diskHealthyTick, fastTick uint64
	// caughtUpTick follows the last notice of any leader that this node lags.
	caughtUpTick     uint64
	slowScore        uint64
	slowBackoffTicks uint64
	slowSyncCount    int
	// lagTicks holds, for each node, the last tick at which a voter on it was behind a local leader.
	lagTicks map[topology.NodeID]uint64
}

func (h *leaderHealth) hasDiskFailed() bool { return h.now < h.diskHealthyTick }

// refusesWrites reports whether this node's leaders can commit nothing, whatever their followers do.
func (h *leaderHealth) refusesWrites() bool {
	m := h.maintenance
	return h.config.IsCampaignDisabled || m.hasFlushFailed && (m.isMemoryFull || m.isFlushBehind)
}

func (h *leaderHealth) isUnhealthyLeader() bool {
	return h.refusesWrites() || h.maintenance.hasFlushFailed || h.slowScore >= slowScoreLimit
}

func (h *leaderHealth) tick() {
	if h.config.IsCampaignDisabled || h.maintenance.hasFlushFailed {
		h.diskHealthyTick = h.now + diskBackoffTicks
	}
	if h.now%slowSyncSampleTicks == 0 {
		h.slowSyncCount = 0
	}
	if h.persistence.syncAge() == slowSyncTicks && len(h.sortedGroups) <= maxJitterGroups && len(h.options.Placement) > 2*maxJitterGroups {
		h.slowSyncCount++
	}
	switch {
	case h.slowSyncCount >= slowSyncLimit:
		h.slowScore = 2 * slowScoreLimit
		h.slowSyncCount = 0
	case h.persistence.failure == nil && h.now >= h.largeEntryExpiry && h.areCommitsSlow(): // A full disk has its own backoff.
		h.slowScore = min(h.slowScore+1, 2*slowScoreLimit)
	case h.slowScore > 0:
		h.slowScore--
	}
	if h.slowScore >= slowScoreLimit {
		if h.now >= h.fastTick+maxSlowBackoffTicks {
			h.slowBackoffTicks = 0
		}
		if h.now >= h.fastTick {
			h.slowBackoffTicks = min(max(2*h.slowBackoffTicks, minSlowBackoffTicks), maxSlowBackoffTicks)
			h.options.Logger.Warn("commits are slow on this node; it hands its shards to faster ones", "backoff", TickInterval*time.Duration(h.slowBackoffTicks))
		}
		h.fastTick = h.now + h.slowBackoffTicks
	}
	// When every node is overloaded, all decline, and leadership stays where it is.
	h.config.DeclinesTransfers = h.hasDiskFailed() || h.now < max(h.fastTick, h.caughtUpTick) || h.slowScore >= slowScoreLimit/2
	h.config.IsOnlySlow = !h.hasDiskFailed()
	if h.now%lagCheckTicks == 0 {
		h.recordLaggingPeers()
	}
}

// areCommitsSlow reports whether most of the shards that have writes waiting here have kept one waiting for long.
func (h *leaderHealth) areCommitsSlow() bool {
	slowCount := 0
	waitingCount := 0
	for _, g := range h.sortedGroups {
		if len(g.waiters) > 0 {
			waitingCount++
			if h.now-g.waiters[0].tick >= slowCommitTicks {
				slowCount++
			}
		}
	}
	return slowCount > waitingCount/2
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
