package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// A forced recovery may have started shard 1 on n1 and n2, which are now empty. It is still pending in the map of n3, which was down.
func TestForcedRecoveryListsAddedShardsWhoseStartMayBeLost(t *testing.T) {
	const polling = observation.Recovering | observation.Polling
	const secondEpochVersion = 1 << clustermap.EpochVersionShift
	for name, test := range map[string]struct {
		isMetadataLost           bool
		mapVersion, groupVersion uint64
		addedReplica             observation.ReplicaReport
		expected                 []string
	}{
		"with the metadata group":       {true, 9, 9, observation.ReplicaReport{Conditions: polling}, []string{"1 on n3", "metadata on n3"}},
		"after the metadata group":      {false, secondEpochVersion, 9, observation.ReplicaReport{Conditions: polling}, []string{"1 on n1"}},
		"without a forced recovery":     {false, 9, 9, observation.ReplicaReport{Conditions: polling}, nil},
		"added after a forced recovery": {false, secondEpochVersion + 1, secondEpochVersion + 1, observation.ReplicaReport{Conditions: polling}, nil},
		"about to elect a leader":       {true, 9, 9, observation.ReplicaReport{}, []string{"metadata on n3"}},
		"rebooted after its election":   {true, 9, 9, observation.ReplicaReport{Conditions: polling, Term: 1, LastTerm: 1, LastIndex: 1}, []string{"metadata on n3"}},
	} {
		clusterMap := placementtest.NewMap(3, 1, 1, 1)
		clusterMap.Version = test.groupVersion
		clusterMap.AddPendingShard(clustermap.Group{Replicas: clusterMap.Groups[0].Replicas})
		clusterMap.Version = test.mapVersion
		reports := map[topology.NodeID]*observation.NodeReport{}
		for node := topology.NodeID(1); node <= 3; node++ {
			id := topology.NewReplicaID(node, 0)
			first := observation.ReplicaReport{ID: id, IsLeader: node == 3, Term: 1, LastTerm: 1, LastIndex: 9}
			metadata, added := first, test.addedReplica
			if test.isMetadataLost && node < 3 {
				metadata = observation.ReplicaReport{ID: id, Conditions: polling | observation.LostData | observation.MajorityLost}
				first = metadata
			}
			metadata.Shard, metadata.IsLeader = topology.MetadataShard, metadata.IsLeader && !test.isMetadataLost
			added.Shard, added.ID = 1, id
			reports[node] = &observation.NodeReport{Replicas: []observation.ReplicaReport{first, added, metadata}}
		}
		var actual []string
		for _, recovery := range planForcedRecovery(observation.NewSnapshot(clusterMap, reports)) {
			if recovery.Shard != "0" {
				actual = append(actual, recovery.Shard+" on "+recovery.Node)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the plan lists the shards %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestEpochAfterARecoveryOfTheMetadataGroupExceedsLostReservations(t *testing.T) {
	clusterMap := placementtest.NewMap(3, 1, 1, 1)
	clusterMap.Group(0).Epoch = 30
	for recoveryCount, knownEpoch := 0, uint32(30); recoveryCount < 90; recoveryCount++ {
		lostEpoch := knownEpoch
		for range lostReservationCount {
			lostEpoch, _ = drawEpoch("", lostEpoch)
		}
		SkipLostEpochs(clusterMap, 1)
		var err error
		if knownEpoch, err = drawEpoch(clusterMap.Records[epochRecordKey], 0); err != nil || knownEpoch <= lostEpoch {
			t.Fatalf("after %d recoveries: epoch %d and error %v, expected an epoch above %d", recoveryCount, knownEpoch, err, lostEpoch)
		}
		clusterMap.Records[epochRecordKey] = fmt.Sprint(knownEpoch)
	}
	clusterMap.Records[epochRecordKey] = fmt.Sprint(consensus.MaxEpoch - 2)
	SkipLostEpochs(clusterMap, 1)
	if epoch, err := drawEpoch(clusterMap.Records[epochRecordKey], 0); err != nil || epoch != consensus.MaxEpoch {
		t.Errorf("epoch %d and error %v, expected the last epoch to stay available", epoch, err)
	}
}

// A forced recovery may have started a new cluster on n1 and n2, which are now empty. Their original disks must not outrank the next one.
func TestSecondForcedStartOfANewClusterOutranksTheFirst(t *testing.T) {
	clusterMap := placementtest.NewMap(3, 1, 1, 1)
	reports := map[topology.NodeID]*observation.NodeReport{}
	for node := topology.NodeID(1); node <= 3; node++ {
		conditions := observation.Recovering | observation.Polling | observation.MajorityLost | observation.LostData.If(node < 3)
		id := topology.NewReplicaID(node, 0)
		reports[node] = &observation.NodeReport{Replicas: []observation.ReplicaReport{{ID: id, Conditions: conditions}, {Shard: topology.MetadataShard, ID: id, Conditions: conditions}}}
	}
	observed := observation.NewSnapshot(clusterMap, reports)
	if plan := planForcedRecovery(observed); len(plan) != 2 || plan[0].Node != "n3" || plan[1].Node != "n3" {
		t.Errorf("plan = %+v, expected both groups on n3", plan)
	}
	metadataEpoch := chooseMetadataEpoch(observed, 0)
	if metadataEpoch != 2 {
		t.Errorf("metadata epoch = %d, expected 2", metadataEpoch)
	}
	lostMap := clusterMap.Clone()
	SkipLostEpochs(lostMap, 1)
	SkipLostEpochs(clusterMap, metadataEpoch)
	lostEpoch, _ := drawEpoch(lostMap.Records[epochRecordKey], 0)
	if reserved, _ := parseReservedEpoch(clusterMap.Records[epochRecordKey]); reserved <= lostEpoch {
		t.Errorf("reserved shard epoch = %d, expected one above %d", reserved, lostEpoch)
	}
}

func TestShardsAddedAfterARecoveryOfTheMetadataGroupStartInAnUnusedEpoch(t *testing.T) {
	clusterMap := placementtest.NewMap(3, 1, 1, 1)
	if term := clusterMap.FindFirstTerm(); term != 0 {
		t.Errorf("FindFirstTerm() = %d before a forced recovery, expected 0", term)
	}
	lostEpoch, _ := drawEpoch("", 0)
	SkipLostEpochs(clusterMap, 1)
	laterEpoch, _ := drawEpoch(clusterMap.Records[epochRecordKey], 0)
	if epoch := consensus.EpochOf(clusterMap.FindFirstTerm()); epoch <= lostEpoch || epoch >= laterEpoch {
		t.Errorf("the first term is of epoch %d, expected one between %d and %d", epoch, lostEpoch, laterEpoch)
	}
}
