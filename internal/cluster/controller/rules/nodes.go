package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// nodeHealth tracks how long each node has been unreachable, nearly full or unable to write.
type nodeHealth struct {
	healDelay time.Duration
	// Each of these holds the nodes that are in one state at the latest observation, with the time of the first that showed it.
	downSince, fullSince, failingSince map[topology.NodeID]time.Time
	// full holds the nodes that have been nearly full for longer than a merge or another program's temporary file lasts.
	full map[topology.NodeID]bool
	// failed holds the nodes that cannot write, and have been so for the heal delay or are draining anyway.
	failed map[topology.NodeID]bool
	// removalTime is when a node last left the map.
	removalTime time.Time
}

func (h *nodeHealth) observe(observed *observation.Snapshot, now time.Time) {
	previous := *h
	h.downSince, h.fullSince, h.failingSince = map[topology.NodeID]time.Time{}, map[topology.NodeID]time.Time{}, map[topology.NodeID]time.Time{}
	h.full, h.failed = map[topology.NodeID]bool{}, map[topology.NodeID]bool{}
	for _, node := range observed.Map.Nodes {
		id, report := node.ID, observed.Reports[node.ID]
		if report == nil {
			h.downSince[id] = cmp.Or(previous.downSince[id], now)
			continue
		}
		if placement.IsNearlyFull(report) {
			h.fullSince[id] = cmp.Or(previous.fullSince[id], now)
			h.full[id] = now.Sub(h.fullSince[id]) >= min(h.healDelay, time.Minute)
		}
		if observed.HasDiskFailure(id) {
			h.failingSince[id] = cmp.Or(previous.failingSince[id], now)
			if node.State != clustermap.NodeActive || now.Sub(h.failingSince[id]) >= h.healDelay {
				h.failed[id] = true
			}
		}
	}
}

func (h *nodeHealth) isDown(id topology.NodeID) bool {
	_, isDown := h.downSince[id]
	return isDown
}

// isDownFor reports whether the node has missed every request for its report for at least duration.
func (h *nodeHealth) isDownFor(id topology.NodeID, duration time.Duration, now time.Time) bool {
	return h.isDown(id) && now.Sub(h.downSince[id]) >= duration
}

// isReplicaLost reports whether the replica is not expected to sync anything again.
func (h *nodeHealth) isReplicaLost(current *clustermap.Map, id topology.ReplicaID) bool {
	node := current.Node(id.Node())
	return node != nil && node.IsLost(h.isDown(node.ID)) || h.failed[id.Node()]
}

// updateMap sets each node's Dead flag, and deletes the leaving nodes that hold no replica. It reports whether it changed next.
func (h *nodeHealth) updateMap(next *clustermap.Map, now time.Time) (isChanged bool) {
	for index := range next.Nodes {
		node := &next.Nodes[index]
		if isDead := node.Dead && h.isDown(node.ID) || h.isDownFor(node.ID, h.healDelay, now); isDead != node.Dead {
			node.Dead = isDead
			isChanged = true
		}
	}
	nodeCount := len(next.Nodes)
	next.Nodes = slices.DeleteFunc(next.Nodes, func(node clustermap.Node) bool {
		isHeld := func(group clustermap.Group) bool { return group.ReplicaOn(node.ID) != 0 }
		return node.State == clustermap.NodeLeaving && !slices.ContainsFunc(next.Groups, isHeld)
	})
	if len(next.Nodes) < nodeCount {
		h.removalTime = now
		isChanged = true
	}
	return isChanged
}
