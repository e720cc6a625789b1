package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

func TestForcedRecoveryPrefersAnIntactReplicaAndListsEveryOther(t *testing.T) {
	damaged := observation.ReplicaReport{LastTerm: 1, LastIndex: 9, Conditions: observation.Damaged}
	emptied := observation.ReplicaReport{Conditions: observation.Recovering | observation.LostData | observation.MajorityLost}
	failedDisk := placementtest.ObserveFounders(observation.ReplicaReport{LastTerm: 2, LastIndex: 10}, observation.ReplicaReport{LastTerm: 1, LastIndex: 9, Conditions: observation.Recovering})
	failedDisk.Reports[1].DiskFailure = "input/output error"
	fullDisks := placementtest.ObserveFounders(damaged, observation.ReplicaReport{LastTerm: 1, LastIndex: 9, Conditions: observation.Recovering})
	for _, report := range fullDisks.Reports {
		report.DiskFailure = "0 bytes are free"
	}
	for name, test := range map[string]struct {
		observed *observation.Snapshot
		expected string
	}{
		"equal logs": {
			placementtest.ObserveFounders(damaged, observation.ReplicaReport{LastTerm: 1, LastIndex: 9, Conditions: observation.Recovering}),
			"keeps n2, damaged false, loses [n3], rebuilds [n1], discards 0",
		},
		"older intact log": {
			placementtest.ObserveFounders(damaged, observation.ReplicaReport{LastTerm: 1, LastIndex: 7, Conditions: observation.Recovering}),
			"keeps n2, damaged false, loses [n3], rebuilds [n1], discards 9",
		},
		"intact replica is an old copy": {
			placementtest.ObserveFounders(damaged, observation.ReplicaReport{LastTerm: 1, LastIndex: 2, Conditions: observation.Recovering | observation.LostData}),
			"keeps n1, damaged true, loses [n2 n3], rebuilds [], discards 0",
		},
		"failed disk": {failedDisk, "keeps n2, damaged false, loses [n3], rebuilds [n1], discards 10"},
		"full disks":  {fullDisks, "keeps n2, damaged false, loses [n3], rebuilds [n1], discards 0"},
		"all emptied": {placementtest.ObserveFounders(emptied, emptied, emptied), "keeps n1, damaged false, loses [n2 n3], rebuilds [], discards 0"},
		"no replica on a reachable node": {
			observation.NewSnapshot(placementtest.NewMap(3, 1, 1, 1), map[topology.NodeID]*observation.NodeReport{2: {}}),
			"keeps n2, damaged false, loses [n1 n3], rebuilds [], discards 0",
		},
	} {
		plan := planForcedRecovery(test.observed)[0]
		actual := fmt.Sprintf("keeps %s, damaged %t, loses %v, rebuilds %v, discards %d",
			plan.Node, plan.IsDamaged, plan.LostNodes, plan.RebuiltNodes, plan.DiscardedLastIndex)
		if plan.Shard != "0" || actual != test.expected {
			t.Errorf("%s: shard %s %s; expected shard 0 %s", name, plan.Shard, actual, test.expected)
		}
	}
}

func TestShardThatAwaitsOnlyTheMetadataGroupGetsNoForcedRecovery(t *testing.T) {
	emptied := observation.ReplicaReport{Conditions: observation.Recovering | observation.Polling | observation.LostData}
	rebooted := observation.ReplicaReport{LastTerm: 1, LastIndex: 9, Conditions: observation.Recovering | observation.Polling}
	failedDisk := placementtest.ObserveFounders(emptied, rebooted, rebooted)
	failedDisk.Reports[3].DiskFailure = "input/output error"
	withController := placementtest.ObserveFounders(emptied, rebooted, rebooted)
	withController.Replicas[topology.MetadataShard] = []*observation.ReplicaReport{{IsLeader: true}}
	for name, test := range map[string]struct {
		observed  *observation.Snapshot
		isPlanned bool
	}{
		"one emptied disk":       {placementtest.ObserveFounders(emptied, rebooted, rebooted), false},
		"two emptied disks":      {placementtest.ObserveFounders(emptied, emptied, rebooted), true},
		"unreachable node":       {placementtest.ObserveFounders(rebooted, rebooted), true},
		"failed disk":            {failedDisk, true},
		"working metadata group": {withController, true},
	} {
		isPlanned := slices.ContainsFunc(planForcedRecovery(test.observed), func(recovery ForcedRecovery) bool { return recovery.Shard == "0" })
		if isPlanned != test.isPlanned {
			t.Errorf("%s: planned = %t, expected %t", name, isPlanned, test.isPlanned)
		}
	}
}

