package replica

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

const (
	// overdueTicks is the time after which a node's next heartbeats, or its responses, should have arrived.
	overdueTicks = HeartbeatTicks * 3 / 2
	// maxCongestionTicks bounds how long other bytes stand in for them. The largest entry takes that long at 10 Mbit/s.
	maxCongestionTicks = 15 * ticksPerSecond
)

// peerContact describes the heartbeats and heartbeat responses of one node, in all groups.
// A node whose others arrive is not congested, so a group that gets none still times out.
type peerContact struct {
	heartbeatTick uint64
	// nextNoticeTick limits the calls of consensus to one per heartbeat interval.
	nextNoticeTick uint64
}

func isHeartbeatOrResponse(message *consensus.Message) bool {
	return message.Kind == consensus.MessageHeartbeat || message.Kind == consensus.MessageHeartbeatResponse
}

// recordHeartbeat follows a frame from node with a heartbeat or a response.
func (s *groupSet) recordHeartbeat(node topology.NodeID) {
	if s.contacts == nil {
		s.contacts = map[topology.NodeID]peerContact{}
	}
	s.contacts[node] = peerContact{heartbeatTick: s.now, nextNoticeTick: s.now + overdueTicks}
}

// HandleProgress notes that bytes keep arriving from node. While they delay its heartbeats, no group takes it for failed.
func (h *Host) HandleProgress(node topology.NodeID) {
	h.detector.recordFrame(node, h.now)
	h.latency.recordProgress(node)
	h.router.RecordProgress(node)
	contact, isKnown := h.contacts[node]
	if !isKnown || h.now < contact.nextNoticeTick || h.now >= contact.heartbeatTick+maxCongestionTicks {
		return
	}
	contact.nextNoticeTick = h.now + HeartbeatTicks
	h.contacts[node] = contact
	for _, g := range h.sortedGroups {
		g.core.HandleCongestion(node)
		h.queueAdvance(g)
	}
}
