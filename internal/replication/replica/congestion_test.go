package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// congestLinks holds the frames of links for tickCount ticks, while their receivers see bytes arrive.
func (m *hostMesh) congestLinks(tickCount int, links ...meshLink) {
	for _, link := range links {
		m.heldFrames[link] = nil
	}
	for range tickCount {
		for _, link := range links {
			m.queue = append(m.queue, func() { m.nodes[link.to].HandleProgress(link.from) })
		}
		m.runTicks(1)
	}
}

func (m *hostMesh) sumTerms() (sum topology.Term) {
	for _, h := range m.nodes[1:] {
		for _, g := range h.sortedGroups {
			sum += g.core.Term()
		}
	}
	return sum
}

func TestCongestedLinksCauseNoElection(t *testing.T) {
	outgoing := []meshLink{{leaderNode, leaderNode - 1}, {leaderNode, leaderNode + 1}}
	incoming := []meshLink{{leaderNode - 1, leaderNode}, {leaderNode + 1, leaderNode}}
	for name, links := range map[string][]meshLink{"from a node": outgoing, "to a node": incoming, "both": append(outgoing, incoming...)} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			m.runTicks(3 * int(silenceSampleTicks)) // The failure detector reaches its lowest threshold.
			expected := m.sumTerms()
			write := m.startWrite(remoteShard)
			m.congestLinks(3*ElectionTicks, links...)
			m.releaseFrames()
			m.awaitCommit(write, 2*ElectionTicks)
			if actual := m.sumTerms(); actual != expected {
				t.Fatalf("the terms add up to %d, expected %d", actual, expected)
			}
		})
	}
}

func TestBytesFromANodeDoNotPreventElectionsForGood(t *testing.T) {
	m := newHostMesh(t)
	m.congestLinks(int(maxCongestionTicks)+4*ElectionTicks, meshLink{leaderNode, leaderNode - 1}, meshLink{leaderNode, leaderNode + 1})
	if leader := m.nodes[leaderNode-1].groups.find(remoteShard).core.Leader().Node(); leader == 0 || leader == leaderNode {
		t.Fatalf("the leader is node %d, expected one of the followers", leader)
	}
}

func TestCongestionConfirmsNoRead(t *testing.T) {
	m := newHostMesh(t)
	var results []ReadResult
	m.nodes[leaderNode].StartRead(&Read{Shards: []topology.ShardID{remoteShard}, IsLinearizable: true, Done: func(actual []ReadResult) { results = actual }})
	m.congestLinks(2*ElectionTicks, meshLink{leaderNode, leaderNode - 1}, meshLink{leaderNode, leaderNode + 1})
	if results != nil {
		t.Fatalf("the read ended with %+v before its heartbeats arrived", results)
	}
	m.releaseFrames()
	m.runTicks(1)
	if len(results) != 1 || results[0].Err != nil {
		t.Fatalf("results = %+v, expected a snapshot", results)
	}
	results[0].Snapshot.Release()
}

func TestOneLargeEntryIsNotTakenForASlowLeader(t *testing.T) {
	m := newHostMesh(t)
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	for len(command) < 8<<20 {
		command = row.AppendNamedRow(command, key, 0, row.NamedField{Name: "power", Value: row.StringValue(make([]byte, row.MaxStringBytes))})
	}
	m.startCommand(leaderNode, command)
	m.congestLinks(int(3*ticksPerSecond), meshLink{leaderNode, leaderNode - 1}, meshLink{leaderNode, leaderNode + 1})
	if count := len(m.nodes[leaderNode].groups.find(remoteShard).waiters); count != 1 {
		t.Fatalf("%d entries wait, expected 1", count)
	}
	m.requireNoSlowNode()
}
