package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// A's old disk shows nothing by itself, and B's is empty. Only C knows that A has had more.
func TestThirdReplicaProvesASecondLostDisk(t *testing.T) {
	for name, involveC := range map[string]func(*testCluster){
		"commit notice": func(c *testCluster) { c.commit(A, B, C) },
		"vote": func(c *testCluster) {
			c.elect(A, B, C)
			c.start(C, c.copyDisk(C))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			disk := c.copyDisk(A)
			involveC(c)
			index := c.commit(A, B)
			c.restore(A, disk)
			c.wipe(B)
			c.isHeld = func(m *Message) bool { return m.From == C && m.To == A } // A reports before it knows.
			c.run(A, B, C)
			c.isHeld = nil
			if err := c.checkIndexIsKept(index, A, B, C); err != nil {
				t.Fatal(err)
			}
			if !c.nodes[A].IsMajorityLost() || !c.nodes[B].IsMajorityLost() {
				t.Fatalf("majority lost: %t on A and %t on B, expected both", c.nodes[A].IsMajorityLost(), c.nodes[B].IsMajorityLost())
			}
		})
	}
}

func TestReportOverridesAWrongVouch(t *testing.T) {
	c := newCluster(t)
	disk := c.copyDisk(A)
	c.commit(A, B, C)
	index := c.commit(A, B)
	c.restore(A, disk)
	if err := c.nodes[A].Vouch(); err != nil {
		t.Fatal(err)
	}
	if err := c.checkIndexIsKept(index, A, C); err != nil {
		t.Fatal(err)
	}
	if err := c.nodes[A].Vouch(); !errors.Is(err, ErrDiskLostData) {
		t.Fatalf("the second vouch gave error %v, expected %v", err, ErrDiskLostData)
	}
}

// A reports a commit that neither B nor C has, and dies.
func TestVouchIsRefusedIfAMajorityLacksAReportedCommit(t *testing.T) {
	c := newCluster(t)
	disk := c.copyDisk(B)
	c.commit(A, B)
	c.restore(B, disk)
	c.runHolding(MessageAppend, A, B, C)
	if err := c.nodes[B].Vouch(); err == nil {
		t.Fatal("the vouch was accepted")
	}
}

func TestCleanRebootOfANewLearnerBesideADeadPeer(t *testing.T) {
	c := newCluster(t)
	c.proposeChange(A, AddLearner, D)
	c.commit(A, B)
	c.restore(D, c.stop(D))
	c.requireProgress(A, B, D)
}

// The silent leader may have promoted D, and may still count acknowledgments that D has forgotten.
func TestLearnerAwaitsASilentLeader(t *testing.T) {
	c := newCluster(t)
	c.proposeChange(A, AddLearner, D)
	c.commit(A, B, C, D)
	c.config.IsCampaignDisabled = true
	c.reboot(D)
	if c.checkRecovery(B, C, D) == nil {
		t.Fatal("the learner has recovered without a leader's report")
	}
}

// B has recovered, led and died since its report to A. What C knows of that is no evidence against B's disk.
func TestOutdatedReportProvesNoLoss(t *testing.T) {
	c := newCluster(t)
	disk := c.copyDisk(A)
	c.commit(A, B, C)
	disk.HardState.DataLoss = LossProven
	c.restore(A, disk)
	c.reboot(B)
	c.run(A, B)
	c.run(B, C)
	c.elect(B, C)
	c.commit(B, C)
	c.requireProgress(A, C)
}

// A reports a commit to B and dies. The vouch for B's old disk arrives before the report of C, which lacks the commit too.
func TestVouchedReplicaKeepsAReportedCommit(t *testing.T) {
	c := newCluster(t)
	disk := c.copyDisk(B)
	index := c.commit(A, B)
	c.restore(B, disk)
	c.runHolding(MessageAppend, A, B)
	c.dropMessages()
	c.vouch(B) // It ends the poll.
	c.vouch(B)
	if err := c.checkIndexIsKept(index, B, C); err != nil {
		t.Fatal(err)
	}
	if c.campaign(C, B) {
		t.Fatalf("C was elected without committed index %d", index)
	}
}

// B lacks a commit of A and C, and A's log has a further entry. A reports both to B and dies.
func TestVouchedReplicaElectsTheHolderOfAReportedCommit(t *testing.T) {
	c := newCluster(t)
	c.commit(A, C)
	c.propose(A)
	c.run(A)
	c.dropMessages()
	c.reboot(B)
	c.runHolding(MessageAppend, A, B)
	c.dropMessages()
	c.vouch(B)
	c.vouch(B)
	c.requireProgress(B, C)
}

// checkLateEvidence commits an entry on A and B. Both then lose it, which B knows of itself. A reports to B, polls
// listeners, and dies. Only then does C report. It returns nil if B finds that the majority is lost.
func (c *testCluster) checkLateEvidence(involveC func(*testCluster), listeners ...topology.ReplicaID) error {
	disks := []DurableState{c.copyDisk(A), c.copyDisk(B)}
	disks[1].HardState.DataLoss = LossProven
	involveC(c)
	index := c.commit(A, B)
	c.restore(A, disks[0])
	c.restore(B, disks[1])
	c.tick(4*electionTicks, A, B)
	c.runHolding(MessageReport, append(listeners, A)...)
	c.dropMessages()
	c.config.IsCampaignDisabled = true // A leader without the entry would fail the cluster's own check.
	c.tick(10*electionTicks, B, C)
	if !c.nodes[B].IsMajorityLost() {
		return fmt.Errorf("B may elect C without committed index %d", index)
	}
	return nil
}

