package clustermap

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// ReplicationFactor is the number of voters of a data shard.
const ReplicationFactor = 3

// Move is a membership change in progress. Add becomes a voter before Remove
// leaves the group. Either may be zero; the zero Move means no change.
type Move struct {
	Add    topology.ReplicaID `json:"add,omitempty"`
	Remove topology.ReplicaID `json:"remove,omitempty"`
}

// Group is the placement of one shard. Its slices are never modified in place.
type Group struct {
	Shard topology.ShardID `json:"shard"`
	// Version is the map version of the group's last change. It fences membership operations.
	Version uint64 `json:"version"`
	// Replicas lists the voters as of the last finished move. The first is the preferred leader.
	Replicas []topology.ReplicaID `json:"replicas"`
	// Founders is the membership at log index 0.
	Founders []topology.NodeID `json:"founders"`
	Move     Move              `json:"move,omitzero"`
	// Epoch rises with each forced recovery. A leader of an older epoch is ignored.
	Epoch uint32 `json:"epoch,omitempty"`
	// Weight is the shard's load relative to the mean; zero means 1. A change leaves Version as it is.
	Weight float64 `json:"weight,omitempty"`
}

// ComputeWeight returns the load of one replica. The metadata group has none.
func (g *Group) ComputeWeight() float64 {
	if g.Shard == topology.MetadataShard {
		return 0
	}
	return cmp.Or(g.Weight, 1)
}

// Members returns the voters and the replica that is being added.
func (g *Group) Members() []topology.ReplicaID {
	if g.Move.Add == 0 {
		return g.Replicas
	}
	return append(slices.Clip(g.Replicas), g.Move.Add)
}

// ReplicaOn returns the member on the node, or zero.
func (g *Group) ReplicaOn(node topology.NodeID) topology.ReplicaID {
	for _, id := range g.Members() {
		if id.Node() == node {
			return id
		}
	}
	return 0
}

// PreferLeader returns a copy of replicas that starts with leader.
func PreferLeader(replicas []topology.ReplicaID, leader topology.ReplicaID) []topology.ReplicaID {
	ordered := slices.Clone(replicas)
	index := slices.Index(ordered, leader)
	ordered[0], ordered[index] = ordered[index], ordered[0]
	return ordered
}

// OrderVoters returns voters in the group's order, with the added replica at the index of the removed one.
func OrderVoters(group *Group, voters []topology.ReplicaID) []topology.ReplicaID {
	var ordered []topology.ReplicaID
	for _, id := range slices.Concat(group.Replicas, voters) {
		if id == group.Move.Remove && slices.Contains(voters, group.Move.Add) && !slices.Contains(ordered, group.Move.Add) {
			ordered = append(ordered, group.Move.Add)
		}
		if slices.Contains(voters, id) && !slices.Contains(ordered, id) {
			ordered = append(ordered, id)
		}
	}
	return ordered
}

// HaveSameElements reports whether two lists of distinct replicas are equal but for their order.
func HaveSameElements(a, b []topology.ReplicaID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(id topology.ReplicaID) bool { return !slices.Contains(b, id) })
}

// FormatShard returns a shard's number, or "metadata".
func FormatShard(shard topology.ShardID) string {
	if shard == topology.MetadataShard {
		return "metadata"
	}
	return fmt.Sprint(uint32(shard))
}
