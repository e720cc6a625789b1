package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// checkIndexIsKept returns nil if one of ids keeps waiting, or still has the entry at index.
func (c *testCluster) checkIndexIsKept(index topology.LogIndex, ids ...topology.ReplicaID) error {
	c.t.Helper()
	c.config.IsCampaignDisabled = true // A leader without the entry would fail the cluster's own check.
	if c.checkRecovery(ids...) != nil || slices.ContainsFunc(ids, func(id topology.ReplicaID) bool { return c.nodes[id].LastIndex() >= index }) {
		return nil
	}
	return fmt.Errorf("replicas %v may elect a leader without committed index %d", ids, index)
}

// Two disks from before a write equal those of a power loss before it, after which the group must resume.
func TestWriteSurvivesOneOldDiskButNotTwo(t *testing.T) {
	for _, isSecondDiskOld := range []bool{false, true} {
		c := newCluster(t)
		firstDisk, secondDisk := c.copyDisk(A), c.copyDisk(B)
		index := c.commit(A, B)
		if !isSecondDiskOld {
			secondDisk = c.copyDisk(B)
		}
		c.restore(A, firstDisk)
		c.restore(B, secondDisk)
		if err := c.checkIndexIsKept(index, A, B, C); (err != nil) != isSecondDiskOld {
			t.Errorf("isSecondDiskOld = %t: error = %v, expected a resumption without the entry only with two old disks", isSecondDiskOld, err)
		}
	}
}

// Only the unreachable A could contradict the operator, so B waits for it until the vouch.
func TestVouchWithoutContraryEvidenceIsTrusted(t *testing.T) {
	c := newCluster(t)
	disk := c.copyDisk(B)
	index := c.commit(A, B)
	c.restore(B, disk)
	if err := c.checkIndexIsKept(index, B, C); err != nil {
		t.Fatal(err)
	}
	if err := c.nodes[B].Vouch(); err != nil {
		t.Fatal(err)
	}
	if c.checkIndexIsKept(index, B, C) == nil {
		t.Error("B and C still wait after the vouch, expected that they resume without the entry")
	}
}
