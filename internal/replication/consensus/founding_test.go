package consensus

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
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

func TestOneFounderOnItsFirstDiskLetsARestoredGroupForm(t *testing.T) {
	c := newCluster(t)
	c.config.RestoredTerm = 1
	c.wipe(A)
	c.replaceDisk(B, C)
	c.forgetHistory()
	clear(c.leaders)
	c.requireProgress(A, B, C)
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

// newFoundingCluster returns a group that has never run, whose replicas belong to founding processes.
func newFoundingCluster(t *testing.T) *testCluster {
	c := newCluster(t)
	c.forgetHistory()
	clear(c.leaders)
	c.lastLeaderTerm = 0
	c.config.Machine = 1
	for _, id := range []topology.ReplicaID{A, B, C} {
		c.start(id, DurableState{Membership: Membership{Voters: []topology.ReplicaID{A, B, C}}})
	}
	c.run(A, B, C)
	return c
}

func TestMajorityOfFoundersElectsALeaderAfterATimeout(t *testing.T) {
	c := newFoundingCluster(t)
	c.isPlacementUnavailable = true
	c.tick(foundingTimeoutElections*electionTicks-1, A, B)
	if len(c.leaders) > 0 {
		t.Fatalf("leaders = %v before the timeout, expected none without the vote of C", c.leaders)
	}
	c.requireProgress(A, B)
	c.requireProgress(A, B, C)
}

// A wins the first election, and dies after the given number of deliveries.
func TestFoundersSurviveTheLossOfOneAtEachStepOfTheFirstElection(t *testing.T) {
	for _, survivors := range [][]topology.ReplicaID{{B, C}, {A, B}} {
		for deliveryCount := range 30 {
			c := newFoundingCluster(t)
			c.delivered = nil
			c.isHeld = func(*Message) bool { return len(c.delivered) >= deliveryCount }
			c.campaign(A, B, C)
			c.isHeld = nil
			c.requireProgress(survivors...)
		}
	}
}

func TestOnlyPendingShardsOfARestoredClusterStartWithAMajority(t *testing.T) {
	c := newFoundingCluster(t)
	c.config.RestoredTerm = 1
	c.requireNoLeader(A, B)
	c.nodes[A].MarkPending()
	c.requireProgress(A, B)
}

func TestFounderThatMissedTheFirstElectionHasLostNothing(t *testing.T) {
	c := newFoundingCluster(t)
	c.requireProgress(A, B)
	c.dropMessages()
	c.replaceDisk(B)
	c.reboot(A, C)
	c.run(A, B, C)
	if c.nodes[B].IsMajorityLost() {
		t.Fatal("the majority counts as lost, expected only the disk of B to")
	}
	c.requireProgress(A, B, C)
}

// A and B have committed entries without C, and then nothing shows that but their lost disks or the cluster map.
func TestFounderThatMissedTheFirstElectionFoundsNoSecondHistory(t *testing.T) {
	for name, loseDisks := range map[string]func(*testCluster){
		"two replaced disks": func(c *testCluster) { c.replaceDisk(A, B) },
		"two empty disks with an outdated map of an added shard": func(c *testCluster) {
			c.wipe(A)
			c.wipe(B)
			c.placement.HasHadLeader = true
		},
		"the same in a restored cluster": func(c *testCluster) {
			c.config.RestoredTerm = 1
			c.replaceDisk(A, B)
			c.placement.HasHadLeader = true
		},
	} {
		c := newFoundingCluster(t)
		c.requireProgress(A, B)
		c.dropMessages()
		loseDisks(c)
		c.tick(10*electionTicks, A, B, C)
		if n := c.nodes[A]; !n.IsMajorityLost() || c.nodes[C].Term() != 0 {
			t.Errorf("%s: the majority counts as lost: %t, and C is in term %d; expected true and 0", name, n.IsMajorityLost(), c.nodes[C].Term())
		}
	}
}

func TestFounderOnACopyFromBeforeTheFirstElectionAwaitsAllPeers(t *testing.T) {
	c := newFoundingCluster(t)
	firstDisk := c.copyDisk(A)
	c.requireProgress(A, B)
	c.dropMessages()
	c.restore(A, firstDisk)
	c.requireNoLeader(A, C)
	c.requireProgress(A, B, C)
}

// Another process has run as A, and has committed entries with B, before the founding process opens its replica.
func TestSupersededFoundingProcessWinsNoElection(t *testing.T) {
	c := newFoundingCluster(t)
	firstDisk := c.copyDisk(A)
	c.replaceDisk(A)
	c.run(A, B, C)
	c.requireProgress(A, B)
	c.dropMessages()
	c.start(A, firstDisk)
	c.requireNoLeader(A, C)
}

func TestFoundersAreConfirmedOneTickAfterTheFirstElection(t *testing.T) {
	c := newFoundingCluster(t)
	c.elect(A, B, C)
	c.tick(1, A, B, C)
	for id, n := range c.nodes {
		if !n.IsConfirmed() {
			t.Errorf("replica %v is not confirmed, so it refuses follower reads", id)
		}
	}
}
