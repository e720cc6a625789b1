package metadata

import (
	"strings"
	"testing"
)

// The command recognizes a definite failure by the prefix of its message.
func TestVouchForAStoppedNodeFailsDefinitely(t *testing.T) {
	machines := newTestMachines(t, 3)
	startAll(machines)
	requireOneCluster(t, machines)
	machines[2].stop()
	_, err := machines[0].agent.Vouch(t.Context(), "n3", true, nil)
	if expected := "nothing was changed:"; err == nil || !strings.HasPrefix(err.Error(), expected) {
		t.Errorf("Vouch returned %v, expected the prefix %q", err, expected)
	}
}

func TestVouchCoversOnlyTheListedProcesses(t *testing.T) {
	report := &nodeReport{ProcessID: "second", Replicas: []replicaReport{{IsRecovering: true, IsPolling: true, LastIndex: 7}}}
	for listedID, expectedCount := range map[string]int{"first": 0, "second": 1} {
		if result := planVouch("n1", report, true, []string{listedID}); len(result.replicas) != expectedCount || len(result.Refusals) != 1-expectedCount {
			t.Errorf("with process %q in the listing: %+v, expected %d vouched replicas", listedID, result, expectedCount)
		}
	}
}
