package replica

import (
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

const (
	// settleTicks is how long the preferred leader must have kept up, in all shards, before it leads again.
	settleTicks = 3 * ticksPerSecond
	// returnTicks is the time between two shards that a node returns, so that it notices when their load is too much.
	returnTicks = HeartbeatTicks
	// earlyCampaignTicks is how long after its start the preferred leader campaigns without waiting for a timeout.
	earlyCampaignTicks = ElectionTicks
	// diskProbeTicks is how long a diskProbe shows that its followers' disks work.
	diskProbeTicks = 2 * ticksPerSecond
)

// diskProbe is the empty entry that a leader appends before it hands over. A leader that is not ready yet has its term's first entry instead.
type diskProbe struct {
	term       topology.Term
	index      topology.LogIndex
	expiryTick uint64
}

// leadership starts campaigns and leadership transfers.
type leadership struct {
	*groupSet
	persistence  *persistence
	health       *leaderHealth
	slowLeaders  *slowLeaders
	returnCursor int
}

// tick moves leadership to the preferred nodes, and away from this one if it cannot serve.
func (l *leadership) tick() {
	isUnhealthy := l.health.isUnhealthyLeader()
	// A full disk is no reason to step down without a successor: the leader still serves reads.
	isStalled := l.persistence.failure == nil && l.persistence.syncAge() > 2*stallTicks
	for _, g := range l.sortedGroups {
		switch {
		case g.core.IsRecovering():
			g.startTick = l.now
		case !g.isLeader():
			if l.persistence.failure != nil && !l.isStopping {
				g.core.LeadReadOnly()
			}
			if age := l.now - g.startTick; age <= earlyCampaignTicks && age%HeartbeatTicks == 1 && l.preferredLeader(g) == l.options.Node {
				g.core.CampaignSoon()
			}
		case g.core.IsReadOnlyLeader() && l.persistence.failure == nil:
			g.core.StepDown()
			g.core.CampaignSoon()
		case isStalled:
			g.core.StepDown()
		case isUnhealthy:
			l.handOver(g)
		}
	}
	if l.now%returnTicks == 0 && !isUnhealthy && !l.health.hasDiskFailed() {
		l.findNextGroup(&l.returnCursor, l.returnLeadership)
	}
}

// returnLeadership reports whether it has begun to transfer g to its preferred leader.
func (l *leadership) returnLeadership(g *group) bool {
	preferred := l.preferredLeader(g)
	if !g.isLeader() || preferred == l.options.Node || l.now < l.health.lagTicks[preferred]+settleTicks || !l.slowLeaders.isFitToLead(preferred) {
		return false
	}
	return slices.ContainsFunc(g.core.Followers(), func(follower consensus.FollowerStatus) bool {
		return follower.ID.Node() == preferred && follower.CurrentTicks >= settleTicks && !follower.DeclinesTransfers && g.core.TransferLeadership(follower.ID)
	})
}

func (l *leadership) preferredLeader(g *group) topology.NodeID {
	if nodes := l.options.Placement[g.shard]; len(nodes) > 0 {
		return nodes[0]
	}
	return 0
}

// handOver transfers g's leadership to a current voter, and reports whether there is one.
func (l *leadership) handOver(g *group) bool {
	followers := g.core.Followers()
	if scatterShard(g.shard) < 0.5 { // Spread the shards over the other nodes.
		slices.Reverse(followers)
	}
	if !l.isStopping {
		followers = l.selectSuccessors(g, followers)
	}
	// A follower that declines is the last choice.
	isDeclining := func(follower consensus.FollowerStatus) bool { return follower.DeclinesTransfers }
	followers = append(slices.DeleteFunc(slices.Clone(followers), isDeclining), followers...)
	l.queueAdvance(g)
	return slices.ContainsFunc(followers, func(follower consensus.FollowerStatus) bool { return g.core.TransferLeadership(follower.ID) })
}

// selectSuccessors returns those of followers that can win an election, and would lead better than this node.
// A successor's term deposes the leader at once, but votes need WAL space. A leader that stays still serves reads.
func (l *leadership) selectSuccessors(g *group, followers []consensus.FollowerStatus) []consensus.FollowerStatus {
	canSucceed := func(followers []consensus.FollowerStatus) bool {
		return len(followers) > 0 && (!l.health.hasDiskFailed() || g.core.Membership().HasQuorum(func(id topology.ReplicaID) bool {
			return slices.ContainsFunc(followers, func(follower consensus.FollowerStatus) bool { return follower.ID == id })
		}))
	}
	followers = slices.DeleteFunc(followers, func(follower consensus.FollowerStatus) bool {
		isWorse := follower.DeclinesTransfers && (!follower.IsOnlySlow || !l.health.refusesWrites())
		return isWorse || follower.State != "current" || !g.core.Membership().IsVoter(follower.ID)
	})
	if !canSucceed(followers) {
		return nil
	}
	// An idle follower does not know that its disk is full, so it must first persist an entry.
	if probe := &g.diskProbe; (probe.term != g.core.Term() || l.now >= probe.expiryTick) && g.core.IsReady() {
		*probe = diskProbe{term: g.core.Term(), index: g.core.Propose(consensus.EntryNoop, nil), expiryTick: l.now + diskProbeTicks}
	}
	followers = slices.DeleteFunc(followers, func(follower consensus.FollowerStatus) bool {
		return g.diskProbe.term == g.core.Term() && follower.MatchIndex < g.diskProbe.index
	})
	if !canSucceed(followers) {
		return nil
	}
	return followers
}

// HandOverLeadership starts to move every leadership away for good. It returns the number of transfers in progress.
func (h *Host) HandOverLeadership() int {
	h.isStopping = true
	h.config.IsCampaignDisabled = true
	count := 0
	for _, g := range h.sortedGroups {
		if !g.isLeader() {
			continue
		}
		isTransferring := h.leadership.handOver(g)
		if isTransferring {
			count++
		}
	}
	return count
}

// TransferLeadership asks the voter on node to take over. It fails unless that voter is current.
func (h *Host) TransferLeadership(shard topology.ShardID, node topology.NodeID) error {
	return h.withGroup(shard, func(g *group) error {
		if !g.isLeader() {
			return ErrNotLeader
		}
		isTransferring := g.core.TransferLeadership(g.core.Membership().FindOnNode(node))
		if !isTransferring {
			return fmt.Errorf("node %d has no current voter of shard %d", node, shard)
		}
		return nil
	})
}
