package replica

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/vfs/memfs"
)

// Nodes 1 to 3 and 4 to 6 form two sets, and node n leads shard n-1. So node 1 reaches node 5 through node 4.
const (
	meshNodeCount = 6
	originNode    = 1
	relayNode     = 4
	leaderNode    = 5
	remoteShard   = leaderNode - 1
)

type meshLink struct{ from, to topology.NodeID }

// hostMesh is a deterministic cluster whose links can hold their frames.
type hostMesh struct {
	hostPair
	t           testing.TB
	nodes       [meshNodeCount + 1]*Host
	frameCounts map[meshLink]int
	// heldFrames has an entry for each link that delivers nothing.
	heldFrames map[meshLink][][]byte
	// appliedCount counts the commands that leaderNode has applied in remoteShard.
	appliedCount int
}

type meshEnvironment struct {
	pairEnvironment
	mesh *hostMesh
}

func (env meshEnvironment) Send(node topology.NodeID, frame []byte) bool {
	m, link, frame := env.mesh, meshLink{env.node, node}, slices.Clone(frame)
	m.frameCounts[link]++
	if held, isHeld := m.heldFrames[link]; isHeld {
		m.heldFrames[link] = append(held, frame)
	} else {
		m.deliverFrames(link, frame)
	}
	return true
}

func (m *hostMesh) deliverFrames(link meshLink, frames ...[]byte) {
	for _, frame := range frames {
		m.queue = append(m.queue, func() {
			if err := m.nodes[link.to].HandleFrame(link.from, frame); err != nil {
				m.t.Fatalf("frame from node %d to node %d: %v", link.from, link.to, err)
			}
		})
	}
}

// newHostMesh returns a cluster in which originNode has written to all shards. The oldNodes have level 0.
func newHostMesh(t testing.TB, oldNodes ...topology.NodeID) *hostMesh {
	m := &hostMesh{t: t, frameCounts: map[meshLink]int{}, heldFrames: map[meshLink][][]byte{}}
	placement := map[topology.ShardID][]topology.NodeID{}
	for index := range topology.NodeID(meshNodeCount) {
		first := 1 + index/3*3
		placement[topology.ShardID(index)] = []topology.NodeID{index + 1, first + (index+1)%3, first + (index+2)%3}
	}
	for node := topology.NodeID(1); node <= meshNodeCount; node++ {
		options := newHostOptions(node, memfs.New())
		options.Placement, options.FoundingReplicas = placement, map[topology.ShardID][]topology.NodeID{}
		for shard, nodes := range placement {
			if slices.Contains(nodes, node) {
				options.FoundingReplicas[shard] = nodes
			}
		}
		options.ObserveEntry = func(shard topology.ShardID, _ uint64, entry *consensus.Entry) {
			if node == leaderNode && shard == remoteShard && entry.Kind == consensus.EntryCommand {
				m.appliedCount++
			}
		}
		h, err := OpenHost(options, meshEnvironment{pairEnvironment{&m.hostPair, node}, m})
		if err != nil {
			t.Fatal(err)
		}
		if m.nodes[node] = h; slices.Contains(oldNodes, node) {
			h.peers.lastSequence = 0
		}
	}
	m.runTicks(12)
	m.awaitCommit(m.startWrite(0, 1, 2, 3, 4, 5), 8)
	m.appliedCount = 0
	return m
}

func (m *hostMesh) runTicks(count int) {
	for range count {
		for _, h := range m.nodes[1:] {
			m.queue = append(m.queue, h.Tick)
		}
		for len(m.queue) > 0 {
			input := m.queue[0]
			m.queue = m.queue[1:]
			input()
			for _, h := range m.nodes[1:] {
				h.Advance()
				h.StartSync()
				h.SendFrames()
			}
		}
	}
}

// startWrite sends a batch without an ID, so that nothing but the request ID prevents a second entry.
func (m *hostMesh) startWrite(shards ...topology.ShardID) *Write {
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	command = row.AppendNamedRow(command, key, 0, row.NamedField{Name: "power", Value: row.IntValue(1)})
	write := &Write{Done: func() {}}
	for _, shard := range shards {
		write.Parts = append(write.Parts, Part{Shard: shard, Command: command})
	}
	m.nodes[originNode].StartWrite(write)
	m.nodes[originNode].SendFrames()
	return write
}

func (m *hostMesh) awaitCommit(write *Write, tickCount int) {
	m.t.Helper()
	m.runTicks(tickCount)
	for _, part := range write.Parts {
		if part.Outcome != Committed {
			m.t.Fatalf("shard %d has outcome %d after %d ticks: %s", part.Shard, part.Outcome, tickCount, part.Reason)
		}
	}
}

func (m *hostMesh) releaseLink(link meshLink) {
	m.deliverFrames(link, m.heldFrames[link]...)
	delete(m.heldFrames, link)
	m.runTicks(2 * heartbeatTicks)
}

