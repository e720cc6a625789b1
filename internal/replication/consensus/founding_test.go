package consensus

import (
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// replaceDisk restarts a founder on an empty disk that is known not to be its first.
func (c *testCluster) replaceDisk(ids ...topology.ReplicaID) {
	for _, id := range ids {
		c.restore(id, DurableState{HardState: HardState{DataLoss: LossProven}, Membership: Membership{Voters: []topology.ReplicaID{A, B, C}}})
	}
}

// forgetHistory lets the invariants follow a log that starts again at index 1.
func (c *testCluster) forgetHistory() {
	c.dropMessages()
	c.committedTerms = nil
}

func TestFoundersOnReplacedDisksWaitForForcedRecovery(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	c.replaceDisk(A, B, C)
	c.forgetHistory()
	c.tick(10*electionTicks, A, B, C)
	for id, n := range c.nodes {
		if n.Term() != 0 || !n.IsMajorityLost() {
			t.Fatalf("replica %v is in term %d (majority lost: %t), expected it to wait in term 0", id, n.Term(), n.IsMajorityLost())
		}
	}
	expected := NewEpochTerm(7, 1000)
	c.nodes[A].ForceRecovery(expected)
	c.requireProgress(A)
	if actual := c.nodes[A].Term(); actual != expected+1 || EpochOf(actual) != 7 {
		t.Errorf("term = %d, expected %d in epoch 7", actual, expected+1)
	}
}

func TestMajorityOfFoundersOnTheirFirstDisksLetsTheGroupForm(t *testing.T) {
	c := newCluster(t)
	c.wipe(A)
	c.wipe(B)
	c.replaceDisk(C)
	c.forgetHistory()
	clear(c.leaders)
	c.requireProgress(A, B, C)
}

// loseForcedStart starts the group by a forced recovery without C, and replaces the other disks. It reports whether the group then waits for the operator.
func (c *testCluster) loseForcedStart() (isWaiting bool) {
	c.nodes[A].ForceRecovery(0)
	c.commit(A)
	c.replaceDisk(A, B)
	c.forgetHistory()
	clear(c.leaders)
	c.lastLeaderTerm = 0
	c.tick(10*electionTicks, A, B, C)
	return len(c.leaders) == 0 && c.nodes[A].IsMajorityLost() && c.nodes[B].IsMajorityLost()
}

func TestTwoEmptyDisksAfterAForcedStartWaitForTheOperator(t *testing.T) {
	for name, newGroup := range map[string]func(*testing.T) *testCluster{"new": newFoundingCluster, "restored": newRestoredCluster} {
		for _, isRebooted := range []bool{false, true} {
			c := newGroup(t)
			c.run(A, B, C)
			if isRebooted {
				c.reboot(C)
			}
			if !c.loseForcedStart() {
				t.Fatalf("%s group, rebooted: %t: leaders = %v, expected a lost majority", name, isRebooted, c.leaders)
			}
			c.nodes[C].ForceRecovery(NewEpochTerm(2, 0))
			c.requireProgress(C)
		}
	}
}

// The survivor has a new ID, and reboots after each of its syncs. It must stay from the first one after which it has applied
// an entry. Before then its disk lacks the commit index, and the reboot cancels the recovery.
func TestSurvivorOutranksThePlacementOfTheEarlierEpoch(t *testing.T) {
	for syncCount, expectedToStay := range []bool{false, false, false, true} {
		c := newCluster(t)
		c.forgetHistory()
		survivor := topology.NewReplicaID(A.Node(), 7)
		c.placement = Placement{Replicas: []topology.ReplicaID{A, B, C}}
		c.start(survivor, DurableState{})
		n := c.nodes[survivor]
		n.ForceRecovery(0)
		for range syncCount {
			syncOnce(n, true)
		}
		if hasApplied := n.NextCommitted() != nil; hasApplied != expectedToStay || (n.disk.Commit > 0) != expectedToStay {
			t.Fatalf("after %d syncs the survivor has applied an entry: %t, with durable commit index %d; expected %t", syncCount, hasApplied, n.disk.Commit, expectedToStay)
		}
		c.reboot(survivor)
		c.run(survivor)
		if !expectedToStay {
			if epoch := EpochOf(c.nodes[survivor].Term()); epoch != 0 {
				t.Fatalf("after %d syncs the survivor is in epoch %d, expected 0", syncCount, epoch)
			}
			continue
		}
		if successor := c.nodes[survivor].FindSuccessor(); successor != 0 {
			t.Fatalf("the survivor would delete itself for replica %v", successor)
		}
		c.requireProgress(survivor)
	}
}

// runFoundingPolls lets ids exchange messages while the cluster map cannot be read, and returns those that await it.
func (c *testCluster) runFoundingPolls(ids ...topology.ReplicaID) (awaiting []topology.ReplicaID) {
	c.isPlacementUnavailable = true
	c.tick(3*electionTicks, ids...)
	for _, id := range ids {
		if _, isRequested := c.nodes[id].RequestPlacement(); isRequested {
			awaiting = append(awaiting, id)
		}
	}
	return awaiting
}

func TestOnlyFoundingProcessesNeedNoPlacement(t *testing.T) {
	for name, test := range map[string]struct {
		founding, rebooted []topology.ReplicaID
		expectedAwaiting   int
	}{
		"all":                  {founding: []topology.ReplicaID{A, B, C}},
		"a majority":           {founding: []topology.ReplicaID{A, B}},
		"a minority":           {founding: []topology.ReplicaID{A}, expectedAwaiting: 2},
		"none":                 {expectedAwaiting: 3},
		"a majority restarted": {founding: []topology.ReplicaID{A, B, C}, rebooted: []topology.ReplicaID{B, C}, expectedAwaiting: 2},
	} {
		c := newCluster(t)
		c.config.Machine = 1 // An empty disk then starts with a pre-poll, as in a server.
		c.forgetHistory()
		clear(c.leaders)
		for _, id := range []topology.ReplicaID{A, B, C} {
			c.wipe(id)
		}
		for _, id := range test.founding {
			c.nodes[id].MarkFounding()
		}
		for _, id := range test.rebooted {
			c.wipe(id)
		}
		awaiting := c.runFoundingPolls(A, B, C)
		if hasLeader := len(c.leaders) > 0; len(awaiting) != test.expectedAwaiting || hasLeader != (test.expectedAwaiting == 0) {
			t.Errorf("%s: %v await the placement, expected %d replicas; a leader was elected: %t", name, awaiting, test.expectedAwaiting, hasLeader)
		}
	}
}

// Another process has run as A meanwhile, so the group may have moved.
func TestFoundingProcessNeedsThePlacementAfterAnElection(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	c.reboot(B, C)
	c.wipe(A)
	c.nodes[A].MarkFounding()
	if awaiting := c.runFoundingPolls(A, B, C); len(awaiting) != 3 {
		t.Errorf("%v await the placement, expected all", awaiting)
	}
}

// newFoundingCluster returns a group whose founding processes have ended their poll, and have held no election yet.
func newFoundingCluster(t *testing.T) *testCluster {
	c := newCluster(t)
	c.config.Machine = 1
	c.forgetHistory()
	clear(c.leaders)
	c.lastLeaderTerm = 0
	for _, id := range []topology.ReplicaID{A, B, C} {
		c.wipe(id)
		c.nodes[id].MarkFounding()
	}
	c.run(A, B, C)
	return c
}

// If A and B could elect a leader without C, no disk would show it afterwards, and the group would have two leaders of term 1.
func TestAbsentFounderAllowsNoSecondHistoryBesideAnOldAndAnEmptyDisk(t *testing.T) {
	c := newFoundingCluster(t)
	firstDisk := c.copyDisk(A)
	c.requireNoLeader(A, B)
	c.dropMessages()
	c.restore(A, firstDisk)
	c.replaceDisk(B)
	c.requireProgress(A, B, C)
}

// C has no entry, and A and B do not count as lost by themselves, as with a cluster map in which their shard is still pending.
func TestIntactFounderNoticesTwoEmptyDisksAfterOnlyItsVote(t *testing.T) {
	c := newFoundingCluster(t)
	c.isHeld = func(m *Message) bool { return m.To == C && m.Kind == MessageAppend }
	c.elect(A, B, C)
	c.commit(A, B)
	c.dropMessages()
	c.isHeld = nil
	c.wipe(A)
	c.wipe(B)
	c.requireNoLeader(A, B, C)
	if !c.nodes[B].IsMajorityLost() {
		t.Error("IsMajorityLost() = false, expected the group to await a forced recovery")
	}
}

// A forced recovery has started the group without C, and the cluster map has lost that with the disks of A and B.
func TestFoundersWaitForTheOperatorIfTheirStartMayBeLost(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		c := newFoundingCluster(t)
		c.nodes[A].ForceRecovery(0)
		c.commit(A)
		c.wipe(A)
		c.wipe(B)
		if isRebooted {
			c.reboot(C)
		}
		c.placement = Placement{Replicas: []topology.ReplicaID{A, B, C}, MayHaveLostStart: true}
		c.forgetHistory()
		c.tick(10*electionTicks, A, B, C)
		if n := c.nodes[B]; n.Term() != 0 || !n.IsMajorityLost() {
			t.Fatalf("replica %v is in term %d (majority lost: %t), expected it to wait in term 0", B, n.Term(), n.IsMajorityLost())
		}
		c.nodes[C].ForceRecovery(NewEpochTerm(2, 0))
		c.requireProgress(C)
	}
}

