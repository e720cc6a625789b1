package consensus

import "testing"

func TestCompactionStopsAtTheCommitIndex(t *testing.T) {
	c := newCluster(t)
	acknowledged := c.commit(A, B)
	uncommitted := c.propose(A)
	c.run(A)
	c.dropMessages()
	c.nodes[A].Compact(uncommitted, 0)
	if actual := c.nodes[A].Base().Index; actual != acknowledged {
		t.Fatalf("the log is compacted through index %d, expected %d", actual, acknowledged)
	}
	c.elect(B, C) // B replaces the uncommitted entry.
	c.requireProgress(A, B, C)
}

func TestCommitStaysWithinTheLeadersSyncedLog(t *testing.T) {
	c := newCluster(t)
	c.nodes[A].isSyncHeld = true
	c.propose(A)
	c.run(A, C)
	c.wipe(C)
	c.run(B, C) // B reports before it has the entry.
	c.run(A, B) // Both followers have now acknowledged it.
	c.dropMessages()
	c.start(A, c.copyDisk(A))
	c.tick(4, A, C)
	c.elect(A, C)
	c.requireProgress(A, B, C)
}

func TestEntryOfAnEarlierTermDoesNotCommitByCount(t *testing.T) {
	c := newCluster(t)
	c.config.WindowBytes = 1 // Each append holds one entry.
	index := c.propose(A)
	c.run(A)
	c.dropMessages()
	c.startCampaign(C, B)
	c.runHolding(MessageAppend, B, C) // C holds another entry at index, of a later term.
	c.dropMessages()
	c.tick(2, A, B)
	c.isHeld = func(m *Message) bool {
		return len(m.Entries) > 0 && m.Position.Index == index && c.nodes[B].LastIndex() == index
	}
	c.elect(A, B)
	c.isHeld = nil
	if c.nodes[B].LastIndex() != index {
		t.Fatalf("B has last index %d, expected %d", c.nodes[B].LastIndex(), index)
	}
	c.dropMessages()
	c.tick(2, B, C)
	c.elect(C, B)
	c.requireProgress(A, B, C)
}

func TestInstallKeepsAcknowledgedEntriesAfterTheSegment(t *testing.T) {
	c := newCluster(t)
	last := c.propose(A)
	c.run(A, B)
	c.propose(A)
	c.run(A)
	for i := range c.inFlight { // C learns of no commit before the segment arrives.
		c.inFlight[i].Commit = Position{}
	}
	c.runHolding(MessageAppendResponse, A, C)
	c.install(C, A)
	if n := c.nodes[C]; n.Base().Index != last || n.LastIndex() != last+1 {
		t.Fatalf("C has the entries (%d, %d], expected (%d, %d]", n.Base().Index, n.LastIndex(), last, last+1)
	}
	c.run(A, C) // A commits with the acknowledgment from before the install.
	c.dropMessages()
	c.requireProgress(A, B, C)
}

func TestInstallDiscardsAConflictingSuffix(t *testing.T) {
	c := newCluster(t)
	for range 4 {
		c.propose(A)
	}
	c.run(A)
	c.dropMessages()
	c.elect(B, C)
	last := c.commit(B, C)
	c.install(A, B)
	if actual := c.nodes[A].LastIndex(); actual != last {
		t.Fatalf("A has last index %d, expected %d", actual, last)
	}
	c.requireProgress(A, B, C)
}

func TestInstallEndsACampaign(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B)
	c.startCampaign(C)
	c.install(C, A)
	if role := c.nodes[C].Role(); role != Follower {
		t.Fatalf("C is a %v with grants for a log that it has replaced, expected a follower", role)
	}
}

func TestSegmentOfALaterTermOrEarlierEpochIsRefused(t *testing.T) {
	c := newCluster(t)
	n := c.nodes[C]
	term := c.nodes[A].Term()
	if !n.CanInstall(1, term) || n.CanInstall(1, term+1) || n.CanInstall(n.Applied()+2, term) {
		t.Fatalf("C must accept exactly the segments from term %d that leave no gap", term)
	}
	n.ForceRecovery(0)
	c.requireProgress(C)
	if n.CanInstall(1, term) {
		t.Fatal("C accepts a segment from before its forced recovery")
	}
}

func TestCommitNoticeNamesItsTerm(t *testing.T) {
	c := newCluster(t)
	c.propose(A)
	c.run(A)
	c.dropMessages()
	conflicting := c.copyDisk(A)
	c.elect(B, C)
	c.tick(4, A, B, C)
	c.isHeld = func(m *Message) bool { return m.Kind == MessageHeartbeat }
	c.tick(2, A, B, C)
	heartbeats := c.takeMessages(MessageHeartbeat)
	c.restore(A, conflicting)
	c.run(A, B, C)
	c.isHeld = nil
	c.inFlight = heartbeats
	c.requireProgress(A, B, C)
}

func TestFollowerAcknowledgesNothingAcrossAGap(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B)
	index := c.propose(A)
	c.isHeld = func(m *Message) bool { return m.Kind == MessageAppend && m.Position.Index < index-1 }
	c.run(A, C)
	if actual := c.nodes[A].Commit(); actual >= index {
		t.Fatalf("index %d has committed, although C lacks its predecessor", actual)
	}
	c.isHeld = nil
	c.requireProgress(A, C)
}

func TestEmptyAppendChecksThePrefix(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	c.wipe(C)
	c.isHeld = func(m *Message) bool { return len(m.Entries) > 0 }
	c.tick(6, A, B, C)
	if actual := c.nodes[A].findFollower(C).match; actual != 0 {
		t.Fatalf("the empty replica has match index %d, expected 0", actual)
	}
	c.isHeld = nil
	c.requireProgress(A, B, C)
}

func TestFollowersApplyTheLastEntryWithoutAnother(t *testing.T) {
	c := newCluster(t)
	index := c.propose(A)
	c.tick(2, A, B, C)
	if actual := c.nodes[B].Applied(); actual != index {
		t.Fatalf("B has applied index %d after a heartbeat, expected %d", actual, index)
	}
}

func TestDelayedHeartbeatResponseConfirmsNoLaterRead(t *testing.T) {
	c := newCluster(t)
	c.nodes[A].RequestRead()
	c.runHolding(MessageHeartbeatResponse, A, B)
	responses := c.takeMessages(MessageHeartbeatResponse)
	c.elect(B, C)
	c.commit(B, C)
	round := c.nodes[A].RequestRead()
	c.run(A)
	c.inFlight = responses
	c.run(A, B)
	if confirmed := c.nodes[A].ConfirmedReadRound(); confirmed != round-1 {
		t.Fatalf("the deposed leader has confirmed read round %d, expected %d", confirmed, round-1)
	}
}

func TestLeaderCannotRemoveItself(t *testing.T) {
	_, err := newCluster(t).nodes[A].ProposeChange(Change{Kind: Remove, Replica: A})
	if err == nil {
		t.Fatal("the leader removed itself, and would go on confirming reads with its own vote")
	}
}

func TestBurstOfTicksDeposesNoLeader(t *testing.T) {
	c := newCluster(t)
	term := c.nodes[A].Term()
	c.tick(20*electionTicks, C)
	c.requireProgress(A, B, C)
	if actual := c.nodes[A].Term(); actual != term {
		t.Fatalf("the term is %d, expected %d", actual, term)
	}
}
