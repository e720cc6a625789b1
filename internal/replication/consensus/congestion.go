package consensus

import "github.com/juniper-grid/sensorlog/internal/cluster/topology"

// HandleCongestion postpones the timeouts for node, whose heartbeats and responses are queued behind bytes that are arriving.
// It confirms no read and acknowledges no entry, so safety does not depend on it.
func (r *Replica) HandleCongestion(node topology.NodeID) {
	for _, follower := range r.leadership.followers {
		if follower.id.Node() == node && r.isActive(follower) {
			follower.lastCongestion = r.now
		}
	}
	if r.role == Follower && r.leader.Node() == node && !r.isFrozen() && !r.IsPolling() {
		r.leaderContact = r.now
		r.resetElectionDeadline()
		// The leader would step down without responses. This one answers no round, and has no progress epoch.
		r.send(Message{Kind: MessageHeartbeatResponse, To: r.leader})
	}
}
