package mapupdate

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestDrainIsRefusedWithoutMajorityOrSpareNode(t *testing.T) {
	for _, test := range []struct {
		nodeCount int
		down      []topology.NodeID
		isRefused bool
	}{{3, nil, true}, {4, nil, false}, {4, []topology.NodeID{1}, false}, {4, []topology.NodeID{2}, true}, {9, []topology.NodeID{1, 2}, true}, {9, []topology.NodeID{8, 9}, false}} {
		model := placementtest.NewModel(t, placementtest.NewMap(test.nodeCount, 1, 1, 12))
		model.MarkDead(test.down...)
		err := setNodeState(model.ClusterMap, model.BuildObservation(), "n1", clustermap.NodeDraining)
		if rpc.IsRefusal(err) != test.isRefused {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

func TestOnlyTargetOfAnEarlierDrainIsNotDrained(t *testing.T) {
	for state, isRefused := range map[clustermap.NodeState]bool{clustermap.NodeActive: false, clustermap.NodeDraining: true} {
		model := placementtest.NewModel(t, placementtest.NewMap(3, 1, 1, 1))
		model.ClusterMap.AddNode(placementtest.NewNode(3, 1, 1))
		model.ClusterMap.Node(1).State = state
		if err := setNodeState(model.ClusterMap, model.BuildObservation(), "n4", clustermap.NodeDraining); rpc.IsRefusal(err) != isRefused {
			t.Errorf("while n1 is %s, the drain of the empty n4 gave error %v, expected a refusal: %t", state, err, isRefused)
		}
	}
}
