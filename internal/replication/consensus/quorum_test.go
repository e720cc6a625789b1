package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// newClusterWithLearner returns a group that A leads, in which D has caught up.
func newClusterWithLearner(t *testing.T) *testCluster {
	c := newCluster(t)
	c.applyChanges([]topology.ReplicaID{A, B, C, D}, Change{Kind: AddLearner, Replica: D})
	c.commit(A, B, C, D)
	return c
}

func (c *testCluster) proposeReplacement(outgoing topology.ReplicaID) {
	c.t.Helper()
	if _, err := c.nodes[A].ProposeChange(Change{Kind: Promote, Replica: D, Replaced: outgoing}); err != nil {
		c.t.Fatal(err)
	}
}

// newJointCluster returns a group that A leads, in which D replaces outgoing. Every voter has synced that membership.
func newJointCluster(t *testing.T, outgoing topology.ReplicaID) *testCluster {
	c := newClusterWithLearner(t)
	c.proposeReplacement(outgoing)
	c.commit(A, B, C, D)
	return c
}

func TestJointMembershipCommitsAndElectsWithExactlyItsQuorums(t *testing.T) {
	for _, test := range []struct {
		outgoing  topology.ReplicaID
		followers []topology.ReplicaID
		isQuorum  bool
	}{
		{C, []topology.ReplicaID{B}, true}, {C, []topology.ReplicaID{C}, false}, {C, []topology.ReplicaID{D}, false},
		{C, []topology.ReplicaID{C, D}, true}, {A, []topology.ReplicaID{D}, false}, {A, []topology.ReplicaID{B}, false},
		{A, []topology.ReplicaID{B, C}, true}, {A, []topology.ReplicaID{B, D}, true},
	} {
		c := newJointCluster(t, test.outgoing)
		leader := c.nodes[A]
		round := leader.RequestRead()
		c.tick(2, append(test.followers, A)...)
		isConfirmed := leader.ConfirmedReadRound() >= round
		index := c.propose(A)
		c.tick(3*electionTicks, append(test.followers, A)...)
		isCommitted, isLeading := leader.Commit() >= index, leader.Role() == Leader
		c.dropMessages()
		isElected := c.campaign(A, test.followers...)
		if slices.Contains([]bool{isConfirmed, isCommitted, isLeading, isElected}, !test.isQuorum) {
			t.Errorf("outgoing %v, followers %v: read confirmed %t, committed %t, still leading %t, elected %t; expected %t",
				test.outgoing, test.followers, isConfirmed, isCommitted, isLeading, isElected, test.isQuorum)
		}
	}
}

func TestJointMembershipSurvivesRestartsSegmentsAndLearnerChanges(t *testing.T) {
	c := newJointCluster(t, C)
	c.applyChanges([]topology.ReplicaID{A, B}, Change{Kind: AddLearner, Replica: E})
	c.commit(A, B)
	if membership := UnmarshalMembership(c.nodes[A].Membership().Marshal()); membership.Outgoing != C || membership.Incoming != D ||
		!slices.Equal(membership.Learners, []topology.ReplicaID{E}) {
		t.Fatalf("the decoded membership is %+v, expected that %v replaces %v beside the learner %v", membership, D, C, E)
	}
	c.applyChanges([]topology.ReplicaID{A, B}, Change{Kind: Remove, Replica: E})
	c.install(B, A)
	c.start(A, c.copyDisk(A))
	c.start(B, c.copyDisk(B))
	c.requireProgress(A, B)
}

func TestMalformedJointMembershipIsInvalid(t *testing.T) {
	for _, learners := range [][]topology.ReplicaID{{0}, {0, C}, {0, C, C}, {0, C, E}, {0, E, D}, {0, C, D, A}} {
		if isValidMembership(Membership{Voters: []topology.ReplicaID{A, B, C, D}, Learners: learners}.Marshal()) {
			t.Errorf("the encoded learners %v are accepted", learners)
		}
	}
}

func TestPromotionIsPlainBeforeFormat7(t *testing.T) {
	c := newClusterWithLearner(t)
	c.config.Format = &topology.ClusterFormat{}
	c.config.Format.Raise(topology.Format6)
	c.proposeReplacement(C)
	if membership := c.nodes[A].Membership(); membership.Incoming != 0 || !membership.IsVoter(D) {
		t.Errorf("the membership is %+v, expected four plain voters", membership)
	}
}

