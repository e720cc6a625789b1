package consensus

import (
	"errors"
	"testing"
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
