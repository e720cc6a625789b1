package simulation

import (
	"testing"
	"time"
)

func TestWritesDuringLeadershipTransferWaitForNoTick(t *testing.T) {
	var total time.Duration
	for offset := time.Duration(0); offset < 10*time.Millisecond; offset += time.Millisecond {
		runScenario(t, func(s *scenario) {
			s.runFor(time.Second)
			s.a.process.apply(func() {
				err := s.a.process.host.TransferLeadership(0, s.b.id)
				if err != nil {
					s.fail("transfer: %v", err)
				}
			})
			s.runFor(offset)
			start := s.now
			b := s.newReading(1)
			s.send(b, s.c)
			s.waitUntil("the write commits", func() bool { return b.requests[0].appliedIndex != 0 })
			total += s.now - start
		})
	}
	// The transfer and the write take about ten messages and four syncs. Resending on a tick takes 25 ms or more.
	if mean := total / 10; mean > 20*time.Millisecond {
		t.Errorf("a write during a transfer took %v of simulated time on average, expected at most 20ms", mean)
	}
}
