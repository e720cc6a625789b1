package consensus

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// C recovers until it has the leader's last entry, which it drops. Until then it grants no vote to B.
func TestKnownIssueDroppedBatchBesideARebootedFollowerBlocksADeletion(t *testing.T) {
	dropBatchAndRestart := func(isReboot bool) *testCluster {
		c := newCluster(t)
		c.commit(A, B, C)
		c.proposeBatch(B, C)
		if isReboot {
			c.reboot(C)
		} else {
			c.start(C, c.copyDisk(C))
		}
		c.setDiskLevel(C, DiskExhausted)
		return c
	}
	dropBatchAndRestart(false).requireDeletionCommits(A, B, C)

	c := dropBatchAndRestart(true)
	result := c.checkDeletionCommits(A, B, C)
	if leader := c.nodes[A]; result != nil && (!c.nodes[C].IsRecovering() || leader.canMajorityStoreBatch() || leader.canWinWithoutLeader(leader.findFollower(B))) {
		t.Fatalf("%v; expected the recovery of C to be the cause", result)
	}
	knownissue.ExpectFailure(t, result)

	if err := c.nodes[C].Vouch(); err != nil {
		t.Fatal(err)
	}
	c.requireDeletionCommits(A, B, C)
}

// A quorum of the joint membership needs A or D, which both have the batch and so grant no vote to B or C.
func TestKnownIssueDroppedBatchDuringAMoveBlocksADeletion(t *testing.T) {
	dropBatchBesideLearner := func() *testCluster {
		c := newCluster(t)
		c.applyChanges([]topology.ReplicaID{A, B, C, D}, Change{Kind: AddLearner, Replica: D})
		c.commit(A, B, C, D)
		c.proposeBatch(B, C)
		c.tick(2, A, B, C, D)
		return c
	}
	dropBatchBesideLearner().requireDeletionCommits(A, B, C, D)

	c := dropBatchBesideLearner()
	_, promotionErr := c.nodes[A].ProposeChange(Change{Kind: Promote, Replica: D, Replaced: C})
	result := c.checkDeletionCommits(A, B, C, D)
	if leader := c.nodes[A]; result != nil && (leader.Membership().Incoming != D || leader.canMajorityStoreBatch() || leader.canWinWithoutLeader(leader.findFollower(B))) {
		t.Fatalf("%v; expected the joint membership to be the cause (error of the promotion: %v)", result, promotionErr)
	}
	knownissue.ExpectFailure(t, result)

	c.setDiskLevel(B, DiskAmple)
	c.requireDeletionCommits(A, B, C, D)
}

// C never installs the offered segment, as if its download did not fit. Above DiskExhausted, canMajorityStoreBatch counts it anyway.
func TestKnownIssueDroppedBatchBesideAFailingDownloadBlocksADeletion(t *testing.T) {
	dropBatchBesideDownload := func(level DiskLevel) *testCluster {
		c := newCluster(t)
		c.nodes[A].Compact(c.commit(A, B), 0)
		c.setDiskLevel(C, level)
		c.tick(electionTicks, A, B, C)
		if actual := c.nodes[A].findFollower(C).state; actual != stateSegments {
			t.Fatalf("replica C has replication state %d, expected %d", actual, stateSegments)
		}
		c.proposeBatch(B)
		return c
	}
	dropBatchBesideDownload(DiskExhausted).requireDeletionCommits(A, B, C)

	c := dropBatchBesideDownload(DiskLow)
	result := c.checkDeletionCommits(A, B, C)
	if leader := c.nodes[A]; result != nil && (!leader.canMajorityStoreBatch() || !leader.canWinWithoutLeader(leader.findFollower(B))) {
		t.Fatalf("%v; expected canMajorityStoreBatch to be the cause", result)
	}
	knownissue.ExpectFailure(t, result)
}
