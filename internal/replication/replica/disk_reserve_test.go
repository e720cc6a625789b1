package replica

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

var (
	ampleDisk     = diskspace.SpareBytes{diskspace.Backlog: 64 << 20}
	lowDisk       = diskspace.SpareBytes{diskspace.Batch: -1, diskspace.Backlog: 1 << 20}
	exhaustedDisk = diskspace.SpareBytes{diskspace.Batch: -2, diskspace.Backlog: -1}
)

func (m *hostMesh) recordSpareBytes(spare diskspace.SpareBytes, nodes ...topology.NodeID) {
	for _, node := range nodes {
		m.nodes[node].RecordSpareBytes(spare)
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
			m.recordSpareBytes(lowDisk, nodes[0])
			m.awaitCommit(m.startWrite(remoteShard), HeartbeatTicks)
			m.recordSpareBytes(lowDisk, nodes[1])
			m.requireDiskReserveRefusal()
			m.requireReadableLeader(remoteShard)
			for _, command := range [][]byte{encodeTestDeletion(t, row.AllTime), store.EncodeRetention(-segment.Day, -segment.Day)} {
				part := m.startCommand(originNode, command)
				m.runTicks(2 * HeartbeatTicks)
				if part.Outcome != Committed {
					t.Fatalf("command %x has outcome %d with reason %q, expected %d", command, part.Outcome, part.Reason, Committed)
				}
			}
			m.recordSpareBytes(ampleDisk, nodes[0])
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
			m.recordSpareBytes(lowDisk, leaderNode+1)
			m.requireDiskReserveRefusal()
		})
	}
}

func TestExhaustedFollowerReceivesNoBatchUnlessCommitsNeedIt(t *testing.T) {
	m := newHostMesh(t)
	full := m.nodes[leaderNode+1].groups.find(remoteShard).core
	requireLag := func(expected bool) {
		t.Helper()
		m.runTicks(3 * ElectionTicks)
		if leaderIndex := m.nodes[leaderNode].groups.find(remoteShard).core.LastIndex(); full.LastIndex() < leaderIndex != expected {
			t.Fatalf("the follower has index %d and the leader %d, expected a lag: %t", full.LastIndex(), leaderIndex, expected)
		}
	}
	m.recordSpareBytes(exhaustedDisk, leaderNode+1)
	m.requireCommandOutcome(encodeTestDeletion(t, row.AllTime), Committed)
	requireLag(false)
	m.awaitCommit(m.startWrite(remoteShard), HeartbeatTicks)
	requireLag(true)

	m.heldFrames[meshLink{leaderNode - 1, leaderNode}] = nil
	m.runTicks(2 * ElectionTicks)
	m.requireDiskReserveRefusal()
	deletion := m.startCommand(originNode, encodeTestDeletion(t, row.AllTime))
	requireLag(false)
	if deletion.Outcome != Committed {
		t.Fatalf("the deletion has outcome %d with reason %q, expected %d", deletion.Outcome, deletion.Reason, Committed)
	}
}

func TestPausedFollowerFlushesItsMemtable(t *testing.T) {
	m := newHostMesh(t)
	h := m.nodes[leaderNode+1]
	m.runTicks(int(IdleDelayTicks))
	m.recordSpareBytes(exhaustedDisk, leaderNode+1)
	if g := h.groups.find(remoteShard); g.durableIndex != g.core.Applied() || !h.DiskStatus().IsExhausted {
		t.Fatalf("durableIndex is %d with the status %+v, expected %d on an exhausted disk", g.durableIndex, h.DiskStatus(), g.core.Applied())
	}
}

func TestDiskWithSpaceBeyondControlAndFlushesIsNotReportedAsFull(t *testing.T) {
	h := newHostMesh(t).nodes[leaderNode+1]
	demand := h.ComputeDiskDemand()
	demand.RewriteBytes, demand.MarginBytes = 256<<10, 512<<10
	for extraBytes, expected := range map[int64]bool{-1: true, 0: true, 1: false} {
		var spare diskspace.SpareBytes
		for priority := range spare {
			spare[priority] = demand.ControlBytes + demand.FlushBytes + extraBytes - demand.Headroom(diskspace.Priority(priority))
		}
		h.RecordSpareBytes(spare)
		if actual := h.DiskStatus().IsExhausted; actual != expected {
			t.Errorf("with %d bytes beyond control and flushes, IsExhausted is %t, expected %t", extraBytes, actual, expected)
		}
	}
}

func TestExhaustedDiskKeepsNoSpareLogFiles(t *testing.T) {
	m := newHostMesh(t)
	m.writeRandomRows(80, 20, time.Second)
	m.runTicks(int(idleSealTicks + ticksPerSecond))
	disk := m.nodes[leaderNode+1].options.FS.(*memfs.FS)
	initialCount := len(disk.ListFiles("/data/wal"))
	for range 40 {
		m.recordSpareBytes(exhaustedDisk, leaderNode+1)
	}
	if files := disk.ListFiles("/data/wal"); initialCount <= 3 || len(files) > 3 {
		t.Fatalf("the log has the files %v and had %d, expected a reduction to the marker and two files", files, initialCount)
	}
}

func TestLeaderWithALowDiskHandsOver(t *testing.T) {
	m := newHostMesh(t)
	for range 4 * settleTicks / (2 * HeartbeatTicks) {
		m.recordSpareBytes(lowDisk, leaderNode)
	}
	g := m.nodes[leaderNode].groups.find(remoteShard)
	if g.isLeader() || g.core.Term() > 2 {
		t.Fatalf("the node has role %v in term %d, expected one handover", g.core.Role(), g.core.Term())
	}
	m.awaitCommit(m.startWrite(remoteShard), ElectionTicks)
}

func TestLeadershipDoesNotFollowADiskThatAlternatesAroundItsReserve(t *testing.T) {
	m := newHostMesh(t)
	for range 4 * settleTicks / (4 * HeartbeatTicks) {
		m.recordSpareBytes(lowDisk, leaderNode)
		m.recordSpareBytes(ampleDisk, leaderNode)
	}
	g := m.nodes[leaderNode].groups.find(remoteShard)
	if g.isLeader() || g.core.Term() > 2 {
		t.Fatalf("the node has role %v in term %d, expected one handover", g.core.Role(), g.core.Term())
	}
	m.runTicks(int(2 * settleTicks))
	if !g.isLeader() {
		t.Fatalf("the node has role %v after its disk has had room for %d ticks, expected it to lead again", g.core.Role(), 2*settleTicks)
	}
}

func TestNewLeaderSendsNoBatchToALaggingExhaustedFollower(t *testing.T) {
	m := newHostMesh(t)
	m.recordSpareBytes(exhaustedDisk, leaderNode+1)
	m.awaitCommit(m.startWrite(remoteShard), HeartbeatTicks)
	full := m.nodes[leaderNode+1].groups.find(remoteShard).core
	expected := full.LastIndex()
	if err := m.nodes[leaderNode].TransferLeadership(remoteShard, leaderNode-1); err != nil {
		t.Fatal(err)
	}
	m.runTicks(ElectionTicks)
	if full.Leader().Node() != leaderNode-1 || full.LastIndex() != expected {
		t.Fatalf("the follower has leader %d and last index %d, expected %d and %d", full.Leader().Node(), full.LastIndex(), leaderNode-1, expected)
	}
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
