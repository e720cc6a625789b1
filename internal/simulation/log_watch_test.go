package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

func TestLogWatchEndsWithAnEntryOrTheLeadership(t *testing.T) {
	runScenario(t, func(s *scenario) {
		notificationCount := 0
		startWatch := func(n *node, lag topology.LogIndex) *replica.LogWatch {
			watch := &replica.LogWatch{
				Shards: []topology.ShardID{0}, Indexes: []topology.LogIndex{s.findStatus(n).AppliedIndex - lag}, Notify: func() { notificationCount++ },
			}
			n.withProcess(func(host *replica.Host) { host.StartLogWatch(watch) })
			return watch
		}
		requireResult := func(description string, watch *replica.LogWatch, expectedCount int, expectedErr error) {
			if notificationCount != expectedCount || !errors.Is(watch.Err, expectedErr) {
				s.fail("%s: %d notifications with error %v, expected %d with %v", description, notificationCount, watch.Err, expectedCount, expectedErr)
			}
			notificationCount = 0
		}
		requireResult("a follower", startWatch(s.b, 0), 1, replica.ErrNotLeader)
		requireResult("an earlier index", startWatch(s.a, 1), 1, nil)
		watch, stopped := startWatch(s.a, 0), startWatch(s.a, 0)
		s.a.withProcess(func(host *replica.Host) { host.StopLogWatch(stopped) })
		s.runFor(time.Second)
		requireResult("an idle leader", watch, 0, nil)
		s.writeLines(2)
		requireResult("two writes", watch, 1, nil)
		s.awaitConvergence(s.model)
		watch = startWatch(s.a, 0)
		s.setIsolated(s.a, true)
		s.runFor(3 * time.Second)
		requireResult("an isolated leader", watch, 1, replica.ErrNotLeader)
	})
}
