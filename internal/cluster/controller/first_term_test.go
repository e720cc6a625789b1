package controller

import (
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// addTwoShards applies two additions to a map without a first term, as release 0.6.0 leaves it, and returns the first term after each.
func addTwoShards(t *testing.T, metadataEpoch uint64, format topology.FormatVersion) (firstTerms [2]topology.Term) {
	model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 1))
	model.ClusterMap.LocalityKey = "farm"
	next := model.ClusterMap.Clone()
	next.Version += metadataEpoch << clustermap.EpochVersionShift
	next.FormatVersion = format
	for index := range firstTerms {
		request := mapupdate.Request{AddShards: &mapupdate.ShardAddition{Count: 1, PreviousCount: next.ShardCount}}
		if err := applyRequest(request, next, model.BuildObservation()); err != nil {
			t.Fatal(err)
		}
		next.PendingShardCount = 0
		firstTerms[index] = next.FindFirstTerm()
	}
	return firstTerms
}

func TestShardAdditionRecordsAMissingFirstTerm(t *testing.T) {
	if terms := addTwoShards(t, 0, topology.Format7); terms != [2]topology.Term{} {
		t.Errorf("first terms = %v in metadata epoch 0, expected zeros", terms)
	}
	if terms := addTwoShards(t, 1, topology.Format7); consensus.EpochOf(terms[0]) == 0 || terms[1] != terms[0] {
		t.Errorf("first terms = %v in metadata epoch 1, expected two equal terms of an epoch above 0", terms)
	}
}

func TestKnownIssueShardsAddedInFormat6RepeatTheirTerms(t *testing.T) {
	var result error
	if addTwoShards(t, 1, topology.Format6)[0] == 0 {
		result = errors.New("the added shard starts in term 1, like one that the forced recovery may have lost")
	}
	knownissue.ExpectFailure(t, result)
}
