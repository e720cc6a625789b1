package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// followerNode has a replica of remoteShard, as has thirdNode.
const (
	followerNode = 4
	thirdNode    = 6
)

// startPeerRead returns the location of the read's result, which is nil until it ends. It returns nil if the read is refused.
func (m *hostMesh) startPeerRead(node topology.NodeID) *[]ReadResult {
	results := new([]ReadResult)
	isStarted := m.nodes[node].StartPeerRead(&Read{Shards: []topology.ShardID{remoteShard}, Done: func(actual []ReadResult) {
		if *results != nil {
			m.t.Error("Done was called twice")
		}
		*results = actual
	}})
	if !isStarted {
		return nil
	}
	return results
}

func (m *hostMesh) requireReadResult(results *[]ReadResult, expected error) ReadResult {
	m.t.Helper()
	if results == nil || len(*results) != 1 || !errors.Is((*results)[0].Err, expected) {
		m.t.Fatalf("the read has the results %+v, expected one with error %v", results, expected)
	}
	return (*results)[0]
}

func TestPeerReadsShareAFrameAndSeeTheLastWrite(t *testing.T) {
	for _, node := range []topology.NodeID{leaderNode, followerNode} {
		m := newHostMesh(t)
		m.awaitCommit(m.startWrite(remoteShard), 1)
		expectedIndex := m.nodes[leaderNode].groups.find(remoteShard).core.Commit()
		sentCount := m.nodes[node].Counters().SentFrames
		reads := []*[]ReadResult{m.startPeerRead(node), m.startPeerRead(node)}
		m.nodes[node].SendFrames()
		if actual := m.nodes[node].Counters().SentFrames - sentCount; actual != 1 {
			t.Errorf("node %d sent %d frames for two reads, expected 1", node, actual)
		}
		m.runTicks(1)
		for _, read := range reads {
			if actual := m.requireReadResult(read, nil).Index; actual < expectedIndex {
				t.Errorf("node %d read index %d, expected at least %d", node, actual, expectedIndex)
			}
		}
	}
}

// A state that was taken before a read arrived proves nothing about it, also across a restart of the reader.
func TestEarlierAnswerConfirmsNoLaterRead(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		m := newHostMesh(t)
		reader := m.nodes[followerNode]
		replies := meshLink{leaderNode, followerNode}
		m.heldFrames[replies] = nil
		first := m.startPeerRead(followerNode)
		m.runTicks(1)
		earlierFrames := m.heldFrames[replies]
		if isRestarted {
			reader.options.WAL.Incarnation ^= 1 << 40
			reader.peerReads.reads = nil
			reader.peerReads.queryCount = 0
		}
		second := m.startPeerRead(followerNode)
		m.deliverFrames(replies, slices.Concat(earlierFrames, earlierFrames)...)
		m.runTicks(1)
		if !isRestarted {
			m.requireReadResult(first, nil)
		}
		if *second != nil {
			t.Errorf("with isRestarted %v, the second read ended with %+v, expected it to wait", isRestarted, *second)
		}
	}
}

func TestFailedPeerEndsTheReadAndIsLeftOut(t *testing.T) {
	for name, fail := range map[string]func(*hostMesh){
		"silence": func(m *hostMesh) { m.runTicks(readStateTicks) },
		"disconnect": func(m *hostMesh) {
			m.nodes[leaderNode].HandleDisconnect(followerNode)
			m.nodes[leaderNode].HandleDisconnect(thirdNode)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			m.heldFrames[meshLink{followerNode, leaderNode}] = nil
			m.heldFrames[meshLink{thirdNode, leaderNode}] = nil
			read := m.startPeerRead(leaderNode)
			asked := m.nodes[leaderNode].peerReads.reads[0].awaitedNodes[0]
			fail(m)
			m.requireReadResult(read, errUnconfirmed)
			if !m.nodes[leaderNode].peerReads.isExcluded(asked) {
				t.Errorf("node %d is not excluded", asked)
			}
			clear(m.heldFrames)
			m.runTicks(int(peerBackoffTicks))
			read = m.startPeerRead(leaderNode)
			m.runTicks(1)
			m.requireReadResult(read, nil)
		})
	}
}

func TestPeerReadEndsIfTheLocalReplicaCannotApply(t *testing.T) {
	m := newHostMesh(t)
	m.nodes[followerNode].groups.find(remoteShard).transfer.isInstalling = true
	m.awaitCommit(m.startWrite(remoteShard), 1)
	read := m.startPeerRead(followerNode)
	m.runTicks(readApplyTicks + 1)
	m.requireReadResult(read, errUnconfirmed)
	if m.startPeerRead(followerNode) != nil {
		t.Error("the next read has started, expected a refusal during the backoff")
	}
}

func TestInterruptEndsPeerReads(t *testing.T) {
	m := newHostMesh(t)
	read := m.startPeerRead(followerNode)
	m.nodes[followerNode].Interrupt()
	m.requireReadResult(read, errUnconfirmed)
}

func TestPeerReadNeedsALocalReplica(t *testing.T) {
	if newHostMesh(t).startPeerRead(originNode) != nil {
		t.Errorf("node %d started the read, expected a refusal", originNode)
	}
}
