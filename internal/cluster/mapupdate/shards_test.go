package mapupdate

import (
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestAddedShardsGoToReachableNodesEvenly(t *testing.T) {
	model := placementtest.NewModel(t, placementtest.NewMap(13, 3, 1, 120))
	model.ClusterMap.LocalityKey = "farm"
	const deadNode = 13
	model.MarkDead(deadNode)
	next := model.ClusterMap.Clone()
	if err := (ShardAddition{Count: 120, PreviousCount: 120}).apply(next, model.BuildObservation()); err != nil {
		t.Fatal(err)
	}
	if err := next.Validate(); err != nil || next.Layout().ShardCount != 120 || next.CountActiveShards() != 120 || len(model.ClusterMap.Groups) != 121 {
		t.Fatalf("the map has the layout %+v, %d active shards and error %v, expected 120 shards and an unchanged original", next.Layout(), next.CountActiveShards(), err)
	}
	replicaCounts := map[topology.NodeID]int{}
	for _, shard := range next.ListPendingShards() {
		zones := map[string]bool{}
		for _, id := range next.Group(shard).Founders {
			replicaCounts[id]++
			zones[next.Node(id).Zone] = true
		}
		if len(zones) != 3 {
			t.Errorf("shard %d is in the zones %v, expected 3", shard, zones)
		}
	}
	for id, count := range replicaCounts {
		if id == deadNode || count < 28 || count > 32 {
			t.Errorf("node %d has %d of the added replicas, expected about 30, and none on node %d", id, count, deadNode)
		}
	}
}

func TestShardAdditionIsRefused(t *testing.T) {
	for expectedText, prepare := range map[string]func(*placementtest.Model, *ShardAddition){
		"no directory":        func(model *placementtest.Model, _ *ShardAddition) { model.ClusterMap.LocalityKey = "" },
		"request expects 3":   func(_ *placementtest.Model, addition *ShardAddition) { addition.PreviousCount = 3 },
		"expected 1 to 16380": func(_ *placementtest.Model, addition *ShardAddition) { addition.Count = clustermap.MaxShardCount },
		"a new shard needs 3": func(model *placementtest.Model, _ *ShardAddition) { model.MarkDead(2) },
		"an earlier addition": func(model *placementtest.Model, _ *ShardAddition) {
			model.ClusterMap.AddedShardCount, model.ClusterMap.PendingShardCount = 1, 1
		},
	} {
		model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 4))
		model.ClusterMap.LocalityKey = "farm"
		addition := ShardAddition{Count: 1, PreviousCount: 4}
		prepare(model, &addition)
		if err := addition.apply(model.ClusterMap, model.BuildObservation()); !rpc.IsRefusal(err) || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error = %v, expected a refusal with %q", err, expectedText)
		}
	}
}
