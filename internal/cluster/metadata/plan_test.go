package metadata

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// planModel is a cluster in which every planned move finishes before the next round.
type planModel struct {
	t          *testing.T
	clusterMap *Map
	down       map[topology.NodeID]bool
	// diskBytes is a node's capacity, by default 1 TiB, and coreCounts its cores, by default 4.
	diskBytes   map[topology.NodeID]int64
	coreCounts  map[topology.NodeID]int
	shardBytes  map[topology.ShardID]int64
	constraints planConstraints
	generation  uint32
}

func newPlanModel(t *testing.T, clusterMap *Map) *planModel {
	return &planModel{
		t: t, clusterMap: clusterMap.clone(), down: map[topology.NodeID]bool{},
		diskBytes: map[topology.NodeID]int64{}, coreCounts: map[topology.NodeID]int{}, shardBytes: map[topology.ShardID]int64{},
	}
}

func (model *planModel) markDead(nodes ...topology.NodeID) {
	for _, id := range nodes {
		model.down[id] = true
		model.clusterMap.Node(id).Dead = true
	}
}

func (model *planModel) buildObservation() *observation {
	reports := map[topology.NodeID]*nodeReport{}
	for _, node := range model.clusterMap.Nodes {
		if !model.down[node.ID] {
			reports[node.ID] = &nodeReport{FreeBytes: cmp.Or(model.diskBytes[node.ID], 1<<40), CoreCount: cmp.Or(model.coreCounts[node.ID], 4)}
		}
	}
	for _, group := range model.clusterMap.Groups {
		reachable := slices.DeleteFunc(slices.Clone(group.Replicas), func(id topology.ReplicaID) bool { return model.down[id.Node()] })
		for index, id := range reachable {
			isLeader := index == 0 && len(reachable) > len(group.Replicas)/2
			report := reports[id.Node()]
			report.FreeBytes -= model.shardBytes[group.Shard]
			report.Replicas = append(report.Replicas, replicaReport{Shard: group.Shard, ID: id, IsLeader: isLeader, Voters: group.Replicas, DiskBytes: model.shardBytes[group.Shard]})
		}
	}
	return newObservation(model.clusterMap, reports)
}

func (model *planModel) computePlan() plan {
	observed := model.buildObservation()
	// With a heal delay of zero, a node counts as nearly full at once.
	model.constraints.fullNodes = (&controller{agent: &Agent{}}).trackFullNodes(observed, time.Now())
	return computePlan(observed, model.constraints)
}

// converge applies plans until one is empty, and returns the number of moves of data shards.
func (model *planModel) converge() int {
	model.t.Helper()
	moveCount := 0
	for range 1000 {
		decision := model.computePlan()
		if len(decision.moves)+len(decision.leaders) == 0 {
			return moveCount
		}
		incoming := map[topology.NodeID]int{}
		for _, move := range decision.moves {
			group := model.clusterMap.Group(move.shard)
			group.Move.Remove = move.remove
			if move.target != 0 {
				incoming[move.target]++
				limit := maxMovesPerTarget
				if model.shardBytes[move.shard] <= smallShardBytes {
					limit *= smallShardMoveFactor
				}
				if incoming[move.target] > limit || group.replicaOn(move.target) != 0 {
					model.t.Fatalf("move %+v is number %d to its target, for replicas %v", move, incoming[move.target], group.Replicas)
				}
				model.generation++
				group.Move.Add = topology.NewReplicaID(move.target, model.generation)
			}
			voters := slices.DeleteFunc(slices.Clone(group.members()), func(id topology.ReplicaID) bool { return id == move.remove })
			group.Replicas = orderVoters(group, voters)
			group.Move = Move{}
			if move.shard != topology.MetadataShard {
				moveCount++
			}
		}
		for shard, leader := range decision.leaders {
			group := model.clusterMap.Group(shard)
			group.Replicas = preferLeader(group.Replicas, leader)
		}
	}
	model.t.Fatalf("the planner has not converged after %d moves", moveCount)
	return 0
}

func (model *planModel) countReplicas(node topology.NodeID) int {
	return model.clusterMap.countGroups(func(group *Group) bool { return group.replicaOn(node) != 0 })
}

func (model *planModel) requireEven(nodes []topology.NodeID) {
	model.t.Helper()
	if replicaSpread, leaderSpread := measureSpread(model.clusterMap, nodes); replicaSpread > 1 || leaderSpread > 2 {
		model.t.Fatalf("replica counts differ by %d and leader counts by %d, expected at most 1 and 2", replicaSpread, leaderSpread)
	}
}