func (m *hostMesh) checkAppliedCount(expected int) {
	m.t.Helper()
	if m.appliedCount != expected {
		m.t.Errorf("the leader applied %d commands, expected %d", m.appliedCount, expected)
	}
}

func TestWritesReachAnotherSetThroughOneRelay(t *testing.T) {
	m := newHostMesh(t)
	before := m.frameCounts[meshLink{originNode, relayNode}]
	m.awaitCommit(m.startWrite(3, 4, 5), 1)
	if actual := m.frameCounts[meshLink{originNode, relayNode}] - before; actual != 1 {
		t.Errorf("the parts for three leaders took %d frames, expected 1", actual)
	}
	for _, link := range []meshLink{{1, 5}, {1, 6}, {5, 1}, {6, 1}} {
		if actual := m.frameCounts[link]; actual != 0 {
			t.Errorf("node %d sent %d frames to node %d, expected none", link.from, actual, link.to)
		}
	}
}

func TestNodeOfLevelZeroIsNeitherRelayNorDestination(t *testing.T) {
	for _, oldNode := range []topology.NodeID{relayNode, leaderNode} {
		m := newHostMesh(t, oldNode)
		before := m.nodes[relayNode].counters.ForwardedFrames
		m.awaitCommit(m.startWrite(remoteShard), 1)
		if actual := m.nodes[relayNode].counters.ForwardedFrames - before; actual != 0 {
			t.Errorf("with old node %d, %d frames were forwarded, expected none", oldNode, actual)
		}
	}
}

func TestWriteBypassesAFailedRelayAndAppliesOnce(t *testing.T) {
	for name, failure := range map[string]struct {
		link meshLink
		// observer learns of a lost connection to lost, unless it is zero.
		observer, lost topology.NodeID
		tickCount      int
	}{
		"request is held silently": {link: meshLink{originNode, relayNode}, tickCount: relayTimeoutTicks + 2},
		"reply is held silently":   {link: meshLink{relayNode, originNode}, tickCount: relayTimeoutTicks + 2},
		"origin loses the relay":   {meshLink{originNode, relayNode}, originNode, relayNode, 2},
		"relay loses the request":  {meshLink{relayNode, leaderNode}, relayNode, leaderNode, 2},
		"relay loses the reply":    {meshLink{leaderNode, relayNode}, relayNode, leaderNode, 2},
	} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			m.heldFrames[failure.link] = nil
			write := m.startWrite(remoteShard)
			if m.runTicks(1); write.pendingCount == 0 {
				t.Fatal("the write did not depend on the failed link")
			}
			if failure.observer != 0 {
				m.nodes[failure.observer].HandleDisconnect(failure.lost)
			}
			m.awaitCommit(write, failure.tickCount)
			m.releaseLink(failure.link)
			m.checkAppliedCount(1)

			m.runTicks(int(relayRetryTicks))
			m.awaitCommit(m.startWrite(remoteShard), 1) // This write may only probe the relay.
			before := m.frameCounts[meshLink{originNode, leaderNode}]
			m.awaitCommit(m.startWrite(remoteShard), 1)
			if actual := m.frameCounts[meshLink{originNode, leaderNode}] - before; actual != 0 {
				t.Errorf("%d frames went directly after the relay had returned, expected none", actual)
			}
		})
	}
}

func TestStoppingRelayCausesNoResend(t *testing.T) {
	m := newHostMesh(t)
	m.nodes[relayNode].isStopping = true
	link := meshLink{relayNode, leaderNode}
	m.heldFrames[link] = nil
	overtaken := m.startWrite(remoteShard)
	m.runTicks(1)
	m.awaitCommit(m.startWrite(remoteShard), 1)
	m.releaseLink(link)
	m.awaitCommit(overtaken, 1)
	m.checkAppliedCount(2)
	if actual := m.nodes[originNode].counters.Resends; actual != 0 {
		t.Errorf("%d parts were resent, expected none", actual)
	}
	if m.runTicks(relayDrainTicks); m.nodes[relayNode].isForwarding() {
		t.Error("the relay still waits, although it has no users")
	}
}

func TestResendDoesNotJoinAFrameOlderThanItsOriginal(t *testing.T) {
	m := newHostMesh(t)
	h, relayLink := m.nodes[originNode], meshLink{originNode, relayNode}
	m.heldFrames[relayLink] = nil
	write := &Write{Parts: []Part{{Shard: remoteShard, Command: m.startWrite(0).Parts[0].Command}}, Done: func() {}}
	direct := h.findPeer(leaderNode)
	h.appendRecordHeader(direct, recordLeaderQuery, remoteShard)
	h.StartWrite(write)
	if write.attempts[0].peer == direct {
		t.Fatal("the original was not relayed")
	}
	h.handleRelayNotice(h.findPeer(relayNode), leaderNode, true)
	write.attempts[0].route.leader = leaderNode // As after an answer of the leader.
	h.sendAttempt(&write.attempts[0], write.attempts[0].route)
	m.awaitCommit(write, 1)
	m.releaseLink(relayLink)
	m.checkAppliedCount(1)
}
