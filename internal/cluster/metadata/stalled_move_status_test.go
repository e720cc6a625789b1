package metadata

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// stallScenario is a cluster of four nodes in which shard 0 is to move to the last one.
type stallScenario struct {
	t        *testing.T
	observed *observation
	group    *Group
	monitor  *moveMonitor
	now      time.Time
}

func newStallScenario(t *testing.T) *stallScenario {
	model := newPlanModel(t, newTestMap(3, 1, 1, 12))
	model.clusterMap.addNode(newTestNode(3, 1, 1))
	observed := model.buildObservation()
	return &stallScenario{t, observed, observed.clusterMap.Group(0), newMoveMonitor(time.Minute), time.Now()}
}

// reconcileAfter advances the clock by elapsed, and lets the controller's node report its stalled moves.
func (s *stallScenario) reconcileAfter(elapsed time.Duration, busyShards map[topology.ShardID]*plannedMove) {
	s.now = s.now.Add(elapsed)
	s.monitor.observe(s.observed, s.now)
	s.monitor.findAvoidedNodes(s.now)
	var health controllerHealth
	health.recordSuccess(s.now, s.monitor.findStalledMoves(s.observed, busyShards, s.now))
	health.fillReport(s.observed.findControllerReport(), s.now, minControllerTimeout)
}

func (s *stallScenario) requireStall(expectedCause string) {
	s.t.Helper()
	status := s.observed.buildStatus()
	problem := findProblem(status, "makes no progress")
	if status.Health != Degraded || problem == nil || !strings.Contains(problem.Remedy, expectedCause) || findProblem(status, "are moving") != nil {
		s.t.Fatalf("the status is %s with %+v, expected a warning with the cause %q", status.Health, status.Problems, expectedCause)
	}
}

func (s *stallScenario) requireHealthy() {
	s.t.Helper()
	if status := s.observed.buildStatus(); status.Health != Healthy {
		s.t.Fatalf("the status is %s with %+v, expected %s", status.Health, status.Problems, Healthy)
	}
}

func TestStatusWarnsOfAStalledMove(t *testing.T) {
	s := newStallScenario(t)
	s.group.Move.Add = topology.NewReplicaID(4, 1)
	s.reconcileAfter(0, nil)
	s.requireHealthy()
	s.reconcileAfter(time.Hour, nil)
	s.requireStall("does not gain")

	s.group.Move = Move{} // The worker cancels the move.
	s.monitor.recordResult(0, nil)
	s.reconcileAfter(time.Second, nil)
	s.requireStall("does not gain")

	leader := s.observed.findLeader(0)
	leader.CommitIndex = 100
	s.group.Move.Add = topology.NewReplicaID(4, 2)
	s.reconcileAfter(time.Second, nil)
	s.requireStall("")
	for matchIndex := range topology.LogIndex(10) {
		leader.Progress = []memberProgress{{ID: s.group.Move.Add, MatchIndex: 1 + matchIndex}}
		s.reconcileAfter(50*time.Second, nil)
		s.requireHealthy()
	}
}

func TestStatusWarnsOfAMoveThatFailsToStart(t *testing.T) {
	s := newStallScenario(t)
	for range 7 {
		s.requireHealthy()
		s.reconcileAfter(9*time.Second, map[topology.ShardID]*plannedMove{0: nil})
		s.monitor.recordResult(0, errors.New("permission denied"))
		s.reconcileAfter(time.Second, nil)
	}
	s.requireStall("permission denied")
	s.reconcileAfter(time.Hour, nil) // The planner no longer needs the move.
	s.requireHealthy()
}

func TestStatusWarnsOfAControllerThatDoesNotWork(t *testing.T) {
	for expectedCause, failure := range map[string]error{"has not finished a reconciliation": nil, "unreadable map": errors.New("unreadable map")} {
		s := newStallScenario(t)
		var health controllerHealth
		health.recordSuccess(s.now, nil)
		health.recordFailure(failure)
		health.fillReport(s.observed.findControllerReport(), s.now.Add(time.Second), minControllerTimeout)
		s.requireHealthy()
		health.fillReport(s.observed.findControllerReport(), s.now.Add(minControllerTimeout), minControllerTimeout)
		if status := s.observed.buildStatus(); status.Health != Degraded || findProblem(status, expectedCause) == nil {
			t.Errorf("the status is %s with %+v, expected a warning with the cause %q", status.Health, status.Problems, expectedCause)
		}
	}
}

func TestSlowDownloadIsNoStalledMove(t *testing.T) {
	s := newStallScenario(t)
	s.monitor = newMoveMonitor(time.Hour)
	s.group.Move.Add = topology.NewReplicaID(4, 1)
	leader := s.observed.findLeader(0)
	leader.CommitIndex = 100
	leader.Learners = []topology.ReplicaID{s.group.Move.Add}
	learner := &replicaReport{Shard: 0, ID: s.group.Move.Add}
	s.observed.replicas[0] = append(s.observed.replicas[0], learner)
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
