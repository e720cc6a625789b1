package placement_test

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestNewClusterNeedsNoMove(t *testing.T) {
	for nodeCount := 1; nodeCount <= 40; nodeCount++ {
		for zoneCount := 1; zoneCount <= 4; zoneCount++ {
			moveCount := placementtest.NewModel(t, placementtest.NewMap(nodeCount, zoneCount, 1, 120)).Converge()
			if moveCount != 0 {
				t.Errorf("%d nodes in %d zones: %d moves, expected none", nodeCount, zoneCount, moveCount)
			}
		}
	}
}

func TestGrowAndShrinkWithFewMoves(t *testing.T) {
	// The shard size selects the limit on concurrent moves.
	for _, test := range []struct {
		zoneCount  int
		shardBytes int64
	}{{1, 0}, {3, 0}, {1, placement.SmallShardBytes + 1}, {3, placement.SmallShardBytes + 1}} {
		model := placementtest.NewModel(t, placementtest.NewMap(3, test.zoneCount, 1, 120))
		m := model.ClusterMap
		for shard := range topology.ShardID(120) {
			model.ShardBytes[shard] = test.shardBytes
		}
		for index := 3; index < 12; index++ {
			m.AddNode(placementtest.NewNode(index, test.zoneCount, 1))
		}
		const minimumMoveCount = 9 * 30
		moveCount := model.Converge()
		if moveCount > minimumMoveCount*11/10 {
			t.Errorf("%+v: growing took %d moves, expected about %d", test, moveCount, minimumMoveCount)
		}
		requireEven(model, t, m.ListNodeIDs())
		requireSeparateDomains(t, m, test.zoneCount)
		if size := len(m.Group(topology.MetadataShard).Replicas); size != placement.LargeMetadataGroupSize {
			t.Errorf("the metadata group of 12 nodes has %d voters", size)
		}
		for index := range 9 {
			m.Nodes[index].State = clustermap.NodeDraining
		}
		moveCount = model.Converge()
		if moveCount != minimumMoveCount {
			t.Errorf("%+v: shrinking took %d moves, expected %d", test, moveCount, minimumMoveCount)
		}
		requireEven(model, t, m.ListNodeIDs()[9:])
		for _, id := range m.ListNodeIDs()[:9] {
			if count := model.CountReplicas(id); count != 0 {
				t.Errorf("drained node %d has %d replicas", id, count)
			}
		}
	}
}

func TestMoveIsNotPlannedTwiceBeforeItIsRecorded(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 120))
	model.ClusterMap.AddNode(placementtest.NewNode(3, 1, 1))
	for _, group := range model.ClusterMap.Groups {
		model.ShardBytes[group.Shard] = placement.SmallShardBytes + 1
	}
	busyShards := map[topology.ShardID]*placement.Move{}
	for range 10 {
		for _, move := range placement.ComputePlan(model.BuildObservation(), placement.Constraints{BusyShards: busyShards}).Moves {
			busyShards[move.Shard] = &move
		}
	}
	if len(busyShards) != placement.MaxMovesPerTarget {
		t.Fatalf("%d moves to one node are in progress, expected %d", len(busyShards), placement.MaxMovesPerTarget)
	}
}

func TestOnlyDeadNodesAreHealed(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(12, 3, 1, 120))
	model.Down[5] = true
	model.ClusterMap.AddNode(placementtest.NewNode(12, 3, 1))
	moveCount := model.Converge()
	if moveCount != 0 {
		t.Fatalf("%d moves while a node is down and not dead, expected none", moveCount)
	}
	model.MarkDead(5)
	model.Converge()
	if count := model.CountReplicas(5); count != 0 {
		t.Fatalf("the dead node has %d replicas", count)
	}
	requireSeparateDomains(t, model.ClusterMap, 3)
}

func TestZoneOutageStartsNoMove(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(12, 3, 1, 120))
	model.MarkDead(1, 4, 7, 10)
	moveCount := model.Converge()
	if moveCount != 0 {
		t.Fatalf("%d moves, expected none", moveCount)
	}
	model.ClusterMap.Node(4).State = clustermap.NodeLeaving
	moveCount = model.Converge()
	if moveCount != 30 || model.CountReplicas(4) != 0 {
		t.Fatalf("%d moves after one node was removed, expected its 30", moveCount)
	}
}

func TestLeastRedundantShardsMoveFirst(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(9, 1, 1, 120))
	model.ClusterMap.Node(1).State = clustermap.NodeDraining
	model.MarkDead(9)
	moves := model.ComputePlan().Moves
	if len(moves) == 0 || moves[0].Remove.Node() != 9 {
		t.Fatalf("moves = %+v, expected the first to replace the dead node 9", moves)
	}
}

func TestFullNodeReceivesNoReplica(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 12))
	model.ClusterMap.AddNode(placementtest.NewNode(3, 1, 1))
	model.ClusterMap.AddNode(placementtest.NewNode(4, 1, 1))
	model.DiskBytes[4] = 1
	model.Converge()
	if fullCount, otherCount := model.CountReplicas(4), model.CountReplicas(5); fullCount != 0 || otherCount == 0 {
		t.Fatalf("the full node has %d replicas and the other new node %d", fullCount, otherCount)
	}
}

func TestNewZoneRemovesConflicts(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(4, 2, 1, 24))
	model.ClusterMap.AddNode(clustermap.Node{Name: "n5", Zone: "zone2", Host: "host4"})
	model.Converge()
	requireSeparateDomains(t, model.ClusterMap, 3)
}

func TestHeavyShardsAreSpread(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(6, 1, 1, 24))
	for _, group := range model.ClusterMap.Groups[:24] {
		if group.ReplicaOn(1) != 0 {
			model.ClusterMap.Group(group.Shard).Weight = 3
		}
	}
	model.Converge()
	loads := placement.ListNodeLoads(model.BuildObservation())
	for _, node := range loads {
		if node.ReplicaLoad < 20 || node.ReplicaLoad > 28 {
			t.Errorf("node %d has load %v, expected about the mean of 24", node.ID, node.ReplicaLoad)
		}
	}
}

func BenchmarkPlanForThousandNodes(b *testing.B) {
	model := placementtest.NewModel(nil, placementtest.NewMap(1000, 3, 1, 1000))
	observed := model.BuildObservation()
	for b.Loop() {
		placement.ComputePlan(observed, placement.Constraints{})
	}
	b.ReportMetric(float64(len(placementtest.NewMap(1000, 3, 1, 1000).Encoded())), "map-bytes")
}

// The worker still waits for the target to create its replica, so the map lists none there and the node can be removed.
func TestPlannerIgnoresAMoveToARemovedNode(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 1))
	group := model.ClusterMap.Group(0)
	model.Constraints.BusyShards = map[topology.ShardID]*placement.Move{0: {0, 4, group.Replicas[0], group.Version}}
	if moves := model.ComputePlan().Moves; len(moves) > 0 {
		t.Errorf("moves = %+v, expected none", moves)
	}
}
