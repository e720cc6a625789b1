package placement_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus/statustest"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestLoadFollowsCores(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(9, 1, 1, 120))
	model.CoreCounts = map[topology.NodeID]int{1: 8, 2: 8, 3: 8, 4: 2, 5: 2, 6: 2, 7: 2, 8: 2, 9: 2}
	model.Converge()
	for _, node := range placement.ListNodeLoads(model.BuildObservation()) {
		if expected := 10 * node.CoreCount; math.Abs(node.ReplicaLoad-expected) > 3 || math.Abs(node.LeaderLoad-expected/3) > 3 {
			t.Errorf("node %d has %v replicas and %v leaders, expected %v and a third of that", node.ID, node.ReplicaLoad, node.LeaderLoad, expected)
		}
	}
}

func TestCoresAreIgnoredWhileOneNodeReportsNone(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(6, 1, 1, 120))
	model.CoreCounts[1] = 16
	observed := model.BuildObservation()
	observed.Reports[2].CoreCount = 0
	if decision := placement.ComputePlan(observed, placement.Constraints{}); len(decision.Moves)+len(decision.Leaders) > 0 {
		t.Fatalf("plan = %+v, expected no change", decision)
	}
}

func TestUnequalDisksFillTogether(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(6, 1, 1, 120))
	model.DiskBytes = map[topology.NodeID]int64{1: 1 << 38, 2: 1 << 39}
	const capacityBytes = 4<<40 + 1<<39 + 1<<38
	moveCount := 0
	for percent := int64(1); percent <= 90; percent++ {
		model.SetShardBytes(capacityBytes * percent / 100 / 360)
		previousCount := model.CountReplicas(1)
		moveCount += model.Converge()
		if model.CountReplicas(1) > previousCount {
			t.Fatalf("with the cluster %d%% full, the smallest node received a replica", percent)
		}
		for id, report := range model.BuildObservation().Reports {
			if actual, limit := placement.MeasureUtilization(report), max(placement.HighDiskUtilization, float64(percent)/100+0.08); actual > limit {
				t.Fatalf("with the cluster %d%% full, node %d has utilization %.2f, expected at most %.2f", percent, id, actual, limit)
			}
		}
	}
	if necessaryCount := 120 - model.CountReplicas(1) - model.CountReplicas(2); moveCount > necessaryCount*3/2 {
		t.Errorf("%d moves, expected at most 1.5 times the %d off the two small nodes", moveCount, necessaryCount)
	}
}

func TestRandomClustersConverge(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodeCount := 4 + random.IntN(12)
		model := placementtest.NewModel(t, placementtest.NewMap(nodeCount, 1+random.IntN(4), 1+random.IntN(2), 40))
		for _, id := range model.ClusterMap.ListNodeIDs() {
			model.CoreCounts[id] = 1 << random.IntN(4)
			model.DiskBytes[id] = (1 + random.Int64N(4)) << 38
		}
		meanBytes := random.Float64() * float64(nodeCount) * (1 << 39) / 120
		for shard := range topology.ShardID(40) {
			model.ClusterMap.Group(shard).Weight = 0.25 + random.ExpFloat64()
			model.ShardBytes[shard] = int64(meanBytes * random.ExpFloat64())
		}
		moveCount := model.Converge()
		if moveCount > 120 {
			t.Errorf("seed %d: %d moves of 120 replicas", seed, moveCount)
		}
	}
}

