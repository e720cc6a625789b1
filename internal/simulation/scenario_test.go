package simulation

import (
	"os"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// scenario scripts a cluster of three nodes and one shard without random faults. The model checks it like any run.
type scenario struct {
	*simulation
	model *shardModel
	// a is the preferred leader, and leads when the script starts.
	a, b, c *node
}

func runScenario(t *testing.T, script func(*scenario)) {
	t.Helper()
	runScenarioOnNodes(t, 3, script)
}

func runScenarioOnNodes(t *testing.T, nodeCount int, script func(*scenario)) {
	t.Helper()
	runScenarioIn(t, newSimulation(1, nil), nodeCount, script)
}

func runScenarioIn(t *testing.T, s *simulation, nodeCount int, script func(*scenario)) {
	t.Helper()
	if *traceSeed != 0 {
		s.trace = os.Stdout
	}
	s.settings = settings{nodeCount: nodeCount, shardCount: 1, sealBytes: 1 << 10, maxDiskDelay: time.Millisecond, clockRate: 1}
	s.network.maxDelay = time.Millisecond
	err := s.catchViolation(func() {
		s.startCluster()
		placement := s.view.placement[0]
		sc := &scenario{s, s.shards[0], s.nodes[placement[0]-1], s.nodes[placement[1]-1], s.nodes[placement[2]-1]}
		sc.waitUntil("the preferred node leads", func() bool { return s.findLeader(0) == sc.a })
		sc.writeLines(1)
		s.awaitConvergence(sc.model)
		script(sc)
		s.heal()
		s.checkProgress()
	})
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil checks isDone often enough to act between two messages.
func (s *scenario) waitUntil(description string, isDone func() bool) {
	for deadline := s.now + majorityTimeout; !isDone(); s.runFor(200 * time.Microsecond) {
		if s.now > deadline {
			s.fail("timeout after %v waiting until %s", majorityTimeout, description)
		}
	}
}

func (s *scenario) setIsolated(n *node, isIsolated bool) {
	for id := range topology.NodeID(maxNodeCount + 1) {
		count := 0
		if isIsolated {
			count = 1
		}
		s.network.cuts[n.id][id] = count
		s.network.cuts[id][n.id] = count
	}
}

// newReading returns a batch with an ID that gives one series a new value at slot.
func (s *scenario) newReading(slot int) *batch {
	field := row.NamedField{Name: "f0", Value: row.IntValue(int64(len(s.batches)))}
	return s.newBatch(true, s.shards, &request{lines: []line{{slot: slot, fields: []row.NamedField{field}}}})
}

// commit sends b to the current leader until it has taken effect.
func (s *scenario) commit(b *batch) *batch {
	r := b.requests[0]
	s.waitUntil("a write commits", func() bool {
		if r.sendCount == r.rejectedCount && s.findLeader(0) != nil {
			s.send(b, s.findLeader(0))
			s.runFor(0)
		}
		return r.appliedIndex != 0
	})
	return b
}

// writeLines commits count batches that overwrite each other's readings. About ten fill a segment.
func (s *scenario) writeLines(count int) {
	for range count {
		s.commit(s.newBatch(true, s.shards, &request{lines: s.drawLines(len(s.batches) + 1)}))
		s.runFor(10 * time.Millisecond)
	}
}

// flush makes a segment of the entries that the node has applied.
func (s *scenario) flush(n *node) {
	isFlushed, _ := n.process.host.Flush(0)
	s.waitUntil("the segment is written", func() bool { isDone, _ := isFlushed(); return isDone })
}

// checkReads runs every kind of query on the node, which must answer.
func (s *scenario) checkReads(n *node) {
	s.read(n.process, readPlan{model: s.model, isThorough: true}, func(err error) {
		if err != nil {
			s.fail("node %d cannot be read: %v", n.id, err)
		}
	})
}

// requireNoElection lets b and c run without a, which alone holds a committed entry.
func (s *scenario) requireNoElection() {
	s.b.start()
	s.setIsolated(s.c, false)
	s.setIsolated(s.a, true)
	term := s.model.lastLeaderTerm
	s.runFor(5 * time.Second)
	if s.model.lastLeaderTerm != term {
		s.fail("a leader of term %d was elected", s.model.lastLeaderTerm)
	}
}

// commitWithoutC commits an entry on a and b alone, and then isolates a too.
func (s *scenario) commitWithoutC() {
	s.setIsolated(s.c, true)
	s.writeLines(1)
	s.setIsolated(s.a, true)
}

// syncEmptyDisk lets b store a witness for an empty disk.
func (s *scenario) syncEmptyDisk() {
	s.b.wipeDisk()
	s.b.start()
	s.runFor(100 * time.Millisecond)
}

func (s *scenario) findStatus(n *node) replica.Status {
	status, _ := n.findStatus(0)
	return status
}
