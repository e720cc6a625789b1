package main

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

func TestShardEpochsNeedEveryLeaderOfTheSameCluster(t *testing.T) {
	original, recovered := metadata.ShardStatus{Leader: "n1", Term: 7}, metadata.ShardStatus{Leader: "n1", Term: consensus.NewEpochTerm(3, 0)}
	for _, test := range []struct {
		status   metadata.Status
		expected []uint32
	}{
		{metadata.Status{ClusterID: "A", Shards: []metadata.ShardStatus{original, recovered}}, []uint32{0, 3}},
		{metadata.Status{ClusterID: "B", Shards: []metadata.ShardStatus{original, recovered}}, nil},
		{metadata.Status{ClusterID: "A", Shards: []metadata.ShardStatus{original, {}}}, nil},
	} {
		if actual, err := listShardEpochs(test.status, "A"); !slices.Equal(actual, test.expected) || (err != nil) != (test.expected == nil) {
			t.Errorf("listShardEpochs(%+v) = %v, %v, expected %v", test.status, actual, err, test.expected)
		}
	}
}
