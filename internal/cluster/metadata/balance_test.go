package metadata

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func (model *planModel) setShardBytes(sizeBytes int64) {
	for shard := range topology.ShardID(model.clusterMap.ShardCount) {
		model.shardBytes[shard] = sizeBytes
	}
}

func TestLoadFollowsCores(t *testing.T) {
	model := newPlanModel(t, newTestMap(9, 1, 1, 120))
	model.coreCounts = map[topology.NodeID]int{1: 8, 2: 8, 3: 8, 4: 2, 5: 2, 6: 2, 7: 2, 8: 2, 9: 2}
	model.converge()
	for _, node := range newPlanner(model.buildObservation(), planConstraints{}).nodes {
		if expected := 10 * node.coreCount; math.Abs(node.replicaLoad-expected) > 3 || math.Abs(node.leaderLoad-expected/3) > 3 {
			t.Errorf("node %d has %v replicas and %v leaders, expected %v and a third of that", node.ID, node.replicaLoad, node.leaderLoad, expected)
		}
	}
}

func TestCoresAreIgnoredWhileOneNodeReportsNone(t *testing.T) {
	model := newPlanModel(t, newTestMap(6, 1, 1, 120))
	model.coreCounts[1] = 16
	observed := model.buildObservation()
	observed.reports[2].CoreCount = 0
	if decision := computePlan(observed, planConstraints{}); len(decision.moves)+len(decision.leaders) > 0 {
		t.Fatalf("plan = %+v, expected no change", decision)
	}
}

func TestUnequalDisksFillTogether(t *testing.T) {
	model := newPlanModel(t, newTestMap(6, 1, 1, 120))
	model.diskBytes = map[topology.NodeID]int64{1: 1 << 38, 2: 1 << 39}
	const capacityBytes = 4<<40 + 1<<39 + 1<<38
	moveCount := 0
	for percent := int64(1); percent <= 90; percent++ {
		model.setShardBytes(capacityBytes * percent / 100 / 360)
		previousCount := model.countReplicas(1)
		moveCount += model.converge()
		if model.countReplicas(1) > previousCount {
			t.Fatalf("with the cluster %d%% full, the smallest node received a replica", percent)
		}
		for id, report := range model.buildObservation().reports {
			if actual, limit := measureDisk(report).computeUtilization(0), max(highDiskUtilization, float64(percent)/100+0.08); actual > limit {
				t.Fatalf("with the cluster %d%% full, node %d has utilization %.2f, expected at most %.2f", percent, id, actual, limit)
			}
		}
	}
	if necessaryCount := 120 - model.countReplicas(1) - model.countReplicas(2); moveCount > necessaryCount*3/2 {
		t.Errorf("%d moves, expected at most 1.5 times the %d off the two small nodes", moveCount, necessaryCount)
	}
}

func TestFullNodeIsEmptiedOnlyAfterDelay(t *testing.T) {
	model := newPlanModel(t, newTestMap(4, 1, 1, 12))
	model.diskBytes[2] = 1 << 20
	c := &controller{agent: &Agent{config: Config{HealDelay: time.Hour}}}
	start := time.Now()
	for _, elapsed := range []time.Duration{0, 59 * time.Second, time.Minute} {
		observed := model.buildObservation()
		moves := computePlan(observed, planConstraints{fullNodes: c.trackFullNodes(observed, start.Add(elapsed))}).moves
		if expected := elapsed == time.Minute; len(moves) > 0 != expected {
			t.Fatalf("after %v: moves = %+v", elapsed, moves)
		}
	}
	model.converge()
	if model.countReplicas(2) != 0 {
		t.Fatalf("the full node has %d replicas", model.countReplicas(2))
	}
}

func TestRandomClustersConverge(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodeCount := 4 + random.IntN(12)
		model := newPlanModel(t, newTestMap(nodeCount, 1+random.IntN(4), 1+random.IntN(2), 40))
		for _, id := range model.clusterMap.listNodeIDs() {
			model.coreCounts[id] = 1 << random.IntN(4)
			model.diskBytes[id] = (1 + random.Int64N(4)) << 38
		}
		meanBytes := random.Float64() * float64(nodeCount) * (1 << 39) / 120
		for shard := range topology.ShardID(40) {
			model.clusterMap.Group(shard).Weight = 0.25 + random.ExpFloat64()
			model.shardBytes[shard] = int64(meanBytes * random.ExpFloat64())
		}
		moveCount := model.converge()
		if moveCount > 120 {
			t.Errorf("seed %d: %d moves of 120 replicas", seed, moveCount)
		}
	}
}