func TestWeightsFollowHotShardsAndIgnoreFluctuations(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(6, 1, 1, 24))
	random := rand.New(rand.NewPCG(1, 0))
	now := time.Now()
	appliedBytes := make([]int64, 24)
	tracker := placement.WeightTracker{}
	isHot := func(shard topology.ShardID) bool { return shard%2 == 0 && shard < 8 } // These start on the same three nodes.
	runForOneHour := func() (moveCount int) {
		for range 360 {
			now = now.Add(10 * time.Second)
			observed := model.BuildObservation()
			for shard := range topology.ShardID(24) {
				rate := 1e5 * random.ExpFloat64()
				if isHot(shard) {
					rate *= 10
				}
				appliedBytes[shard] += int64(10 * rate)
				observed.FindLeader(shard).AppliedBytes = appliedBytes[shard]
			}
			for shard, weight := range tracker.ComputeChanges(observed, now) {
				model.ClusterMap.Group(shard).Weight = weight
			}
			moveCount += model.Converge()
		}
		return moveCount
	}
	firstMoveCount := runForOneHour()
	if firstMoveCount == 0 || model.ClusterMap.Group(0).Weight < 1.8 {
		t.Fatalf("a hot shard has weight %v, expected about 2.5, and moves", model.ClusterMap.Group(0).Weight)
	}
	moveCount := runForOneHour()
	if moveCount > 1 {
		t.Errorf("%d moves in the second hour, expected at most 1", moveCount)
	}
	tracker = placement.WeightTracker{}
	if changes := tracker.ComputeChanges(model.BuildObservation(), now); len(changes) > 0 {
		t.Errorf("a new controller changes weights %v before it has measured", changes)
	}
}

func TestLostVoterIsRemovedBeforeDrainingOne(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(6, 1, 1, 1))
	group := model.ClusterMap.Group(0)
	group.Replicas = append(group.Replicas, topology.NewReplicaID(4, 1))
	model.ClusterMap.Node(1).State = clustermap.NodeDraining
	model.MarkDead(2, 6) // A mass failure, which suspends healing.
	if moves := model.ComputePlan().Moves; len(moves) != 1 || moves[0].Remove.Node() != 2 {
		t.Fatalf("moves = %+v, expected only the removal of the replica on node 2", moves)
	}
}

func TestShardsWithOneReplicaGetMoreConcurrentMoves(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(1, 1, 1, 60))
	model.ClusterMap.AddNode(placementtest.NewNode(1, 1, 1))
	for _, group := range model.ClusterMap.Groups {
		model.ShardBytes[group.Shard] = placement.SmallShardBytes + 1
	}
	actual := len(model.ComputePlan().Moves)
	expected := placement.SoleReplicaMoveFactor * placement.MaxMovesPerSource
	if actual != expected {
		t.Fatalf("%d moves, expected %d", actual, expected)
	}
}

func TestOnlySmallShardsGetMoreConcurrentMoves(t *testing.T) {
	for shardBytes, expected := range map[int64]int{placement.SmallShardBytes: placement.SmallShardMoveFactor * placement.MaxMovesPerTarget, placement.SmallShardBytes + 1: placement.MaxMovesPerTarget} {
		model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 60))
		model.ClusterMap.AddNode(placementtest.NewNode(3, 1, 1))
		model.MarkDead(3)
		for _, group := range model.ClusterMap.Groups {
			model.ShardBytes[group.Shard] = shardBytes
		}
		actual := len(model.ComputePlan().Moves)
		if actual != expected {
			t.Errorf("%d moves of shards of %d bytes, expected %d", actual, shardBytes, expected)
		}
	}
}

func TestHealingNeedsTheShardsSizeAndBoundedRoom(t *testing.T) {
	for freeBytes, isExpected := range map[int64]bool{1000 << 20: true, 700 << 20: false} {
		observed := placementtest.ObserveHealing(freeBytes, "", "", "", "")
		isPlanned := slices.ContainsFunc(placement.ComputePlan(observed, placement.Constraints{}).Moves, func(move placement.Move) bool { return move.Shard == 0 })
		problem := statustest.FindProblem(clusterstatus.Build(observed), "enough free disk space")
		if isPlanned != isExpected || isPlanned != (problem == nil) {
			t.Fatalf("with %d free bytes, a move is planned: %t, and the problem is %+v", freeBytes, isPlanned, problem)
		}
		if problem != nil && !strings.Contains(problem.Remedy, "needs 874 MiB; n4 has the most, 700 MiB") {
			t.Errorf("the remedy is %q", problem.Remedy)
		}
	}
	if actual, expected := placement.ComputeRequiredBytes(1<<40), int64(1<<40+1<<30+256<<20); actual != expected {
		t.Errorf("a replica of 1 TiB needs %d bytes, expected %d", actual, expected)
	}
}
