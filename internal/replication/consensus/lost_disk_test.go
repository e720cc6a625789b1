package consensus

import (
	"errors"
	"reflect"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

func (c *testCluster) vouch(id topology.ReplicaID) {
	c.t.Helper()
	err := c.nodes[id].Vouch()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) requireVouchRefusal(id topology.ReplicaID, expected error) {
	c.t.Helper()
	err := c.nodes[id].Vouch()
	if !errors.Is(err, expected) {
		c.t.Fatalf("vouching for replica %v gave error %v, expected %q", id, err, expected)
	}
}

// stop runs the shutdown of id with peers, and returns its disk.
func (c *testCluster) stop(id topology.ReplicaID, peers ...topology.ReplicaID) DurableState {
	c.t.Helper()
	c.nodes[id].BeginShutdown()
	c.tick(electionTicks+1, append(peers, id)...)
	if !c.nodes[id].IsShutdownDone() && c.nodes[peers[0]].isFrozen() { // That holder confirms nothing.
		c.tick(holderTimeoutElections*electionTicks, append(peers, id)...)
	}
	if !c.nodes[id].IsShutdownDone() {
		c.t.Fatalf("the shutdown of replica %v has not ended", id)
	}
	c.dropMessages()
	return c.copyDisk(id)
}

// requireNoRedemption reboots B on disk, which has a token, and requires that A alone does not end its recovery.
func (c *testCluster) requireNoRedemption(disk DurableState) {
	c.t.Helper()
	disk.HardState.Lineage += 1 << 40 // Its next lineage may happen to exceed the record.
	c.restore(B, disk)
	c.tick(10*electionTicks, A, B)
	if !c.nodes[B].IsPolling() {
		c.t.Fatalf("replica %v has ended its poll without a report from %v", B, C)
	}
}

func TestVoterThatJoinsLaterDetectsAStaleWitness(t *testing.T) {
	for _, catchUp := range []string{"entries", "segment"} {
		c := newCluster(t)
		staleDisk := c.copyDisk(B)
		c.wipe(B)
		c.tick(4*electionTicks, A, B, C)
		c.proposeChange(A, AddLearner, D)
		c.commit(A, B, C)
		if catchUp == "segment" {
			c.install(D, A)
		}
		c.commit(A, C, D) // A confirms D, which therefore never hears from B.
		for _, change := range []Change{{Kind: Promote, Replica: D}, {Kind: Remove, Replica: C}} {
			c.commit(A, B, C, D)
			c.proposeChange(A, change.Kind, change.Replica)
		}
		c.commit(A, B, D)
		c.commit(A, B)
		c.start(B, staleDisk)
		c.requireNoLeader(B, D)
		if c.nodes[B].IsConfirmed() {
			t.Fatalf("%s: the stale replica is confirmed", catchUp)
		}
		c.requireProgress(A, B, D)
	}
}

func TestVouchIsRefusedOnAnotherMachine(t *testing.T) {
	c := newCluster(t)
	c.config.Machine = 1
	c.start(B, c.copyDisk(B))
	c.commit(A, B)
	c.config.Machine = 2
	for range 2 { // A start that does not recover records nothing.
		c.reboot(B)
		c.tick(electionTicks, A, B)
		c.requireVouchRefusal(B, ErrOtherMachine)
	}
	c.requireProgress(A, B, C)
	c.reboot(B)
	c.vouch(B)
	c.requireProgress(A, B)
}

// If no peer recorded the vouched lineage, a rebuilt replica could draw a lower one.
func TestVouchWaitsForAPeersReport(t *testing.T) {
	c := newCluster(t)
	c.reboot(B)
	c.vouch(B)
	c.tick(electionTicks, B)
	if !c.nodes[B].IsRecovering() {
		t.Fatal("the replica recovered without a report")
	}
	c.requireProgress(A, B)
}

func TestRestartedReplicaIsUnconfirmedUntilAPeerAnswers(t *testing.T) {
	c := newCluster(t)
	c.start(B, c.copyDisk(B))
	// The lineage exceeds B's record by chance, so that A does not learn of its loss.
	c.restore(A, DurableState{HardState: HardState{Lineage: 1 << 40}, Membership: c.nodes[B].Membership()})
	c.tick(electionTicks, A, B)
	if c.nodes[B].IsConfirmed() {
		t.Fatal("a peer with an empty disk confirmed the replica")
	}
	c.tick(4, B, C)
	if !c.nodes[B].IsConfirmed() {
		t.Fatal("an intact peer did not confirm the replica")
	}
}

func TestMajorityOfDisksKnownToBeOldWaitsForTheOperator(t *testing.T) {
	c := newCluster(t)
	oldDisks := map[topology.ReplicaID]DurableState{A: c.copyDisk(A), B: c.copyDisk(B)}
	c.commit(A, B)
	for id, disk := range oldDisks {
		disk.HardState.DataLoss = LossProven
		c.restore(id, disk)
	}
	c.requireNoLeader(A, B, C)
	c.reboot(A, B) // The evidence outlives the witness.
	c.requireNoLeader(A, B, C)
	c.requireVouchRefusal(A, ErrDiskLostData)
	if !c.nodes[A].IsMajorityLost() {
		t.Fatal("the replica does not report a lost majority")
	}
}

func TestReplicaStopsAtALeaderOfAnotherHistory(t *testing.T) {
	for id, commit := range map[topology.ReplicaID]Position{A: {}, B: {Index: 1, Term: 7}} {
		c := newCluster(t)
		c.commit(A, B)
		n := c.nodes[id]
		n.HandleMessage(&Message{Kind: MessageHeartbeat, From: D, To: id, Term: max(n.Term(), commit.Term), Commit: commit})
		c.requireNoLeader(id, C)
		if !n.HasDiverged() || n.IsConfirmed() {
			t.Fatalf("replica %v has diverged: %t, is confirmed: %t", id, n.HasDiverged(), n.IsConfirmed())
		}
	}
}

func TestTokenEndsTheRecoveryOnce(t *testing.T) {
	c := newCluster(t)
	disk := c.stop(B, A)
	c.restore(B, disk)
	c.requireProgress(A, B)
	c.requireNoRedemption(disk)
	c.requireProgress(A, B, C)
}

func TestShutdownWithLivePeersLeavesNoToken(t *testing.T) {
	c := newCluster(t)
	c.start(B, c.stop(B, A, C))
	c.requireProgress(B, C)
}

// Otherwise B would commit with C, and the copy of its disk would redeem the token afterwards.
func TestValidWitnessAndVouchAwaitTheTokenHolder(t *testing.T) {
	c := newCluster(t)
	disk := c.stop(B, A)
	c.start(B, disk)
	c.requireNoLeader(B, C)
	c.requireVouchRefusal(B, ErrShutdownTokenHeld)
	c.requireProgress(A, B)
	c.requireNoRedemption(disk)
}

func TestPollOfAnEmptyDiskVoidsTheToken(t *testing.T) {
	c := newCluster(t)
	disk := c.stop(B, A)
	c.wipe(B)
	c.requireProgress(A, B, C)
	c.requireNoRedemption(disk)
}

func TestRecoveringHolderDiscardsItsTokens(t *testing.T) {
	c := newCluster(t)
	disk := c.stop(B, A)
	holderDisk := c.copyDisk(A)
	c.restore(B, disk)
	c.requireProgress(A, B)
	c.restore(A, holderDisk)
	c.step(A)
	if tokens := c.copyDisk(A).HardState.PeerShutdownTokens; len(tokens) > 0 {
		t.Fatalf("the holder keeps tokens %v", tokens)
	}
}

func TestLateTokenMessageIsRefused(t *testing.T) {
	c := newCluster(t)
	c.isHeld = func(m *Message) bool { return m.Kind == MessageShutdownToken }
	c.nodes[B].BeginShutdown()
	c.tick(electionTicks, A, B)
	c.isHeld = nil
	late := c.takeMessages(MessageShutdownToken)
	disk := c.copyDisk(B)
	c.start(B, disk)
	c.requireProgress(A, B)
	c.nodes[A].HandleMessage(&late[0])
	c.requireNoRedemption(disk)
}

func TestReplicasThatHoldEachOthersTokensRestart(t *testing.T) {
	c := newCluster(t)
	c.nodes[A].BeginShutdown()
	c.start(B, c.stop(B, A))
	c.start(A, c.copyDisk(A))
	if c.nodes[A].ShutdownTokenHolder() != B || c.nodes[B].ShutdownTokenHolder() != A {
		t.Fatalf("the holders are %v and %v", c.nodes[A].ShutdownTokenHolder(), c.nodes[B].ShutdownTokenHolder())
	}
	c.requireProgress(A, B)
}

func TestHardStateSurvivesEncoding(t *testing.T) {
	expected := HardState{
		Term: 1, Vote: B, Candidate: CandidateRecord{1, 4}, Recovering: true, DataLoss: LossProven, Lineage: 2, PeerLineages: []Lineage{{B, 3}},
		Machine: 4, OwnShutdownToken: ShutdownToken{B, 5}, PeerShutdownTokens: []ShutdownToken{{B, 6}, {C, 7}},
	}
	decoder := wire.NewDecoder(expected.Append(nil))
	if actual := DecodeHardState(&decoder); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoded %+v, expected %+v", actual, expected)
	}
}

