package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// Only n1 runs. It was down while n4 joined and replaced it, so its map is the first one.
func TestKnownIssuePlanLacksNodesThatOnlyUnreachableNodesKnow(t *testing.T) {
	plan := planForcedRecovery(placementtest.ObserveFounders(observation.ReplicaReport{LastIndex: 2, LastTerm: 1}))[0]
	if plan.Node != "n1" {
		t.Fatalf("the plan is %+v, expected it to keep n1", plan)
	}
	var result error
	if !slices.Contains(plan.LostNodes, "n4") {
		result = fmt.Errorf("the plan gives up %v, expected it to name n4 too", plan.LostNodes)
	}
	knownissue.ExpectFailure(t, result)
}
