package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

func TestKnownIssueStatusOmitsAStalledMove(t *testing.T) {
	model := newPlanModel(t, newTestMap(3, 1, 1, 12))
	model.clusterMap.addNode(newTestNode(3, 1, 1))
	group := model.clusterMap.Group(0)
	group.Move.Add = topology.NewReplicaID(4, 1)
	observed := model.buildObservation()
	monitor := newMoveMonitor(time.Minute)
	now := time.Now()
	monitor.observe(observed, now)
	monitor.observe(observed, now.Add(time.Hour))
	if !monitor.isStalled(group) {
		t.Fatal("the move is not stalled")
	}
	var result error
	if problem := findProblem(observed.buildStatus(), "are moving"); problem != nil && problem.Severity == SeverityNotice {
		result = fmt.Errorf("the status has %+v, expected a warning", *problem)
	}
	knownissue.ExpectFailure(t, result)
}