// Without the plain membership in between, A and D would commit the removal of C while B and C elect a leader.
func TestThirdVoterIsRemovedOnlyAfterTheJointMembershipHasEnded(t *testing.T) {
	c := newJointCluster(t, A)
	removal := Change{Kind: Remove, Replica: C}
	_, err := c.nodes[A].ProposeChange(removal)
	c.tick(4, A, D)
	c.dropMessages()
	c.elect(B, C)
	if !errors.Is(err, ErrChangePending) {
		t.Fatalf("the removal gave error %v, expected %q", err, ErrChangePending)
	}

	c = newJointCluster(t, A)
	_, _ = c.nodes[A].ProposeChange(removal)
	c.commit(A, B, D)
	c.applyChanges([]topology.ReplicaID{A, B, D}, removal)
	c.commit(A, D)
}

func TestJointMembershipIsKeptWhileItsPlainOneCouldNotCommit(t *testing.T) {
	c := newJointCluster(t, C)
	c.applyChanges([]topology.ReplicaID{A, B, E}, Change{Kind: AddLearner, Replica: E})
	c.tick(3*electionTicks, A, B, E)
	if _, err := c.nodes[A].ProposeChange(Change{Kind: Promote, Replica: E, Replaced: C}); err == nil {
		t.Errorf("replica %v was promoted in a joint membership", E)
	}
	c.commit(A, B)
}

func TestIncomingVoterIsRemovedWithoutTheOutgoingOne(t *testing.T) {
	c := newClusterWithLearner(t)
	c.proposeReplacement(C)
	c.commit(A, B)
	if _, err := c.nodes[A].ProposeChange(Change{Kind: Remove, Replica: C}); !errors.Is(err, ErrVoterBehind) {
		t.Fatalf("the removal of %v gave error %v, expected %q", C, err, ErrVoterBehind)
	}
	c.applyChanges([]topology.ReplicaID{A, B}, Change{Kind: Remove, Replica: D})
	c.requireProgress(A, B, C)
}

func TestLossOfAJointQuorumWaitsForTheOperator(t *testing.T) {
	c := newJointCluster(t, C)
	c.commit(A, B)
	c.wipe(A)
	c.wipe(B)
	c.requireNoLeader(A, B, C, D)
	if !c.nodes[A].IsMajorityLost() {
		t.Errorf("replica %v reports no lost majority", A)
	}
}

func TestJointMembershipRebuildsTheDisksOfOneZone(t *testing.T) {
	c := newJointCluster(t, C)
	c.commit(A, C, D)
	c.wipe(C)
	c.wipe(D)
	c.requireProgress(A, B, C, D)
}

func TestJointQuorumRestartsWithoutTheOtherZone(t *testing.T) {
	c := newJointCluster(t, C)
	c.restore(B, c.stop(B, A))
	c.requireProgress(A, B)
	c.reboot(A, B)
	c.requireNoLeader(A, B)
	c.vouch(A)
	c.vouch(B)
	c.requireProgress(A, B)
}

// A and one follower commit a removal, and then an entry that no other replica has. Both lose their disks.
func TestLossOfTheMajorityAfterARemovalWaitsForTheOperator(t *testing.T) {
	for _, test := range []struct{ outgoing, removed, follower topology.ReplicaID }{{C, C, D}, {C, D, C}, {0, C, D}, {0, B, C}} {
		for _, isRemovalReported := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v, reported %t", test, isRemovalReported), func(t *testing.T) {
				c := newJointCluster(t, test.outgoing)
				c.proposeChange(A, Remove, test.removed)
				if isRemovalReported {
					isLost := func(id topology.ReplicaID) bool { return id == A || id == test.follower }
					survivor := slices.DeleteFunc(slices.Clone(c.nodes[A].Membership().Voters), isLost)[0]
					c.runHolding(MessageAppendResponse, A, survivor)
				}
				c.commit(A, test.follower)
				c.dropMessages()
				c.wipe(A)
				c.wipe(test.follower)
				c.requireNoLeader(A, B, C, D)
				if !c.nodes[A].IsMajorityLost() {
					t.Errorf("replica %v reports no lost majority", A)
				}
			})
		}
	}
}

// B holds the removal of C without knowing that it has committed, so the lost disk of C does not count.
func TestLostDiskOfAReportedRemovalIsNoSecondLoss(t *testing.T) {
	for _, outgoing := range []topology.ReplicaID{C, 0} {
		c := newJointCluster(t, outgoing)
		c.proposeChange(A, Remove, C)
		c.runHolding(MessageAppendResponse, A, B)
		c.dropMessages()
		c.wipe(A)
		c.wipe(C)
		c.tick(10*electionTicks, A, B, C, D)
		c.requireProgress(A, B, D)
	}
}