// An attempt has created a replica for a shard that had none, and was canceled.
func TestForcedRecoveryReplacesTheEmptyReplicaOfAnEarlierAttempt(t *testing.T) {
	orphan := observation.ReplicaReport{ID: topology.NewReplicaID(2, 7), Conditions: observation.Recovering | observation.LostData}
	observed := observation.NewSnapshot(placementtest.NewMap(3, 1, 1, 1), map[topology.NodeID]*observation.NodeReport{2: {Replicas: []observation.ReplicaReport{orphan}}})
	if plan := planForcedRecovery(observed)[0]; plan.Node != "n2" || plan.emptyOrphan != orphan.ID || len(plan.RebuiltNodes) > 0 {
		t.Errorf("plan = %+v, expected it to replace replica %v on n2", plan, orphan.ID)
	}
}

func TestNewEpochExceedsEveryKnownOne(t *testing.T) {
	observed := placementtest.ObserveFounders(observation.ReplicaReport{Term: consensus.NewEpochTerm(3, 9)}, observation.ReplicaReport{})
	requireEpochs := func(expected replica.Epochs) {
		t.Helper()
		if actual := findNewestEpochs(observed); actual != expected {
			t.Errorf("epochs = %+v, expected %+v", actual, expected)
		}
	}
	requireEpochs(replica.Epochs{Data: 3})
	observed.Map.Group(0).Epoch = 4
	observed.Reports[1].MapVersion = 2 << clustermap.EpochVersionShift
	requireEpochs(replica.Epochs{Data: 4, Metadata: 2})
	observed.Reports[2].RouteEpochs = replica.Epochs{Data: 5, Metadata: 6}
	requireEpochs(replica.Epochs{Data: 5, Metadata: 6})

	// No replica needs to have started a reserved epoch.
	reserved, count := uint32(0), 0
	for ; reserved < consensus.MaxEpoch; count++ {
		epoch, err := drawEpoch(fmt.Sprint(reserved), 5)
		if err != nil || epoch <= max(reserved, 5) || epoch > consensus.MaxEpoch {
			t.Fatalf("after epoch %d: epoch %d, error %v", reserved, epoch, err)
		}
		reserved = epoch
	}
	if _, err := drawEpoch(fmt.Sprint(reserved), 0); !rpc.IsRefusal(err) || count < 500 {
		t.Errorf("after %d recoveries: error %v, expected a refusal after at least 500", count, err)
	}
}

// The only voter awaits the maps of the nodes that an earlier recovery has abandoned, and cannot be vouched for.
func TestForcedRecoveryCoversAMetadataVoterOnAnotherHost(t *testing.T) {
	for refusal, expected := range map[string]string{consensus.ErrOtherMachine.Error(): "keeps n1, loses [n2 n3]", "": ""} {
		survivor := observation.ReplicaReport{
			Shard: topology.MetadataShard, ID: topology.NewReplicaID(1, 0), LastIndex: 9, Conditions: observation.Recovering | observation.Polling, VouchRefusal: refusal,
		}
		clusterMap := placementtest.NewMap(3, 1, 1, 1)
		clusterMap.Group(topology.MetadataShard).Replicas = []topology.ReplicaID{survivor.ID}
		actual := ""
		for _, plan := range planForcedRecovery(observation.NewSnapshot(clusterMap, map[topology.NodeID]*observation.NodeReport{1: {Replicas: []observation.ReplicaReport{survivor}}})) {
			if plan.group.Shard == topology.MetadataShard {
				actual = fmt.Sprintf("keeps %s, loses %v", plan.Node, plan.LostNodes)
			}
		}
		if actual != expected {
			t.Errorf("with vouch refusal %q: plan %q, expected %q", refusal, actual, expected)
		}
	}
}

