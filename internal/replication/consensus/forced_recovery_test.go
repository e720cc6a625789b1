package consensus

import (
	"fmt"
	"testing"
)

// syncOnce lets one write of n reach its disk. Unless isConfirmed, the sync fails all the same.
func syncOnce(n *testNode, isConfirmed bool) {
	write, _ := n.TakeWrite(nil)
	if write.HardState != nil {
		n.disk.HardState = *write.HardState
	}
	n.disk.Entries = append(n.disk.Entries[:write.Previous.Index], write.Entries...)
	n.disk.Commit = write.Commit
	n.disk = cloneState(n.disk)
	if isConfirmed {
		n.HandleSynced(write.Receipt)
	}
}

// The disk of the survivor C fails at each sync of the recovery. A and B return and commit before it works again.
func TestForcedRecoveryOnAFailingDiskNeverTakesEffectLater(t *testing.T) {
	for syncCount := range 2 {
		for _, ending := range []string{"disk works again", "restart", "reboot"} {
			t.Run(fmt.Sprintf("%d syncs, %s", syncCount, ending), func(t *testing.T) {
				c := newCluster(t)
				c.commit(A, B, C)
				survivor := c.nodes[C]
				survivor.isSyncHeld = true
				survivor.ForceRecovery(0)
				for index := range syncCount + 1 {
					syncOnce(survivor, index < syncCount)
				}
				disk := c.copyDisk(C)
				c.tick(10*electionTicks, A, B, C)
				c.commit(A, B)
				switch ending {
				case "restart":
					c.start(C, disk)
				case "reboot":
					c.restore(C, disk)
				default:
					survivor.isSyncHeld = false
				}
				c.tick(10*electionTicks, C)
				if n := c.nodes[C]; EpochOf(n.Term()) != 0 {
					t.Fatalf("replica %v is in epoch %d, expected 0", C, EpochOf(n.Term()))
				}
				c.requireProgress(A, B, C)
			})
		}
	}
}

// The cancellation must neither hide that the majority is lost, nor prevent a repetition.
func TestCanceledForcedRecoveryCanBeRepeated(t *testing.T) {
	c := newCluster(t)
	index := c.commit(A, B, C)
	c.wipe(A)
	c.wipe(B)
	for range 2 {
		c.nodes[C].ForceRecovery(0)
		syncOnce(c.nodes[C], true)
	}
	c.start(C, c.copyDisk(C))
	c.tick(10*electionTicks, A, B, C)
	if n := c.nodes[C]; !n.IsMajorityLost() || n.LastIndex() != index {
		t.Fatalf("majority lost: %t, last index %d; expected true and %d", n.IsMajorityLost(), n.LastIndex(), index)
	}
	c.nodes[C].ForceRecovery(0)
	c.requireProgress(C)
	c.reboot(C)
	c.requireProgress(C)
}
