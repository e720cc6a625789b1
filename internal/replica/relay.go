package replica

import (
	"fmt"
	"maps"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// A frame costs far more than the parts in it, so a node keeps the number of its peers low. Nodes that
// share a group are neighbors, and exchange frames all the time. A request for any other node goes to
// one of that node's neighbors, the relay, which forwards it with its next frame; the reply returns the
// same way. All of a node's relays have its own rank in their groups, so it needs a third of the
// connections, and each carries requests and replies in both directions. journal/scale.md has the measurements.
const (
	// A relay that has been silent for relayProbeTicks after a request gets a leader query, and after relayTimeoutTicks counts as failed.
	relayProbeTicks   = 8
	relayTimeoutTicks = 16
	// relayRetryTicks is how long requests go directly after their relay has failed.
	relayRetryTicks = 5 * ticksPerSecond
	// relayDrainTicks is how long a stopping node waits after it has forwarded a frame.
	relayDrainTicks = 2 * heartbeatTicks
)

// relayState is the part of a peer that concerns relays.
type relayState struct {
	isNeighbor bool
	// relay is the neighbor of the peer that this node's requests should pass, or nil. It is not used before directUntil.
	relay       *peer
	directUntil uint64
	// requests and replies are the frames for the peer that travel through relays. They are nil until needed.
	requests, replies *peer
	// isRequestRelayed and isReplyRelayed select those frames instead of the direct one.
	isRequestRelayed, isReplyRelayed bool
	// via is set on requests and replies: it is the relay that they pass.
	via *peer

	// The remaining fields describe the peer as a relay of this node, and as a destination of frames that this node forwards.
	// isAwaited means that no frame has arrived since this node sent it a request to forward, at awaitTick.
	isAwaited                bool
	awaitTick, nextProbeTick uint64
	// origins ascends, and lists the nodes whose frames have been forwarded since the last failure.
	origins []topology.NodeID
}

// relayTable is a Host's state for relays.
type relayTable struct {
	// destinations are the peers that have, or have had, a relay.
	destinations []*peer
	// awaited holds at least the peers with isAwaited.
	awaited []*peer
	// queue holds the frames that wait to be put into their relays' frames.
	queue []*peer
	// refused holds the peers for which the transport has refused a frame since the last tick.
	refused []*peer
	// drainTick is relayDrainTicks after the last frame that this node forwarded.
	drainTick uint64
}

// assignRelays derives the neighbors and the relays from the placement.
func (h *Host) assignRelays() {
	for _, p := range h.peers.byNode {
		p.isNeighbor, p.relay = false, nil
	}
	shards := slices.Sorted(maps.Keys(h.options.Placement))
	shards = slices.DeleteFunc(shards, func(shard topology.ShardID) bool { return shard == topology.MetadataShard })
	rank := int(h.options.Node) // For a node without replicas.
	for _, shard := range slices.Backward(shards) {
		if nodes := h.options.Placement[shard]; slices.Contains(nodes, h.options.Node) {
			rank = slices.Index(slices.Sorted(slices.Values(nodes)), h.options.Node)
			for _, node := range nodes {
				h.findPeer(node).isNeighbor = true
			}
		}
	}
	// A leader has frames for all replicas of its groups, so groups that a node should lead take precedence.
	for _, isLeaderPass := range [...]bool{false, true} {
		for _, shard := range slices.Backward(shards) {
			nodes := h.options.Placement[shard]
			sortedNodes := slices.Sorted(slices.Values(nodes))
			for index, node := range nodes {
				if isLeaderPass == (index == 0) {
					h.assignRelay(h.findPeer(node), sortedNodes[rank%len(nodes)])
				}
			}
		}
	}
}

func (h *Host) assignRelay(p *peer, relay topology.NodeID) {
	if p.relay = nil; p.isNeighbor || p.node == relay {
		return
	}
	p.relay = h.findPeer(relay)
	if p.requests == nil {
		p.requests = &peer{node: p.node, incarnation: p.incarnation}
		h.relays.destinations = append(h.relays.destinations, p)
	}
}

// chooseRequestFrame returns the frame that takes the next proposal or leader query for p.
func (h *Host) chooseRequestFrame(p *peer, shard topology.ShardID) *peer {
	relay := p.relay
	isRelayed := relay != nil && h.now >= p.directUntil && relay.level >= levelRelay
	if relay != nil && relay.level < levelRelay {
		h.probeRelay(relay, shard)
	}
	if isRelayed != p.isRequestRelayed || isRelayed && relay != p.requests.via {
		// A resend must get a higher frame number than its original.
		h.sendFrame(p.requests)
		h.sendFrame(p)
		if p.isRequestRelayed = isRelayed; isRelayed {
			p.requests.via = relay
		}
	}
	if !isRelayed {
		return p
	}
	if !relay.isAwaited {
		relay.isAwaited, relay.awaitTick = true, h.now
		if !slices.Contains(h.relays.awaited, relay) {
			h.relays.awaited = append(h.relays.awaited, relay)
		}
	}
	return p.requests
}

// probeRelay occasionally makes relay send a frame, which shows that it is reachable and has levelRelay.
func (h *Host) probeRelay(relay *peer, shard topology.ShardID) {
	if h.now >= relay.nextProbeTick {
		relay.nextProbeTick = h.now + relayRetryTicks
		h.appendRecordHeader(relay, recordLeaderQuery, uint64(shard))
	}
}

// setReplyPath makes replies to p retrace its last request, which has passed relay, or none if that is nil.
func (h *Host) setReplyPath(p, relay *peer) {
	if p.isReplyRelayed = relay != nil; relay == nil {
		return
	}
	if p.replies == nil {
		p.replies = &peer{node: p.node, incarnation: p.incarnation}
	}
	p.replies.via = relay
}

// wrapFrame moves the frame p into the frame of its relay.
func (h *Host) wrapFrame(p *peer) {
	relay := p.via
	h.appendRecordHeader(relay, recordForward, uint64(p.node))
	relay.frame, relay.sent = wire.AppendBytes(relay.frame, p.frame), append(relay.sent, p.sent...)
}

func (h *Host) wrapQueuedFrames() {
	for _, p := range h.relays.queue {
		p.isQueued = false
		h.sendFrame(p)
	}
	h.relays.queue = h.relays.queue[:0]
}

// handleRelayRecord processes the body of a record from p. node is the other end of the relayed path.
func (h *Host) handleRelayRecord(p *peer, kind byte, node topology.NodeID, decoder *wire.Decoder) error {
	if node == h.options.Node || p.node == h.options.Node {
		return fmt.Errorf("relay record of kind %d from node %d names node %d, expected two other nodes", kind, p.node, node)
	}
	if kind == recordRelayNotice {
		h.handleRelayNotice(p, node, decoder.Bool())
		return nil
	}
	frame := decoder.Bytes()
	switch {
	case decoder.Err() != nil:
		return decoder.Err()
	case kind == recordForwarded:
		return h.handleFrame(h.findPeer(node), p, frame)
	}
	h.forwardFrame(p, node, frame)
	return nil
}

// forwardFrame passes origin's frame on to destination.
func (h *Host) forwardFrame(origin *peer, destination topology.NodeID, frame []byte) {
	p := h.peers.byNode[destination]
	if p == nil || p.level < levelRelay {
		h.sendRelayNotice(origin, destination, true)
		return
	}
	if index, isFound := slices.BinarySearch(p.origins, origin.node); !isFound {
		p.origins = slices.Insert(p.origins, index, origin.node)
	}
	h.appendRecordHeader(p, recordForwarded, uint64(origin.node))
	p.frame = wire.AppendBytes(p.frame, frame)
	h.unsentBytes += len(frame)
	h.counters.ForwardedFrames++
	h.relays.drainTick = h.now + relayDrainTicks
	if h.isStopping {
		h.sendRelayNotice(origin, destination, false)
	}
}

// sendRelayNotice tells origin to send to destination directly, and whether earlier frames may be lost.
func (h *Host) sendRelayNotice(origin *peer, destination topology.NodeID, isLossPossible bool) {
	h.appendRecordHeader(origin, recordRelayNotice, uint64(destination))
	origin.frame = wire.AppendBool(origin.frame, isLossPossible)
}

func (h *Host) handleRelayNotice(relay *peer, destination topology.NodeID, isLossPossible bool) {
	if p := h.peers.byNode[destination]; p != nil && p.requests != nil && p.requests.via == relay {
		if p.directUntil = h.now + relayRetryTicks; isLossPossible {
			h.abandonRelayedRequests(p)
		}
	}
}

// abandonRelayedRequests treats the failure of p's relay like a lost connection to p.
func (h *Host) abandonRelayedRequests(p *peer) {
	h.sendFrame(p.requests)
	p.requests.via, p.isRequestRelayed = nil, false
	h.forgetLeaderNode(p.node)
}

// handleLinkFailure stops the relaying through and to p, because frames for it or from it may be lost.
func (h *Host) handleLinkFailure(p *peer) {
	p.level, p.isAwaited = 0, false
	for _, destination := range h.relays.destinations {
		if destination.requests.via == p {
			destination.directUntil = h.now + relayRetryTicks
			h.abandonRelayedRequests(destination)
		}
	}
	origins := p.origins
	p.origins = nil
	for _, origin := range origins {
		h.sendRelayNotice(h.findPeer(origin), p.node, true)
	}
}

// tickRelays detects relays that are paused or cut off.
func (h *Host) tickRelays() {
	refused := h.relays.refused
	h.relays.refused = nil
	for _, p := range refused {
		h.handleLinkFailure(p)
	}
	h.relays.awaited = slices.DeleteFunc(h.relays.awaited, func(relay *peer) bool { return !relay.isAwaited })
	for _, relay := range h.relays.awaited {
		switch h.now - relay.awaitTick {
		case relayProbeTicks:
			h.appendRecordHeader(relay, recordLeaderQuery, uint64(topology.MetadataShard))
		case relayTimeoutTicks:
			h.handleLinkFailure(relay)
		}
	}
}

// isForwarding reports whether a node may still be waiting for a reply through this one.
func (h *Host) isForwarding() bool { return h.now < h.relays.drainTick }
