package clusterstatus

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
)

func TestStatusNamesSetAsideReplicasWhileSpaceIsNeeded(t *testing.T) {
	observed := placementtest.ObserveFounders(observation.ReplicaReport{IsLeader: true}, observation.ReplicaReport{}, observation.ReplicaReport{})
	observed.Reports[2].SetAsideCount = 1
	for name, test := range map[string]struct {
		modify   func(*Status)
		expected bool
	}{
		"no shortage":     {func(*Status) {}, false},
		"missing replica": {func(s *Status) { s.Metadata.Replicas = s.Metadata.Replicas[:1] }, true},
		"failed download": {func(s *Status) { s.Metadata.Replicas[1].LacksDownloadSpace = true }, true},
		"full disk":       {func(s *Status) { s.Nodes[1].DiskFailure = "0 bytes are free" }, true},
	} {
		status := Build(observed)
		status.Shards = nil // Only the metadata group has replicas.
		test.modify(&status)
		problems := status.FindProblems()
		if actual := slices.ContainsFunc(problems, func(problem Problem) bool {
			return problem.Remedy == setAsideRemedy && slices.Equal(problem.Subjects, []string{"n2"})
		}); actual != test.expected {
			t.Errorf("%s: the problems are %v, expected one about the set-aside replicas of n2: %t", name, problems, test.expected)
		}
	}
}
