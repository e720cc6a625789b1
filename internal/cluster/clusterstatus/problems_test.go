package clusterstatus

import (
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
)

func TestDamagedSoleReplicaNamesItsRemedy(t *testing.T) {
	for peerState, expected := range map[ReplicaState]string{ReplicaLearner: "Restore a backup", ReplicaFollower: "repaired from a peer", ReplicaDown: "repaired from a peer"} {
		var problems problemList
		problems.addShardProblems(ShardStatus{Leader: "n1", Replicas: []ReplicaStatus{{Node: "n1", State: ReplicaDamaged}, {Node: "n2", State: peerState}}}, nil)
		if actual := problems[len(problems)-1].Remedy; !strings.Contains(actual, expected) {
			t.Errorf("beside a replica in state %s, the remedy is %q, expected %q", peerState, actual, expected)
		}
	}
}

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

func TestLearnerDoesNotCountAsTheThirdReplica(t *testing.T) {
	for voterCount, expected := range map[int]bool{2: true, 3: false} {
		replicas := append(slices.Repeat([]ReplicaStatus{{State: ReplicaFollower}}, voterCount), ReplicaStatus{State: ReplicaLearner})
		var problems problemList
		problems.addShardProblems(ShardStatus{Leader: "n1", MovingTo: "n4", Replicas: replicas}, make([]NodeStatus, 4))
		if actual := slices.ContainsFunc(problems, func(problem Problem) bool { return problem.Severity == observation.SeverityWarning }); actual != expected {
			t.Errorf("%d voters and a learner: the problems are %+v, expected a warning: %t", voterCount, problems, expected)
		}
	}
}