func TestNewClusterNeedsNoMove(t *testing.T) {
	for nodeCount := 1; nodeCount <= 40; nodeCount++ {
		for zoneCount := 1; zoneCount <= 4; zoneCount++ {
			moveCount := newPlanModel(t, newTestMap(nodeCount, zoneCount, 1, 120)).converge()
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
	}{{1, 0}, {3, 0}, {1, smallShardBytes + 1}, {3, smallShardBytes + 1}} {
		model := newPlanModel(t, newTestMap(3, test.zoneCount, 1, 120))
		m := model.clusterMap
		for shard := range topology.ShardID(120) {
			model.shardBytes[shard] = test.shardBytes
		}
		for index := 3; index < 12; index++ {
			m.addNode(newTestNode(index, test.zoneCount, 1))
		}
		const minimumMoveCount = 9 * 30
		moveCount := model.converge()
		if moveCount > minimumMoveCount*11/10 {
			t.Errorf("%+v: growing took %d moves, expected about %d", test, moveCount, minimumMoveCount)
		}
		model.requireEven(m.listNodeIDs())
		requireSeparateDomains(t, m, test.zoneCount)
		if size := len(m.Group(topology.MetadataShard).Replicas); size != largeMetadataGroupSize {
			t.Errorf("the metadata group of 12 nodes has %d voters", size)
		}
		for index := range 9 {
			m.Nodes[index].State = NodeDraining
		}
		moveCount = model.converge()
		if moveCount != minimumMoveCount {
			t.Errorf("%+v: shrinking took %d moves, expected %d", test, moveCount, minimumMoveCount)
		}
		model.requireEven(m.listNodeIDs()[9:])
		for _, id := range m.listNodeIDs()[:9] {
			if count := model.countReplicas(id); count != 0 {
				t.Errorf("drained node %d has %d replicas", id, count)
			}
		}
	}
}

func TestMoveIsNotPlannedTwiceBeforeItIsRecorded(t *testing.T) {
	model := newPlanModel(t, newTestMap(3, 1, 1, 120))
	model.clusterMap.addNode(newTestNode(3, 1, 1))
	for _, group := range model.clusterMap.Groups {
		model.shardBytes[group.Shard] = smallShardBytes + 1
	}
	busyShards := map[topology.ShardID]*plannedMove{}
	for range 10 {
		for _, move := range computePlan(model.buildObservation(), planConstraints{busyShards: busyShards}).moves {
			busyShards[move.shard] = &move
		}
	}
	if len(busyShards) != maxMovesPerTarget {
		t.Fatalf("%d moves to one node are in progress, expected %d", len(busyShards), maxMovesPerTarget)
	}
}

func TestOnlyDeadNodesAreHealed(t *testing.T) {
	model := newPlanModel(t, newTestMap(12, 3, 1, 120))
	model.down[5] = true
	model.clusterMap.addNode(newTestNode(12, 3, 1))
	moveCount := model.converge()
	if moveCount != 0 {
		t.Fatalf("%d moves while a node is down and not dead, expected none", moveCount)
	}
	model.markDead(5)
	model.converge()
	if count := model.countReplicas(5); count != 0 {
		t.Fatalf("the dead node has %d replicas", count)
	}
	requireSeparateDomains(t, model.clusterMap, 3)
}

func TestZoneOutageStartsNoMove(t *testing.T) {
	model := newPlanModel(t, newTestMap(12, 3, 1, 120))
	model.markDead(1, 4, 7, 10)
	moveCount := model.converge()
	if moveCount != 0 {
		t.Fatalf("%d moves, expected none", moveCount)
	}
	model.clusterMap.Node(4).State = NodeLeaving
	moveCount = model.converge()
	if moveCount != 30 || model.countReplicas(4) != 0 {
		t.Fatalf("%d moves after one node was removed, expected its 30", moveCount)
	}
}

func TestLeastRedundantShardsMoveFirst(t *testing.T) {
	model := newPlanModel(t, newTestMap(9, 1, 1, 120))
	model.clusterMap.Node(1).State = NodeDraining
	model.markDead(9)
	moves := model.computePlan().moves
	if len(moves) == 0 || moves[0].remove.Node() != 9 {
		t.Fatalf("moves = %+v, expected the first to replace the dead node 9", moves)
	}
}

func TestFullNodeReceivesNoReplica(t *testing.T) {
	model := newPlanModel(t, newTestMap(3, 1, 1, 12))
	model.clusterMap.addNode(newTestNode(3, 1, 1))
	model.clusterMap.addNode(newTestNode(4, 1, 1))
	model.diskBytes[4] = 1
	model.converge()
	if fullCount, otherCount := model.countReplicas(4), model.countReplicas(5); fullCount != 0 || otherCount == 0 {
		t.Fatalf("the full node has %d replicas and the other new node %d", fullCount, otherCount)
	}
}

func TestNewZoneRemovesConflicts(t *testing.T) {
	model := newPlanModel(t, newTestMap(4, 2, 1, 24))
	model.clusterMap.addNode(Node{Name: "n5", Zone: "zone2", Host: "host4"})
	model.converge()
	requireSeparateDomains(t, model.clusterMap, 3)
}

func TestHeavyShardsAreSpread(t *testing.T) {
	model := newPlanModel(t, newTestMap(6, 1, 1, 24))
	for _, group := range model.clusterMap.Groups[:24] {
		if group.replicaOn(1) != 0 {
			model.clusterMap.Group(group.Shard).Weight = 3
		}
	}
	model.converge()
	loads := newPlanner(model.buildObservation(), planConstraints{}).nodes
	for _, node := range loads {
		if node.replicaLoad < 20 || node.replicaLoad > 28 {
			t.Errorf("node %d has load %v, expected about the mean of 24", node.ID, node.replicaLoad)
		}
	}
}

func TestDrainIsRefusedWithoutMajorityOrSpareNode(t *testing.T) {
	for _, test := range []struct {
		nodeCount int
		down      []topology.NodeID
		isRefused bool
	}{{3, nil, true}, {4, nil, false}, {4, []topology.NodeID{1}, false}, {4, []topology.NodeID{2}, true}, {9, []topology.NodeID{1, 2}, true}, {9, []topology.NodeID{8, 9}, false}} {
		model := newPlanModel(t, newTestMap(test.nodeCount, 1, 1, 12))
		model.markDead(test.down...)
		err := setNodeState(model.clusterMap, model.buildObservation(), "n1", NodeDraining)
		if isRefusal(err) != test.isRefused {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

func TestForcedRecoveryKeepsTheNewestLog(t *testing.T) {
	clusterMap := newTestMap(3, 1, 1, 1)
	for name, test := range map[string]struct {
		replicas     []replicaReport // Of n1, n2 and so on.
		expectedNode string
		expectedLost []string
	}{
		"term before index": {[]replicaReport{{LastTerm: 1, LastIndex: 9, IsRecovering: true}, {LastTerm: 2, LastIndex: 5}}, "n2", []string{"n3"}},
		"two empty disks":   {[]replicaReport{{IsRecovering: true}, {LastTerm: 1, LastIndex: 5}, {IsRecovering: true}}, "n2", []string{"n1", "n3"}},
		"election":          {[]replicaReport{{LastTerm: 1, LastIndex: 5}, {LastTerm: 1, LastIndex: 5}}, "", nil},
		"new cluster":       {[]replicaReport{{IsRecovering: true}, {IsRecovering: true}, {IsRecovering: true}}, "", nil},
	} {
		reports := map[topology.NodeID]*nodeReport{}
		for index, report := range test.replicas {
			report.ID = topology.NewReplicaID(topology.NodeID(index+1), 0)
			reports[report.ID.Node()] = &nodeReport{Replicas: []replicaReport{report}}
		}
		var actual ForcedRecovery
		if first := planForcedRecovery(newObservation(clusterMap, reports))[0]; first.Shard == "0" {
			actual = first
		}
		if actual.Node != test.expectedNode || !slices.Equal(actual.LostNodes, test.expectedLost) {
			t.Errorf("%s: keeps %q and gives up %v, expected %q and %v", name, actual.Node, actual.LostNodes, test.expectedNode, test.expectedLost)
		}
	}
}

// The move's target is gone, and n3 has lost its disk. The other two voters are electing a leader.
func TestAbandonedMoveAndOneLostDiskAreNoLostMajority(t *testing.T) {
	clusterMap := newTestMap(3, 1, 1, 1)
	clusterMap.addNode(Node{Name: "n4"})
	group := clusterMap.Group(0)
	group.Move = Move{Add: topology.NewReplicaID(4, 7), Remove: group.Replicas[0]}
	for _, voters := range [][]topology.ReplicaID{group.Replicas, group.members()} {
		reports := map[topology.NodeID]*nodeReport{}
		for id := topology.NodeID(1); id <= 3; id++ {
			report := replicaReport{ID: topology.NewReplicaID(id, 0), LastTerm: 1, LastIndex: 5, Voters: voters}
			if id == 3 {
				report = replicaReport{ID: report.ID, IsRecovering: true}
			}
			reports[id] = &nodeReport{Replicas: []replicaReport{report}}
		}
		isPlanned := planForcedRecovery(newObservation(clusterMap, reports))[0].Shard == "0"
		isPromoted := len(voters) == 4
		if isPlanned != isPromoted {
			t.Errorf("with two healthy replicas of voters %v, a forced recovery is planned: %t", voters, isPlanned)
		}
	}
}

func BenchmarkPlanForThousandNodes(b *testing.B) {
	model := newPlanModel(nil, newTestMap(1000, 3, 1, 1000))
	observed := model.buildObservation()
	for b.Loop() {
		computePlan(observed, planConstraints{})
	}
	b.ReportMetric(float64(len(newTestMap(1000, 3, 1, 1000).encoded)), "map-bytes")
}
