package rules

import (
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

func TestFailedDiskIsHealedAroundAndReceivesNoReplica(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 1))
	for _, name := range []string{"n4", "n5", "n6", "n7", "n8", "n9"} {
		model.ClusterMap.AddNode(clustermap.Node{Name: name})
	}
	observed := model.BuildObservation()
	observed.Reports[3].DiskFailure = "input/output error"
	nodes := nodeHealth{healDelay: time.Minute}
	now := time.Now()
	nodes.observe(observed, now)
	if failed := nodes.failed; len(failed) > 0 {
		t.Fatalf("nodes %v have failed before the heal delay", failed)
	}
	nodes.observe(observed, now.Add(time.Minute))
	constraints := placement.Constraints{FailedNodes: nodes.failed}
	first := placementtest.FindMove(placement.ComputePlan(observed, constraints), 0)
	if first.Remove.Node() != 3 || first.Target == 0 {
		t.Fatalf("move = %+v, expected one away from node 3", first)
	}
	observed.Reports[first.Target].DiskFailure = "input/output error"
	if move := placementtest.FindMove(placement.ComputePlan(observed, constraints), 0); move.Target == 0 || move.Target == first.Target {
		t.Errorf("move = %+v, expected another target than node %d", move, first.Target)
	}
}

// A removal needs all three remaining voters to sync the membership, which one with a failed disk never does.
func TestRemovalThatKeepsAFailedVoterIsSuperseded(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 1))
	model.ClusterMap.AddNode(clustermap.Node{Name: "n4"})
	model.ClusterMap.Node(3).State = clustermap.NodeLeaving
	group := model.ClusterMap.Group(0)
	group.Move = clustermap.Move{Add: topology.NewReplicaID(4, 7), Remove: group.ReplicaOn(1)}
	step := taskStep{Task: &Task{group: group, leader: &observation.ReplicaReport{}}, state: NewState(0), current: model.ClusterMap}
	observed := model.BuildObservation()
	for _, failure := range []string{"", "input/output error"} {
		observed.Reports[3].DiskFailure = failure
		step.state.nodes.observe(observed, time.Now())
		if actual := step.isRemovalSuperseded(); actual != (failure != "") {
			t.Errorf("with disk failure %q, the removal is superseded: %t", failure, actual)
		}
	}
}

func TestTwoLostVotersOfFiveAreReplacedBeforeTheGroupShrinks(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(10, 1, 1, 1))
	group := model.ClusterMap.Group(topology.MetadataShard)
	lost := slices.Clone(group.Replicas[3:])
	for _, id := range lost {
		model.Down[id.Node()] = true
		model.ClusterMap.Node(id.Node()).State = clustermap.NodeLeaving
	}
	if move := placementtest.FindMove(model.ComputePlan(), topology.MetadataShard); move.Target == 0 || !slices.Contains(lost, move.Remove) {
		t.Errorf("move = %+v, expected one that replaces a lost voter", move)
	}
	step := taskStep{Task: &Task{group: group, leader: &observation.ReplicaReport{}}, state: NewState(0), current: model.ClusterMap}
	step.state.nodes.observe(model.BuildObservation(), time.Now())
	group.Move = clustermap.Move{Remove: lost[0]}
	if !step.isRemovalSuperseded() {
		t.Error("a removal that needs the other lost voter is not superseded")
	}
	group.Move = clustermap.Move{}
	model.Converge()
	if len(group.Replicas) != 3 || slices.Contains(group.Replicas, lost[0]) || slices.Contains(group.Replicas, lost[1]) {
		t.Errorf("replicas = %v, expected three without %v", group.Replicas, lost)
	}
}

// The move's target is down, so a task that still pursued the move would leave the survivor alone for up to a minute.
func TestForcedRecoveryCancelsTheMove(t *testing.T) {
	current := placementtest.NewMap(3, 1, 1, 1).Clone()
	current.AddNode(clustermap.Node{Name: "n4"})
	group := current.Group(0)
	group.Move = clustermap.Move{Add: topology.NewReplicaID(4, 7), Remove: group.Replicas[0]}
	leader := &observation.ReplicaReport{ID: group.Replicas[1], Voters: group.Replicas[1:2], Term: consensus.NewEpochTerm(9, 0)}
	state, task, now := NewState(time.Minute), &Task{}, time.Now()
	state.nodes.downSince = map[topology.NodeID]time.Time{4: now}
	state.StepTask(task, Result{}, current, now)
	action := state.StepTask(task, Result{Reply: replicaops.Reply{Report: leader}}, current, now)
	if action.Kind != UpdateGroup {
		t.Fatalf("action = %+v, expected an update of the group", action)
	}
	err := action.ChangeMap(current)
	if actual := current.Group(0); err != nil || actual.Move != (clustermap.Move{}) || !observation.IsRecordOf(actual, leader) {
		t.Errorf("group = %+v, error %v; expected the survivor alone in epoch 9", actual, err)
	}
}

