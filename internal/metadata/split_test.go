package metadata

import (
	"errors"
	"strings"
	"testing"
)

// Both maps list both nodes as alive, so only the timelines show the split.
func TestFirstCallAcrossASplitIsRefusedAndStopsTheStaleSide(t *testing.T) {
	for _, callerIndex := range []int{0, 1} {
		machines := newTestMachines(t, 2)
		startAll(machines)
		requireOneCluster(t, machines)
		stale, present := machines[0].agent, machines[1].agent
		shared := extendMap(stale.Map(), 1, 5)
		for agent, next := range map[*Agent]*Map{stale: extendMap(shared, 2, 20), present: extendMap(shared, 0, 9)} {
			next.encode()
			agent.install(next)
		}
		presentMap := present.Map()
		caller, callee := machines[callerIndex].agent, machines[1-callerIndex].agent
		_, err := caller.refreshProcedure.call(t.Context(), callee.NodeID(), operationTimeout, 0)
		if err == nil || !strings.Contains(err.Error(), "has not shown a cluster map that agrees") {
			t.Fatalf("the call from node %d gave error %v, expected a refusal", caller.NodeID(), err)
		}
		if stale.CheckStale() == nil || present.CheckStale() != nil || present.Map() != presentMap {
			t.Fatalf("the stale node has error %v, and the present one %v with map version %d", stale.CheckStale(), present.CheckStale(), present.Map().Version)
		}
		if _, err := NewAgent(machines[0].config); !errors.Is(err, ErrStale) {
			t.Fatalf("opening the stale directory gave error %v", err)
		}
	}
}
