package consensus

import "testing"

func TestOnlyASoleMemberLeadsReadOnly(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*testCluster)
		expected bool
	}{
		"sole member":          {func(*testCluster) {}, true},
		"with a learner":       {func(c *testCluster) { c.proposeChange(A, AddLearner, D); c.run(A) }, false},
		"forced again":         {func(c *testCluster) { c.nodes[A].ForceRecovery(0); syncOnce(c.nodes[A], true) }, false},
		"on an untrusted disk": {func(c *testCluster) { c.nodes[A].disk.HardState.Recovering = true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.nodes[A].ForceRecovery(0)
			c.run(A)
			index := c.commit(A)
			test.prepare(c)
			c.start(A, c.copyDisk(A))
			n := c.nodes[A]
			n.isSyncHeld = true
			term := n.Term()
			n.LeadReadOnly()
			if n.IsReadOnlyLeader() != test.expected {
				t.Fatalf("IsReadOnlyLeader = %t, expected %t", !test.expected, test.expected)
			}
			if !test.expected {
				return
			}
			round := n.RequestRead()
			c.run(A)
			if n.ConfirmedReadRound() < round || n.Applied() != index || n.LastIndex() != index || n.Term() != term || n.IsReady() {
				t.Fatalf("round %d is confirmed at index %d of %d in term %d, with IsReady = %t; expected round %d, index %d, term %d and false",
					n.ConfirmedReadRound(), n.Applied(), n.LastIndex(), n.Term(), n.IsReady(), round, index, term)
			}
			n.isSyncHeld = false
			n.StepDown()
			c.requireProgress(A)
		})
	}
}

func TestVoterWithPeersDoesNotLeadReadOnly(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	c.start(A, c.copyDisk(A))
	if c.nodes[A].LeadReadOnly(); c.nodes[A].Role() == Leader {
		t.Fatal("A leads without an election")
	}
}
