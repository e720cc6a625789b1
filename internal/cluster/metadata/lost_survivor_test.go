package metadata

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// The emptied survivor takes the founders for its membership, so its own poll never finds the loss.
func TestEmptiedSoleVoterBesideAnEmptyLearnerIsListed(t *testing.T) {
	for _, hasLostData := range []bool{true, false} {
		current := newTestMap(3, 1, 1, 1)
		voter, learner := topology.NewReplicaID(1, 0), topology.NewReplicaID(2, 7)
		current.Group(0).Replicas = []topology.ReplicaID{voter}
		current.Group(0).Move.Add = learner
		plan := planForcedRecovery(newObservation(current, map[topology.NodeID]*nodeReport{
			1: {Replicas: []replicaReport{{ID: voter, IsRecovering: true, IsPolling: true, HasLostData: hasLostData}}},
			2: {Replicas: []replicaReport{{ID: learner}}},
			3: {Replicas: []replicaReport{{Shard: topology.MetadataShard, ID: 3, IsLeader: true}}},
		}))
		if isListed := len(plan) == 1 && plan[0].Shard == "0" && plan[0].Node == "n1"; isListed != hasLostData {
			t.Errorf("with hasLostData = %t the plan is %+v", hasLostData, plan)
		}
	}
}

// The survivor of a first recovery has lost its disk before n3's replica was deleted.
func TestFormerReplicaWithDataSurvivesAnEmptiedSoleVoter(t *testing.T) {
	learner := topology.NewReplicaID(2, 7)
	emptied := replicaReport{ID: 1, IsRecovering: true, HasLostData: true, IsMajorityLost: true}
	for name, test := range map[string]struct {
		voterReplicas []replicaReport
		learnerLogEnd consensus.Position
		expected      string
	}{
		"recreated voter":   {[]replicaReport{emptied}, consensus.Position{}, "keeps n3 through 9, rebuilds [n2 n1]"},
		"absent voter":      {nil, consensus.Position{}, "keeps n3 through 9, rebuilds [n2]"},
		"partial learner":   {[]replicaReport{emptied}, consensus.Position{Index: 4, Term: 2}, "keeps n3 through 9, rebuilds [n2]"},
		"caught-up learner": {[]replicaReport{emptied}, consensus.Position{Index: 8, Term: consensus.NewEpochTerm(1, 1)}, "keeps n2 through 8, rebuilds [n3]"},
	} {
		current := newTestMap(3, 1, 1, 1)
		current.Group(0).Replicas = []topology.ReplicaID{1}
		current.Group(0).Move.Add = learner
		plan := planForcedRecovery(newObservation(current, map[topology.NodeID]*nodeReport{
			1: {Replicas: test.voterReplicas},
			2: {Replicas: []replicaReport{{ID: learner, LastIndex: test.learnerLogEnd.Index, LastTerm: test.learnerLogEnd.Term}}},
			3: {Replicas: []replicaReport{{ID: 3, LastIndex: 9, LastTerm: 2, IsRecovering: true}, {Shard: topology.MetadataShard, ID: 3, IsLeader: true}}},
		}))[0]
		if actual := fmt.Sprintf("keeps %s through %d, rebuilds %v", plan.Node, plan.LastIndex, plan.RebuiltNodes); actual != test.expected {
			t.Errorf("%s: the plan %s, expected that it %s", name, actual, test.expected)
		}
	}
}

// The survivor of the recovery that began epoch 1 has restarted, and n3 still has its former replica.
func TestSoleVoterWithALogOfAnEarlierEpochIsListed(t *testing.T) {
	for expected, logEnd := range map[string]consensus.Position{
		"[n3]": {Index: 5, Term: 2},
		"[n1]": {Index: 9, Term: 2},
		"[]":   {Index: 11, Term: consensus.NewEpochTerm(1, 1)},
	} {
		current := newTestMap(3, 1, 1, 1)
		current.Group(0).Replicas = []topology.ReplicaID{1}
		current.Group(0).Epoch = 1
		var survivors []string
		for _, recovery := range planForcedRecovery(newObservation(current, map[topology.NodeID]*nodeReport{
			1: {Replicas: []replicaReport{{ID: 1, LastIndex: logEnd.Index, LastTerm: logEnd.Term, IsRecovering: true, IsPolling: true}}},
			3: {Replicas: []replicaReport{{ID: 3, LastIndex: 9, LastTerm: 2, IsRecovering: true}, {Shard: topology.MetadataShard, ID: 3, IsLeader: true}}},
		})) {
			survivors = append(survivors, recovery.Node)
		}
		if actual := fmt.Sprint(survivors); actual != expected {
			t.Errorf("with the log end %+v the survivors are %s, expected %s", logEnd, actual, expected)
		}
	}
}

