package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A, B and C are the founding voters.
const (
	A topology.ReplicaID = iota + 1
	B
	C
	D
	E
)

const electionTicks = 10

// testNode is a replica and its disk.
type testNode struct {
	*Replica
	disk       DurableState
	isSyncHeld bool
	// hasOtherHistory exempts the replica from the invariants.
	hasOtherHistory bool
}

func (*testNode) FindSegment(topology.LogIndex) (last topology.LogIndex, sizeBytes int64, ok bool) {
	return 0, 0, false
}

// testCluster runs scripts. Nothing happens unless the script asks for it, and a message stays in flight until
// its sender and receiver run together. After each step it checks Raft's invariants.
type testCluster struct {
	t        *testing.T
	config   Config
	nodes    map[topology.ReplicaID]*testNode
	inFlight []Message
	// placement answers each RequestPlacement. An empty one adds no evidence, so the other rules stand alone.
	placement              Placement
	isPlacementUnavailable bool
	// isHeld, if set, keeps further messages in flight.
	isHeld func(*Message) bool
	// delivered lists every message that has arrived, so that a script can repeat one.
	delivered      []Message
	committedTerms []topology.Term
	leaders        map[topology.Term]topology.ReplicaID
	lastLeaderTerm topology.Term
}

// newCluster returns a new group that A leads.
func newCluster(t *testing.T) *testCluster {
	c := &testCluster{
		t: t, nodes: map[topology.ReplicaID]*testNode{}, leaders: map[topology.Term]topology.ReplicaID{},
		config: Config{HeartbeatTicks: 2, ElectionTicks: electionTicks, WindowBytes: 1 << 20, Random: rand.New(rand.NewPCG(1, 1))},
	}
	for _, id := range []topology.ReplicaID{A, B, C} {
		c.wipe(id)
	}
	c.run(A, B, C)
	c.elect(A, B, C)
	return c
}

func cloneState(state DurableState) DurableState {
	state.Entries = slices.Clone(state.Entries)
	state.HardState.PeerLineages = slices.Clone(state.HardState.PeerLineages)
	return state
}

func (c *testCluster) copyDisk(id topology.ReplicaID) DurableState {
	return cloneState(c.nodes[id].disk)
}

// start replaces the process of id by one that trusts disk, as with a matching witness.
func (c *testCluster) start(id topology.ReplicaID, disk DurableState) {
	n := &testNode{disk: cloneState(disk)}
	n.Replica = New(id, &c.config, n, cloneState(disk), 0)
	c.nodes[id] = n
}

// restore restarts id on disk without a witness.
func (c *testCluster) restore(id topology.ReplicaID, disk DurableState) {
	disk.HardState.Recovering = true
	c.start(id, disk)
}

func (c *testCluster) reboot(ids ...topology.ReplicaID) {
	for _, id := range ids {
		c.restore(id, c.copyDisk(id))
	}
}

func (c *testCluster) wipe(id topology.ReplicaID) {
	c.restore(id, DurableState{Membership: Membership{Voters: []topology.ReplicaID{A, B, C}}})
}

// send puts m in flight by way of its encoding.
func (c *testCluster) send(m *Message) {
	var decoded Message
	decoder := wire.NewDecoder(m.Append(nil))
	decoded.Decode(&decoder, m.From.Node(), m.To.Node())
	c.inFlight = append(c.inFlight, decoded)
}

// step lets id sync, apply and send.
func (c *testCluster) step(id topology.ReplicaID) {
	n := c.nodes[id]
	for c.checkInvariants(n); ; c.checkInvariants(n) {
		applied := n.NextCommitted()
		if applied != nil {
			continue
		}
		if request, ok := n.RequestPlacement(); ok && len(n.AwaitedPeers()) == 0 && !c.isPlacementUnavailable {
			n.ConfirmPlacement(request, c.placement)
		}
		if n.isSyncHeld || !n.HasWrite() {
			break
		}
		write, afterSync := n.TakeWrite(nil)
		if write.HardState != nil {
			n.disk.HardState = *write.HardState
		}
		if write.HardState != nil || len(write.Entries) > 0 {
			n.disk.Entries = append(n.disk.Entries[:write.Previous.Index-n.disk.Base.Index], write.Entries...)
			n.disk.Commit = write.Commit
		}
		n.disk = cloneState(n.disk)
		n.HandleSynced(write.Receipt)
		for i := range afterSync {
			c.send(&afterSync[i])
		}
	}
	n.TakeMessages(c.send)
}

func (c *testCluster) checkInvariants(n *testNode) {
	if n.hasOtherHistory {
		return
	}
	if n.Role() == Leader {
		if other := c.leaders[n.Term()]; other != 0 && other != n.id {
			c.t.Fatalf("replicas %v and %v both lead term %d", other, n.id, n.Term())
		}
		if count := topology.LogIndex(len(c.committedTerms)); n.Term() > c.lastLeaderTerm && count > n.Base().Index &&
			!n.log.contains(Position{Index: count, Term: c.committedTerms[count-1]}) {
			c.t.Fatalf("replica %v leads term %d without committed index %d", n.id, n.Term(), count)
		}
		c.leaders[n.Term()] = n.id
		c.lastLeaderTerm = max(c.lastLeaderTerm, n.Term())
	}
	for index := max(n.Base().Index, 1); index <= max(n.Commit(), n.Applied()); index++ {
		term := n.log.position(index).Term
		if index > topology.LogIndex(len(c.committedTerms)) {
			c.committedTerms = append(c.committedTerms, term)
		} else if expected := c.committedTerms[index-1]; term != expected {
			c.t.Fatalf("replica %v committed index %d of term %d, expected term %d", n.id, index, term, expected)
		}
	}
}