// newClusterWithVoters returns a group that A leads. voters is a prefix of A, B, C, D, and all of them have synced that membership.
func newClusterWithVoters(t *testing.T, voters ...topology.ReplicaID) *testCluster {
	if len(voters) == 4 {
		return newJointCluster(t, 0)
	}
	c := newCluster(t)
	if len(voters) < 3 {
		c.nodes[A].ForceRecovery(0)
		c.commit(A)
	}
	if len(voters) == 2 {
		c.applyChanges(voters, Change{Kind: AddLearner, Replica: B}, Change{Kind: Promote, Replica: B})
	}
	c.commit(A, slices.Clone(voters[1:])...)
	return c
}

// startOnEmptyDisk restarts id as a node does whose cluster map shows that it has held a replica.
func (c *testCluster) startOnEmptyDisk(id topology.ReplicaID) {
	c.restore(id, DurableState{HardState: HardState{DataLoss: LossProven}})
}

// The smallest quorum commits the promotion of E, and then an entry that no other replica has. All of its replicas lose their disks.
func TestLossOfTheMajorityAfterAPromotionWaitsForTheOperator(t *testing.T) {
	for _, test := range []struct {
		voters, quorum []topology.ReplicaID
		replaced       topology.ReplicaID
	}{
		{[]topology.ReplicaID{A, B}, []topology.ReplicaID{A, E}, 0},
		{[]topology.ReplicaID{A, B}, []topology.ReplicaID{A, E}, B},
		{[]topology.ReplicaID{A, B, C}, []topology.ReplicaID{A, B, E}, 0},
		{[]topology.ReplicaID{A, B, C}, []topology.ReplicaID{A, B}, C},
		{[]topology.ReplicaID{A, B, C}, []topology.ReplicaID{A, C, E}, C},
		{[]topology.ReplicaID{A, B, C, D}, []topology.ReplicaID{A, B, E}, 0},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newClusterWithVoters(t, test.voters...)
			members := append(slices.Clone(test.voters), E)
			c.applyChanges(members, Change{Kind: AddLearner, Replica: E})
			if _, err := c.nodes[A].ProposeChange(Change{Kind: Promote, Replica: E, Replaced: test.replaced}); err != nil {
				t.Fatal(err)
			}
			c.commit(A, slices.Clone(test.quorum[1:])...)
			for _, id := range test.quorum {
				c.startOnEmptyDisk(id)
			}
			c.requireNoLeader(members...)
			if !c.nodes[A].IsMajorityLost() {
				t.Errorf("replica %v reports no lost majority", A)
			}
		})
	}
}

// The learner E is still in term 0, because no message of the leader has reached it.
func TestNewLearnerIsNoSecondLostDisk(t *testing.T) {
	for _, voters := range [][]topology.ReplicaID{{A, B}, {A, B, C}, {A, B, C, D}} {
		for _, learnerState := range []string{"running", "polling", "catching up"} {
			t.Run(fmt.Sprintf("%v, %s", voters, learnerState), func(t *testing.T) {
				c := newClusterWithVoters(t, voters...)
				members := append(slices.Clone(voters), E)
				c.applyChanges(voters, Change{Kind: AddLearner, Replica: E})
				c.step(E)
				if learnerState != "running" {
					c.reboot(E)
				}
				if learnerState == "catching up" {
					c.isHeld = func(m *Message) bool { return m.To == E && m.Kind != MessageReport }
					c.nodes[E].addPollTarget(B)
					c.tick(electionTicks, members...)
					c.isHeld = nil
					c.dropMessages()
					if learner := c.nodes[E]; learner.IsPolling() || !learner.IsRecovering() {
						t.Fatalf("replica %v is not catching up (polling: %t)", E, learner.IsPolling())
					}
				}
				c.startOnEmptyDisk(A)
				c.requireProgress(members...)
			})
		}
	}
}

func TestOneLostDiskBesideALearnerIsRebuilt(t *testing.T) {
	for _, voters := range [][]topology.ReplicaID{{A}, {A, B}, {A, B, C}} {
		members := append(slices.Clone(voters), E)
		for _, lost := range members {
			c := newClusterWithVoters(t, voters...)
			c.applyChanges(members, Change{Kind: AddLearner, Replica: E})
			c.startOnEmptyDisk(lost)
			if len(voters) == 1 && lost == A { // The sole voter is a majority.
				c.nodes[A].addPollTarget(E)
				c.requireNoLeader(members...)
				continue
			}
			c.requireProgress(members...)
		}
	}
}
