package metadata

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/topology"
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

func TestConfirmationGivesUpOnlyTheNodesOfThePreview(t *testing.T) {
	listed := []ForcedRecovery{{Shard: "0", LostNodes: []string{"n1"}}, {Shard: "1", LostNodes: []string{"n2"}}}
	machines := newTestMachines(t, 3)
	startAll(machines)
	requireOneCluster(t, machines)
	nodes := machines[0].agent.Map().listNodeIDs()
	requireUnlisted := func(recovery ForcedRecovery, expected ...string) {
		t.Helper()
		preview := machines[1].agent.exchangePreviews(t.Context(), nodes, nil)
		if actual := preview.listUnlistedNodes([]ForcedRecovery{recovery}); !slices.Equal(actual, expected) {
			t.Errorf("%+v: unlisted nodes = %v, expected %v", recovery, actual, expected)
		}
	}
	requireUnlisted(listed[0])
	machines[0].agent.exchangePreviews(t.Context(), nodes, newRecoveryPreview(listed))
	machines[0].stop() // The node that has served the listing.
	machines[1].open() // The node that serves the confirmation restarts.
	machines[1].agent.inheritPreview(t.Context())
	machines[2].open()
	requireUnlisted(listed[0])
	requireUnlisted(ForcedRecovery{Shard: "0", LostNodes: []string{"n1", "n2"}}, "n2")
	requireUnlisted(ForcedRecovery{Shard: "0", LostNodes: []string{"n1"}, discardedNode: "n3"}, "n3")
	requireUnlisted(ForcedRecovery{Shard: "2", LostNodes: []string{"n2", "n3"}}, "n3")
	machines[1].agent.exchangePreviews(t.Context(), nodes, newRecoveryPreview(nil))
	requireUnlisted(ForcedRecovery{Shard: "0", LostNodes: []string{"n3"}})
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
