// Package placementtest builds cluster maps and observations for tests.
package placementtest

import (
	"cmp"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func (model *Model) SetShardBytes(sizeBytes int64) {
	for shard := range topology.ShardID(model.ClusterMap.ShardCount) {
		model.ShardBytes[shard] = sizeBytes
	}
}

// Model is a cluster in which every planned move finishes before the next round.
type Model struct {
	t          *testing.T
	ClusterMap *clustermap.Map
	Down       map[topology.NodeID]bool
	// DiskBytes is a node's capacity, by default 1 TiB, and CoreCounts its cores, by default 4.
	DiskBytes   map[topology.NodeID]int64
	CoreCounts  map[topology.NodeID]int
	ShardBytes  map[topology.ShardID]int64
	Constraints placement.Constraints
	generation  uint32
}

func (model *Model) MarkDead(nodes ...topology.NodeID) {
	for _, id := range nodes {
		model.Down[id] = true
		model.ClusterMap.Node(id).Dead = true
	}
}

func (model *Model) BuildObservation() *observation.Snapshot {
	reports := map[topology.NodeID]*observation.NodeReport{}
	for _, node := range model.ClusterMap.Nodes {
		if !model.Down[node.ID] {
			reports[node.ID] = &observation.NodeReport{FreeBytes: cmp.Or(model.DiskBytes[node.ID], 1<<40), CoreCount: cmp.Or(model.CoreCounts[node.ID], 4)}
		}
	}
	for _, group := range model.ClusterMap.Groups {
		reachable := slices.DeleteFunc(slices.Clone(group.Replicas), func(id topology.ReplicaID) bool { return model.Down[id.Node()] })
		for index, id := range reachable {
			isLeader := index == 0 && len(reachable) > len(group.Replicas)/2
			report := reports[id.Node()]
			report.FreeBytes -= model.ShardBytes[group.Shard]
			report.Replicas = append(report.Replicas, observation.ReplicaReport{
				Shard: group.Shard, ID: id, IsLeader: isLeader, Voters: group.Replicas, DiskBytes: model.ShardBytes[group.Shard],
			})
		}
	}
	return observation.NewSnapshot(model.ClusterMap, reports)
}

func (model *Model) ComputePlan() placement.Plan {
	observed := model.BuildObservation()
	model.Constraints.FullNodes = map[topology.NodeID]bool{}
	for id, report := range observed.Reports {
		model.Constraints.FullNodes[id] = placement.IsNearlyFull(report)
	}
	return placement.ComputePlan(observed, model.Constraints)
}

// Converge applies plans until one is empty, and returns the number of moves of data shards.
func (model *Model) Converge() int {
	model.t.Helper()
	moveCount := 0
	for range 1000 {
		decision := model.ComputePlan()
		if len(decision.Moves)+len(decision.Leaders) == 0 {
			return moveCount
		}
		incoming := map[topology.NodeID]int{}
		for _, move := range decision.Moves {
			group := model.ClusterMap.Group(move.Shard)
			group.Move.Remove = move.Remove
			if move.Target != 0 {
				incoming[move.Target]++
				limit := placement.MaxMovesPerTarget
				if model.ShardBytes[move.Shard] <= placement.SmallShardBytes {
					limit *= placement.SmallShardMoveFactor
				}
				if incoming[move.Target] > limit || group.ReplicaOn(move.Target) != 0 {
					model.t.Fatalf("move %+v is number %d to its target, for replicas %v", move, incoming[move.Target], group.Replicas)
				}
				model.generation++
				group.Move.Add = topology.NewReplicaID(move.Target, model.generation)
			}
			voters := slices.DeleteFunc(slices.Clone(group.Members()), func(id topology.ReplicaID) bool { return id == move.Remove })
			group.Replicas = clustermap.OrderVoters(group, voters)
			group.Move = clustermap.Move{}
			if move.Shard != topology.MetadataShard {
				moveCount++
			}
		}
		for shard, leader := range decision.Leaders {
			group := model.ClusterMap.Group(shard)
			group.Replicas = clustermap.PreferLeader(group.Replicas, leader)
		}
	}
	model.t.Fatalf("the planner has not converged after %d moves", moveCount)
	return 0
}

func (model *Model) CountReplicas(node topology.NodeID) int {
	return model.ClusterMap.CountGroups(func(group *clustermap.Group) bool { return group.ReplicaOn(node) != 0 })
}

// NewModel returns a model with a copy of clusterMap, in which every node is up.
func NewModel(t *testing.T, clusterMap *clustermap.Map) *Model {
	return &Model{
		t: t, ClusterMap: clusterMap.Clone(), Down: map[topology.NodeID]bool{},
		DiskBytes: map[topology.NodeID]int64{}, CoreCounts: map[topology.NodeID]int{}, ShardBytes: map[topology.ShardID]int64{},
	}
}

// FindMove returns the planned move of shard, or the zero value.
func FindMove(decision placement.Plan, shard topology.ShardID) placement.Move {
	if index := slices.IndexFunc(decision.Moves, func(move placement.Move) bool { return move.Shard == shard }); index >= 0 {
		return decision.Moves[index]
	}
	return placement.Move{}
}
