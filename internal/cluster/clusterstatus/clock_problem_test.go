package clusterstatus

import (
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
)

func TestStatusNamesTheNodeWithAWrongClock(t *testing.T) {
	observed := placementtest.ObserveFounders(observation.ReplicaReport{IsLeader: true}, observation.ReplicaReport{}, observation.ReplicaReport{})
	observed.Reports[2].ClockSkewSeconds = -7200
	problems := Build(observed).Problems
	if !slices.ContainsFunc(problems, func(problem Problem) bool {
		return problem.Severity == observation.SeverityWarning && slices.Equal(problem.Subjects, []string{"n2"}) && strings.Contains(problem.Remedy, "2h0m0s behind")
	}) {
		t.Errorf("expected a warning about the clock of n2, got %v", problems)
	}
}
