package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func encodeNamedBatch(field string) []byte {
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	return row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), key, 0, row.NamedField{Name: field, Value: row.IntValue(1)})
}

// startCommand proposes command to remoteShard from node.
func (m *hostMesh) startCommand(node topology.NodeID, command []byte) *Part {
	write := &Write{Parts: []Part{{Shard: remoteShard, Command: command}}, Done: func() {}}
	m.nodes[node].StartWrite(write)
	m.nodes[node].SendFrames()
	return &write.Parts[0]
}

// isolateLeader holds the frames between leaderNode and its followers.
func (m *hostMesh) isolateLeader() {
	for _, follower := range []topology.NodeID{leaderNode - 1, leaderNode + 1} {
		m.heldFrames[meshLink{leaderNode, follower}] = nil
		m.heldFrames[meshLink{follower, leaderNode}] = nil
	}
}

func (m *hostMesh) releaseFrames() {
	for from := range topology.NodeID(meshNodeCount + 1) {
		for to := range topology.NodeID(meshNodeCount + 1) {
			m.deliverFrames(meshLink{from, to}, m.heldFrames[meshLink{from, to}]...)
		}
	}
	clear(m.heldFrames)
}

func TestFinalRefusalWaitsForAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		earlierCommand, command []byte
		expected                Outcome
	}{
		"series limit": {nil, encodeNamedBatch("other"), SeriesLimit},
		"retention":    {store.EncodeRetention(1e18, 0), encodeNamedBatch("power"), Expired},
		"malformed":    {nil, makeTruncatedBatch(), Invalid},
		"lookup":       {nil, encodeLookup(), Absent},
	} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			m.nodes[leaderNode].options.SeriesLimitPerShard = 1
			if test.earlierCommand != nil {
				m.requireRefusedRows(test.earlierCommand, Committed)
			}
			m.isolateLeader()
			part := m.startCommand(originNode, test.command)
			m.runTicks(HeartbeatTicks)
			if part.Outcome != Unknown {
				t.Fatalf("a leader without a majority answered with outcome %d", part.Outcome)
			}
			m.releaseFrames()
			m.runTicks(1)
			if part.Outcome != test.expected {
				t.Fatalf("outcome is %d, expected %d", part.Outcome, test.expected)
			}
		})
	}
}

func TestDeposedLeaderRefusesNoKnownSeries(t *testing.T) {
	m := newHostMesh(t)
	m.nodes[leaderNode].options.SeriesLimitPerShard = 1
	m.isolateLeader()
	for _, follower := range []topology.NodeID{leaderNode - 1, leaderNode + 1} {
		m.nodes[follower].HandleDisconnect(leaderNode)
	}
	m.runTicks(ElectionTicks / 2)
	defining := m.startCommand(leaderNode-1, encodeNamedBatch("other"))
	m.runTicks(HeartbeatTicks)
	if defining.Outcome != Committed || !m.nodes[leaderNode].groups.find(remoteShard).isLeader() {
		t.Fatalf("outcome is %d, expected that a successor commits while node %d still has the leader role", defining.Outcome, leaderNode)
	}
	part := m.startCommand(leaderNode, encodeNamedBatch("other"))
	m.runTicks(1)
	m.releaseFrames()
	m.runTicks(2 * HeartbeatTicks)
	if part.Outcome != Committed {
		t.Fatalf("outcome is %d, expected %d", part.Outcome, Committed)
	}
}

func TestSeriesOfAPendingEntryIsNotRefused(t *testing.T) {
	m := newHostMesh(t)
	m.isolateLeader()
	first := m.startCommand(originNode, encodeNamedBatch("other"))
	m.runTicks(1)
	m.nodes[leaderNode].options.SeriesLimitPerShard = 1
	retry := m.startCommand(originNode, encodeNamedBatch("other"))
	m.runTicks(1)
	m.releaseFrames()
	m.runTicks(2 * HeartbeatTicks)
	if first.Outcome != Committed || retry.Outcome != Committed {
		t.Fatalf("outcomes are %d and %d, expected %d for both", first.Outcome, retry.Outcome, Committed)
	}
}
