package recovery

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

func TestForcedRecoveryDoesNotChooseBetweenTwoHistories(t *testing.T) {
	diverged := observation.ReplicaReport{LastTerm: 1, LastIndex: 20, Conditions: observation.Diverged}
	emptied := observation.ReplicaReport{Conditions: observation.Recovering | observation.LostData}
	observed := placementtest.ObserveFounders(diverged, emptied, observation.ReplicaReport{LastTerm: 2, LastIndex: 9})
	if err := checkSingleHistory(observed, planForcedRecovery(observed)); !rpc.IsRefusal(err) {
		t.Errorf("with both histories running, the error is %v; expected a refusal", err)
	}
	observed = placementtest.ObserveFounders(diverged, emptied)
	plan := planForcedRecovery(observed)
	if err := checkSingleHistory(observed, plan); err != nil || plan[0].Node != "n1" {
		t.Errorf("with n3 stopped, the plan keeps %s with error %v; expected n1", plan[0].Node, err)
	}
}
