package recovery_test

import (
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/metadata/metadatatest"
)

// The command recognizes a definite failure by the prefix of its message.
func TestVouchForAStoppedNodeFailsDefinitely(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	machines[2].Stop()
	_, err := machines[0].Agent.Recovery.Vouch(t.Context(), "n3", true, nil)
	if expected := "nothing was changed:"; err == nil || !strings.HasPrefix(err.Error(), expected) {
		t.Errorf("Vouch returned %v, expected the prefix %q", err, expected)
	}
}

// The survivor may start the epoch and fail before any other node hears of it.
func TestEveryReachableNodeRemembersTheEpochOfTheMetadataGroup(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	machines[2].Stop()
	machines[0].Agent.Recovery.ReserveMetadataEpoch(t.Context(), machines[0].Agent.Map().ListNodeIDs(), 4)
	for _, machine := range machines[:2] {
		if actual := machine.Agent.Recovery.ReservedEpoch(); actual != 4 {
			t.Errorf("%s has reserved epoch %d, expected 4", machine.Config.Self.Name, actual)
		}
	}
}
