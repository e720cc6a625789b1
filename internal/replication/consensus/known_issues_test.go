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

func TestKnownIssueCleanRebootBesideADeadAndASlowPeer(t *testing.T) {
	c := newCluster(t)
	c.nodes[B].BeginShutdown()
	c.tick(2*holderTimeoutElections*electionTicks, B)
	c.dropMessages()
	c.reboot(B)
	knownissue.ExpectFailure(t, c.checkRecovery(A, B))
}

func TestKnownIssueUncleanRebootBesideADeadPeer(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B)
	c.reboot(B)
	knownissue.ExpectFailure(t, c.checkRecovery(A, B))
}

// The copy of B polls both peers and promises nothing, so only C has lost data.
func TestKnownIssueAbandonedCopyCountsAsASecondLostDisk(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	original := c.copyDisk(B)
	c.reboot(B)
	c.runHolding(MessageReport, A, B, C)
	c.dropMessages()
	c.start(B, original)
	c.tick(electionTicks, A, B)
	c.wipe(C)
	knownissue.ExpectFailure(t, c.checkRecovery(A, B, C))
}

// checkIndexIsKept returns nil if one of ids keeps waiting, or still has the entry at index.
func (c *testCluster) checkIndexIsKept(index topology.LogIndex, ids ...topology.ReplicaID) error {
	c.t.Helper()
	c.config.IsCampaignDisabled = true // A leader without the entry would fail the cluster's own check.
	if c.checkRecovery(ids...) != nil || slices.ContainsFunc(ids, func(id topology.ReplicaID) bool { return c.nodes[id].LastIndex() >= index }) {
		return nil
	}
	return fmt.Errorf("replicas %v may elect a leader without committed index %d", ids, index)
}

func TestKnownIssueTwoOldDisksLoseAWrite(t *testing.T) {
	c := newCluster(t)
	disks := []DurableState{c.copyDisk(A), c.copyDisk(B)}
	index := c.commit(A, B)
	c.restore(A, disks[0])
	c.restore(B, disks[1])
	knownissue.ExpectFailure(t, c.checkIndexIsKept(index, A, B, C))
}

func TestKnownIssueWrongVouchLosesAWrite(t *testing.T) {
	c := newCluster(t)
	disk := c.copyDisk(B)
	index := c.commit(A, B)
	c.restore(B, disk)
	if err := c.nodes[B].Vouch(); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, c.checkIndexIsKept(index, B, C))
}

// C has restarted since its vote, and A's poll has replaced C's record of the lineage that asked for it.
func TestKnownIssueLateVoteEvidenceIsMissed(t *testing.T) {
	knownissue.ExpectFailure(t, newCluster(t).checkLateEvidence(involveByVote, C))
}

func TestKnownIssueLearnerOfFourVotersAwaitsADeadOne(t *testing.T) {
	c := newCluster(t)
	c.proposeChange(A, AddLearner, D)
	c.commit(A, B, C, D)
	c.proposeChange(A, Promote, D)
	c.commit(A, B, C, D)
	c.proposeChange(A, AddLearner, E)
	c.commit(A, B, C, D, E)
	c.reboot(E)
	knownissue.ExpectFailure(t, c.checkRecovery(A, B, D, E))
}
