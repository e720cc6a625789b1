package simulation

import (
	"io"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func newFoundingSimulation(seed uint64, trace io.Writer) *simulation {
	s := newSimulation(seed, trace)
	s.hasFoundingProcesses = true
	return s
}

// Further faults occur during the polls and the first election.
func TestPromisesHoldWithFoundingProcesses(t *testing.T) {
	runSeeds(t, func(seed uint64, trace io.Writer) (Counts, error) {
		s := newFoundingSimulation(seed, trace)
		for range seed % 6 {
			s.schedule(s.delay(300*time.Millisecond), s.injectFault)
		}
		return s.run(seed)
	}, *seedCount/4, []string{"placement read", "old disk", "empty disk", "replica moved"})
}

func TestFoundingProcessesReadNoPlacement(t *testing.T) {
	runScenarioIn(t, newFoundingSimulation(1, nil), 3, func(s *scenario) {
		if count := s.counts["placement read"]; count != 0 {
			s.fail("the founders have read the placement %d times, expected 0", count)
		}
	})
}

// The founders return on copies from before their first start, whose maps still list them.
func TestFormerVotersOnDisksFromBeforeTheFoundingElectNoLeader(t *testing.T) {
	runScenarioIn(t, newFoundingSimulation(1, nil), 5, func(s *scenario) {
		firstView := s.a.view
		s.schedule(moveInterval, s.stepMove)
		d := s.startReplacing(s.b)
		s.awaitMove()
		e := s.startReplacing(s.c, s.b)
		s.awaitMove()
		s.writeLines(3)
		s.setIsolated(d, true)
		s.setIsolated(e, true)
		founders := []*node{s.a, s.b, s.c}
		for _, n := range founders {
			n.stop(true)
			n.restoreDisk(diskCopy{disk: memfs.New(), view: firstView}, false)
			n.hasLostData = false // Such a disk shows no loss.
			n.start()
			n.hasLostData = true
		}
		s.runFor(10 * time.Second)
		for _, n := range founders {
			if status := s.findStatus(n); !status.IsRecovering {
				s.fail("replica %v recovered without a report from a current voter", status.ID)
			}
		}
	})
}