func TestGroupWithALogRecoversAlthoughItsStartMayBeLost(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	c.placement = Placement{Replicas: []topology.ReplicaID{A, B, C}, MayHaveLostStart: true}
	c.wipe(A)
	c.reboot(B, C)
	c.requireProgress(A, B, C)
}

// The cluster map has lost the group, which is founded again under the same replica IDs.
func TestOriginalDiskOfAGroupThatIsFoundedAgainStopsAsDiverged(t *testing.T) {
	lost := newCluster(t)
	lost.commit(A, B, C)
	lost.commit(A, B, C)
	originalDisk := lost.copyDisk(C)
	c := newFoundingCluster(t)
	for _, n := range c.nodes {
		n.SetFirstTerm(NewEpochTerm(9, 1000))
	}
	c.requireNoLeader(A, B)
	c.elect(A, A, B, C)
	for range 3 {
		c.commit(A, B, C)
	}
	if epoch := EpochOf(c.nodes[A].Term()); epoch != 9 {
		t.Errorf("the first leader is in epoch %d, expected 9", epoch)
	}
	c.restore(C, originalDisk)
	c.nodes[C].hasOtherHistory = true
	c.tick(10*electionTicks, A, B, C)
	if !c.nodes[C].HasDiverged() {
		t.Error("HasDiverged() = false on the original disk, expected true")
	}
}

func TestKnownIssueNewGroupWaitsForADeadFounder(t *testing.T) {
	c := newFoundingCluster(t)
	c.tick(10*electionTicks, A, B)
	var result error
	if len(c.leaders) == 0 {
		result = errors.New("two of three founders have elected no leader")
	}
	knownissue.ExpectFailure(t, result)
}
