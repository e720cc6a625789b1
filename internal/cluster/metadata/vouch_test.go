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
	_, err := machines[0].agent.Vouch(t.Context(), "n3", true)
	if expected := "nothing was changed:"; err == nil || !strings.HasPrefix(err.Error(), expected) {
		t.Errorf("Vouch returned %v, expected the prefix %q", err, expected)
	}
}