// The emptied survivor takes the founders for its membership, so its own poll never finds the loss.
func TestEmptiedSoleVoterBesideAnEmptyLearnerIsListed(t *testing.T) {
	for _, hasLostData := range []bool{true, false} {
		current := placementtest.NewMap(3, 1, 1, 1)
		voter, learner := topology.NewReplicaID(1, 0), topology.NewReplicaID(2, 7)
		current.Group(0).Replicas = []topology.ReplicaID{voter}
		current.Group(0).Move.Add = learner
		plan := planForcedRecovery(observation.NewSnapshot(current, map[topology.NodeID]*observation.NodeReport{
			1: {Replicas: []observation.ReplicaReport{{ID: voter, Conditions: observation.Recovering | observation.Polling | observation.LostData.If(hasLostData)}}},
			2: {Replicas: []observation.ReplicaReport{{ID: learner}}},
			3: {Replicas: []observation.ReplicaReport{{Shard: topology.MetadataShard, ID: 3, IsLeader: true}}},
		}))
		if isListed := len(plan) == 1 && plan[0].Shard == "0" && plan[0].Node == "n1"; isListed != hasLostData {
			t.Errorf("with hasLostData = %t the plan is %+v", hasLostData, plan)
		}
	}
}

// The survivor of a first recovery has lost its disk before n3's replica was deleted.
func TestFormerReplicaWithDataSurvivesAnEmptiedSoleVoter(t *testing.T) {
	learner := topology.NewReplicaID(2, 7)
	emptied := observation.ReplicaReport{ID: 1, Conditions: observation.Recovering | observation.LostData | observation.MajorityLost}
	for name, test := range map[string]struct {
		voterReplicas []observation.ReplicaReport
		learnerLogEnd consensus.Position
		expected      string
	}{
		"recreated voter":   {[]observation.ReplicaReport{emptied}, consensus.Position{}, "keeps n3 through 9, rebuilds [n2 n1]"},
		"absent voter":      {nil, consensus.Position{}, "keeps n3 through 9, rebuilds [n2]"},
		"partial learner":   {[]observation.ReplicaReport{emptied}, consensus.Position{Index: 4, Term: 2}, "keeps n3 through 9, rebuilds [n2]"},
		"caught-up learner": {[]observation.ReplicaReport{emptied}, consensus.Position{Index: 8, Term: consensus.NewEpochTerm(1, 1)}, "keeps n2 through 8, rebuilds [n3]"},
	} {
		current := placementtest.NewMap(3, 1, 1, 1)
		current.Group(0).Replicas = []topology.ReplicaID{1}
		current.Group(0).Move.Add = learner
		plan := planForcedRecovery(observation.NewSnapshot(current, map[topology.NodeID]*observation.NodeReport{
			1: {Replicas: test.voterReplicas},
			2: {Replicas: []observation.ReplicaReport{{ID: learner, LastIndex: test.learnerLogEnd.Index, LastTerm: test.learnerLogEnd.Term}}},
			3: {Replicas: []observation.ReplicaReport{{ID: 3, LastIndex: 9, LastTerm: 2, Conditions: observation.Recovering}, {Shard: topology.MetadataShard, ID: 3, IsLeader: true}}},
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
		current := placementtest.NewMap(3, 1, 1, 1)
		current.Group(0).Replicas = []topology.ReplicaID{1}
		current.Group(0).Epoch = 1
		var survivors []string
		for _, recovery := range planForcedRecovery(observation.NewSnapshot(current, map[topology.NodeID]*observation.NodeReport{
			1: {Replicas: []observation.ReplicaReport{{ID: 1, LastIndex: logEnd.Index, LastTerm: logEnd.Term, Conditions: observation.Recovering | observation.Polling}}},
			3: {Replicas: []observation.ReplicaReport{{ID: 3, LastIndex: 9, LastTerm: 2, Conditions: observation.Recovering}, {Shard: topology.MetadataShard, ID: 3, IsLeader: true}}},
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
		current := placementtest.NewMap(3, 1, 1, 1)
		current.Group(0).Replicas = []topology.ReplicaID{1}
		current.Group(0).Epoch = 1
		reports := map[topology.NodeID]*observation.NodeReport{}
		for index, lastIndex := range test.lastIndexes {
			node := topology.NodeID(index + 1)
			id := topology.NewReplicaID(node, 0)
			reports[node] = &observation.NodeReport{Replicas: []observation.ReplicaReport{
				{ID: id, LastIndex: lastIndex, LastTerm: 2, Conditions: observation.Recovering | observation.Damaged.If(slices.Contains(test.damaged, node))},
				{Shard: topology.MetadataShard, ID: id, IsLeader: node == 2},
			}}
			if slices.Contains(test.failedDisk, node) {
				reports[node].DiskFailure = "no space left on device"
			}
		}
		observed := observation.NewSnapshot(current, reports)
		hasChoice := test.lastIndexes[0]+test.lastIndexes[1] > 0
		if checked := listReplicasToCheck(observed); slices.Contains(checked, shardReplica{0, 3}) != hasChoice {
			t.Errorf("%s: the files of %v are checked, expected those of n3 if and only if another replica has data", name, checked)
		}
		plan := planForcedRecovery(observed)[0]
		abandoned := slices.DeleteFunc(append(plan.LostNodes, plan.DiscardedNode), func(name string) bool { return name == "" })
		actual := fmt.Sprintf("keeps %s, discards %v through %d", plan.Node, abandoned, plan.DiscardedLastIndex)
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
		current := placementtest.NewMap(3, 1, 1, 1)
		group := current.Group(0)
		group.Epoch = 1
		group.Replicas = slices.Clone(members[:test.mapVoterCount])
		if test.memberCount > test.mapVoterCount {
			group.Move.Add = members[test.mapVoterCount]
		}
		reports := map[topology.NodeID]*observation.NodeReport{1: {Replicas: []observation.ReplicaReport{
			{ID: 1, LastIndex: 4, LastTerm: 2, Conditions: observation.Recovering | observation.Polling}, {Shard: topology.MetadataShard, ID: 1, IsLeader: true},
		}}}
		for _, id := range members[1:test.memberCount] {
			reports[id.Node()] = &observation.NodeReport{Replicas: []observation.ReplicaReport{{ID: id, LastIndex: 12, LastTerm: consensus.NewEpochTerm(1, 1), Voters: members[:test.logVoterCount]}}}
		}
		actual := ""
		for _, plan := range planForcedRecovery(observation.NewSnapshot(current, reports)) {
			actual += fmt.Sprintf("keeps %s, loses %v, rebuilds %v", plan.Node, plan.LostNodes, plan.RebuiltNodes)
		}
		if actual != test.expected {
			t.Errorf("%s: the plan is %q, expected %q", name, actual, test.expected)
		}
	}
}

// n1 has lost a WAL tail without entries of this shard, and n3 is down.
func TestEqualLogWithoutKnownLossSurvives(t *testing.T) {
	result := buildRecoveryResult(placementtest.ObserveFounders(
		observation.ReplicaReport{LastIndex: 9, LastTerm: 2, Conditions: observation.Recovering | observation.LostData}, observation.ReplicaReport{LastIndex: 9, LastTerm: 2},
	))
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
			replicas := slices.Repeat([]observation.ReplicaReport{{LastIndex: 9, LastTerm: 2, Voters: []topology.ReplicaID{1, 2, 3}}}, test.runningCount)
			replicas[0].IsLeader = hasLeader
			observed := placementtest.ObserveFounders(replicas...)
			for _, node := range test.failedDisks {
				observed.Reports[node].DiskFailure = "no space left on device"
			}
			if refusal := buildRecoveryResult(observed).DiskRefusal; (refusal == "") != (test.expected == "") || !strings.Contains(refusal, test.expected) {
				t.Errorf("%s, hasLeader = %t: the refusal is %q, expected %q", name, hasLeader, refusal, test.expected)
			}
			problems := clusterstatus.Build(observed).Problems
			isNamed := slices.ContainsFunc(problems, func(problem clusterstatus.Problem) bool {
				return problem.Severity == observation.SeverityCritical && strings.Contains(problem.Condition, "majority needs the "+test.expected)
			})
			if isNamed != (test.expected != "") {
				t.Errorf("%s, hasLeader = %t: the problems are %+v, expected %q", name, hasLeader, problems, test.expected)
			}
		}
	}
}

func TestForcedRecoveryKeepsTheNewestLog(t *testing.T) {
	clusterMap := placementtest.NewMap(3, 1, 1, 1)
	for name, test := range map[string]struct {
		replicas     []observation.ReplicaReport // Of n1, n2 and so on.
		expectedNode string
		expectedLost []string
	}{
		"term before index": {[]observation.ReplicaReport{{LastTerm: 1, LastIndex: 9, Conditions: observation.Recovering}, {LastTerm: 2, LastIndex: 5}}, "n2", []string{"n3"}},
		"two empty disks":   {[]observation.ReplicaReport{{Conditions: observation.Recovering}, {LastTerm: 1, LastIndex: 5}, {Conditions: observation.Recovering}}, "n2", []string{"n1", "n3"}},
		"election":          {[]observation.ReplicaReport{{LastTerm: 1, LastIndex: 5}, {LastTerm: 1, LastIndex: 5}}, "", nil},
		"new cluster":       {[]observation.ReplicaReport{{Conditions: observation.Recovering}, {Conditions: observation.Recovering}, {Conditions: observation.Recovering}}, "", nil},
	} {
		reports := map[topology.NodeID]*observation.NodeReport{}
		for index, report := range test.replicas {
			report.ID = topology.NewReplicaID(topology.NodeID(index+1), 0)
			reports[report.ID.Node()] = &observation.NodeReport{Replicas: []observation.ReplicaReport{report}}
		}
		var actual ForcedRecovery
		if first := planForcedRecovery(observation.NewSnapshot(clusterMap, reports))[0]; first.Shard == "0" {
			actual = first
		}
		if actual.Node != test.expectedNode || !slices.Equal(actual.LostNodes, test.expectedLost) {
			t.Errorf("%s: keeps %q and gives up %v, expected %q and %v", name, actual.Node, actual.LostNodes, test.expectedNode, test.expectedLost)
		}
	}
}

// The move's target is gone, and n3 has lost its disk. The other two voters are electing a leader.
func TestAbandonedMoveAndOneLostDiskAreNoLostMajority(t *testing.T) {
	clusterMap := placementtest.NewMap(3, 1, 1, 1)
	clusterMap.AddNode(clustermap.Node{Name: "n4"})
	group := clusterMap.Group(0)
	group.Move = clustermap.Move{Add: topology.NewReplicaID(4, 7), Remove: group.Replicas[0]}
	for _, voters := range [][]topology.ReplicaID{group.Replicas, group.Members()} {
		reports := map[topology.NodeID]*observation.NodeReport{}
		for id := topology.NodeID(1); id <= 3; id++ {
			report := observation.ReplicaReport{ID: topology.NewReplicaID(id, 0), LastTerm: 1, LastIndex: 5, Voters: voters}
			if id == 3 {
				report = observation.ReplicaReport{ID: report.ID, Conditions: observation.Recovering}
			}
			reports[id] = &observation.NodeReport{Replicas: []observation.ReplicaReport{report}}
		}
		isPlanned := planForcedRecovery(observation.NewSnapshot(clusterMap, reports))[0].Shard == "0"
		isPromoted := len(voters) == 4
		if isPlanned != isPromoted {
			t.Errorf("with two healthy replicas of voters %v, a forced recovery is planned: %t", voters, isPlanned)
		}
	}
}

// n1 is the only voter with data, n2 and n3 are emptied, and n4 has a former replica.
func TestForcedRecoveryComparesEveryFormerReplica(t *testing.T) {
	type report = observation.ReplicaReport
	newReport := func(lastIndex topology.LogIndex, conditions observation.Conditions) report {
		return report{LastIndex: lastIndex, LastTerm: 2, Conditions: observation.Recovering | observation.MajorityLost | conditions}
	}
	emptied := report{Conditions: observation.Recovering | observation.LostData}
	for name, test := range map[string]struct {
		replicas []report
		shard    topology.ShardID
		expected string
	}{
		"voter in catch-up": {[]report{newReport(3, observation.LostData), emptied, emptied, newReport(9, 0)}, 0, "keeps n4, discards [] through 0"},
		"lagging voter":     {[]report{newReport(8, 0), emptied, emptied, newReport(9, 0)}, 0, "keeps n4, discards [] through 0"},
		"equal voter":       {[]report{newReport(9, 0), emptied, emptied, newReport(9, 0)}, 0, "keeps n1, discards [] through 0"},
		"newer voter":       {[]report{newReport(10, observation.LostData), emptied, emptied, newReport(9, 0)}, 0, "keeps n1, discards [] through 0"},
		"damaged former":    {[]report{newReport(3, 0), emptied, emptied, newReport(9, observation.Damaged)}, 0, "keeps n1, discards [n4] through 9"},
		"both incomplete":   {[]report{newReport(3, observation.LostData), emptied, emptied, newReport(9, observation.Damaged)}, 0, "keeps n4, discards [] through 0"},
		"damaged newest":    {[]report{newReport(3, 0), newReport(12, observation.Damaged), emptied, newReport(9, 0)}, 0, "keeps n4, discards [n2] through 12"},
		"metadata group":    {[]report{newReport(3, 0), emptied, emptied, newReport(9, 0)}, topology.MetadataShard, "keeps n1, discards [n4] through 9"},
	} {
		current := placementtest.NewMap(3, 1, 1, 1)
		current.AddNode(clustermap.Node{Name: "n4"})
		reports := map[topology.NodeID]*observation.NodeReport{}
		for index, replica := range test.replicas {
			replica.Shard, replica.ID = test.shard, topology.NewReplicaID(topology.NodeID(index+1), 0)
			reports[replica.ID.Node()] = &observation.NodeReport{Replicas: []report{replica}}
		}
		result := buildRecoveryResult(observation.NewSnapshot(current, reports))
		plan := result.Shards[slices.IndexFunc(result.Shards, func(r ForcedRecovery) bool { return r.group.Shard == test.shard })]
		actual := fmt.Sprintf("keeps %s, discards [%s] through %d", plan.Node, plan.DiscardedNode, plan.DiscardedLastIndex)
		if actual != test.expected || result.IsPlanOptional != (plan.DiscardedLastIndex == 0 && !plan.IsDamaged) {
			t.Errorf("%s: the plan %s, and is optional: %t; expected that it %s", name, actual, result.IsPlanOptional, test.expected)
		}
	}
}

// The node runs on a replica that another cluster has set aside, and awaits the voters of that cluster.
func TestSingleNodeThatAwaitsFormerVotersIsListed(t *testing.T) {
	for _, hasLostData := range []bool{true, false} {
		report := observation.ReplicaReport{
			ID: 1, LastIndex: 9, LastTerm: 2, Voters: []topology.ReplicaID{1, 2, 3}, Conditions: observation.Recovering | observation.Polling | observation.LostData.If(hasLostData),
		}
		plan := planForcedRecovery(observation.NewSnapshot(placementtest.NewMap(1, 1, 1, 1), map[topology.NodeID]*observation.NodeReport{1: {Replicas: []observation.ReplicaReport{report}}}))
		if isListed := slices.ContainsFunc(plan, func(recovery ForcedRecovery) bool { return recovery.Shard == "0" }); isListed != hasLostData {
			t.Errorf("with hasLostData = %t the plan is %+v", hasLostData, plan)
		}
	}
}
