package directory

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestNewGroupsAvoidOnlyAFewShardsThatStayWithoutALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var leaderless []topology.ShardID
		server := NewServer(NewRouter(Config{
			Layout: sharding.Layout{ShardCount: 8}, Environment: &nodeEnvironment{}, Logger: slog.New(slog.DiscardHandler),
			ListLeaderlessShards: func() []topology.ShardID { return leaderless },
		}))
		leader := &leaderState{table: newTable(8)}
		for index, step := range []struct {
			elapsed    time.Duration
			leaderless []topology.ShardID
			expected   topology.ShardID
		}{
			{0, []topology.ShardID{0, 1}, 0},
			{avoidanceDelay, []topology.ShardID{0, 1, 2}, 2},
			{avoidanceDelay, []topology.ShardID{0, 1, 2}, 0},
			{time.Second, []topology.ShardID{0, 2}, 1},
			{time.Second, nil, 0},
			{avoidanceDelay, []topology.ShardID{0}, 0},
		} {
			time.Sleep(step.elapsed)
			leaderless = step.leaderless
			server.updateAvoidedShards(leader)
			if actual := leader.table.findLeastLoadedShard(); actual != step.expected {
				t.Errorf("step %d: a new group gets shard %d, expected %d", index, actual, step.expected)
			}
		}
	})
}
