package consensus

import (
	"errors"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// requireNoLeader lets ids run alone for several election timeouts.
func (c *testCluster) requireNoLeader(ids ...topology.ReplicaID) {
	c.t.Helper()
	term := c.lastLeaderTerm
	c.tick(10*electionTicks, ids...)
	if c.lastLeaderTerm != term {
		c.t.Fatalf("%v elected replica %v", ids, c.leaders[c.lastLeaderTerm])
	}
}

// applyChanges commits the changes on A, which reaches only ids.
func (c *testCluster) applyChanges(ids []topology.ReplicaID, changes ...Change) {
	c.t.Helper()
	for _, change := range changes {
		c.proposeChange(A, change.Kind, change.Replica)
		c.tick(4, ids...)
		c.dropMessages()
	}
}

func TestOldDiskFormsNoMajority(t *testing.T) {
	c := newCluster(t)
	old := c.copyDisk(B)
	c.commit(A, B)
	c.restore(B, old)
	c.requireNoLeader(B, C)
	c.requireProgress(A, B, C)
}

func TestReplicaWithAllReportsElectsNoOlderLog(t *testing.T) {
	c := newCluster(t)
	c.commit(A, C)
	c.wipe(C)
	c.run(A, B, C)
	if c.nodes[C].IsPolling() {
		t.Fatal("C lacks a report")
	}
	c.requireNoLeader(B, C)
	c.requireProgress(A, B, C)
}

// Two rules prevent this: the lineage in the request, and the nonce in the grant.
func TestGrantForAnEarlierProcessIsNotCounted(t *testing.T) {
	c := newCluster(t)
	recoverEmpty := func(id topology.ReplicaID) {
		c.wipe(id)
		c.tick(6, A, B, C)
	}
	c.nodes[B].campaign(true)
	c.run(B)
	requests := c.takeMessages(MessageVote)
	term := requests[0].Term
	recoverEmpty(B)
	c.inFlight = requests
	c.runHolding(MessageVoteResponse, B, C)
	grants := c.takeMessages(MessageVoteResponse)
	recoverEmpty(C)
	c.nodes[B].campaign(true)
	c.run(B)
	c.dropMessages()
	c.elect(C, A)
	if term != c.nodes[C].Term() || term != c.nodes[B].Term() {
		t.Fatalf("B and C are in terms %d and %d, expected term %d of the old request", c.nodes[B].Term(), c.nodes[C].Term(), term)
	}
	c.inFlight = grants
	c.run(B, C)
	c.requireProgress(A, B, C)
}

func TestReportWaitsForTheSync(t *testing.T) {
	c := newCluster(t)
	c.nodes[A].isSyncHeld = true
	c.propose(A)
	c.reboot(B, C)
	c.run(A, B, C)
	if !c.nodes[B].IsPolling() {
		t.Fatal("A has reported a log that it has not synced")
	}
	c.reboot(A)
	c.requireProgress(A, B, C)
}

func TestPollRepeatsWhenAReportedLogIsLost(t *testing.T) {
	c := newCluster(t)
	c.propose(A)
	c.run(A)
	c.dropMessages()
	c.reboot(B, C)
	c.run(A, B, C)
	c.wipe(A)
	c.requireProgress(A, B, C)
}

func TestOldDiskAndRemovedPeersFormNoSecondGroup(t *testing.T) {
	c := newCluster(t)
	old := c.copyDisk(A)
	members := []topology.ReplicaID{A, B, C}
	for _, replacement := range [][2]topology.ReplicaID{{B, D}, {C, E}} {
		members = append(members, replacement[1])
		for _, change := range []Change{{Kind: AddLearner, Replica: replacement[1]}, {Kind: Promote, Replica: replacement[1]}, {Kind: Remove, Replica: replacement[0]}} {
			c.proposeChange(A, change.Kind, change.Replica)
			c.tick(4, members...)
		}
	}
	c.restore(A, old)
	c.requireNoLeader(A, B, C)
	if awaited := c.nodes[A].AwaitedPeers(); !slices.Equal(awaited, []topology.ReplicaID{D, E}) {
		t.Fatalf("A awaits %v, expected D and E", awaited)
	}
	c.requireProgress(A, D, E)
}

// B is removed without learning of any change. C ends its poll with reports that show the move, and is removed before it catches up.
// Its reporters then return on old disks: D after its removal, and A as the one lost disk of the group.
func TestRepeatedPollKeepsTheReportedCommit(t *testing.T) {
	c := newCluster(t)
	oldA := c.copyDisk(A)
	oldC := c.copyDisk(C)
	c.applyChanges([]topology.ReplicaID{A, C, D}, Change{Kind: AddLearner, Replica: D}, Change{Kind: Promote, Replica: D}, Change{Kind: Remove, Replica: B})
	c.restore(C, oldC)
	c.isHeld = func(m *Message) bool { return m.Kind != MessagePoll && m.Kind != MessageReport }
	c.tick(8, A, B, C, D)
	c.isHeld = nil
	c.dropMessages()
	if n := c.nodes[C]; n.IsPolling() || !n.IsRecovering() {
		t.Fatalf("C is polling: %t, recovering: %t; expected it to catch up", n.IsPolling(), n.IsRecovering())
	}
	c.applyChanges([]topology.ReplicaID{A, D, E}, Change{Kind: AddLearner, Replica: E}, Change{Kind: Promote, Replica: E}, Change{Kind: Remove, Replica: C}, Change{Kind: Remove, Replica: D})
	c.placement = Placement{Replicas: []topology.ReplicaID{A, E}}
	c.restore(A, oldA)
	c.restore(D, DurableState{})
	c.requireNoLeader(A, B, C, D)
	c.requireProgress(A, E)
}

func TestOneInformedVoterStopsOldDisksOfAFormerMembership(t *testing.T) {
	c := newCluster(t)
	oldA := c.copyDisk(A)
	oldB := c.copyDisk(B)
	for _, change := range []Change{{Kind: AddLearner, Replica: D}, {Kind: Promote, Replica: D}, {Kind: Remove, Replica: B}} {
		c.proposeChange(A, change.Kind, change.Replica)
		c.tick(4, A, B, C, D)
	}
	c.commit(A, D)
	c.restore(A, oldA)
	c.restore(B, oldB)
	c.requireNoLeader(A, B, C)
	c.requireProgress(A, C, D)
}

func TestWipedFounderIgnoresReportsFromTheCreation(t *testing.T) {
	c := newCluster(t)
	c.commit(A, C)
	c.wipe(C)
	c.inFlight = slices.DeleteFunc(slices.Clone(c.delivered), func(m Message) bool { return m.Kind != MessageReport })
	c.runHolding(MessagePoll, A, B, C)
	c.requireNoLeader(B, C)
	c.requireProgress(A, B, C)
}

func TestUncommittedRemovalDoesNotShortenThePoll(t *testing.T) {
	c := newCluster(t)
	c.proposeChange(A, Remove, C)
	c.run(A)
	c.dropMessages()
	c.elect(C, B)
	c.commit(C, B)
	c.wipe(B)
	c.tick(10*electionTicks, A, B)
	if !c.nodes[B].IsPolling() {
		t.Fatal("B has ended its poll without C, which holds a committed entry alone")
	}
	c.requireProgress(A, B, C)
}

// The voters do not know that D is one, so only its own report shows the vote that B has forgotten.
func TestPollAwaitsALearnerThatHoldsItsPromotionAlone(t *testing.T) {
	c := newCluster(t)
	c.proposeChange(A, AddLearner, D)
	c.tick(4, A, B, C, D)
	c.nodes[A].isSyncHeld = true
	c.proposeChange(A, Promote, D)
	c.run(A, D)
	c.dropMessages()
	c.start(A, c.copyDisk(A))
	c.nodes[D].campaign(true)
	c.run(B, D)
	requests := c.takeMessages(MessageVote)
	c.wipe(B)
	c.run(A, B, C)
	c.campaign(A, B)
	c.inFlight = requests
	c.run(C, D) // D wins with the votes of B and C.
	c.requireProgress(A, B, C, D)
}

func TestColdStartDoesNotAwaitADeletedReplica(t *testing.T) {
	c := newCluster(t)
	c.proposeChange(A, AddLearner, D)
	c.tick(4, A, B, C, D)
	c.proposeChange(A, Remove, D)
	c.run(A, B, C)
	if !c.nodes[A].IsMembershipSettled() {
		t.Fatal("the removal has not settled")
	}
	c.reboot(B, C)
	c.wipe(A)
	c.requireProgress(A, B, C)
}

func TestPollDoesNotAwaitTheLearnerOfATruncatedEntry(t *testing.T) {
	c := newCluster(t)
	c.proposeChange(A, AddLearner, D)
	c.run(A)
	c.dropMessages()
	c.elect(B, C)
	c.reboot(A)
	c.requireProgress(A, B, C)
}

func TestRebootedPeerStillDetectsAStaleWitness(t *testing.T) {
	c := newCluster(t)
	old := c.copyDisk(C)
	c.reboot(C) // C moves to another machine.
	c.tick(6, A, B, C)
	c.reboot(B)
	c.run(A, B)
	c.commit(A, C)
	c.start(C, old)
	c.requireNoLeader(B, C)
	c.requireProgress(A, B, C)
}

func TestLatePollDoesNotRevalidateAStaleWitness(t *testing.T) {
	c := newCluster(t)
	old := c.copyDisk(C)
	early := slices.Clone(c.delivered)
	c.reboot(C)
	c.tick(6, A, B, C)
	c.commit(A, C)
	c.inFlight = slices.DeleteFunc(early, func(m Message) bool { return m.Kind != MessagePoll || m.From != C })
	c.run(B, C)
	c.start(C, old)
	c.requireNoLeader(B, C)
	c.requireProgress(A, B, C)
}

func TestVouchedReplicaStaysTrustedWhenItsPeerReturns(t *testing.T) {
	c := newCluster(t)
	c.reboot(B)
	c.run(A, B)
	c.dropMessages()
	c.vouch(B)
	c.requireProgress(A, B)
	c.tick(6, A, B, C)
	c.requireProgress(B, C)
}

func TestMajorityOfEmptyDisksWaitsForTheOperator(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B)
	current := c.copyDisk(B)
	c.wipe(A)
	c.wipe(B)
	c.requireNoLeader(A, B, C)
	if !c.nodes[A].IsMajorityLost() {
		t.Fatal("A does not report the lost majority")
	}
	c.restore(B, current)
	c.requireProgress(A, B, C)
}