// While A is down, B's disk is copied to a second machine, or B is started there without it. The operator then returns to the first one.
func TestAbandonedChangeOfMachineAndOneLostDiskAreNoLostMajority(t *testing.T) {
	for name, startElsewhere := range map[string]func(*testCluster){
		"copied disk": func(c *testCluster) { c.reboot(B) },
		"empty disk":  func(c *testCluster) { c.wipe(B) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.config.Machine = 1
			c.start(B, c.copyDisk(B))
			c.commit(A, B)
			disk := c.copyDisk(B)
			c.config.Machine = 2
			startElsewhere(c)
			c.tick(4*electionTicks, B, C)
			c.dropMessages()
			c.config.Machine = 1
			c.start(B, disk)
			c.tick(electionTicks, B, C)
			c.wipe(A)
			c.requireProgress(A, B, C)
		})
	}
}

// Here the copy recovers and commits, so the disk on the first machine is a second loss.
func TestCompletedChangeOfMachineAndOneLostDiskAreALostMajority(t *testing.T) {
	c := newCluster(t)
	c.config.Machine = 1
	c.start(B, c.copyDisk(B))
	c.commit(A, B, C)
	disk := c.copyDisk(B)
	c.config.Machine = 2
	c.reboot(B)
	c.requireProgress(A, B, C)
	c.commit(A, B)
	c.config.Machine = 1
	c.start(B, disk)
	c.wipe(A)
	c.requireNoLeader(A, B, C)
	if !c.nodes[B].IsMajorityLost() {
		t.Fatal("the replica does not report a lost majority")
	}
}

// The disk on the first machine would not know of the lineage that C has polled the copy with.
func TestCopyGivesNoReportBeforeItHasRaisedItsLineage(t *testing.T) {
	c := newCluster(t)
	c.reboot(C)
	c.run(A, C)
	c.dropMessages()
	c.config.Machine = 2
	c.reboot(B)
	c.tick(4*electionTicks, B, C)
	if !c.nodes[C].IsPolling() {
		t.Fatalf("replica %v has ended its poll while %v could still be abandoned", C, B)
	}
	c.requireProgress(A, B, C)
}
