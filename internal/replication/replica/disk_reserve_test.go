package replica

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const (
	lowFreeBytes  = minDiskReserveBytes / 2
	highFreeBytes = 4 * minDiskReserveBytes
)

func (m *hostMesh) recordFreeBytes(freeBytes int64, nodes ...topology.NodeID) {
	for _, node := range nodes {
		m.nodes[node].RecordFreeBytes(freeBytes)
	}
	m.runTicks(2 * HeartbeatTicks)
}

func (m *hostMesh) requireDiskReserveRefusal() {
	m.t.Helper()
	appliedCount := m.appliedCount
	part := &m.startWrite(remoteShard).Parts[0]
	m.runTicks(ElectionTicks)
	if part.Outcome != Rejected || !strings.Contains(part.Reason, diskReserveRefusal) || m.appliedCount != appliedCount {
		m.t.Fatalf("outcome is %d with reason %q after %d applied commands, expected a refusal at the disk reserve", part.Outcome, part.Reason, m.appliedCount-appliedCount)
	}
}

func TestMajorityAtTheDiskReserveRefusesOnlyBatches(t *testing.T) {
	for name, nodes := range map[string][]topology.NodeID{
		"leader and follower": {leaderNode, leaderNode + 1}, "both followers": {leaderNode - 1, leaderNode + 1},
	} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			m.recordFreeBytes(lowFreeBytes, nodes[0])
			m.awaitCommit(m.startWrite(remoteShard), HeartbeatTicks)
			m.recordFreeBytes(lowFreeBytes, nodes[1])
			m.requireDiskReserveRefusal()
			m.requireReadableLeader(remoteShard)
			for _, command := range [][]byte{encodeTestDeletion(t, row.AllTime), store.EncodeRetention(-segment.Day, -segment.Day)} {
				part := m.startCommand(originNode, command)
				m.runTicks(2 * HeartbeatTicks)
				if part.Outcome != Committed {
					t.Fatalf("command %x has outcome %d with reason %q, expected %d", command, part.Outcome, part.Reason, Committed)
				}
			}
			m.recordFreeBytes(highFreeBytes, nodes[0])
			m.awaitCommit(m.startWrite(remoteShard), HeartbeatTicks)
		})
	}
}

func TestDiskReserveIsKeptBesideAFailedVoter(t *testing.T) {
	const failedNode = leaderNode - 1
	for name, injectFault := range map[string]func(*hostMesh){
		"full":        func(m *hostMesh) { m.setDisksFull(true, failedNode) },
		"unreachable": func(m *hostMesh) { m.heldFrames[meshLink{failedNode, leaderNode}] = nil },
	} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			injectFault(m)
			m.awaitCommit(m.startWrite(remoteShard), 2*ElectionTicks)
			m.recordFreeBytes(lowFreeBytes, leaderNode+1)
			m.requireDiskReserveRefusal()
		})
	}
}

func TestDiskReserveEndsOnlyAfterPersistentExhaustion(t *testing.T) {
	m := newHostMesh(t)
	nodes := []topology.NodeID{leaderNode - 1, leaderNode, leaderNode + 1}
	m.recordFreeBytes(0, nodes...)
	m.awaitCommit(m.startWrite(remoteShard), HeartbeatTicks)
	m.recordFreeBytes(lowFreeBytes, nodes...)
	m.recordFreeBytes(0, nodes...)
	m.requireDiskReserveRefusal()
	m.runTicks(int(exhaustedDiskTicks))
	m.recordFreeBytes(0, nodes...)
	m.awaitCommit(m.startWrite(remoteShard), HeartbeatTicks)
}

func TestFailedMergeDelaysNoFlush(t *testing.T) {
	m := newHostMesh(t)
	h := m.nodes[leaderNode]
	g, disk := h.groups.find(remoteShard), h.options.FS.(*memfs.FS)
	flushWrite := func() {
		m.awaitCommit(m.startWrite(remoteShard), 1)
		g.sealMemtable()
		m.runTicks(1)
		if g.durableIndex != g.sealedIndex {
			t.Fatalf("durableIndex is %d one tick after a seal, expected %d", g.durableIndex, g.sealedIndex)
		}
	}
	flushWrite()
	flushWrite()
	disk.SetCapacity(disk.UsedBytes())
	m.runTicks(int(idleMergeTicks) + HeartbeatTicks)
	if !errors.Is(g.mergeFailure.err, syscall.ENOSPC) {
		t.Fatalf("the idle merge returned %v, expected ENOSPC", g.mergeFailure.err)
	}
	disk.SetCapacity(-1)
	flushWrite()
}
