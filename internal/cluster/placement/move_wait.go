package placement

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// MoveWait says why a shard's repair has not started, or its move does not end.
type MoveWait struct {
	Reason string `json:"reason"`
	Remedy string `json:"remedy"`
}

// explainWait returns nil unless the group, which has a leader, needs a move that cannot proceed.
func (p *planner) explainWait(group *clustermap.Group) *MoveWait {
	if group.Move != (clustermap.Move{}) {
		for _, id := range group.Members() {
			if id != group.Move.Remove && p.observed.Reports[id.Node()] == nil {
				name := p.observed.Map.NodeName(id.Node())
				return &MoveWait{name + " is unreachable", fmt.Sprintf("Start %s. Otherwise it is replaced after --heal-delay.", name)}
			}
		}
		return nil
	}
	evicted := p.findEvictedReplica(group)
	if size := p.expectedSize(group.Shard); len(group.Replicas) > size || len(group.Replicas) == size && evicted == 0 || len(p.nodes) == 1 {
		return nil
	}
	var roomiest *nodeLoad
	for _, node := range p.targets {
		isMember := slices.ContainsFunc(group.Replicas, func(id topology.ReplicaID) bool { return id.Node() == node.ID })
		if !isMember && (roomiest == nil || node.disk.computeFreeBytes() > roomiest.disk.computeFreeBytes()) {
			roomiest = node
		}
	}
	if roomiest == nil {
		return &MoveWait{"no spare node is reachable", "Add a node, or start one that is down."}
	}
	shardBytes := p.observed.MeasureShardBytes(group.Shard)
	if roomiest.disk.canHold(shardBytes) {
		return nil // The move starts once the ones before it have ended.
	}
	return &MoveWait{"no spare node has enough free disk space", fmt.Sprintf("Free disk space or add a node. Shard %s needs %s; %s has the most, %s.",
		clustermap.FormatShard(group.Shard), humanize.IBytes(uint64(computeRequiredBytes(shardBytes))),
		roomiest.Name, humanize.IBytes(uint64(max(0, roomiest.disk.computeFreeBytes()))))}
}

// NewWaitExplainer returns a function that says why a group with a leader needs a move that cannot proceed, or returns nil.
func NewWaitExplainer(observed *observation.Snapshot) func(*clustermap.Group) *MoveWait {
	return newPlanner(observed, Constraints{}).explainWait
}