func involveByCommitNotice(c *testCluster) {
	c.elect(A, B, C)
	c.commit(A, B, C)
}

func involveByVote(c *testCluster) {
	c.elect(A, B, C)
	c.start(C, c.copyDisk(C))
}

func TestLateEvidenceProvesTheLossOfASilentReplica(t *testing.T) {
	for name, test := range map[string]struct {
		involveC  func(*testCluster)
		listeners []topology.ReplicaID
	}{
		"commit notice":                  {involveByCommitNotice, nil},
		"commit notice, and A polling C": {involveByCommitNotice, []topology.ReplicaID{C}},
		"vote":                           {involveByVote, nil},
		"vote, and A polling C":          {involveByVote, []topology.ReplicaID{C}},
	} {
		t.Run(name, func(t *testing.T) {
			if err := newCluster(t).checkLateEvidence(test.involveC, test.listeners...); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// D returns on a disk from each step of its promotion, at each later step. Any two voters may report to it, and any log may campaign.
func TestLearnerOnAnOldDiskElectsNoLogWithoutACommit(t *testing.T) {
	steps := []func(*testCluster){
		func(c *testCluster) { c.commit(A, B, C, D) },
		func(c *testCluster) { c.proposeChange(A, Promote, D); c.run(A, D); c.dropMessages() },
		func(c *testCluster) { c.commit(A, B, D) },
		func(c *testCluster) { c.elect(B, A, D); c.commit(B, A, D) },
	}
	pairs := [][]topology.ReplicaID{{A, B}, {A, C}, {B, C}}
	for copyIndex := range steps {
		for lossIndex := copyIndex; lossIndex < len(steps); lossIndex++ {
			for _, reporters := range pairs {
				for _, voters := range pairs {
					t.Run(fmt.Sprintf("copy %d, loss %d, reporters %v, voters %v", copyIndex, lossIndex, reporters, voters), func(t *testing.T) {
						c := newCluster(t)
						c.proposeChange(A, AddLearner, D)
						var disk DurableState
						for index, step := range steps[:lossIndex+1] {
							step(c)
							if index == copyIndex {
								disk = c.copyDisk(D)
							}
						}
						c.restore(D, disk)
						c.runHolding(MessageAppend, reporters[0], reporters[1], D)
						c.dropMessages()
						// Only a leader without the promotion may end the poll early.
						if expected := lossIndex > 0 || reporters[0] != A; c.nodes[D].IsPolling() != expected {
							t.Fatalf("D polls: %t, expected %t", !expected, expected)
						}
						c.campaign(voters[1], voters[0], D) // The cluster checks each leader's log.
						c.campaign(voters[0], voters[1], D)
						c.requireProgress(A, B, C, D)
					})
				}
			}
		}
	}
}

// C reports to B, and only then receives the entry that A commits and reports. No disk is old.
func TestOutdatedReportRefusesNoVouch(t *testing.T) {
	for _, isDelayed := range []bool{false, true} {
		t.Run(fmt.Sprint("delayed ", isDelayed), func(t *testing.T) {
			c := newCluster(t)
			c.commit(A, B, C)
			c.reboot(B)
			c.step(B)
			polls := c.takeMessages(MessagePoll)
			deliverPoll := func(to topology.ReplicaID) {
				c.inFlight = slices.DeleteFunc(slices.Clone(polls), func(m Message) bool { return m.To != to })
				c.runHolding(MessageReport, B, to)
				c.inFlight = c.takeMessages(MessageReport)
			}
			deliverPoll(C)
			reports := c.takeMessages(MessageReport)
			c.commit(A, C)
			deliverPoll(A)
			reports = append(reports, c.inFlight...)
			if isDelayed {
				slices.Reverse(reports)
			}
			for index := range reports {
				c.nodes[B].HandleMessage(&reports[index])
			}
			if err := c.nodes[B].CheckVouch(); err != nil || len(reports) != 2 {
				t.Fatalf("after %d reports the vouch is refused with %v, expected 2 and no refusal", len(reports), err)
			}
			c.runHolding(MessageAppend, B, C)
			c.vouch(B)
			c.requireProgress(A, B, C)
		})
	}
}

// One of the first lineages of A's old disk has the fingerprint of the lineage under which the evidence arose.
func TestLateEvidenceCountsForEveryLineage(t *testing.T) {
	for _, involveC := range []func(*testCluster){involveByCommitNotice, involveByVote} {
		collisionCount := 0
		for seed := uint64(0); collisionCount < 2; seed++ {
			c := newCluster(t)
			previous := c.nodes[A].hard.Lineage
			c.config.Random = rand.New(rand.NewPCG(seed, seed))
			if err := c.checkLateEvidence(involveC); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if computeFingerprint(previous) == computeFingerprint(c.nodes[A].hard.Lineage) {
				collisionCount++
			}
		}
	}
}

func TestReportHasOnlyFingerprintsBeforeFormat7(t *testing.T) {
	c := newCluster(t)
	c.config.Format = &topology.ClusterFormat{}
	c.config.Format.Raise(topology.Format6)
	c.delivered = nil
	if err := c.checkLateEvidence(involveByCommitNotice); err != nil {
		t.Fatal(err)
	}
	if slices.ContainsFunc(c.delivered, func(m Message) bool { return m.Kind == MessageReport && m.Epoch&reportHasLineages != 0 }) {
		t.Error("a report has lineages, which release 0.6.0 cannot decode")
	}
}