func TestWeightsFollowHotShardsAndIgnoreFluctuations(t *testing.T) {
	model := newPlanModel(t, newTestMap(6, 1, 1, 24))
	random := rand.New(rand.NewPCG(1, 0))
	now := time.Now()
	appliedBytes := make([]int64, 24)
	tracker := weightTracker{}
	isHot := func(shard topology.ShardID) bool { return shard%2 == 0 && shard < 8 } // These start on the same three nodes.
	runForOneHour := func() (moveCount int) {
		for range 360 {
			now = now.Add(10 * time.Second)
			observed := model.buildObservation()
			for shard := range topology.ShardID(24) {
				rate := 1e5 * random.ExpFloat64()
				if isHot(shard) {
					rate *= 10
				}
				appliedBytes[shard] += int64(10 * rate)
				observed.findLeader(shard).AppliedBytes = appliedBytes[shard]
			}
			for shard, weight := range tracker.computeChanges(observed, now) {
				model.clusterMap.Group(shard).Weight = weight
			}
			moveCount += model.converge()
		}
		return moveCount
	}
	firstMoveCount := runForOneHour()
	if firstMoveCount == 0 || model.clusterMap.Group(0).Weight < 1.8 {
		t.Fatalf("a hot shard has weight %v, expected about 2.5, and moves", model.clusterMap.Group(0).Weight)
	}
	moveCount := runForOneHour()
	if moveCount > 1 {
		t.Errorf("%d moves in the second hour, expected at most 1", moveCount)
	}
	tracker = weightTracker{}
	if changes := tracker.computeChanges(model.buildObservation(), now); len(changes) > 0 {
		t.Errorf("a new controller changes weights %v before it has measured", changes)
	}
}

func TestStalledMoveTimesOutAndItsTargetIsAvoided(t *testing.T) {
	model := newPlanModel(t, newTestMap(3, 1, 1, 12))
	model.clusterMap.addNode(newTestNode(3, 1, 1))
	model.clusterMap.addNode(newTestNode(4, 1, 1))
	group := model.clusterMap.Group(0)
	monitor := newMoveMonitor(time.Minute)
	now := time.Now()
	commitIndex := topology.LogIndex(10000)
	// countSecondsUntilStall lets the learner gain on its leader for gainSeconds, and then only keep its distance.
	countSecondsUntilStall := func(generation uint32, gainSeconds int) int {
		group.Move.Add = topology.NewReplicaID(4, generation)
		for second := range 1000 {
			now = now.Add(time.Second)
			commitIndex += 10
			observed := model.buildObservation()
			leader := observed.findLeader(0)
			leader.CommitIndex = commitIndex
			leader.Progress = []memberProgress{{ID: group.Move.Add, MatchIndex: commitIndex - 5000 + topology.LogIndex(min(second, gainSeconds))}}
			monitor.observe(observed, now)
			if monitor.isStalled(group) {
				return second
			}
		}
		return -1
	}
	first, retry := countSecondsUntilStall(1, 300), countSecondsUntilStall(2, 0)
	if first != 360 || retry != 120 {
		t.Fatalf("the moves stalled after %d and %d s, expected 360 and 120", first, retry)
	}
	group.Move = Move{}
	model.constraints.avoidedNodes = monitor.findAvoidedNodes(now)
	model.converge()
	if model.countReplicas(4) != 0 || model.countReplicas(5) == 0 {
		t.Fatalf("the avoided node has %d replicas, and the other new node %d", model.countReplicas(4), model.countReplicas(5))
	}
	model.markDead(1)
	model.clusterMap.Node(2).State = NodeDraining
	model.converge()
	if model.countReplicas(4) != 13 {
		t.Errorf("the avoided node has %d replicas, expected all 13, which no other node can take", model.countReplicas(4))
	}
	if avoided := monitor.findAvoidedNodes(now.Add(2 * time.Minute)); len(avoided) > 0 {
		t.Errorf("nodes %v are avoided after the timeout", avoided)
	}
}

func TestLostVoterIsRemovedBeforeDrainingOne(t *testing.T) {
	model := newPlanModel(t, newTestMap(6, 1, 1, 1))
	group := model.clusterMap.Group(0)
	group.Replicas = append(group.Replicas, topology.NewReplicaID(4, 1))
	model.clusterMap.Node(1).State = NodeDraining
	model.markDead(2, 6) // A mass failure, which suspends healing.
	if moves := model.computePlan().moves; len(moves) != 1 || moves[0].remove.Node() != 2 {
		t.Fatalf("moves = %+v, expected only the removal of the replica on node 2", moves)
	}
}

func TestShardsWithOneReplicaGetMoreConcurrentMoves(t *testing.T) {
	model := newPlanModel(t, newTestMap(1, 1, 1, 60))
	model.clusterMap.addNode(newTestNode(1, 1, 1))
	for _, group := range model.clusterMap.Groups {
		model.shardBytes[group.Shard] = smallShardBytes + 1
	}
	actual := len(model.computePlan().moves)
	expected := soleReplicaMoveFactor * maxMovesPerSource
	if actual != expected {
		t.Fatalf("%d moves, expected %d", actual, expected)
	}
}

func TestOnlySmallShardsGetMoreConcurrentMoves(t *testing.T) {
	for shardBytes, expected := range map[int64]int{smallShardBytes: smallShardMoveFactor * maxMovesPerTarget, smallShardBytes + 1: maxMovesPerTarget} {
		model := newPlanModel(t, newTestMap(3, 1, 1, 60))
		model.clusterMap.addNode(newTestNode(3, 1, 1))
		model.markDead(3)
		for _, group := range model.clusterMap.Groups {
			model.shardBytes[group.Shard] = shardBytes
		}
		actual := len(model.computePlan().moves)
		if actual != expected {
			t.Errorf("%d moves of shards of %d bytes, expected %d", actual, shardBytes, expected)
		}
	}
}
