package replica

import (
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

const (
	// maxReadPeers bounds the peers of one read. Past it, heartbeat rounds on the leaders are cheaper.
	maxReadPeers = 3
	// readStateTicks and readApplyTicks bound what a paused peer and a slow local disk add to a read.
	readStateTicks = 10
	readApplyTicks = HeartbeatTicks + 1
	// peerBackoffTicks is how long a node is left out after a failure.
	peerBackoffTicks = ticksPerSecond
)

// peerReader makes reads of local replicas linearizable, on leaders and followers. It asks one other replica of each
// shard for its consensus.ReadState. The queries and their answers are records of the ordinary frames.
type peerReader struct {
	*groupSet
	// startRead is Host.StartRead.
	startRead func(*Read)
	// reads ascend by firstQuery. A query's ID is its number plus the process's incarnation, so that no earlier process has used it.
	reads      []*peerRead
	queryCount uint64
	// excludedUntil has the tick at which a node's backoff ends.
	excludedUntil map[topology.NodeID]uint64
}

// peerRead is a read that waits for its peers' states, and then until its replicas have applied their commit indexes.
type peerRead struct {
	read   *Read
	states []consensus.ReadState
	// awaitedNodes has, for each shard, the node that was asked, or zero once it has answered.
	awaitedNodes []topology.NodeID
	awaitedCount int
	// firstQuery is the number of the query for the first shard. The others follow.
	firstQuery uint64
	expiry     uint64
}

// ReadState returns what the local replica of shard contributes to the confirmation of a read.
func (h *Host) ReadState(shard topology.ShardID) consensus.ReadState {
	g := h.groups.find(shard)
	if g == nil {
		return consensus.ReadState{}
	}
	return g.core.ReadState()
}

// StartPeerRead fetches read.PeerStates and then starts read. It reports false, and never calls read.Done,
// if no few peers can confirm all of its shards. Otherwise the read ends within 15 ticks.
func (h *Host) StartPeerRead(read *Read) (isStarted bool) { return h.peerReads.start(read) }

func (r *peerReader) start(read *Read) bool {
	if len(read.Shards) == 0 || r.isExcluded(r.options.Node) {
		return false
	}
	nodes := r.choosePeers(read.Shards)
	if nodes == nil {
		return false
	}
	r.reads = append(r.reads, &peerRead{
		read: read, states: make([]consensus.ReadState, len(nodes)), awaitedNodes: nodes, awaitedCount: len(nodes),
		firstQuery: r.queryCount, expiry: r.now + readStateTicks,
	})
	for slot, shard := range read.Shards {
		r.outbox.AddReadStateQuery(nodes[slot], shard, r.options.WAL.Incarnation+r.queryCount)
		r.queryCount++
	}
	return true
}

func (r *peerReader) isExcluded(node topology.NodeID) bool { return r.now < r.excludedUntil[node] }

// choosePeers returns, for each shard, the leader, or a voter where the local replica leads. It returns nil if there is none, or too many.
func (r *peerReader) choosePeers(shards []topology.ShardID) []topology.NodeID {
	nodes := make([]topology.NodeID, len(shards))
	distinct := make([]topology.NodeID, 0, maxReadPeers+1)
	for _, isLed := range [...]bool{false, true} { // The leaders go first, since they leave no choice.
		for slot, shard := range shards {
			g := r.groups.find(shard)
			if g == nil {
				return nil
			}
			if g.isLeader() != isLed {
				continue
			}
			node := r.choosePeer(g, distinct)
			if !slices.Contains(distinct, node) {
				distinct = append(distinct, node)
			}
			if node == 0 || r.isExcluded(node) || len(distinct) > maxReadPeers {
				return nil
			}
			nodes[slot] = node
		}
	}
	return nodes
}

// choosePeer returns a node that can confirm a read of g, or zero. It prefers one that gets a frame in any case.
func (r *peerReader) choosePeer(g *group, chosen []topology.NodeID) topology.NodeID {
	state := g.core.ReadState()
	if state.Term == 0 {
		return 0
	}
	if !g.isLeader() {
		return g.core.Leader().Node()
	}
	first := state.Voters[0].Replica.Node()
	second := state.Voters[1].Replica.Node()
	if second != 0 && !r.isExcluded(second) && (r.isExcluded(first) || slices.Contains(chosen, second) || r.outbox.HasFrame(second)) {
		return second
	}
	return first
}

// handleState ignores an answer that is late or repeated.
func (r *peerReader) handleState(from topology.NodeID, shard topology.ShardID, queryID uint64, state *consensus.ReadState) {
	query := queryID - r.options.WAL.Incarnation
	index := sort.Search(len(r.reads), func(i int) bool { return r.reads[i].firstQuery > query }) - 1
	if index < 0 {
		return
	}
	pending := r.reads[index]
	slot := query - pending.firstQuery
	if slot >= uint64(len(pending.awaitedNodes)) || pending.awaitedNodes[slot] != from || pending.read.Shards[slot] != shard {
		return
	}
	pending.states[slot] = *state
	pending.awaitedNodes[slot] = 0
	pending.awaitedCount--
	if pending.awaitedCount == 0 {
		pending.awaitedNodes = nil
		pending.expiry = r.now + readApplyTicks
		pending.read.PeerStates = pending.states
		r.startRead(pending.read)
	}
}

func (r *peerReader) tick() {
	r.removeReads(func(pending *peerRead) bool {
		if r.now < pending.expiry {
			return false
		}
		if pending.awaitedCount == 0 {
			r.excludeNode(r.options.Node)
		}
		for _, node := range pending.awaitedNodes {
			r.excludeNode(node)
		}
		return true
	})
}

func (r *peerReader) excludeNode(node topology.NodeID) {
	r.excludedUntil[node] = r.now + peerBackoffTicks
}

func (r *peerReader) handleDisconnect(node topology.NodeID) {
	r.excludeNode(node)
	r.removeReads(func(pending *peerRead) bool { return slices.Contains(pending.awaitedNodes, node) })
}

// removeReads forgets the finished reads, and fails those that satisfy mustFail.
func (r *peerReader) removeReads(mustFail func(*peerRead) bool) {
	r.reads = slices.DeleteFunc(r.reads, func(pending *peerRead) bool {
		if pending.awaitedCount == 0 && pending.read.pendingCount == 0 {
			return true
		}
		isFailed := mustFail(pending)
		if isFailed {
			r.failRead(pending)
		}
		return isFailed
	})
}

func (r *peerReader) failRead(pending *peerRead) {
	read := pending.read
	if pending.awaitedCount > 0 {
		read.Done(slices.Repeat([]ReadResult{{Err: errUnconfirmed}}, len(read.Shards)))
		return
	}
	for _, shard := range read.Shards {
		if g := r.groups.find(shard); g != nil {
			g.cancelRead(read, errUnconfirmed)
		}
	}
}