func TestFirstElectionNeedsEveryFounder(t *testing.T) {
	c := newCluster(t)
	c.committedTerms = nil
	c.lastLeaderTerm = 0
	clear(c.leaders)
	for _, id := range []topology.ReplicaID{A, B, C} {
		c.wipe(id)
	}
	c.run(A, B, C)
	c.requireNoLeader(A, B)
	c.requireProgress(A, B, C)
}

func TestFloorIgnoresALearnerWhosePromotionWasReplaced(t *testing.T) {
	c := newCluster(t)
	c.proposeChange(A, AddLearner, D)
	c.tick(4, A, B, C, D)
	c.proposeChange(A, Promote, D)
	c.run(A)
	c.dropMessages()
	c.startCampaign(B, C)
	c.runHolding(MessageAppend, B, C)
	c.run(B, D) // Only the learner receives the first entry of B's term.
	c.dropMessages()
	c.wipe(B)
	c.reboot(C)
	c.requireProgress(A, B, C, D)
}

// The only member awaits no report, so the recovery that MessageDistrust starts ends within the same call.
func TestOnlyMemberRecoversFromDistrust(t *testing.T) {
	c := newCluster(t)
	c.nodes[A].ForceRecovery(0)
	c.requireProgress(A)
	lineage := c.nodes[A].hard.Lineage
	recordedLineage := lineage + 1<<40
	c.nodes[A].HandleMessage(&Message{Kind: MessageDistrust, From: B, To: A, Nonce: lineage, Epoch: recordedLineage})
	if actual := c.nodes[A].hard.Lineage; actual <= recordedLineage {
		t.Fatalf("replica %v has lineage %d, expected more than %d", A, actual, recordedLineage)
	}
	c.requireProgress(A)
}

