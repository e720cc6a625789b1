package controller

import (
	"errors"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus/statustest"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestStatusWarnsOfAControllerThatDoesNotWork(t *testing.T) {
	for expectedCause, failure := range map[string]error{"has not finished a reconciliation": nil, "unreadable map": errors.New("unreadable map")} {
		observed := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 12)).BuildObservation()
		now := time.Now()
		var health controllerHealth
		health.recordSuccess(now, nil)
		health.recordFailure(failure)
		health.fillReport(observed.FindControllerReport(), now.Add(time.Second), minControllerTimeout)
		if status := clusterstatus.Build(observed); status.Health != clusterstatus.Healthy {
			t.Fatalf("the status is %s with %+v before the timeout, expected %s", status.Health, status.Problems, clusterstatus.Healthy)
		}
		health.fillReport(observed.FindControllerReport(), now.Add(minControllerTimeout), minControllerTimeout)
		if status := clusterstatus.Build(observed); status.Health != clusterstatus.Degraded || statustest.FindProblem(status, expectedCause) == nil {
			t.Errorf("the status is %s with %+v, expected a warning with the cause %q", status.Health, status.Problems, expectedCause)
		}
	}
}

func TestReportCarriesTheStalledMovesOfTheLastReconciliation(t *testing.T) {
	var health controllerHealth
	var report observation.NodeReport
	health.recordSuccess(time.Now(), map[topology.ShardID]string{3: "cause"})
	health.fillReport(&report, time.Now(), minControllerTimeout)
	if actual := report.StalledMoves[3]; actual != "cause" {
		t.Errorf("shard 3 has the cause %q, expected %q", actual, "cause")
	}
}