func TestFormatIsRaisedOnceEveryNodeSupportsIt(t *testing.T) {
	upgraded := &observation.NodeReport{SupportedFormat: topology.Format6}
	old := &observation.NodeReport{SupportedFormat: topology.Format5}
	for name, test := range map[string]struct {
		initial, expected topology.FormatVersion
		secondReport      *observation.NodeReport
	}{
		"all upgraded":     {topology.Format5, topology.Format6, upgraded},
		"one old":          {topology.Format5, topology.Format5, old},
		"one unreachable":  {topology.Format5, topology.Format5, nil},
		"a future release": {topology.Format5, topology.Format6, &observation.NodeReport{SupportedFormat: topology.NewestFormat + 1}},
	} {
		next := placement.BuildFirstMap("cluster", []clustermap.Node{{Name: "a"}, {Name: "b"}}, 1, "turbine")
		next.FormatVersion = test.initial
		isRaised := raiseFormat(next, observation.NewSnapshot(next, map[topology.NodeID]*observation.NodeReport{1: upgraded, 2: test.secondReport}))
		if next.FormatVersion != test.expected || isRaised != (test.expected != test.initial) {
			t.Errorf("%s: version = %d and isRaised = %t, expected version %d", name, next.FormatVersion, isRaised, test.expected)
		}
	}
}

func TestFullNodeIsEmptiedOnlyAfterDelay(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(4, 1, 1, 12))
	model.DiskBytes[2] = 1 << 20
	nodes := nodeHealth{healDelay: time.Hour}
	start := time.Now()
	for _, elapsed := range []time.Duration{0, 59 * time.Second, time.Minute} {
		observed := model.BuildObservation()
		nodes.observe(observed, start.Add(elapsed))
		moves := placement.ComputePlan(observed, placement.Constraints{FullNodes: nodes.full}).Moves
		if expected := elapsed == time.Minute; len(moves) > 0 != expected {
			t.Fatalf("after %v: moves = %+v", elapsed, moves)
		}
	}
	model.Converge()
	if model.CountReplicas(2) != 0 {
		t.Fatalf("the full node has %d replicas", model.CountReplicas(2))
	}
}

// A node of an earlier release cannot decode a map of a later format, and so would never learn of its removal.
func TestFormatWaitsUntilARemovedNodeHasHadItsMap(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 1))
	next := model.ClusterMap
	next.FormatVersion = topology.MinimumFormat
	next.AddNode(clustermap.Node{Name: "n4"})
	next.Node(4).State = clustermap.NodeLeaving
	observed := model.BuildObservation()
	for id := range topology.NodeID(3) {
		observed.Reports[id+1].SupportedFormat = topology.NewestFormat
	}
	state := NewState(0)
	now := time.Now()
	for _, step := range []struct {
		elapsed  time.Duration
		expected topology.FormatVersion
	}{{0, topology.MinimumFormat}, {time.Second, topology.MinimumFormat}, {time.Minute, topology.NewestFormat}} {
		state.ChangeMap(Decision{observed: observed, time: now.Add(step.elapsed)}, next)
		if next.Node(4) != nil || next.FormatVersion != step.expected {
			t.Fatalf("%v after the removal: node %v, format version %d, expected none and %d", step.elapsed, next.Node(4), next.FormatVersion, step.expected)
		}
	}
}

func TestFounderDiskIDsAreKeptUntilEveryGroupHasALeader(t *testing.T) {
	next := placementtest.NewMap(3, 1, 1, 120)
	next.Node(1).FounderDiskID = "disk"
	leaders := &observation.NodeReport{}
	for _, group := range next.Groups {
		if clearFounderDiskIDs(next, observation.NewSnapshot(next, map[topology.NodeID]*observation.NodeReport{1: leaders})) {
			t.Fatalf("the IDs were cleared while shard %s had no leader", clustermap.FormatShard(group.Shard))
		}
		leaders.Replicas = append(leaders.Replicas, observation.ReplicaReport{Shard: group.Shard, IsLeader: true})
	}
	clearFounderDiskIDs(next, observation.NewSnapshot(next, map[topology.NodeID]*observation.NodeReport{1: leaders}))
	if actual := next.Node(1).FounderDiskID; actual != "" {
		t.Errorf("n1 has the ID %q after all groups have had a leader, expected none", actual)
	}
}
