package consensus

import (
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// newRestoredCluster returns a group whose founders have installed a backup, and not run yet.
func newRestoredCluster(t *testing.T) *testCluster {
	c := newCluster(t)
	c.forgetHistory()
	clear(c.leaders)
	c.config.RestoredTerm = 1
	for id := range c.nodes {
		c.restore(id, DurableState{Base: Position{Index: 1, Term: 1}, Membership: Membership{Voters: []topology.ReplicaID{A, B, C}}})
	}
	return c
}

// Otherwise B and C could acknowledge writes and lose their disks, and A would prove that there were none.
func TestFirstElectionOfARestoredGroupNeedsEveryFounder(t *testing.T) {
	c := newRestoredCluster(t)
	if err := c.nodes[B].Vouch(); !errors.Is(err, ErrOnlyRestored) {
		t.Errorf("Vouch() = %v, expected %v", err, ErrOnlyRestored)
	}
	c.run(A, B, C)
	c.tick(10*electionTicks, B, C)
	if len(c.leaders) > 0 {
		t.Fatalf("leaders = %v, expected none without the vote of A", c.leaders)
	}
	c.requireProgress(A, B, C)
}

func TestKnownIssueRestoredGroupWaitsForADeadFounder(t *testing.T) {
	c := newRestoredCluster(t)
	c.run(A, B, C)
	c.tick(10*electionTicks, B, C)
	var result error
	if len(c.leaders) == 0 {
		result = errors.New("two of three founders have elected no leader")
	}
	knownissue.ExpectFailure(t, result)
}

func TestRestoredGroupNoticesTwoLostDisksAfterItsFirstElection(t *testing.T) {
	c := newRestoredCluster(t)
	c.run(A, B, C)
	c.isHeld = func(m *Message) bool { return m.To == A && m.Kind == MessageAppend }
	c.elect(B, A, C)
	c.commit(B, C)
	c.dropMessages()
	c.isHeld = nil
	c.replaceDisk(B, C)
	c.tick(10*electionTicks, A, B, C)
	if c.nodes[A].LastIndex() != 1 || !c.nodes[B].IsMajorityLost() {
		t.Fatalf("A has last index %d (majority lost: %t), expected the group to wait at index 1", c.nodes[A].LastIndex(), c.nodes[B].IsMajorityLost())
	}
}

// newRestoringCluster is newRestoredCluster with processes that have run since before the cluster's creation.
func newRestoringCluster(t *testing.T) *testCluster {
	c := newRestoredCluster(t)
	c.config.IsRestoringProcess = true
	return c
}

func TestRestoringProcessSuppliesTheBackupToTwoEmptiedFounders(t *testing.T) {
	c := newRestoringCluster(t)
	c.replaceDisk(A, B)
	c.tick(10*electionTicks, A, B)
	if c.nodes[A].IsMajorityLost() {
		t.Error("IsMajorityLost() = true, expected false before the report of C")
	}
	c.tick(10*electionTicks, A, B, C)
	if role := c.nodes[C].role; role != Leader {
		t.Errorf("C has role %v, expected %v", role, Leader)
	}
}

func TestKnownIssueRestoringProcessMissesAForcedStart(t *testing.T) {
	var result error
	if !newRestoringCluster(t).loseForcedStart() {
		result = errors.New("the group serves the backup without the entries of the forced start")
	}
	knownissue.ExpectFailure(t, result)
}
