package routing

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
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
func (r *Router) queryLeader(shard topology.ShardID, cached *route, isAnswerRequired bool) {
	if r.now < cached.nextQueryTick || cached.isQueryQueued {
		return
	}
	nodes := r.placement[shard]
	_, hasReplica := r.options.FindLocalReplica(shard)
	switch {
	case hasReplica: // These nodes exchange heartbeats anyway.
		cached.queryIntervalTicks = 0
		r.askReplicas(shard, cached)
	case isAnswerRequired && !cached.isQueryUnanswered && len(nodes) > 0:
		cached.nextQueryTick = r.now + retryTicks
		cached.isQueryUnanswered = true
		r.options.Outbox.AddLeaderQuery(cmp.Or(cached.Leader, nodes[0]), shard)
	default:
		cached.isQueryQueued = true
		r.queries.waiting = append(r.queries.waiting, queuedQuery{shard, cached.confirmation})
		r.sendQueuedQueries()
	}
}

func (r *Router) tickLeaderQueries() {
	r.queries.spentFrames = max(0, r.queries.spentFrames-queryFramesPerTick)
	r.sendQueuedQueries()
}

func (r *Router) sendQueuedQueries() {
	queries := &r.queries
	outbox := r.options.Outbox
	for len(queries.waiting) > 0 && queries.spentFrames < queryBurstFrames {
		query := queries.waiting[0]
		queries.waiting = queries.waiting[1:]
		cached := r.findRoute(query.shard)
		cached.isQueryQueued = false
		if cached.confirmation == query.confirmation {
			frameCount := outbox.QueuedCount()
			r.askReplicas(query.shard, cached)
			queries.spentFrames += outbox.QueuedCount() - frameCount
		}
	}
}

// askReplicas queues a leader query for each replica of shard, and for its last known leader.
func (r *Router) askReplicas(shard topology.ShardID, cached *route) {
	cached.queryIntervalTicks = max(leaderQueryTicks, min(2*cached.queryIntervalTicks, uint64(r.nodeCount/nodesPerQueryTick)))
	cached.nextQueryTick = r.now + cached.queryIntervalTicks
	cached.isQueryUnanswered = true
	nodes := r.placement[shard]
	for _, node := range nodes {
		r.options.Outbox.AddLeaderQuery(node, shard)
	}
	if cached.Leader != 0 && !slices.Contains(nodes, cached.Leader) {
		r.options.Outbox.AddLeaderQuery(cached.Leader, shard)
	}
}
