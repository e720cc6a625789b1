package placement_test

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestAddedShardIsNewOnlyToTheProcessesThatHaveReported(t *testing.T) {
	for format, expected := range map[topology.FormatVersion][]topology.ShardID{topology.Format6: nil, topology.Format7: {4}} {
		model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 4))
		observed, next := model.BuildObservation(), model.ClusterMap.Clone()
		next.Version++
		next.FormatVersion = format
		observed.Reports[2].ProcessID = "first"
		if err := placement.PlaceAddedShards(next, observed, 1); err != nil {
			t.Fatal(err)
		}
		if first, restarted := next.ListNewShards("first"), next.ListNewShards("restarted"); !slices.Equal(first, expected) || len(restarted) > 0 {
			t.Errorf("format %d: the new shards are %v, and %v after a restart; expected %v and none", format, first, restarted, expected)
		}
		wasActivated := next.IsActivated(next.Group(4))
		next.PendingShardCount = 0
		if wasActivated || !next.IsActivated(next.Group(4)) || next.IsActivated(next.Group(3)) || next.IsActivated(next.Group(topology.MetadataShard)) {
			t.Errorf("format %d: expected only shard 4 to count as activated, once it is no longer pending", format)
		}
	}
}
