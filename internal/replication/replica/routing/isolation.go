package routing

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A node is isolated while no leader, and no majority of any shard's replicas, answers it. Replicas answer during an election,
// and two failed nodes leave other shards, so neither isolates a node. journal/bugs/cut-off-node-holds-writes.md has the options.
const (
	// contactTicks is how long a frame counts as contact. Without any contact, the node queries one shard per tick.
	contactTicks = 40
	// isolationTicks is the duration of that search after which the node is isolated. With contactTicks it exceeds
	// a request's timeout, so an outage that a write could outlast causes no refusal.
	isolationTicks = 120
	// demandTicks is how long a node without replicas searches after a request has lacked a leader.
	demandTicks = 400
	// isolatedWriteTicks is how long an isolated node still searches for the leaders of a batch. It also paces the retries.
	isolatedWriteTicks = 8
)

const isolationReason = "this node reaches no leader, and no majority of any shard; use another node"

// contactSearch is the state of the search for any shard that this node reaches.
type contactSearch struct {
	// shards lists those of the placement, ascending.
	shards []topology.ShardID
	// startTick is when the search begins, unless a contact postpones it.
	startTick uint64
	// hasReplica means that the placement lists this node. Otherwise silence is normal, and it searches only before demandExpiry.
	hasReplica   bool
	demandExpiry uint64
	// progressExpiries has the tick until which the bytes of a node's incomplete frame count as contact.
	progressExpiries map[topology.NodeID]uint64
}

func (r *Router) isIsolated() bool { return r.now >= r.search.startTick+isolationTicks }

// recordDemand notes that a request waits for the answer to a leader query.
func (r *Router) recordDemand() { r.search.demandExpiry = r.now + demandTicks }

// RecordProgress notes that bytes keep arriving from node. On a slow link, one frame can take longer than isolationTicks.
func (r *Router) RecordProgress(node topology.NodeID) {
	if r.search.progressExpiries == nil {
		r.search.progressExpiries = map[topology.NodeID]uint64{}
	}
	r.search.progressExpiries[node] = r.now + contactTicks
}

func (r *Router) tickContactSearch() {
	search := &r.search
	if r.now < search.startTick {
		return
	}
	if len(search.shards) == 0 || !search.hasReplica && r.now >= search.demandExpiry || slices.ContainsFunc(search.shards, r.reachesMajority) {
		search.startTick = r.now + contactTicks/2
		return
	}
	shard := search.shards[(uint64(r.options.Node)+r.now-search.startTick)%uint64(len(search.shards))]
	r.queryLeader(shard, r.findRoute(shard), queryForRead, true)
	if r.isIsolated() {
		r.visitWrites(r.refuseIsolatedBatch)
	}
}

func (r *Router) reachesMajority(shard topology.ShardID) bool {
	nodes := r.placement[shard]
	count := 0
	for _, node := range nodes {
		last, isKnown := r.senders[node]
		if node == r.options.Node || isKnown && r.now+suspectTicks < last.silenceTick+contactTicks || r.now < r.search.progressExpiries[node] {
			count++
		}
	}
	return count > len(nodes)/2
}

// refuseIsolatedBatch ends write if it holds readings, whose client can use another node. Other commands keep their deadline.
func (r *Router) refuseIsolatedBatch(write *Write) {
	if write.isHeld || r.now < write.startTick+isolatedWriteTicks || !row.IsBatch(write.Parts[0].Command) {
		return
	}
	for index := 0; index < len(write.proposals) && write.pendingCount > 0; index++ {
		if p := &write.proposals[index]; !p.isDone {
			r.refuse(p, frame.Rejected, isolationReason)
		}
	}
}
