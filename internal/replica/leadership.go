package replica

import (
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

const (
	// settleTicks is how long the preferred leader must have kept up, in all shards, before it leads again.
	settleTicks = 3 * ticksPerSecond
	// returnTicks is the time between two shards that a node returns, so that it notices when their load is too much.
	returnTicks = heartbeatTicks
	// earlyCampaignTicks is how long after its start the preferred leader campaigns without waiting for a timeout.
	earlyCampaignTicks = electionTicks
)

// tickLeadership moves leadership to the preferred nodes, and away from this one if it cannot serve.
func (h *Host) tickLeadership() {
	isUnhealthy := h.isUnhealthyLeader()
	// A full disk is no reason to step down without a successor: the leader still serves reads.
	isStalled := h.persistence.failure == nil && h.syncAge() > 2*stallTicks
	for _, g := range h.sortedGroups {
		switch {
		case g.core.IsRecovering():
			g.startTick = h.now
		case !g.isLeader():
			if age := h.now - g.startTick; age <= earlyCampaignTicks && age%heartbeatTicks == 1 && h.preferredLeader(g) == h.options.Node {
				g.core.CampaignSoon()
			}
		case isStalled:
			g.core.StepDown()
		case isUnhealthy:
			h.handOver(g)
		}
	}
	if h.now%returnTicks == 0 && !isUnhealthy && !h.health.hasDiskFailed(h.now) {
		h.findNextGroup(&h.health.returnCursor, h.returnLeadership)
	}
}

// returnLeadership reports whether it has begun to transfer g to its preferred leader.
func (h *Host) returnLeadership(g *group) bool {
	preferred := h.preferredLeader(g)
	if !g.isLeader() || preferred == h.options.Node || h.now < h.health.lagTicks[preferred]+settleTicks {
		return false
	}
	return slices.ContainsFunc(g.core.Followers(), func(follower consensus.FollowerStatus) bool {
		return follower.ID.Node() == preferred && follower.CurrentTicks >= settleTicks && !follower.DeclinesTransfers && g.core.TransferLeadership(follower.ID)
	})
}

func (h *Host) preferredLeader(g *group) topology.NodeID {
	if nodes := h.options.Placement[g.shard]; len(nodes) > 0 {
		return nodes[0]
	}
	return 0
}

// handOver transfers g's leadership to a current voter, and reports whether there is one.
func (h *Host) handOver(g *group) bool {
	followers := g.core.Followers()
	if scatterShard(g.shard) < 0.5 { // Spread the shards over the other nodes.
		slices.Reverse(followers)
	}
	if !h.isStopping {
		followers = slices.DeleteFunc(followers, func(follower consensus.FollowerStatus) bool {
			return follower.DeclinesTransfers || follower.State != "current" || !g.core.Membership().IsVoter(follower.ID)
		})
		// The successor needs votes, and a vote needs WAL space. A leader that stays still serves reads.
		if h.health.hasDiskFailed(h.now) && len(followers) <= len(g.core.Membership().Voters)/2 {
			return false
		}
	}
	h.queueAdvance(g)
	return slices.ContainsFunc(followers, func(follower consensus.FollowerStatus) bool { return g.core.TransferLeadership(follower.ID) })
}

// HandOverLeadership starts to move every leadership away for good. It returns the number of transfers in progress.
func (h *Host) HandOverLeadership() int {
	h.isStopping, h.config.IsCampaignDisabled = true, true
	count := 0
	for _, g := range h.sortedGroups {
		if g.isLeader() && h.handOver(g) {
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
		if !g.core.TransferLeadership(g.core.Membership().FindOnNode(node)) {
			return fmt.Errorf("node %d has no current voter of shard %d", node, shard)
		}
		return nil
	})
}
