package recovery

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
)

func TestVouchCoversOnlyTheListedProcesses(t *testing.T) {
	report := &observation.NodeReport{ProcessID: "second", Replicas: []observation.ReplicaReport{{Conditions: observation.Recovering | observation.Polling, LastIndex: 7}}}
	for listedID, expectedCount := range map[string]int{"first": 0, "second": 1} {
		if result := planVouch("n1", report, true, []string{listedID}); len(result.replicas) != expectedCount || len(result.Refusals) != 1-expectedCount {
			t.Errorf("with process %q in the listing: %+v, expected %d vouched replicas", listedID, result, expectedCount)
		}
	}
}
