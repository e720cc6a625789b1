package replica

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// disconnectOrigin ends all traffic between originNode and nodes, and runs the cluster for 10 s.
func (m *hostMesh) disconnectOrigin(nodes ...topology.NodeID) {
	for _, node := range nodes {
		m.heldFrames[meshLink{originNode, node}] = nil
		m.heldFrames[meshLink{node, originNode}] = nil
		m.nodes[originNode].HandleDisconnect(node)
	}
	m.runTicks(10 * int(ticksPerSecond))
}

func TestIsolatedNodeRefusesWritesQuickly(t *testing.T) {
	m := newHostMesh(t)
	m.disconnectOrigin(2, 3, 4, 5, 6)
	var result error
	for range 3 { // Only the last write counts, so that the node may learn from the timeouts of the others.
		write := m.startWrite(remoteShard)
		m.runTicks(int(ticksPerSecond))
		result = nil
		if m.nodes[originNode].router.WriteCount() > 0 {
			result = fmt.Errorf("the write for shard %d has no outcome after 1 s, expected Rejected", remoteShard)
			m.runTicks(3 * int(ticksPerSecond))
			m.nodes[originNode].CancelWrite(write)
		}
		if part := write.Parts[0]; part.Outcome != Rejected {
			t.Fatalf("outcome = %d (%s), expected Rejected", part.Outcome, part.Reason)
		}
	}
	if result != nil {
		t.Fatal(result)
	}
	if !m.nodes[originNode].LoadStalls().IsIsolated {
		t.Error("IsIsolated is false, expected true")
	}
	clear(m.heldFrames)
	m.awaitCommit(m.startWrite(remoteShard), 4)
}

func TestIsolationEndsWithoutWrites(t *testing.T) {
	m := newHostMesh(t)
	m.disconnectOrigin(2, 3, 4, 5, 6)
	delete(m.heldFrames, meshLink{originNode, leaderNode})
	delete(m.heldFrames, meshLink{leaderNode, originNode})
	m.runTicks(int(ticksPerSecond) / 2)
	for range 10 * ticksPerSecond {
		m.runTicks(1)
		if m.nodes[originNode].LoadStalls().IsIsolated {
			t.Fatalf("IsIsolated is true, although node %d answers as a leader", leaderNode)
		}
	}
}

func TestWriteOutlastsAPartitionOfThreeSeconds(t *testing.T) {
	m := newHostMesh(t)
	for node := topology.NodeID(2); node <= meshNodeCount; node++ {
		m.heldFrames[meshLink{node, originNode}] = nil
		m.nodes[originNode].HandleDisconnect(node)
	}
	write := m.startWrite(remoteShard)
	m.runTicks(3 * int(ticksPerSecond))
	clear(m.heldFrames)
	m.awaitCommit(write, int(ticksPerSecond)/2)
}

// The silence of all peers of its replicas does not prove that a node is cut off.
func TestNodeWithoutPeersOfItsReplicasWaitsForTheElectionOfAnotherShard(t *testing.T) {
	m := newHostMesh(t)
	m.disconnectOrigin(2, 3)
	for node := topology.NodeID(1); node <= meshNodeCount; node++ {
		if node != leaderNode {
			m.heldFrames[meshLink{leaderNode, node}] = nil
			m.heldFrames[meshLink{node, leaderNode}] = nil
		}
	}
	m.nodes[originNode].HandleDisconnect(leaderNode)
	m.awaitCommit(m.startWrite(remoteShard), 3*int(ticksPerSecond))
}

func TestIncompleteFramesOnASlowLinkPreventIsolation(t *testing.T) {
	m := newHostMesh(t)
	for node := topology.NodeID(2); node <= meshNodeCount; node++ {
		m.heldFrames[meshLink{node, originNode}] = nil
	}
	for range 2 * maxCongestionTicks {
		m.nodes[originNode].HandleProgress(2)
		m.runTicks(1)
		if m.nodes[originNode].LoadStalls().IsIsolated {
			t.Fatal("IsIsolated is true, although bytes keep arriving from node 2")
		}
	}
	m.runTicks(5 * int(ticksPerSecond))
	if !m.nodes[originNode].LoadStalls().IsIsolated {
		t.Error("IsIsolated is false 5 s after the last byte, expected true")
	}
}
