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

func TestMajorityOnOneHostGetsANotice(t *testing.T) {
	for hosts, expected := range map[[3]string]bool{{"a", "b", "c"}: false, {"a", "b", "b"}: true, {"b", "b", "b"}: true} {
		shard := ShardStatus{Leader: "n1"}
		var status Status
		for index, name := range []string{"n1", "n2", "n3"} {
			status.Nodes = append(status.Nodes, NodeStatus{Name: name, Host: hosts[index], Zone: name, IsReachable: true})
			shard.Replicas = append(shard.Replicas, ReplicaStatus{Node: name, State: ReplicaFollower})
		}
		status.Shards, status.Metadata = []ShardStatus{shard}, shard
		problems := status.FindProblems()
		actual := slices.ContainsFunc(problems, func(problem Problem) bool {
			return problem.Severity == observation.SeverityNotice && strings.Contains(problem.Condition, `shares host "b"`)
		})
		if actual != expected {
			t.Errorf("on the hosts %v the problems are %+v, expected a notice: %t", hosts, problems, expected)
		}
	}
}

func TestDrainedNodeGetsAWarningWhileItIsDown(t *testing.T) {
	for isReachable, expected := range map[bool]observation.Severity{true: observation.SeverityNotice, false: observation.SeverityWarning} {
		var problems problemList
		problems.addNodeProblems(NodeStatus{Name: "n4", State: NodeDrained, IsReachable: isReachable}, false)
		if len(problems) != 1 || problems[0].Severity != expected {
			t.Errorf("reachable %t: the problems are %+v, expected one of severity %v", isReachable, problems, expected)
		}
	}
}
