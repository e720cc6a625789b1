package controller

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestControllerContinuesNoMapOfAnotherMembership(t *testing.T) {
	stored := placementtest.ExtendMap(placementtest.NewMap(3, 1, 1, 1), 1, 5)
	voters := stored.Group(topology.MetadataShard).Replicas
	newer := placementtest.ExtendMap(stored, 0, 4)
	for name, test := range map[string]struct {
		cached    *clustermap.Map
		voters    []topology.ReplicaID
		epoch     uint32
		isRefused bool
	}{
		"own map in mid-change":           {stored, voters[:1], 0, false},
		"old disk of a single node":       {newer, voters[:1], 0, true},
		"whole group rolled back":         {newer, voters, 0, false},
		"forced recovery":                 {newer, voters[:1], 1, false},
		"map of a second forced recovery": {placementtest.ForceMap(newer, 2), voters[:1], 1, true},
	} {
		if err := checkMapOrigin(test.cached, stored.Version, test.voters, test.epoch); (err != nil) != test.isRefused {
			t.Errorf("%s: error = %v", name, err)
		}
	}
}
