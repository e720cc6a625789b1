package metadata

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/internal/topology"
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

// Release 0.4.0 cannot check its files, so a former replica with data stays until the group has a second voter.
func TestSoleVoterOfAnEarlierReleaseAwaitsOnlyEmptyOrphans(t *testing.T) {
	current := newTestMap(3, 1, 1, 1)
	group := current.Group(0)
	group.Replicas = []topology.ReplicaID{1}
	for format, expected := range map[topology.FormatVersion][]topology.ReplicaID{topology.Format3: {2}, topology.NewestFormat: {2, 3}} {
		observed := newObservation(current, map[topology.NodeID]*nodeReport{
			1: {SupportedFormat: format, Replicas: []replicaReport{{ID: 1, IsLeader: true, Voters: group.Replicas}}},
			2: {Replicas: []replicaReport{{ID: 2}}},
			3: {Replicas: []replicaReport{{ID: 3, LastIndex: 5}}},
		})
		if actual := observed.findDroppableOrphans(group); !slices.Equal(actual, expected) {
			t.Errorf("format %d: the orphans to drop are %v, expected %v", format, actual, expected)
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

func TestMetadataSurvivorOfAnEarlierReleaseNeedsACommittedLog(t *testing.T) {
	for _, test := range []struct {
		format          topology.FormatVersion
		commitIndex     topology.LogIndex
		expectedRefusal bool
	}{{topology.Format3, 8, true}, {topology.Format3, 9, false}, {topology.Format5, 8, false}} {
		observed := newObservation(newTestMap(3, 1, 1, 1), map[topology.NodeID]*nodeReport{1: {SupportedFormat: test.format, Replicas: []replicaReport{
			{ID: 1, LastIndex: 9}, {Shard: topology.MetadataShard, ID: 1, LastIndex: 9, CommitIndex: test.commitIndex},
		}}})
		plan := planForcedRecovery(observed)
		dataErr, metadataErr := observed.checkSurvivorRelease(plan[0]), observed.checkSurvivorRelease(plan[1])
		if dataErr != nil || isRefusal(metadataErr) != test.expectedRefusal {
			t.Errorf("%+v: the data shard gave error %v, and the metadata group %v", test, dataErr, metadataErr)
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

// The survivor has returned on a disk from before its recovery, and awaits former members. The second voter cannot be elected without it.
func TestKnownIssueOldDiskBesideASecondVoterIsNotListed(t *testing.T) {
	current := newTestMap(3, 1, 1, 1)
	second := topology.NewReplicaID(2, 7)
	current.Group(0).Replicas = []topology.ReplicaID{1}
	current.Group(0).Move.Add = second
	current.Group(0).Epoch = 1
	plan := planForcedRecovery(newObservation(current, map[topology.NodeID]*nodeReport{
		1: {Replicas: []replicaReport{{ID: 1, LastIndex: 4, LastTerm: 2, IsRecovering: true, IsPolling: true}}},
		2: {Replicas: []replicaReport{{ID: second, LastIndex: 12, LastTerm: consensus.NewEpochTerm(1, 1), Voters: []topology.ReplicaID{1, second}}}},
		3: {Replicas: []replicaReport{{Shard: topology.MetadataShard, ID: 3, IsLeader: true}}},
	}))
	var result error
	if len(plan) != 1 || plan[0].Node != "n2" {
		result = fmt.Errorf("the plan is %+v, expected it to keep n2", plan)
	}
	knownissue.ExpectFailure(t, result)
}
