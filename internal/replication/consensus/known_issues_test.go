package consensus

import (
	"fmt"
	"reflect"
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

// loseDiskBesideNewLearner empties A of the voters A and B, and starts their learner E on its disk from before its first entry.
// If isPromoted, A and E have committed the promotion and a further entry in between. Otherwise E has only rebooted.
func loseDiskBesideNewLearner(t *testing.T, isPromoted bool) *testCluster {
	c := newClusterWithVoters(t, A, B)
	c.applyChanges([]topology.ReplicaID{A, B}, Change{Kind: AddLearner, Replica: E})
	c.step(E)
	firstDisk := c.copyDisk(E)
	if isPromoted {
		c.tick(electionTicks/2, A, E)
		c.proposeChange(A, Promote, E)
		c.commit(A, E)
	}
	c.dropMessages()
	c.startOnEmptyDisk(A)
	c.restore(E, firstDisk)
	return c
}

// The disks equal those after a single lost disk and a reboot, from which the group must recover by itself: TestNewLearnerIsNoSecondLostDisk.
func TestKnownIssueEmptyDiskBesideAnOldDiskOfALearnerLosesEntries(t *testing.T) {
	c, rebooted := loseDiskBesideNewLearner(t, true), loseDiskBesideNewLearner(t, false)
	for _, id := range []topology.ReplicaID{A, B, E} {
		if actual, expected := c.copyDisk(id), rebooted.copyDisk(id); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("replica %v has the disk %+v, expected the same as without the promotion: %+v", id, actual, expected)
		}
	}
	commitIndex := len(c.committedTerms)
	c.forgetHistory() // The invariants would end the test at the election.
	c.tick(10*electionTicks, A, B, E)
	var result error
	for _, id := range []topology.ReplicaID{A, B, E} {
		if c.nodes[id].IsReady() {
			result = fmt.Errorf("replica %v leads without the committed entry %d, expected the group to await a forced recovery", id, commitIndex)
		}
	}
	knownissue.ExpectFailure(t, result)
}
