package simulation

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// An idle replica has no other occasion to notice that its disk fails.
func TestDiskProbeEndsOnlyAfterASync(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.runFor(time.Second)
		s.c.errorRate = 1
		var isSynced replica.Condition
		s.c.withProcess(func(host *replica.Host) { isSynced, _ = host.ProbeDisk(0) })
		s.runFor(time.Second)
		if isDone, _ := isSynced(); isDone {
			s.fail("the probe has ended on a failing disk")
		}
		s.c.errorRate = 0
		s.waitUntil("the probe ends", func() bool { isDone, _ := isSynced(); return isDone })
	})
}
