package metadata

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/sys/fatal/fataltest"
)

func TestPanicInAnUpdateEndsTheProcess(t *testing.T) {
	fataltest.RequireExit(t, func() {
		writer := mapWriter{loadMap: func() *Map { return newTestMap(3, 1, 1, 1) }}
		_ = writer.update(func(*Map) error { panic("in a change") })
	})
}

// The worker still waits for the target to create its replica, so the map lists none there and the node can be removed.
func TestPlannerIgnoresAMoveToARemovedNode(t *testing.T) {
	model := newPlanModel(t, newTestMap(3, 1, 1, 1))
	group := model.clusterMap.Group(0)
	model.constraints.busyShards = map[topology.ShardID]*plannedMove{0: {0, 4, group.Replicas[0], group.Version}}
	if moves := model.computePlan().moves; len(moves) > 0 {
		t.Errorf("moves = %+v, expected none", moves)
	}
}

// findMove returns the planned move of shard, or the zero value.
func findMove(decision plan, shard topology.ShardID) plannedMove {
	if index := slices.IndexFunc(decision.moves, func(move plannedMove) bool { return move.shard == shard }); index >= 0 {
		return decision.moves[index]
	}
	return plannedMove{}
}

func TestFailedDiskIsHealedAroundAndReceivesNoReplica(t *testing.T) {
	model := newPlanModel(t, newTestMap(3, 1, 1, 1))
	for _, name := range []string{"n4", "n5", "n6", "n7", "n8", "n9"} {
		model.clusterMap.addNode(Node{Name: name})
	}
	observed := model.buildObservation()
	observed.reports[3].DiskFailure = "input/output error"
	c := &controller{agent: &Agent{config: Config{HealDelay: time.Minute}}}
	now := time.Now()
	if failed := c.trackFailedNodes(observed, now); len(failed) > 0 {
		t.Fatalf("nodes %v have failed before the heal delay", failed)
	}
	constraints := planConstraints{failedNodes: c.trackFailedNodes(observed, now.Add(time.Minute))}
	first := findMove(computePlan(observed, constraints), 0)
	if first.remove.Node() != 3 || first.target == 0 {
		t.Fatalf("move = %+v, expected one away from node 3", first)
	}
	observed.reports[first.target].DiskFailure = "input/output error"
	if move := findMove(computePlan(observed, constraints), 0); move.target == 0 || move.target == first.target {
		t.Errorf("move = %+v, expected another target than node %d", move, first.target)
	}
}

// A removal needs all three remaining voters to sync the membership, which one with a failed disk never does.
func TestRemovalThatKeepsAFailedVoterIsSuperseded(t *testing.T) {
	model := newPlanModel(t, newTestMap(3, 1, 1, 1))
	model.clusterMap.addNode(Node{Name: "n4"})
	model.clusterMap.Node(3).State = NodeLeaving
	group := model.clusterMap.Group(0)
	group.Move = Move{Add: topology.NewReplicaID(4, 7), Remove: group.replicaOn(1)}
	worker := &groupWorker{controller: &controller{agent: &Agent{}}}
	worker.agent.current.Store(model.clusterMap)
	observed := model.buildObservation()
	for _, failure := range []string{"", "input/output error"} {
		observed.reports[3].DiskFailure = failure
		worker.trackFailedNodes(observed, time.Now())
		if actual := worker.isRemovalSuperseded(group); actual != (failure != "") {
			t.Errorf("with disk failure %q, the removal is superseded: %t", failure, actual)
		}
	}
}

func TestTwoLostVotersOfFiveAreReplacedBeforeTheGroupShrinks(t *testing.T) {
	model := newPlanModel(t, newTestMap(10, 1, 1, 1))
	group := model.clusterMap.Group(topology.MetadataShard)
	lost := slices.Clone(group.Replicas[3:])
	for _, id := range lost {
		model.down[id.Node()] = true
		model.clusterMap.Node(id.Node()).State = NodeLeaving
	}
	if move := findMove(model.computePlan(), topology.MetadataShard); move.target == 0 || !slices.Contains(lost, move.remove) {
		t.Errorf("move = %+v, expected one that replaces a lost voter", move)
	}
	worker := &groupWorker{controller: &controller{agent: &Agent{}}}
	worker.agent.current.Store(model.clusterMap)
	worker.trackDownNodes(model.buildObservation())
	group.Move = Move{Remove: lost[0]}
	if !worker.isRemovalSuperseded(group) {
		t.Error("a removal that needs the other lost voter is not superseded")
	}
	group.Move = Move{}
	model.converge()
	if len(group.Replicas) != 3 || slices.Contains(group.Replicas, lost[0]) || slices.Contains(group.Replicas, lost[1]) {
		t.Errorf("replicas = %v, expected three without %v", group.Replicas, lost)
	}
}

// The move's target is down, so a worker that still pursued the move would leave the survivor alone for up to a minute.
func TestForcedRecoveryCancelsTheMove(t *testing.T) {
	current := newTestMap(3, 1, 1, 1).clone()
	current.addNode(Node{Name: "n4"})
	group := current.Group(0)
	group.Move = Move{Add: topology.NewReplicaID(4, 7), Remove: group.Replicas[0]}
	leader := &replicaReport{ID: group.Replicas[1], Voters: group.Replicas[1:2], Term: consensus.NewEpochTerm(9, 0)}
	worker := &groupWorker{controller: &controller{agent: &Agent{}, logger: slog.New(slog.DiscardHandler)}}
	worker.agent.current.Store(current)
	worker.moves = newMoveMonitor(time.Minute)
	worker.downSince = map[topology.NodeID]time.Time{4: time.Now()}
	worker.writer = mapWriter{loadMap: worker.agent.Map, commitMap: func(next *Map) error { worker.agent.current.Store(next); return nil }}
	_, err := worker.applyNextChange(t.Context(), group, leader)
	if actual := worker.agent.Map().Group(0); err != nil || actual.Move != (Move{}) || !actual.isRecordOf(leader) {
		t.Errorf("group = %+v, error %v; expected the survivor alone in epoch 9", actual, err)
	}
}
