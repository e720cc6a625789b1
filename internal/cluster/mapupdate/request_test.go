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
