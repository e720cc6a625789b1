package replica

import (
	"context"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// Nodes 1 to 3 and 4 to 6 form two sets, and node n leads shard n-1.
const (
	meshNodeCount = 6
	originNode    = 1
	leaderNode    = 5
	remoteShard   = leaderNode - 1
)

type meshLink struct{ from, to topology.NodeID }

// hostMesh is a deterministic cluster whose links can hold their frames.
type hostMesh struct {
	hostPair
	t     testing.TB
	nodes [meshNodeCount + 1]*Host
	// heldFrames has an entry for each link that delivers nothing.
	heldFrames map[meshLink][][]byte
	// appliedCount counts the commands that leaderNode has applied in remoteShard.
	appliedCount int
	// servesCalls lets the nodes download files from each other.
	servesCalls bool
}

type meshEnvironment struct {
	pairEnvironment
	mesh *hostMesh
}

func (env meshEnvironment) Send(node topology.NodeID, frame []byte) bool {
	m := env.mesh
	link := meshLink{env.node, node}
	frame = slices.Clone(frame)
	if held, isHeld := m.heldFrames[link]; isHeld {
		m.heldFrames[link] = append(held, frame)
	} else {
		m.deliverFrames(link, frame)
	}
	return true
}

func (env meshEnvironment) Call(ctx context.Context, node topology.NodeID, request []byte) ([]byte, error) {
	if !env.mesh.servesCalls {
		return env.pairEnvironment.Call(ctx, node, request)
	}
	reply, err := env.mesh.nodes[node].PrepareCall(request)
	if err != nil {
		return nil, err
	}
	return reply(ctx)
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

// newHostMesh returns a cluster in which originNode has written to all shards.
func newHostMesh(t testing.TB, edits ...func(*HostOptions)) *hostMesh {
	m := &hostMesh{t: t, heldFrames: map[meshLink][][]byte{}}
	placement := map[topology.ShardID][]topology.NodeID{}
	for index := range topology.NodeID(meshNodeCount) {
		first := 1 + index/3*3
		placement[topology.ShardID(index)] = []topology.NodeID{index + 1, first + (index+1)%3, first + (index+2)%3}
	}
	for node := topology.NodeID(1); node <= meshNodeCount; node++ {
		options := newHostOptions(node, memfs.New())
		options.Placement = placement
		options.FoundingReplicas = map[topology.ShardID][]topology.NodeID{}
		for shard, nodes := range placement {
			if slices.Contains(nodes, node) {
				options.FoundingReplicas[shard] = nodes
			}
		}
		options.ObserveEntry = func(shard topology.ShardID, _ topology.LogIndex, entry *consensus.Entry) {
			if node == leaderNode && shard == remoteShard && entry.Kind == consensus.EntryCommand {
				m.appliedCount++
			}
		}
		for _, edit := range edits {
			edit(&options)
		}
		h, err := OpenHost(options, meshEnvironment{pairEnvironment{&m.hostPair, node}, m})
		if err != nil {
			t.Fatal(err)
		}
		m.nodes[node] = h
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

func TestWriteIsResentAfterADisconnectAndAppliesOnce(t *testing.T) {
	for name, link := range map[string]meshLink{"request is lost": {originNode, leaderNode}, "reply is lost": {leaderNode, originNode}} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			m.heldFrames[link] = nil
			write := m.startWrite(remoteShard)
			m.runTicks(1)
			lateFrames := m.heldFrames[link]
			delete(m.heldFrames, link)
			if m.nodes[originNode].router.WriteCount() == 0 {
				t.Fatal("the write did not depend on the failed link")
			}
			m.nodes[originNode].HandleDisconnect(leaderNode)
			m.awaitCommit(write, 2)
			m.deliverFrames(link, lateFrames...)
			m.runTicks(2 * HeartbeatTicks)
			if m.appliedCount != 1 {
				t.Errorf("the leader applied %d commands, expected 1", m.appliedCount)
			}
		})
	}
}
