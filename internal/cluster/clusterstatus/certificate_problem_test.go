package clusterstatus

import (
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestStatusNamesTheNodeWithAnExpiredCertificate(t *testing.T) {
	observed := placementtest.ObserveFounders(observation.ReplicaReport{IsLeader: true}, observation.ReplicaReport{}, observation.ReplicaReport{})
	delete(observed.Reports, 2)
	observed.ExpiredNodes = []topology.NodeID{2}
	problems := Build(observed).Problems
	if !slices.ContainsFunc(problems, func(problem Problem) bool {
		return slices.Equal(problem.Subjects, []string{"n2"}) && strings.Contains(problem.Condition, "certificate has expired")
	}) {
		t.Errorf("expected a warning about the certificate of n2, got %v", problems)
	}
}
