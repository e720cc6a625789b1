package directory

import (
	"maps"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// An assignment is final, so a turbine that gets a shard without a majority cannot be written until that shard is back.
// And an added shard that is down would get every new group, because it stays the least loaded for long.
const (
	// avoidanceDelay is how long a shard has no leader before new groups avoid it. It spans an election and a restart.
	avoidanceDelay = 5 * time.Second
	// maxAvoidedDivisor limits the avoided shards to that fraction, because the others would keep their extra load for good.
	maxAvoidedDivisor = 4
)

// updateAvoidedShards applies the present result of Config.ListLeaderlessShards to leader's table.
func (s *Server) updateAvoidedShards(leader *leaderState) {
	if s.config.ListLeaderlessShards == nil {
		return
	}
	leaderless, now := s.config.ListLeaderlessShards(), s.config.Environment.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t, startTimes, avoided := leader.table, map[topology.ShardID]time.Time{}, map[topology.ShardID]bool{}
	for _, shard := range leaderless {
		startTime, isKnown := leader.leaderlessSince[shard]
		if !isKnown {
			startTime = now
		}
		startTimes[shard] = startTime
		if now.Sub(startTime) >= avoidanceDelay && int(shard) < len(t.loads) {
			avoided[shard] = true
		}
	}
	if len(avoided) > len(t.loads)/maxAvoidedDivisor {
		clear(avoided)
	}
	if !maps.Equal(avoided, t.avoidedShards) {
		s.config.Logger.Info("the shards that new groups of turbines avoid have changed", "shards", slices.Sorted(maps.Keys(avoided)))
	}
	leader.leaderlessSince, t.avoidedShards = startTimes, avoided
}

// findLeastLoadedShard returns the first of those that are not avoided.
func (t *table) findLeastLoadedShard() topology.ShardID {
	least := -1
	for shard, load := range t.loads {
		if (least < 0 || load < t.loads[least]) && !t.avoidedShards[topology.ShardID(shard)] {
			least = shard
		}
	}
	return topology.ShardID(least)
}
