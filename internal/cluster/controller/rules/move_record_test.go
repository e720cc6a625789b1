package rules

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus/statustest"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// stallScenario is a cluster of four nodes in which shard 0 is to move to the last one.
type stallScenario struct {
	t        *testing.T
	observed *observation.Snapshot
	group    *clustermap.Group
	monitor  *moveMonitor
	now      time.Time
}

func newStallScenario(t *testing.T) *stallScenario {
	model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 12))
	model.ClusterMap.AddNode(placementtest.NewNode(3, 1, 1))
	observed := model.BuildObservation()
	return &stallScenario{t, observed, observed.Map.Group(0), newMoveMonitor(time.Minute), time.Now()}
}

// reconcileAfter advances the clock by elapsed, and lets the controller's node report its stalled moves.
func (s *stallScenario) reconcileAfter(elapsed time.Duration, busyShards map[topology.ShardID]*placement.Move) {
	s.now = s.now.Add(elapsed)
	s.monitor.observe(s.observed, s.now)
	s.observed.FindControllerReport().StalledMoves = s.monitor.findStalledMoves(s.observed, busyShards, s.now)
}

func (s *stallScenario) requireStall(expectedCause string) {
	s.t.Helper()
	status := clusterstatus.Build(s.observed)
	problem := statustest.FindProblem(status, "makes no progress")
	if status.Health != clusterstatus.Degraded || problem == nil || !strings.Contains(problem.Remedy, expectedCause) || statustest.FindProblem(status, "are moving") != nil {
		s.t.Fatalf("the status is %s with %+v, expected a warning with the cause %q", status.Health, status.Problems, expectedCause)
	}
}

func (s *stallScenario) requireHealthy() {
	s.t.Helper()
	if status := clusterstatus.Build(s.observed); status.Health != clusterstatus.Healthy {
		s.t.Fatalf("the status is %s with %+v, expected %s", status.Health, status.Problems, clusterstatus.Healthy)
	}
}

func TestStatusWarnsOfAStalledMove(t *testing.T) {
	s := newStallScenario(t)
	s.group.Move.Add = topology.NewReplicaID(4, 1)
	s.reconcileAfter(0, nil)
	s.requireHealthy()
	s.reconcileAfter(time.Hour, nil)
	s.requireStall("does not gain")

	s.group.Move = clustermap.Move{} // The task cancels the move.
	s.monitor.recordResult(0, nil)
	s.reconcileAfter(time.Second, nil)
	s.requireStall("does not gain")

	leader := s.observed.FindLeader(0)
	leader.CommitIndex = 100
	s.group.Move.Add = topology.NewReplicaID(4, 2)
	s.reconcileAfter(time.Second, nil)
	s.requireStall("")
	for matchIndex := range topology.LogIndex(10) {
		leader.Progress = []observation.MemberProgress{{ID: s.group.Move.Add, MatchIndex: 1 + matchIndex}}
		s.reconcileAfter(50*time.Second, nil)
		s.requireHealthy()
	}
}

func TestStatusWarnsOfAMoveThatFailsToStart(t *testing.T) {
	s := newStallScenario(t)
	for range 7 {
		s.requireHealthy()
		s.reconcileAfter(9*time.Second, map[topology.ShardID]*placement.Move{0: nil})
		s.monitor.recordResult(0, errors.New("permission denied"))
		s.reconcileAfter(time.Second, nil)
	}
	s.requireStall("permission denied")
	s.reconcileAfter(time.Hour, nil) // The planner no longer needs the move.
	s.requireHealthy()
}

func TestSlowDownloadIsNoStalledMove(t *testing.T) {
	s := newStallScenario(t)
	s.monitor = newMoveMonitor(time.Hour)
	s.group.Move.Add = topology.NewReplicaID(4, 1)
	leader := s.observed.FindLeader(0)
	leader.CommitIndex = 100
	leader.Learners = []topology.ReplicaID{s.group.Move.Add}
	learner := &observation.ReplicaReport{Shard: 0, ID: s.group.Move.Add}
	s.observed.Replicas[0] = append(s.observed.Replicas[0], learner)
	for range 10 {
		learner.DownloadedBytes += 1 << 20
		s.reconcileAfter(time.Minute, nil)
		s.requireHealthy()
	}
	learner.DownloadedBytes = 0 // The download starts again.
	for range 10 {
		learner.DownloadedBytes += 1 << 20
		s.reconcileAfter(time.Minute, nil)
	}
	s.requireStall("does not gain")
}

func TestStalledMoveTimesOutAndItsTargetIsAvoided(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 12))
	model.ClusterMap.AddNode(placementtest.NewNode(3, 1, 1))
	model.ClusterMap.AddNode(placementtest.NewNode(4, 1, 1))
	group := model.ClusterMap.Group(0)
	monitor := newMoveMonitor(time.Minute)
	now := time.Now()
	commitIndex := topology.LogIndex(10000)
	// countSecondsUntilStall lets the learner gain on its leader for gainSeconds, and then only keep its distance.
	countSecondsUntilStall := func(generation uint32, gainSeconds int) int {
		group.Move.Add = topology.NewReplicaID(4, generation)
		for second := range 1000 {
			now = now.Add(time.Second)
			commitIndex += 10
			observed := model.BuildObservation()
			leader := observed.FindLeader(0)
			leader.CommitIndex = commitIndex
			leader.Progress = []observation.MemberProgress{{ID: group.Move.Add, MatchIndex: commitIndex - 5000 + topology.LogIndex(min(second, gainSeconds))}}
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
	group.Move = clustermap.Move{}
	model.Constraints.AvoidedNodes = monitor.findAvoidedNodes(now)
	model.Converge()
	if model.CountReplicas(4) != 0 || model.CountReplicas(5) == 0 {
		t.Fatalf("the avoided node has %d replicas, and the other new node %d", model.CountReplicas(4), model.CountReplicas(5))
	}
	model.MarkDead(1)
	model.ClusterMap.Node(2).State = clustermap.NodeDraining
	model.Converge()
	if model.CountReplicas(4) != 13 {
		t.Errorf("the avoided node has %d replicas, expected all 13, which no other node can take", model.CountReplicas(4))
	}
	if avoided := monitor.findAvoidedNodes(now.Add(2 * time.Minute)); len(avoided) > 0 {
		t.Errorf("nodes %v are avoided after the timeout", avoided)
	}
}