// run delivers the messages among ids until there are none.
func (c *testCluster) run(ids ...topology.ReplicaID) {
	for {
		for _, id := range ids {
			c.step(id)
		}
		i := slices.IndexFunc(c.inFlight, func(m Message) bool {
			return slices.Contains(ids, m.From) && slices.Contains(ids, m.To) && (c.isHeld == nil || !c.isHeld(&m))
		})
		if i < 0 {
			return
		}
		m := c.inFlight[i]
		c.inFlight = slices.Delete(c.inFlight, i, i+1)
		c.delivered = append(c.delivered, m)
		c.nodes[m.To].DropExcessBatches(&m)
		c.nodes[m.To].HandleMessage(&m)
	}
}

// runHolding is run, except that messages of kind stay in flight.
func (c *testCluster) runHolding(kind MessageKind, ids ...topology.ReplicaID) {
	c.isHeld = func(m *Message) bool { return m.Kind == kind }
	c.run(ids...)
	c.isHeld = nil
}

// takeMessages removes the messages in flight, and returns those of kind.
func (c *testCluster) takeMessages(kind MessageKind) []Message {
	taken := slices.DeleteFunc(c.inFlight, func(m Message) bool { return m.Kind != kind })
	c.dropMessages()
	return taken
}

func (c *testCluster) dropMessages() { c.inFlight = nil }

func (c *testCluster) tick(count int, ids ...topology.ReplicaID) {
	for range count {
		for _, id := range ids {
			c.nodes[id].Tick()
		}
		c.run(ids...)
	}
}

// startCampaign makes candidate start a pre-vote, and voters forget their leader.
func (c *testCluster) startCampaign(candidate topology.ReplicaID, voters ...topology.ReplicaID) {
	for _, id := range voters {
		c.nodes[id].becomeFollower(c.nodes[id].Term(), 0)
	}
	c.nodes[candidate].startPreVote()
}

// campaign reports whether candidate wins an election among voters.
func (c *testCluster) campaign(candidate topology.ReplicaID, voters ...topology.ReplicaID) bool {
	c.startCampaign(candidate, voters...)
	c.run(append(voters, candidate)...)
	return c.nodes[candidate].Role() == Leader
}

func (c *testCluster) elect(candidate topology.ReplicaID, voters ...topology.ReplicaID) {
	c.t.Helper()
	isElected := c.campaign(candidate, voters...)
	if !isElected {
		c.t.Fatalf("replica %v was not elected by %v", candidate, voters)
	}
}

func (c *testCluster) propose(leader topology.ReplicaID) topology.LogIndex {
	return c.nodes[leader].Propose(EntryCommand, []byte("command"))
}

// commit commits a new entry with followers. The other messages in flight are lost.
func (c *testCluster) commit(leader topology.ReplicaID, followers ...topology.ReplicaID) topology.LogIndex {
	c.t.Helper()
	index := c.propose(leader)
	c.tick(4, append(followers, leader)...)
	c.dropMessages()
	if actual := c.nodes[leader].Commit(); actual < index {
		c.t.Fatalf("replica %v has commit index %d, expected %d", leader, actual, index)
	}
	return index
}

func (c *testCluster) proposeChange(leader topology.ReplicaID, kind ChangeKind, id topology.ReplicaID) {
	c.t.Helper()
	if kind == AddLearner {
		c.start(id, DurableState{})
	}
	_, err := c.nodes[leader].ProposeChange(Change{Kind: kind, Replica: id})
	if err != nil {
		c.t.Fatal(err)
	}
}

// install gives id a segment that ends at the sender's applied index.
func (c *testCluster) install(id, sender topology.ReplicaID) {
	n := c.nodes[id]
	last, membership := c.nodes[sender].AppliedState()
	n.Install(last, membership)
	n.disk.Base = last
	n.disk.Membership = membership
	n.disk.Entries = nil
}

// requireProgress connects ids, and requires that all recover and commit a new entry.
func (c *testCluster) requireProgress(ids ...topology.ReplicaID) {
	c.t.Helper()
	c.tick(10*electionTicks, ids...)
	i := slices.IndexFunc(ids, func(id topology.ReplicaID) bool { return c.nodes[id].IsReady() })
	if i < 0 {
		c.t.Fatalf("none of %v leads", ids)
	}
	index := c.propose(ids[i])
	c.tick(electionTicks, ids...)
	for _, id := range ids {
		if n := c.nodes[id]; n.IsRecovering() || n.Applied() < index {
			c.t.Fatalf("replica %v has applied index %d, expected %d (recovering: %t)", id, n.Applied(), index, n.IsRecovering())
		}
	}
}