// The placement omits a voter that is being removed, so each other voter must know of it. D has synced
// only a prefix of the log, and the rest is in flight.
func TestPromotionWaitsUntilTheLearnerHasSyncedTheMembership(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	c.proposeChange(A, AddLearner, D)
	c.run(A, B, C)
	leader := c.nodes[A]
	index := leader.Membership().Position.Index
	for range 4 {
		c.runHolding(MessageAppend, A, D)
		for _, m := range c.takeMessages(MessageAppend) {
			m.Entries = m.Entries[:min(topology.LogIndex(len(m.Entries)), index-1-min(index-1, m.Position.Index))]
			if m.To == D && (len(m.Entries) > 0 || c.nodes[D].LastIndex() == 0) {
				c.nodes[D].HandleMessage(&m)
			}
		}
	}
	_, err := leader.ProposeChange(Change{Kind: Promote, Replica: D})
	if !leader.IsFollowerCurrent(D) || !errors.Is(err, ErrLearnerBehind) {
		t.Fatalf("promotion at index %d of %d returned %v, expected %v for a current learner (current: %t)",
			c.nodes[D].LastIndex(), index, err, ErrLearnerBehind, leader.IsFollowerCurrent(D))
	}
	c.tick(2*electionTicks, A, B, C, D)
	c.proposeChange(A, Promote, D)
	c.requireProgress(A, B, C, D)
}

