package simulation

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/wal"
)

// b dies twice between the first sync of a process and the update of its witness, while c is down.
func TestKillDuringTheFirstSyncKeepsTheDiskTrusted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.setIsolated(s.c, true)
		s.b.stop(false)
		for range 2 {
			s.b.start()
			incarnation, sequence, _ := s.b.witness.Load()
			s.waitUntil("the first frame is synced", func() bool { _, stored, _ := s.b.witness.Load(); return stored > sequence })
			s.b.stop(false)
			s.b.witness = &wal.MemoryWitness{}
			s.b.witness.Store(incarnation, sequence)
		}
		s.b.start()
		s.runFor(time.Second)
		if s.findStatus(s.b).IsRecovering {
			s.fail("b distrusts its disk, and awaits %v", s.findStatus(s.b).AwaitedPeers)
		}
		s.writeLines(1)
	})
}
