package replica

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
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
	// The backoffs end at these ticks.
	diskHealthyTick, fastTick uint64
	// caughtUpTick follows the last notice of any leader that this node lags.
	caughtUpTick     uint64
	returnCursor     int
	slowScore        uint64
	slowBackoffTicks uint64
	slowSyncCount    int
	// lagTicks holds, for each node, the last tick at which a voter on it was behind a local leader.
	lagTicks map[topology.NodeID]uint64
}

func (f *leaderHealth) hasDiskFailed(now uint64) bool { return now < f.diskHealthyTick }

func (h *Host) isUnhealthyLeader() bool {
	m := &h.maintenance
	return h.config.IsCampaignDisabled || m.hasFlushFailed && (m.isMemoryFull || m.isFlushBehind) || h.health.slowScore >= slowScoreLimit
}

func (h *Host) tickLeaderHealth() {
	f := &h.health
	if h.config.IsCampaignDisabled || h.maintenance.hasFlushFailed {
		f.diskHealthyTick = h.now + diskBackoffTicks
	}
	if h.now%slowSyncSampleTicks == 0 {
		f.slowSyncCount = 0
	}
	if h.syncAge() == slowSyncTicks && len(h.sortedGroups) <= maxJitterGroups && len(h.options.Placement) > 2*maxJitterGroups {
		f.slowSyncCount++
	}
	switch {
	case f.slowSyncCount >= slowSyncLimit:
		f.slowScore, f.slowSyncCount = 2*slowScoreLimit, 0
	case h.areCommitsSlow():
		f.slowScore = min(f.slowScore+1, 2*slowScoreLimit)
	case f.slowScore > 0:
		f.slowScore--
	}
	if f.slowScore >= slowScoreLimit {
		if h.now >= f.fastTick+maxSlowBackoffTicks {
			f.slowBackoffTicks = 0
		}
		if h.now >= f.fastTick {
			f.slowBackoffTicks = min(max(2*f.slowBackoffTicks, minSlowBackoffTicks), maxSlowBackoffTicks)
			h.options.Logger.Warn("commits are slow on this node; it hands its shards to faster ones", "backoff", TickInterval*time.Duration(f.slowBackoffTicks))
		}
		f.fastTick = h.now + f.slowBackoffTicks
	}
	// When every node is overloaded, all decline, and leadership stays where it is.
	h.config.DeclinesTransfers = f.hasDiskFailed(h.now) || h.now < max(f.fastTick, f.caughtUpTick) || f.slowScore >= slowScoreLimit/2
	if h.now%lagCheckTicks == 0 {
		h.recordLaggingPeers()
	}
}

// areCommitsSlow reports whether most of the shards that have writes waiting here have kept one waiting for long.
func (h *Host) areCommitsSlow() bool {
	slowCount, waitingCount := 0, 0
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

func (h *Host) recordLaggingPeers() {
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
func (h *Host) recordLaggingPeer(follower consensus.FollowerStatus) {
	node := follower.ID.Node()
	if h.health.lagTicks[node] != h.now && follower.State != "unreachable" && h.options.Format.Allows(topology.Format2) {
		h.outbox.AddLagNotice(node)
	}
	h.health.lagTicks[node] = h.now
}
