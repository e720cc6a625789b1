package main

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

func TestShardEpochsNeedEveryLeaderOfTheSameCluster(t *testing.T) {
	original, recovered := clusterstatus.ShardStatus{Leader: "n1", Term: 7}, clusterstatus.ShardStatus{Leader: "n1", Term: consensus.NewEpochTerm(3, 0)}
	for _, test := range []struct {
		status   clusterstatus.Status
		expected []uint32
	}{
		{clusterstatus.Status{ClusterID: "A", Shards: []clusterstatus.ShardStatus{original, recovered}}, []uint32{0, 3}},
		{clusterstatus.Status{ClusterID: "B", Shards: []clusterstatus.ShardStatus{original, recovered}}, nil},
		{clusterstatus.Status{ClusterID: "A", Shards: []clusterstatus.ShardStatus{original, {}}}, nil},
	} {
		if actual, err := listShardEpochs(test.status, "A"); !slices.Equal(actual, test.expected) || (err != nil) != (test.expected == nil) {
			t.Errorf("listShardEpochs(%+v) = %v, %v, expected %v", test.status, actual, err, test.expected)
		}
	}
}

func TestKeepVariableOfBackupIsNoSelector(t *testing.T) {
	t.Setenv("SENSORLOG_KEEP", "7")
	parsed, err := newParser().Parse([]string{"retention", "set"})
	if err != nil {
		t.Fatal(err)
	}
	if selectors := parsed.Selected().Target.Interface().(retentionSetCommand).Keep; len(selectors) > 0 {
		t.Errorf("retention set has the selectors %q, expected none", selectors)
	}
}
