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
	// Queries may start queryFramesPerTick frames on average, and queryBurstFrames at once.
	queryFramesPerTick = 6
	queryBurstFrames   = 48
	// An overload makes the leaders answer late. That delay divides the budget and lengthens the intervals, so the queries thin out
	// instead of multiplying. A failed leader answers nothing, so it slows no search. The delay fades within answerDelayFadeTicks.
	maxAnswerDelayTicks  = 40
	answerDelayFadeTicks = 200
)

// queryPurpose orders the leader queries that wait for the budget. A lower value is sent first.
type queryPurpose uint8

const (
	queryForWrite queryPurpose = iota
	queryForRead
	queryPurposeCount
)

// queryQueue holds the shards whose leader queries wait for the node's frame budget, oldest first.
type queryQueue struct {
	waiting [queryPurposeCount][]queuedQuery
	// spentFrames is the part of queryBurstFrames that later ticks have yet to restore.
	spentFrames float64
	// answerDelayTicks is the moving average of the time that an unchanged leader has taken to answer.
	answerDelayTicks float64
}

type queuedQuery struct {
	shard topology.ShardID
	// confirmation is the route's value when the query was queued. A later answer cancels the query.
	confirmation     uint64
	isAnswerRequired bool
}

// queryLeader asks who leads shard. isAnswerRequired means that no request proceeds without the answer.
// Only the first query after the loss of a leader, or since the start, is sent outside the budget.
func (r *Router) queryLeader(shard topology.ShardID, cached *route, purpose queryPurpose, isAnswerRequired bool) {
	if r.now < cached.nextQueryTick || cached.isQueryQueued[purpose] {
		return
	}
	query := queuedQuery{shard, cached.confirmation, isAnswerRequired}
	if cached.Leader == 0 && !cached.isQueryUnanswered {
		r.sendQuery(query, cached)
		return
	}
	cached.isQueryQueued[purpose] = true
	r.queries.waiting[purpose] = append(r.queries.waiting[purpose], query)
	r.sendQueuedQueries()
}

func (r *Router) tickLeaderQueries() {
	queries := &r.queries
	queries.answerDelayTicks -= queries.answerDelayTicks / answerDelayFadeTicks
	queries.spentFrames = max(0, queries.spentFrames-queryFramesPerTick/max(1, queries.answerDelayTicks))
	r.sendQueuedQueries()
	r.sendFreeQueries()
}

// recordAnswerDelay notes that the known leader of cached has confirmed its term.
func (r *Router) recordAnswerDelay(cached *route) {
	if cached.isQueryUnanswered {
		r.queries.answerDelayTicks += (float64(min(r.now-cached.firstQueryTick, maxAnswerDelayTicks)) - r.queries.answerDelayTicks) / 8
	}
}

func (r *Router) sendQueuedQueries() {
	queries := &r.queries
	for purpose := range queryPurposeCount {
		for waiting := &queries.waiting[purpose]; len(*waiting) > 0 && queries.spentFrames < queryBurstFrames; *waiting = (*waiting)[1:] {
			r.sendDequeuedQuery((*waiting)[0], purpose)
		}
	}
}

// sendFreeQueries sends the waiting queries whose likely leader has a frame already. Otherwise each shard of a node would start its own.
func (r *Router) sendFreeQueries() {
	for purpose := range queryPurposeCount {
		r.queries.waiting[purpose] = slices.DeleteFunc(r.queries.waiting[purpose], func(query queuedQuery) bool {
			cached := r.findRoute(query.shard)
			isFree := r.asksOnlyLeader(query, cached) && r.options.Outbox.HasFrame(cmp.Or(cached.Leader, r.placement[query.shard][0]))
			if isFree {
				r.sendDequeuedQuery(query, purpose)
			}
			return isFree
		})
	}
}

func (r *Router) sendDequeuedQuery(query queuedQuery, purpose queryPurpose) {
	cached := r.findRoute(query.shard)
	cached.isQueryQueued[purpose] = false
	if cached.confirmation == query.confirmation && r.now >= cached.nextQueryTick {
		frameCount := r.options.Outbox.QueuedCount()
		r.sendQuery(query, cached)
		r.queries.spentFrames += float64(r.options.Outbox.QueuedCount() - frameCount)
	}
}

// asksOnlyLeader is false on a node with a replica. Those nodes exchange heartbeats, whose frames a query can share.
func (r *Router) asksOnlyLeader(query queuedQuery, cached *route) bool {
	_, hasReplica := r.options.FindLocalReplica(query.shard)
	return !cached.isQueryUnanswered && query.isAnswerRequired && !hasReplica && len(r.placement[query.shard]) > 0
}

// sendQuery asks only the most likely leader if that can suffice, and otherwise each replica and the last known leader.
func (r *Router) sendQuery(query queuedQuery, cached *route) {
	nodes := r.placement[query.shard]
	asksOnlyLeader := r.asksOnlyLeader(query, cached)
	if !cached.isQueryUnanswered {
		cached.isQueryUnanswered = true
		cached.firstQueryTick = r.now
	}
	minIntervalTicks := uint64(2 * r.queries.answerDelayTicks)
	if asksOnlyLeader {
		cached.nextQueryTick = r.now + max(retryTicks, minIntervalTicks)
		r.options.Outbox.AddLeaderQuery(cmp.Or(cached.Leader, nodes[0]), query.shard)
		return
	}
	cached.queryIntervalTicks = max(leaderQueryTicks, min(2*cached.queryIntervalTicks, uint64(r.nodeCount/nodesPerQueryTick)))
	cached.nextQueryTick = r.now + max(cached.queryIntervalTicks, minIntervalTicks)
	for _, node := range nodes {
		r.options.Outbox.AddLeaderQuery(node, query.shard)
	}
	if cached.Leader != 0 && !slices.Contains(nodes, cached.Leader) {
		r.options.Outbox.AddLeaderQuery(cached.Leader, query.shard)
	}
}
