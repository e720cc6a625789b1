package metadata

import (
	"strings"
	"testing"
)

func TestDownloadWithoutSpaceNamesItsRemedy(t *testing.T) {
	for state, expectedCount := range map[ReplicaState]int{ReplicaRecovering: 1, ReplicaCatchingUp: 1, ReplicaDamaged: 1, ReplicaFollower: 0} {
		var problems problemList
		problems.addShardProblems(ShardStatus{Leader: "n1", Replicas: []ReplicaStatus{
			{Node: "n1", State: ReplicaLeader}, {Node: "n2", State: ReplicaFollower}, {Node: "n3", State: state, LacksDownloadSpace: true},
		}}, nil)
		if len(problems) != expectedCount || expectedCount > 0 && !strings.Contains(problems[0].Remedy, "quarantine") {
			t.Errorf("a replica in state %s has the problems %+v, expected %d that name the quarantine", state, problems, expectedCount)
		}
	}
}
