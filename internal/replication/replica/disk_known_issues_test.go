package replica

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// checkCommandCommits returns nil if remoteShard commits command within 5 election timeouts.
func (m *hostMesh) checkCommandCommits(command []byte) error {
	part := m.startCommand(originNode, command)
	m.runTicks(5 * ElectionTicks)
	if part.Outcome != Committed {
		return fmt.Errorf("the command has outcome %d with reason %q, expected %d", part.Outcome, part.Reason, Committed)
	}
	return nil
}

// The leader's disk is full, and a follower's disk takes writeCount more writes. The successor deposes the leader, and gets no vote.
func TestKnownIssueSecondDiskFillsDuringAHandover(t *testing.T) {
	var result error
	for writeCount := range 4 {
		m := newHostMesh(t)
		m.setDisksFull(true, leaderNode)
		remainingCount := writeCount
		m.nodes[followerNode].options.FS.(*memfs.FS).SetHook(func(operation memfs.Operation, _ string) error {
			if operation != memfs.OperationWrite {
				return nil
			}
			if remainingCount--; remainingCount < 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		m.startWrite(remoteShard)
		m.runTicks(int(10 * ticksPerSecond))
		hasLeader := false
		for node := topology.NodeID(followerNode); node <= thirdNode; node++ {
			hasLeader = hasLeader || m.nodes[node].groups.find(remoteShard).isLeader()
		}
		if !hasLeader {
			result = errors.Join(result, fmt.Errorf("with writeCount = %d, the shard has no leader to serve reads", writeCount))
		}
	}
	knownissue.ExpectFailure(t, result)
}

// BeginUrgentDownload refuses a backlog of over half of the free space, although the deletion would free it.
func TestKnownIssueLaggingFullFollowerBlocksADeletion(t *testing.T) {
	const freeBytes = 4 << 20
	disk := memfs.New()
	allocator := diskspace.NewAllocator(disk, "/")
	m := newHostMesh(t, func(options *HostOptions) {
		if options.Node == thirdNode {
			options.FS, options.Shared = disk, store.NewShared(store.SharedOptions{Disk: allocator})
		}
	})
	m.servesCalls = true
	allocator.SetDemand(diskspace.Demand{RewriteBytes: 2 * freeBytes})
	disk.SetCapacity(disk.UsedBytes() + freeBytes)
	m.recordSpareBytes(exhaustedDisk, thirdNode)
	for range 5 {
		m.writeSegment(freeBytes / 4)
	}
	m.disconnectNode(followerNode)
	m.runTicks(2 * ElectionTicks)
	knownissue.ExpectFailure(t, m.checkCommandCommits(encodeTestDeletion(t, row.AllTime)))
}