// The sole voter n1 has returned on a disk from before epoch 1, and n2 and n3 still have their former replicas.
func TestDamagedFormerReplicaDisplacesNoIntactOne(t *testing.T) {
	for name, test := range map[string]struct {
		lastIndexes         [3]topology.LogIndex
		damaged, failedDisk []topology.NodeID
		expected            string
	}{
		"intact voter":          {[3]topology.LogIndex{5, 0, 9}, []topology.NodeID{3}, nil, "keeps n1, discards [n3] through 9"},
		"former on a full disk": {[3]topology.LogIndex{5, 0, 9}, nil, []topology.NodeID{3}, "keeps n1, discards [n3] through 9"},
		"voter on a full disk":  {[3]topology.LogIndex{5, 0, 9}, []topology.NodeID{3}, []topology.NodeID{1}, "keeps n1, discards [n3] through 9"},
		"intact former":         {[3]topology.LogIndex{5, 7, 9}, []topology.NodeID{3}, nil, "keeps n2, discards [n3] through 9"},
		"full or damaged":       {[3]topology.LogIndex{0, 7, 9}, []topology.NodeID{3}, []topology.NodeID{2}, "keeps n2, discards [n3] through 9"},
		"equal former":          {[3]topology.LogIndex{5, 9, 9}, []topology.NodeID{2}, nil, "keeps n3, discards [] through 0"},
		"damaged equal voter":   {[3]topology.LogIndex{9, 0, 9}, []topology.NodeID{1}, nil, "keeps n3, discards [] through 0"},
		"both damaged":          {[3]topology.LogIndex{5, 0, 9}, []topology.NodeID{1, 3}, nil, "keeps n3, discards [] through 0"},
		"empty voter":           {[3]topology.LogIndex{0, 0, 9}, []topology.NodeID{3}, nil, "keeps n3, discards [] through 0"},
	} {
		current := newTestMap(3, 1, 1, 1)
		current.Group(0).Replicas = []topology.ReplicaID{1}
		current.Group(0).Epoch = 1
		reports := map[topology.NodeID]*nodeReport{}
		for index, lastIndex := range test.lastIndexes {
			node := topology.NodeID(index + 1)
			id := topology.NewReplicaID(node, 0)
			reports[node] = &nodeReport{Replicas: []replicaReport{
				{ID: id, LastIndex: lastIndex, LastTerm: 2, IsRecovering: true, IsDamaged: slices.Contains(test.damaged, node)},
				{Shard: topology.MetadataShard, ID: id, IsLeader: node == 2},
			}}
			if slices.Contains(test.failedDisk, node) {
				reports[node].DiskFailure = "no space left on device"
			}
		}
		observed := newObservation(current, reports)
		hasChoice := test.lastIndexes[0]+test.lastIndexes[1] > 0
		if checked := listReplicasToCheck(observed); slices.Contains(checked, shardReplica{0, 3}) != hasChoice {
			t.Errorf("%s: the files of %v are checked, expected those of n3 if and only if another replica has data", name, checked)
		}
		plan := planForcedRecovery(observed)[0]
		givenUp := slices.DeleteFunc(append(plan.LostNodes, plan.DiscardedNode), func(name string) bool { return name == "" })
		actual := fmt.Sprintf("keeps %s, discards %v through %d", plan.Node, givenUp, plan.DiscardedLastIndex)
		if actual != test.expected || plan.IsDamaged != slices.Contains(test.damaged, plan.survivor.Node()) || len(plan.RebuiltNodes) != 2 {
			t.Errorf("%s: the plan %+v %s, expected that it %s", name, plan, actual, test.expected)
		}
	}
}

