package simulation

import (
	"testing"
	"time"
)

// The former leader's WAL has uncommitted entries, in separate records, on both sides of the end of the segment that replaces them.
// It is killed after the manifest has switched, and before the WAL says so.
func TestKillAfterAnInstallOverUncommittedEntriesLosesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.runFor(time.Second)
		for _, n := range s.nodes { // The segment that a installs then starts after the shared entries.
			s.flush(n)
		}
		s.setIsolated(s.a, true)
		for range 12 {
			s.send(s.newReading(0), s.a)
			s.runFor(10 * time.Millisecond)
		}
		uncommittedEnd := s.findStatus(s.a).LastIndex
		s.waitUntil("another node leads", func() bool { return s.findLeader(0) != s.a && s.findLeader(0) != nil })
		s.runFor(writeTimeout)
		s.writeLines(2)
		s.awaitCommitNotices(s.b, s.c)
		for _, n := range []*node{s.b, s.c} { // After a restart, they have those entries only in their segments.
			s.flush(n)
			n.stop(false)
			n.start()
		}
		s.writeLines(1)
		segmentBytes := s.findStatus(s.a).Store.SegmentBytes
		s.setIsolated(s.a, false)
		s.waitUntil("the manifest has switched", func() bool { return s.findStatus(s.a).Store.SegmentBytes != segmentBytes })
		s.a.stop(false)
		s.a.start()
		status := s.findStatus(s.a)
		if status.DurableIndex+2 > uncommittedEnd || status.LastTerm == 1 {
			s.fail("the segment ends at index %d in term %d, expected a later term than 1, well before index %d", status.DurableIndex, status.LastTerm, uncommittedEnd)
		}
		if status.IsRecovering {
			s.fail("the replica is recovering after a kill that lost nothing")
		}
	})
}

// awaitCommitNotices returns once nodes have applied the whole committed log.
func (s *scenario) awaitCommitNotices(nodes ...*node) {
	for _, n := range nodes {
		s.waitUntil("the log is applied", func() bool { return int(s.findStatus(n).AppliedIndex) == len(s.model.entries) })
	}
}
