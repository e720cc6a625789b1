package replica

import (
	"errors"
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The followers see the leader's bytes arrive all the time, but count them as a sign of life only for maxCongestionTicks.
func TestKnownIssueEntryThatTakesOverFifteenSecondsCausesAnElection(t *testing.T) {
	checkNoElection := func(tickCount int) error {
		m := newHostMesh(t)
		expected := m.sumTerms()
		m.startWrite(remoteShard)
		m.congestLinks(tickCount, meshLink{leaderNode, followerNode}, meshLink{leaderNode, thirdNode})
		if actual := m.sumTerms(); actual != expected {
			return fmt.Errorf("the terms add up to %d after %d ticks, expected %d", actual, tickCount, expected)
		}
		return nil
	}
	if err := checkNoElection(3 * ElectionTicks); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkNoElection(int(20*ticksPerSecond)))
}

// A frame that is in transit for largeFrameTicks restarts the followers' measurement of the leader's latency.
func TestKnownIssueSlowLeaderWithSlowFramesStays(t *testing.T) {
	checkIsReplaced := func(hasProgress bool) error {
		const frameTicks = int(ticksPerSecond / 2)
		m := newHostMesh(t)
		links := []meshLink{{leaderNode, followerNode}, {leaderNode, thirdNode}}
		g := m.nodes[leaderNode].groups.find(remoteShard)
		term := g.core.Term()
		for range 40 {
			if !hasProgress {
				m.delayLinks(frameTicks, ElectionTicks*2/3, links...)
				continue
			}
			m.startWrite(remoteShard)
			m.congestLinks(frameTicks, links...)
			m.releaseFrames()
			m.runTicks(1)
		}
		if g.core.Term() == term {
			return errors.New("the leader stays after 20 s in which each of its frames took 500 ms, expected another leader")
		}
		return nil
	}
	if err := checkIsReplaced(false); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkIsReplaced(true))
}

// A node counts as isolated only after longer than a request's timeout. TestIsolatedNodeRefusesWritesQuickly has the later writes.
func TestKnownIssueIsolatedNodeHoldsItsFirstWrite(t *testing.T) {
	m := newHostMesh(t)
	for node := topology.NodeID(2); node <= meshNodeCount; node++ {
		m.heldFrames[meshLink{originNode, node}], m.heldFrames[meshLink{node, originNode}] = nil, nil
		m.nodes[originNode].HandleDisconnect(node)
	}
	write := m.startWrite(remoteShard)
	m.runTicks(int(3 * ticksPerSecond))
	var result error
	if m.nodes[originNode].router.WriteCount() > 0 {
		result = errors.New("the write has no outcome after 3 s, expected Rejected")
		m.nodes[originNode].CancelWrite(write)
	}
	knownissue.ExpectFailure(t, result)
}
