package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// fillMemtables stalls the flushes of nodes, and writes twice their memory to remoteShard.
func (m *hostMesh) fillMemtables(nodes ...topology.NodeID) {
	for _, node := range nodes {
		m.nodes[node].maintenance.flushCount = m.nodes[node].options.WorkerCount // Each worker is in a flush that does not return.
	}
	leader := m.nodes[leaderNode]
	for timestamp := range 2 * leader.options.MemoryBytes / randomStringBytes {
		m.startCommand(originNode, encodeRandomString(timestamp))
		m.runTicks(1)
	}
	if !leader.maintenance.isMemoryFull {
		m.t.Fatalf("the leader's memtables have %d bytes, expected over %d", leader.maintenance.usedBytes, leader.options.MemoryBytes)
	}
	m.runTicks(int(20 * ticksPerSecond))
}

func TestLeaderWithStalledFlushesHandsOverUntilTheyResume(t *testing.T) {
	m := newHostMesh(t)
	leader := m.nodes[leaderNode]
	m.fillMemtables(leaderNode)
	if err := m.checkCommandCommits(encodeNamedBatch("power")); err != nil {
		t.Fatal(err)
	}
	if leader.DiskStatus().WriteFailure == nil {
		t.Error("DiskStatus has no WriteFailure, expected the stalled flush")
	}
	m.servesCalls = true
	leader.maintenance.flushCount = 0
	m.runTicks(int(30 * ticksPerSecond))
	if status, _ := leader.FindStatus(remoteShard); !status.IsLeader || leader.DiskStatus().WriteFailure != nil {
		t.Errorf("IsLeader = %t, WriteFailure = %v; expected the shard to return", status.IsLeader, leader.DiskStatus().WriteFailure)
	}
}

func TestFlushBacklogOfAllNodesMovesNoLeader(t *testing.T) {
	m := newHostMesh(t, func(options *HostOptions) {
		if options.Node != leaderNode {
			options.MemoryBytes *= 2 // Only the leader's memory fills.
		}
	})
	before, _ := m.nodes[leaderNode].FindStatus(remoteShard)
	m.fillMemtables(4, 5, 6)
	if after, _ := m.nodes[leaderNode].FindStatus(remoteShard); after.Term != before.Term {
		t.Errorf("term = %d, expected %d", after.Term, before.Term)
	}
}
