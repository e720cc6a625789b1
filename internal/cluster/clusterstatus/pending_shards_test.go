package clusterstatus

import (
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestPendingShardWithALostMajorityNamesTheForcedRecovery(t *testing.T) {
	for isMajorityLost, expected := range map[bool]string{false: "Wait", true: "Restore one of the current disks, or run `sensorlog node force-recovery`"} {
		status := Status{
			Metadata:          ShardStatus{ID: topology.MetadataShard, Leader: "n1"},
			Shards:            []ShardStatus{{Replicas: []ReplicaStatus{{Node: "n1", State: ReplicaRecovering, IsMajorityLost: isMajorityLost}}}},
			PendingShardCount: 1,
		}
		problems := slices.DeleteFunc(status.FindProblems(), func(problem Problem) bool { return !strings.HasPrefix(problem.Condition, "Added shards") })
		if len(problems) != 1 || !strings.HasPrefix(problems[0].Remedy, expected) {
			t.Errorf("with isMajorityLost = %t the problems are %+v, expected one whose remedy starts with %q", isMajorityLost, problems, expected)
		}
	}
}
