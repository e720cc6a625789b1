package replica

import "time"

// A follower may be slow without harm, but a slow leader delays every request. journal/slow-nodes.md has the measurements.
const (
	// diskProbationTicks is how long after a disk failure this node declines leadership.
	diskProbationTicks = 10 * ticksPerSecond
	// A node is slow once commits have taken slowCommitTicks during slowScoreLimit more ticks than they have not.
	slowCommitTicks = 10
	slowScoreLimit  = 2 * ticksPerSecond
	// A slow node declines leadership for minSlowProbationTicks, doubling with each relapse.
	minSlowProbationTicks = 15 * ticksPerSecond
	maxSlowProbationTicks = 32 * minSlowProbationTicks
	// In a large cluster a write waits for the slowest of many leaders, and moving one costs no balance. So a node with up to
	// maxJitterGroups replicas is also slow after slowSyncLimit syncs of slowSyncTicks in one window: journal/scale.md.
	maxJitterGroups     = 4
	slowSyncTicks       = 2
	slowSyncLimit       = 8
	slowSyncWindowTicks = 8 * ticksPerSecond
	// lagCheckTicks is how far a follower may be behind the commit index and still count as keeping up.
	lagCheckTicks = 8
)

// fitness tracks whether this node should lead.
type fitness struct {
	// The probations end at these ticks.
	diskHealthyTick, fastTick uint64
	slowScore                 uint64
	slowProbationTicks        uint64
	slowSyncCount             int
}

func (f *fitness) hasDiskFailed(now uint64) bool { return now < f.diskHealthyTick }

func (h *Host) isUnfitToLead() bool {
	m := &h.maintenance
	return h.config.IsUnfitToLead || m.hasFlushFailed && (m.isMemoryFull || m.isFlushBehind) || h.fitness.slowScore >= slowScoreLimit
}

func (h *Host) tickFitness() {
	f := &h.fitness
	if h.config.IsUnfitToLead || h.maintenance.hasFlushFailed {
		f.diskHealthyTick = h.now + diskProbationTicks
	}
	if h.now%slowSyncWindowTicks == 0 {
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
		if h.now >= f.fastTick+maxSlowProbationTicks {
			f.slowProbationTicks = 0
		}
		if h.now >= f.fastTick {
			f.slowProbationTicks = min(max(2*f.slowProbationTicks, minSlowProbationTicks), maxSlowProbationTicks)
			h.options.Logger.Warn("commits are slow on this node; it hands its shards to faster ones", "probation", TickInterval*time.Duration(f.slowProbationTicks))
		}
		f.fastTick = h.now + f.slowProbationTicks
	}
	// When every node is overloaded, all decline, and leadership stays where it is.
	h.config.DeclinesTransfers = f.hasDiskFailed(h.now) || h.now < f.fastTick || f.slowScore >= slowScoreLimit/2
	if h.now%lagCheckTicks == 0 {
		h.recordLaggingPeers()
	}
}

// areCommitsSlow reports whether most of the shards that have writes waiting here have kept one waiting for long.
func (h *Host) areCommitsSlow() bool {
	slowCount, waitingCount := 0, 0
	for _, g := range h.sortedGroups {
		if len(g.waiters) > 0 {
			if waitingCount++; h.now-g.waiters[0].tick >= slowCommitTicks {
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
					h.findPeer(follower.ID.Node()).lagTick = h.now
				}
			}
		}
		g.earlierCommit = g.core.Commit()
	}
}
