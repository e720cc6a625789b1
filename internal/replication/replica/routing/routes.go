package routing

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
)

// route is this node's cached knowledge of a shard's leader.
type route struct {
	frame.Route
	// confirmation is the value of Router.confirmationCount when the leader itself last answered.
	confirmation uint64
	// Before trustTick, that answer is too recent for a slow write to suspect the leader.
	trustTick                         uint64
	nextQueryTick, queryIntervalTicks uint64
	// isQueryUnanswered means that no answer has followed the query of firstQueryTick; isQueryQueued that the next one waits for the budget.
	isQueryUnanswered bool
	firstQueryTick    uint64
	isQueryQueued     [queryPurposeCount]bool
	// answerTick is when the shard last committed a command, or refused one for its content. That ends isStalled.
	answerTick uint64
	isStalled  bool
}

func (r *Router) findRoute(shard topology.ShardID) *route {
	found := r.routes[shard]
	if found == nil {
		found = &route{}
		r.routes[shard] = found
	}
	return found
}

// UpdateRoute records a leader. A leader that has been forgotten is believed
// again only on its own word, since its followers notice a failure late.
func (r *Router) UpdateRoute(shard topology.ShardID, reported frame.Route, isFromLeader bool) {
	cached := r.findRoute(shard)
	if reported.Term < cached.Term || reported.Term == cached.Term && !isFromLeader {
		return
	}
	if reported.Leader != cached.Leader || reported.Term != cached.Term {
		r.needsScan = true
		r.hasLeaderChanged = true
	} else {
		r.recordAnswerDelay(cached)
	}
	if consensus.AreOfOneHistory(reported.Term, cached.Term) {
		reported.Commit = max(reported.Commit, cached.Commit)
	}
	cached.Route = reported
	cached.isQueryUnanswered = false
	cached.queryIntervalTicks = 0
	cached.nextQueryTick = min(cached.nextQueryTick, r.now+leaderQueryTicks)
	if isFromLeader {
		r.search.startTick = r.now + contactTicks
		r.confirmationCount++
		cached.confirmation = r.confirmationCount
		cached.trustTick = r.now + suspectTicks
	}
}

// HandleRoute processes what the node from knows of a shard's leader.
func (r *Router) HandleRoute(from topology.NodeID, shard topology.ShardID, reported frame.Route) {
	if reported.Leader != 0 {
		r.UpdateRoute(shard, reported, reported.Leader == from)
	}
	if reported.Leader == from {
		return
	}
	cached := r.findRoute(shard)
	switch {
	case cached.Leader == from:
		cached.Leader = 0
	case cached.Leader == 0 && reported.Leader != 0 && reported.Term == cached.Term && !slices.Contains(r.placement[shard], reported.Leader):
		r.options.Outbox.AddLeaderQuery(reported.Leader, shard) // The placement is stale.
	}
}

// ConfirmationCount returns a value for FindLeader that every later answer of a leader exceeds.
func (r *Router) ConfirmationCount() uint64 { return r.confirmationCount }

// FindLeader returns the shard's leader if it has answered since the given
// ConfirmationCount. Otherwise it asks the shard's replicas and returns zero.
func (r *Router) FindLeader(shard topology.ShardID, since uint64) topology.NodeID {
	cached := r.findRoute(shard)
	if cached.Leader != 0 && cached.confirmation > since {
		return cached.Leader
	}
	r.recordDemand()
	r.queryLeader(shard, cached, queryForRead, true)
	return 0
}