// The survivor n1 has returned on a disk from before its recovery, and awaits former members. Only a third voter can replace its vote.
func TestOldDiskBesideASecondVoterIsListed(t *testing.T) {
	members := []topology.ReplicaID{1, topology.NewReplicaID(2, 7), topology.NewReplicaID(3, 7)}
	for name, test := range map[string]struct {
		memberCount, mapVoterCount, logVoterCount int
		expected                                  string
	}{
		"learner":          {2, 1, 1, "keeps n2, loses [], rebuilds [n1]"},
		"promoted learner": {2, 1, 2, "keeps n2, loses [], rebuilds [n1]"},
		"two voters":       {2, 2, 2, "keeps n2, loses [], rebuilds [n1]"},
		"second learner":   {3, 2, 2, "keeps n2, loses [], rebuilds [n1 n3]"},
		"three voters":     {3, 2, 3, ""},
	} {
		current := newTestMap(3, 1, 1, 1)
		group := current.Group(0)
		group.Epoch = 1
		group.Replicas = slices.Clone(members[:test.mapVoterCount])
		if test.memberCount > test.mapVoterCount {
			group.Move.Add = members[test.mapVoterCount]
		}
		reports := map[topology.NodeID]*nodeReport{1: {Replicas: []replicaReport{
			{ID: 1, LastIndex: 4, LastTerm: 2, IsRecovering: true, IsPolling: true}, {Shard: topology.MetadataShard, ID: 1, IsLeader: true},
		}}}
		for _, id := range members[1:test.memberCount] {
			reports[id.Node()] = &nodeReport{Replicas: []replicaReport{{ID: id, LastIndex: 12, LastTerm: consensus.NewEpochTerm(1, 1), Voters: members[:test.logVoterCount]}}}
		}
		actual := ""
		for _, plan := range planForcedRecovery(newObservation(current, reports)) {
			actual += fmt.Sprintf("keeps %s, loses %v, rebuilds %v", plan.Node, plan.LostNodes, plan.RebuiltNodes)
		}
		if actual != test.expected {
			t.Errorf("%s: the plan is %q, expected %q", name, actual, test.expected)
		}
	}
}

// n1 has lost a WAL tail without entries of this shard, and n3 is down.
func TestEqualLogWithoutKnownLossSurvives(t *testing.T) {
	result := observeFounders(
		replicaReport{LastIndex: 9, LastTerm: 2, IsRecovering: true, HasLostData: true}, replicaReport{LastIndex: 9, LastTerm: 2},
	).buildRecoveryResult()
	if result.Shards[0].Node != "n2" || !slices.Equal(result.ReachableLostNodes, []string{"n1"}) {
		t.Errorf("the result is %+v, expected the survivor n2 and the reachable lost node n1", result)
	}
}

func TestFailedDiskThatAMajorityNeedsIsNamed(t *testing.T) {
	for name, test := range map[string]struct {
		runningCount int
		failedDisks  []topology.NodeID
		expected     string
	}{
		"beside a lost node":  {2, []topology.NodeID{2}, "disk of n2"},
		"two failed disks":    {3, []topology.NodeID{2, 3}, "disk of n2 and n3"},
		"no working disk":     {2, []topology.NodeID{1, 2}, "disk of n1 and n2"},
		"three failed disks":  {3, []topology.NodeID{1, 2, 3}, "disk of n1 and n2 and n3"},
		"beside two voters":   {3, []topology.NodeID{2}, ""},
		"without any failure": {2, nil, ""},
	} {
		for _, hasLeader := range []bool{false, true} {
			replicas := slices.Repeat([]replicaReport{{LastIndex: 9, LastTerm: 2, Voters: []topology.ReplicaID{1, 2, 3}}}, test.runningCount)
			replicas[0].IsLeader = hasLeader
			observed := observeFounders(replicas...)
			for _, node := range test.failedDisks {
				observed.reports[node].DiskFailure = "input/output error"
			}
			if refusal := observed.buildRecoveryResult().DiskRefusal; (refusal == "") != (test.expected == "") || !strings.Contains(refusal, test.expected) {
				t.Errorf("%s, hasLeader = %t: the refusal is %q, expected %q", name, hasLeader, refusal, test.expected)
			}
			problems := observed.buildStatus().Problems
			isNamed := slices.ContainsFunc(problems, func(problem Problem) bool {
				return problem.Severity == SeverityCritical && strings.Contains(problem.Condition, "majority needs the "+test.expected)
			})
			if isNamed != (test.expected != "") {
				t.Errorf("%s, hasLeader = %t: the problems are %+v, expected %q", name, hasLeader, problems, test.expected)
			}
		}
	}
}

// n3 is lost, and n2 runs on a failed disk. Its replica cannot be fenced, and could form a majority with a returning n3.
func TestForcedRecoveryNeedsTheNodeOfAFailedDiskStopped(t *testing.T) {
	leader := replicaReport{LastIndex: 9, LastTerm: 2, IsLeader: true}
	running := observeFounders(leader, replicaReport{LastIndex: 8, LastTerm: 2})
	running.reports[2].DiskFailure = "input/output error"
	leader.IsLeader = false // It steps down without a majority.
	for observed, expected := range map[*observation]bool{running: false, observeFounders(leader): true} {
		plan := planForcedRecovery(observed)
		if actual := slices.ContainsFunc(plan, func(recovery ForcedRecovery) bool { return recovery.Shard == "0" }); actual != expected {
			t.Errorf("with %d reports the plan %+v lists shard 0: %t, expected %t", len(observed.reports), plan, actual, expected)
		}
	}
}