// B is removed without learning of any change. C is removed with D's promotion in its log, but not that it has committed.
// Both disks stay trusted, and are a majority of the last membership that they know to be committed.
func TestTrustedMajorityMustCoverEveryReportedMembership(t *testing.T) {
	for _, isLossEvident := range []bool{true, false} {
		c := newCluster(t)
		oldA, oldD := c.copyDisk(A), DurableState{}
		c.applyChanges([]topology.ReplicaID{A, C, D}, Change{Kind: AddLearner, Replica: D})
		c.proposeChange(A, Promote, D)
		c.run(A, C)
		c.dropMessages()
		if !isLossEvident { // Evident losses of A and D alone make the group wait for the operator.
			oldA, oldD = c.copyDisk(A), c.copyDisk(D)
		}
		c.tick(4, A, D)
		c.dropMessages()
		c.applyChanges([]topology.ReplicaID{A, D}, Change{Kind: Remove, Replica: B})
		c.applyChanges([]topology.ReplicaID{A, D, E}, Change{Kind: AddLearner, Replica: E}, Change{Kind: Promote, Replica: E}, Change{Kind: Remove, Replica: C}, Change{Kind: Remove, Replica: D})
		c.placement = Placement{Replicas: []topology.ReplicaID{A, E}}
		c.restore(A, oldA)
		c.restore(D, oldD)
		c.requireNoLeader(A, B, C, D)
		c.requireProgress(A, E)
	}
}

// The entry that only A reported may have committed since, in a membership that only the placement shows.
func TestLoweringTheFloorNeedsThePlacement(t *testing.T) {
	c := newCluster(t)
	old := c.copyDisk(A)
	c.propose(A)
	c.run(A)
	c.dropMessages()
	c.reboot(B, C)
	c.runHolding(MessageAppend, A, B, C)
	c.dropMessages()
	c.placement = Placement{Replicas: []topology.ReplicaID{A, D, E}}
	c.restore(A, old)
	c.requireNoLeader(A, B, C)
	c.placement = Placement{Replicas: []topology.ReplicaID{A, B, C}}
	c.reboot(A, B, C)
	c.requireProgress(A, B, C)
}
