package clusterstatus_test

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus/statustest"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
)

func TestStatusNamesASharedZone(t *testing.T) {
	if statustest.FindProblem(clusterstatus.Build(placementtest.ObserveHealing(0, "a", "a", "b", "c")), `shares zone "a"`) == nil {
		t.Error("two replicas in one zone are not reported")
	}
	if problem := statustest.FindProblem(clusterstatus.Build(placementtest.ObserveHealing(0, "a", "b", "c", "c")), "shares zone"); problem != nil {
		t.Errorf("separate zones give problem %+v", problem)
	}
}

func TestLagIsUnknownUntilTheReplicaHasAnsweredItsLeader(t *testing.T) {
	for _, replica := range clusterstatus.Build(placementtest.ObserveHealing(0, "", "", "", "")).Shards[0].Replicas {
		expected, isKnown := map[string]uint64{"n1": 0, "n2": 10}[replica.Node]
		if isKnown != (replica.Lag != nil) || isKnown && *replica.Lag != expected {
			t.Errorf("replica %+v, expected a known lag (%t) of %d", replica, isKnown, expected)
		}
	}
}
