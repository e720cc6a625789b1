package metadata

import (
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// observeHealing returns the observation of one shard of 494 MiB whose third node is dead, beside a spare node.
func observeHealing(spareFreeBytes int64, zones ...string) *observation {
	var nodes []Node
	for index, name := range []string{"n1", "n2", "n3", "n4"} {
		nodes = append(nodes, Node{Name: name, Host: name, Zone: zones[index]})
	}
	clusterMap := newMap("cluster", nodes[:3], 1, "turbine")
	clusterMap.addNode(nodes[3])
	clusterMap.Node(3).Dead = true
	reports := map[topology.NodeID]*nodeReport{1: {FreeBytes: 1 << 40}, 2: {FreeBytes: 1 << 40}, 4: {FreeBytes: spareFreeBytes}}
	for _, group := range clusterMap.Groups {
		for id := topology.NodeID(1); id <= 2; id++ {
			report := replicaReport{Shard: group.Shard, ID: topology.NewReplicaID(id, 0), IsLeader: id == 1, Voters: group.Replicas, CommitIndex: 2500}
			report.Progress = []memberProgress{{ID: topology.NewReplicaID(1, 0), MatchIndex: 2500}, {ID: topology.NewReplicaID(2, 0), MatchIndex: 2490}}
			if group.Shard == 0 {
				report.DiskBytes = 494 << 20
			}
			reports[id].Replicas = append(reports[id].Replicas, report)
		}
	}
	return newObservation(clusterMap, reports)
}

func findProblem(status Status, condition string) *Problem {
	index := slices.IndexFunc(status.Problems, func(problem Problem) bool { return strings.Contains(problem.Condition, condition) })
	if index < 0 {
		return nil
	}
	return &status.Problems[index]
}

func TestHealingNeedsTheShardsSizeAndBoundedRoom(t *testing.T) {
	for freeBytes, isExpected := range map[int64]bool{1000 << 20: true, 700 << 20: false} {
		observed := observeHealing(freeBytes, "", "", "", "")
		isPlanned := slices.ContainsFunc(computePlan(observed, planConstraints{}).moves, func(move plannedMove) bool { return move.shard == 0 })
		problem := findProblem(observed.buildStatus(), "enough free disk space")
		if isPlanned != isExpected || isPlanned != (problem == nil) {
			t.Fatalf("with %d free bytes, a move is planned: %t, and the problem is %+v", freeBytes, isPlanned, problem)
		}
		if problem != nil && !strings.Contains(problem.Remedy, "needs 874 MiB; n4 has the most, 700 MiB") {
			t.Errorf("the remedy is %q", problem.Remedy)
		}
	}
	if actual, expected := computeRequiredBytes(1<<40), int64(1<<40+1<<30+256<<20); actual != expected {
		t.Errorf("a replica of 1 TiB needs %d bytes, expected %d", actual, expected)
	}
}

func TestStatusNamesASharedZone(t *testing.T) {
	if findProblem(observeHealing(0, "a", "a", "b", "c").buildStatus(), `shares zone "a"`) == nil {
		t.Error("two replicas in one zone are not reported")
	}
	if problem := findProblem(observeHealing(0, "a", "b", "c", "c").buildStatus(), "shares zone"); problem != nil {
		t.Errorf("separate zones give problem %+v", problem)
	}
}

func TestLagIsUnknownUntilTheReplicaHasAnsweredItsLeader(t *testing.T) {
	for _, replica := range observeHealing(0, "", "", "", "").buildStatus().Shards[0].Replicas {
		expected, isKnown := map[string]uint64{"n1": 0, "n2": 10}[replica.Node]
		if isKnown != (replica.Lag != nil) || isKnown && *replica.Lag != expected {
			t.Errorf("replica %+v, expected a known lag (%t) of %d", replica, isKnown, expected)
		}
	}
}

func TestLearnerDoesNotCountAsTheThirdReplica(t *testing.T) {
	for voterCount, expected := range map[int]bool{2: true, 3: false} {
		replicas := append(slices.Repeat([]ReplicaStatus{{State: ReplicaFollower}}, voterCount), ReplicaStatus{State: ReplicaLearner})
		var problems problemList
		problems.addShardProblems(ShardStatus{Leader: "n1", MovingTo: "n4", Replicas: replicas}, make([]NodeStatus, 4))
		if actual := slices.ContainsFunc(problems, func(problem Problem) bool { return problem.Severity == SeverityWarning }); actual != expected {
			t.Errorf("%d voters and a learner: the problems are %+v, expected a warning: %t", voterCount, problems, expected)
		}
	}
}
