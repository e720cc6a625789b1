package replica

import (
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// setDisksFull makes the writes of nodes fail, or succeed again. A node notices at its next write.
func (m *hostMesh) setDisksFull(isFull bool, nodes ...topology.NodeID) {
	for _, node := range nodes {
		m.nodes[node].options.FS.(*memfs.FS).SetHook(func(operation memfs.Operation, _ string) error {
			if isFull && operation == memfs.OperationWrite {
				return syscall.ENOSPC
			}
			return nil
		})
	}
}

// rewriteLeaderState makes leaderNode write to its disk, and no other node.
func (m *hostMesh) rewriteLeaderState() {
	g := m.nodes[leaderNode].groups.find(remoteShard)
	g.core.RewriteAfter(g.core.LastIndex())
}

func (m *hostMesh) requireReadableLeader(shard topology.ShardID) {
	m.t.Helper()
	isServed := false
	for _, h := range m.nodes[1:] {
		h.StartRead(&Read{Shards: []topology.ShardID{shard}, IsLinearizable: true, Done: func(results []ReadResult) {
			if results[0].Err == nil {
				results[0].Snapshot.Release()
				isServed = true
			}
		}})
	}
	m.runTicks(HeartbeatTicks)
	if !isServed {
		m.t.Fatalf("no node serves a linearizable read of shard %d", shard)
	}
}

func TestLeaderStaysWhileIdleFollowersHaveFullDisks(t *testing.T) {
	for name, nodes := range map[string][]topology.NodeID{
		"all": {leaderNode, leaderNode - 1, leaderNode + 1}, "first follower": {leaderNode, leaderNode - 1}, "second follower": {leaderNode, leaderNode + 1},
	} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			m.setDisksFull(true, nodes...)
			m.rewriteLeaderState()
			m.runTicks(int(5 * ticksPerSecond))
			for shard := topology.ShardID(remoteShard - 1); shard <= remoteShard+1; shard++ {
				m.requireReadableLeader(shard)
			}
			m.setDisksFull(false, nodes...)
			m.runTicks(2 * syncRetryTicks)
			m.awaitCommit(m.startWrite(remoteShard), ElectionTicks)
		})
	}
}

func TestLeaderWithFullDiskHandsOverToSlowFollowers(t *testing.T) {
	m := newHostMesh(t)
	for _, follower := range []topology.NodeID{leaderNode - 1, leaderNode + 1} {
		m.nodes[follower].health.caughtUpTick = m.nodes[follower].now + maxSlowBackoffTicks
	}
	m.runTicks(2 * HeartbeatTicks)
	m.setDisksFull(true, leaderNode)
	m.rewriteLeaderState()
	m.runTicks(2 * ElectionTicks)
	m.awaitCommit(m.startWrite(remoteShard), ElectionTicks)
}

func TestFullDiskIsNotTakenForASlowNode(t *testing.T) {
	for _, nodes := range [][]topology.NodeID{{leaderNode}, {leaderNode - 1, leaderNode, leaderNode + 1}} {
		m := newHostMesh(t)
		m.setDisksFull(true, nodes...)
		m.startWrite(remoteShard)
		m.runTicks(4 * slowScoreLimit)
		m.requireNoSlowNode()
	}
}
