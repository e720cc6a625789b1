package metadata

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// observeFounders gives the founders n1, n2 and so on their replicas of shard 0. The other nodes do not answer.
func observeFounders(replicas ...replicaReport) *observation {
	reports := map[topology.NodeID]*nodeReport{}
	for index, report := range replicas {
		report.ID = topology.NewReplicaID(topology.NodeID(index+1), 0)
		reports[report.ID.Node()] = &nodeReport{Replicas: []replicaReport{report}}
	}
	return newObservation(newTestMap(3, 1, 1, 1), reports)
}

func TestForcedRecoveryPrefersAnIntactReplicaAndListsEveryOther(t *testing.T) {
	damaged := replicaReport{LastTerm: 1, LastIndex: 9, IsDamaged: true}
	emptied := replicaReport{IsRecovering: true, HasLostData: true, IsMajorityLost: true}
	failedDisk := observeFounders(replicaReport{LastTerm: 2, LastIndex: 10}, replicaReport{LastTerm: 1, LastIndex: 9, IsRecovering: true})
	failedDisk.reports[1].DiskFailure = "input/output error"
	fullDisks := observeFounders(damaged, replicaReport{LastTerm: 1, LastIndex: 9, IsRecovering: true})
	for _, report := range fullDisks.reports {
		report.DiskFailure = "0 bytes are free"
	}
	for name, test := range map[string]struct {
		observed *observation
		expected string
	}{
		"equal logs": {
			observeFounders(damaged, replicaReport{LastTerm: 1, LastIndex: 9, IsRecovering: true}),
			"keeps n2, damaged false, loses [n3], rebuilds [n1], discards 0",
		},
		"older intact log": {
			observeFounders(damaged, replicaReport{LastTerm: 1, LastIndex: 7, IsRecovering: true}),
			"keeps n2, damaged false, loses [n3], rebuilds [n1], discards 9",
		},
		"intact replica is an old copy": {
			observeFounders(damaged, replicaReport{LastTerm: 1, LastIndex: 2, IsRecovering: true, HasLostData: true}),
			"keeps n1, damaged true, loses [n2 n3], rebuilds [], discards 0",
		},
		"failed disk": {failedDisk, "keeps n2, damaged false, loses [n3], rebuilds [n1], discards 10"},
		"full disks":  {fullDisks, "keeps n2, damaged false, loses [n3], rebuilds [n1], discards 0"},
		"all emptied": {observeFounders(emptied, emptied, emptied), "keeps n1, damaged false, loses [n2 n3], rebuilds [], discards 0"},
		"no replica on a reachable node": {
			newObservation(newTestMap(3, 1, 1, 1), map[topology.NodeID]*nodeReport{2: {}}),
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
	emptied := replicaReport{IsRecovering: true, IsPolling: true, HasLostData: true}
	rebooted := replicaReport{LastTerm: 1, LastIndex: 9, IsRecovering: true, IsPolling: true}
	failedDisk := observeFounders(emptied, rebooted, rebooted)
	failedDisk.reports[3].DiskFailure = "input/output error"
	withController := observeFounders(emptied, rebooted, rebooted)
	withController.replicas[topology.MetadataShard] = []*replicaReport{{IsLeader: true}}
	for name, test := range map[string]struct {
		observed  *observation
		isPlanned bool
	}{
		"one emptied disk":       {observeFounders(emptied, rebooted, rebooted), false},
		"two emptied disks":      {observeFounders(emptied, emptied, rebooted), true},
		"unreachable node":       {observeFounders(rebooted, rebooted), true},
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
	orphan := replicaReport{ID: topology.NewReplicaID(2, 7), IsRecovering: true, HasLostData: true}
	observed := newObservation(newTestMap(3, 1, 1, 1), map[topology.NodeID]*nodeReport{2: {Replicas: []replicaReport{orphan}}})
	if plan := planForcedRecovery(observed)[0]; plan.Node != "n2" || plan.emptyOrphan != orphan.ID || len(plan.RebuiltNodes) > 0 {
		t.Errorf("plan = %+v, expected it to replace replica %v on n2", plan, orphan.ID)
	}
}

func TestNewEpochExceedsEveryKnownOne(t *testing.T) {
	observed := observeFounders(replicaReport{Term: consensus.NewEpochTerm(3, 9)}, replicaReport{})
	requireEpochs := func(expected replica.Epochs) {
		t.Helper()
		if actual := observed.findNewestEpochs(); actual != expected {
			t.Errorf("epochs = %+v, expected %+v", actual, expected)
		}
	}
	requireEpochs(replica.Epochs{Data: 3})
	observed.clusterMap.Group(0).Epoch = 4
	observed.reports[1].MapVersion = 2 << epochVersionShift
	requireEpochs(replica.Epochs{Data: 4, Metadata: 2})
	observed.reports[2].RouteEpochs = replica.Epochs{Data: 5, Metadata: 6}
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
	if _, err := drawEpoch(fmt.Sprint(reserved), 0); !isRefusal(err) || count < 500 {
		t.Errorf("after %d recoveries: error %v, expected a refusal after at least 500", count, err)
	}
}

// The only voter awaits the maps of the nodes that an earlier recovery has given up, and cannot be vouched for.
func TestForcedRecoveryCoversAMetadataVoterOnAnotherHost(t *testing.T) {
	for refusal, expected := range map[string]string{consensus.ErrOtherMachine.Error(): "keeps n1, loses [n2 n3]", "": ""} {
		survivor := replicaReport{
			Shard: topology.MetadataShard, ID: topology.NewReplicaID(1, 0), LastIndex: 9, IsRecovering: true, IsPolling: true, VouchRefusal: refusal,
		}
		clusterMap := newTestMap(3, 1, 1, 1)
		clusterMap.Group(topology.MetadataShard).Replicas = []topology.ReplicaID{survivor.ID}
		actual := ""
		for _, plan := range planForcedRecovery(newObservation(clusterMap, map[topology.NodeID]*nodeReport{1: {Replicas: []replicaReport{survivor}}})) {
			if plan.group.Shard == topology.MetadataShard {
				actual = fmt.Sprintf("keeps %s, loses %v", plan.Node, plan.LostNodes)
			}
		}
		if actual != expected {
			t.Errorf("with vouch refusal %q: plan %q, expected %q", refusal, actual, expected)
		}
	}
}
