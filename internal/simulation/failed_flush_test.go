package simulation

import (
	"testing"
	"time"
)

// No write follows, so the WAL never fails. A backup waits for the leader's flush.
func TestLeaderThatCannotFlushHandsOver(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.runFor(time.Second)
		s.commit(s.newReading(0))
		s.a.errorRate = 1
		s.a.errorFilter = "/data/shards"
		isFlushed, _ := s.a.process.host.Flush(0)
		_, _ = isFlushed() // The first poll seals.
		s.waitUntil("another node leads", func() bool { return s.findLeader(0) != nil && s.findLeader(0) != s.a })
	})
}
