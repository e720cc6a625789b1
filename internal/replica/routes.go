package replica

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// routeInfo is what one replica knows of its group's leader.
type routeInfo struct {
	leader       topology.NodeID
	term, commit uint64
}

func (info routeInfo) append(dst []byte) []byte {
	return wire.AppendUvarints(dst, uint64(info.leader), info.term, info.commit)
}

func decodeRouteInfo(decoder *wire.Decoder) routeInfo {
	return routeInfo{leader: topology.NodeID(decoder.Uvarint()), term: decoder.Uvarint(), commit: decoder.Uvarint()}
}

func (g *group) routeInfo() routeInfo {
	if g.isDropped {
		return routeInfo{}
	}
	return routeInfo{leader: g.core.Leader().Node(), term: g.core.Term(), commit: g.core.Commit()}
}

// route is this node's cached knowledge of a shard's leader.
type route struct {
	routeInfo
	// confirmation is the value of router.confirmationCount when the leader itself last answered.
	confirmation uint64
	// Before trustTick, that answer is too recent for a slow write to suspect the leader.
	trustTick                         uint64
	nextQueryTick, queryIntervalTicks uint64
	// isQueryUnanswered means that no answer has followed the last query; isQueryQueued that the next one waits for the budget.
	isQueryUnanswered, isQueryQueued bool
}

func (h *Host) findRoute(shard topology.ShardID) *route {
	r := h.router.routes.find(shard)
	if r == nil {
		r = &route{}
		h.router.routes.set(shard, r)
	}
	return r
}

// updateRoute records a leader. A leader that has been forgotten is believed
// again only on its own word, since its followers notice a failure late.
func (h *Host) updateRoute(shard topology.ShardID, info routeInfo, isFromLeader bool) {
	r := h.findRoute(shard)
	if info.term < r.term || info.term == r.term && !isFromLeader {
		return
	}
	if info.leader != r.leader || info.term != r.term {
		h.router.needsScan, h.router.hasLeaderChanged = true, true
	}
	if consensus.EpochOf(info.term) == consensus.EpochOf(r.term) {
		info.commit = max(info.commit, r.commit)
	}
	r.routeInfo, r.isQueryUnanswered = info, false
	r.queryIntervalTicks, r.nextQueryTick = 0, min(r.nextQueryTick, h.now+leaderQueryTicks)
	if isFromLeader {
		h.router.confirmationCount++
		r.confirmation, r.trustTick = h.router.confirmationCount, h.now+suspectTicks
	}
}

func (h *Host) handleRouteInfo(from topology.NodeID, shard topology.ShardID, info routeInfo) {
	if info.leader != 0 {
		h.updateRoute(shard, info, info.leader == from)
	}
	if info.leader == from {
		return
	}
	r := h.findRoute(shard)
	switch {
	case r.leader == from:
		r.leader = 0
	case r.leader == 0 && info.leader != 0 && info.term == r.term && !slices.Contains(h.options.Placement[shard], info.leader):
		h.beginRecord(info.leader, recordLeaderQuery, shard) // The placement is stale.
	}
}

func (h *Host) answerLeaderQuery(from topology.NodeID, shard topology.ShardID) {
	var info routeInfo
	if g := h.groups.find(shard); g != nil {
		info = g.routeInfo()
	}
	p := h.beginRecord(from, recordLeaderAnswer, shard)
	p.frame = info.append(p.frame)
}

// ConfirmationCount returns a value for FindLeader that every later answer of a leader exceeds.
func (h *Host) ConfirmationCount() uint64 { return h.router.confirmationCount }

// FindLeader returns the shard's leader if it has answered since the given
// ConfirmationCount. Otherwise it asks the shard's replicas and returns zero.
func (h *Host) FindLeader(shard topology.ShardID, since uint64) topology.NodeID {
	r := h.findRoute(shard)
	if r.leader != 0 && r.confirmation > since {
		return r.leader
	}
	h.queryLeader(shard, r, true)
	return 0
}

func (h *Host) forgetLeaderNode(node topology.NodeID) {
	for r := range h.router.routes.listValues() {
		if r.leader == node {
			r.leader, r.isQueryUnanswered = 0, true
		}
	}
	for _, write := range h.router.writes {
		for i := range write.attempts {
			if a := &write.attempts[i]; a.isInFlight && a.peer.node == node {
				a.isUncertain = true
				h.endSend(a, 1)
			}
		}
	}
}
