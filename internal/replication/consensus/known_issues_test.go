package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// checkRecovery connects ids, and returns nil if none of them is still recovering afterwards.
func (c *testCluster) checkRecovery(ids ...topology.ReplicaID) error {
	c.tick(10*electionTicks, ids...)
	if index := slices.IndexFunc(ids, func(id topology.ReplicaID) bool { return c.nodes[id].IsRecovering() }); index >= 0 {
		n := c.nodes[ids[index]]
		return fmt.Errorf("replica %v awaits %v (majority lost: %t)", n.id, n.AwaitedPeers(), n.IsMajorityLost())
	}
	return nil
}

func TestKnownIssueCleanRebootBesideADeadAndASilentPeer(t *testing.T) {
	c := newCluster(t)
	c.nodes[B].BeginShutdown()
	c.tick(2*holderTimeoutElections*electionTicks, B)
	c.dropMessages()
	c.reboot(B)
	knownissue.ExpectFailure(t, c.checkRecovery(A, B))
}
