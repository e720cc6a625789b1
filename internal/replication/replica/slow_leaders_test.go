package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func (m *hostMesh) requireNoSlowNode() {
	m.t.Helper()
	for _, h := range m.nodes[1:] {
		if len(h.slowLeaders.history) > 0 {
			m.t.Fatalf("node %d has found nodes slow: %+v, expected none", h.options.Node, h.slowLeaders.history)
		}
	}
}

// delayLinks lets the frames of links through once per periodTicks, during tickCount ticks with a write in each period.
func (m *hostMesh) delayLinks(tickCount, periodTicks int, links ...meshLink) {
	for range tickCount / periodTicks {
		for _, link := range links {
			m.heldFrames[link] = nil
		}
		m.startWrite(remoteShard)
		m.runTicks(periodTicks)
		m.releaseFrames()
	}
	m.runTicks(1)
}

func TestLeaderIsReplacedOnlyIfAMajorityFindsItSlow(t *testing.T) {
	toFirst, toSecond := meshLink{leaderNode, leaderNode - 1}, meshLink{leaderNode, leaderNode + 1}
	for _, test := range []struct {
		name       string
		links      []meshLink
		format     *topology.ClusterFormat
		isReplaced bool
	}{
		{"both followers", []meshLink{toFirst, toSecond}, nil, true},
		{"one follower", []meshLink{toFirst}, nil, false},
		{"earlier format, which has no probes", []meshLink{toFirst, toSecond}, &topology.ClusterFormat{}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			m := newHostMesh(t)
			for _, h := range m.nodes[1:] {
				h.options.Format = test.format
			}
			term := m.nodes[leaderNode].groups.find(remoteShard).core.Term()
			m.delayLinks(int(5*ticksPerSecond), ElectionTicks*2/3, test.links...)
			g := m.nodes[leaderNode].groups.find(remoteShard)
			if isReplaced := g.core.Term() != term; isReplaced != test.isReplaced || g.isLeader() == isReplaced {
				t.Errorf("the term went from %d to %d and isLeader is %v, expected a replaced leader: %v", term, g.core.Term(), g.isLeader(), test.isReplaced)
			}
		})
	}
}

func TestLatencyProbesAddNoFrames(t *testing.T) {
	countFrames := func(format *topology.ClusterFormat) (count int64) {
		m := newHostMesh(t)
		for _, h := range m.nodes[1:] {
			h.options.Format = format
		}
		m.runTicks(4 * HeartbeatTicks)
		for _, h := range m.nodes[1:] {
			count -= h.Counters().SentFrames
		}
		for range 10 * HeartbeatTicks {
			m.awaitCommit(m.startWrite(remoteShard), 1)
		}
		for _, h := range m.nodes[1:] {
			count += h.Counters().SentFrames
		}
		return count
	}
	if actual, expected := countFrames(nil), countFrames(&topology.ClusterFormat{}); actual != expected {
		t.Errorf("the nodes sent %d frames with probes, expected %d as without", actual, expected)
	}
}
