package replica

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// In a large cluster each leader query and each answer is a frame of its own. Without a limit per
// node, slow writes cause queries that make them slower still: journal/scale.md.
const (
	// leaderQueryTicks is the least interval between leader queries for one shard.
	leaderQueryTicks = 2
	// The interval doubles with each query that finds no leader, up to one tick for each nodesPerQueryTick nodes.
	// That bounds what the replicas of one shard receive when all nodes ask them.
	nodesPerQueryTick = 10
	// Repeated queries may start queryFramesPerTick frames on average, and queryBurstFrames at once.
	queryFramesPerTick = 6
	queryBurstFrames   = 48
)

// queryQueue holds the shards whose leader queries wait for the node's frame budget, oldest first.
type queryQueue struct {
	waiting []queuedQuery
	// spentFrames is the part of queryBurstFrames that later ticks have yet to restore.
	spentFrames int
}

type queuedQuery struct {
	shard topology.ShardID
	// confirmation is the route's value when the query was queued. A later answer cancels the query.
	confirmation uint64
}

// queryLeader asks who leads shard. With isAnswerRequired, no request proceeds without the answer, so
// the first query goes to the most likely leader at once. Any other asks all replicas, within the budget.
func (h *Host) queryLeader(shard topology.ShardID, r *route, isAnswerRequired bool) {
	if h.now < r.nextQueryTick || r.isQueryQueued {
		return
	}
	nodes := h.options.Placement[shard]
	switch {
	case h.groups.find(shard) != nil: // These nodes exchange heartbeats anyway.
		r.queryIntervalTicks = 0
		h.askReplicas(shard, r)
	case isAnswerRequired && !r.isQueryUnanswered && len(nodes) > 0:
		likelyLeader := r.leader
		if likelyLeader == 0 {
			likelyLeader = nodes[0]
		}
		// A relay that has not answered yet must be asked anyway. Waiting for it saves a connection to the leader.
		if relay := h.findPeer(likelyLeader).relay; relay != nil && relay.level < levelRelay && r.term == 0 {
			likelyLeader = relay.node
		}
		r.nextQueryTick, r.isQueryUnanswered = h.now+heartbeatTicks, true
		h.beginRecord(likelyLeader, recordLeaderQuery, shard)
	default:
		r.isQueryQueued = true
		h.router.queries.waiting = append(h.router.queries.waiting, queuedQuery{shard, r.confirmation})
		h.sendQueuedQueries()
	}
}

func (h *Host) tickLeaderQueries() {
	queries := &h.router.queries
	queries.spentFrames = max(0, queries.spentFrames-queryFramesPerTick)
	h.sendQueuedQueries()
}

func (h *Host) sendQueuedQueries() {
	queries := &h.router.queries
	for len(queries.waiting) > 0 && queries.spentFrames < queryBurstFrames {
		query := queries.waiting[0]
		queries.waiting = queries.waiting[1:]
		r := h.findRoute(query.shard)
		r.isQueryQueued = false
		if r.confirmation == query.confirmation {
			frameCount := h.peers.countQueuedFrames()
			h.askReplicas(query.shard, r)
			queries.spentFrames += h.peers.countQueuedFrames() - frameCount
		}
	}
}

// askReplicas queues a leader query for each replica of shard, and for its last known leader.
func (h *Host) askReplicas(shard topology.ShardID, r *route) {
	r.queryIntervalTicks = max(leaderQueryTicks, min(2*r.queryIntervalTicks, uint64(len(h.peers.byNode)/nodesPerQueryTick)))
	r.nextQueryTick, r.isQueryUnanswered = h.now+r.queryIntervalTicks, true
	nodes := h.options.Placement[shard]
	for _, node := range nodes {
		h.beginRecord(node, recordLeaderQuery, shard)
	}
	if r.leader != 0 && !slices.Contains(nodes, r.leader) {
		h.beginRecord(r.leader, recordLeaderQuery, shard)
	}
}
