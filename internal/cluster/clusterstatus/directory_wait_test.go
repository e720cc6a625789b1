package clusterstatus

import (
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestStatusSaysThatNewTurbinesWaitForTheDirectory(t *testing.T) {
	const reason = "no replica of shard 7 has listed its turbines"
	observed := placementtest.ObserveFounders(observation.ReplicaReport{IsLeader: true}, observation.ReplicaReport{}, observation.ReplicaReport{})
	report := observed.Reports[1]
	report.Replicas = append(report.Replicas, observation.ReplicaReport{Shard: topology.MetadataShard, ID: 1, IsLeader: true})
	report.DirectoryWait = reason
	problems := Build(observation.NewSnapshot(observed.Map, observed.Reports)).Problems
	if !slices.ContainsFunc(problems, func(problem Problem) bool {
		return problem.Severity == observation.SeverityWarning && strings.Contains(problem.Remedy, reason)
	}) {
		t.Errorf("expected a warning with %q, got %v", reason, problems)
	}
}
