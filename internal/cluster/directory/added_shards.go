package directory

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A node may not have heard of added shards. So every shard logs the new count before the table assigns a turbine to
// one of them, and refutes an operation on all shards that states a lower count. Known turbines keep their destinations,
// so an addition changes no epoch and invalidates no cached route.

// ShardCount returns the greatest number of active shards that the node has seen.
func (r *Router) ShardCount() int { return int(r.shardCount.Load()) }

// ListShards returns the shards that ShardCount counts, ascending.
func (r *Router) ListShards() []topology.ShardID { return sharding.ListShards(r.ShardCount()) }

// ObserveShardCount records a number of active shards from a cluster map, or one that a shard has logged.
func (r *Router) ObserveShardCount(shardCount int) {
	if shardCount > 0 && shardCount <= r.config.findShardLimit() {
		raiseValue(&r.shardCount, uint32(shardCount))
	}
}

// findShardLimit returns the number of shards that the cluster may have, now or later.
func (c *Config) findShardLimit() int {
	if c.HasDirectory() {
		return sharding.MaxShardCount
	}
	return c.ShardCount
}

// decodeShardCount reads the last field of a reply. Release 0.5.0 omits it, which gives 0.
func decodeShardCount(decoder *wire.Decoder) int {
	if decoder.Len() == 0 {
		return 0
	}
	return int(decodeShard(decoder, sharding.MaxShardCount+1))
}

// listCountMarkers returns nil unless shardCount includes added shards.
func (s *Server) listCountMarkers(shardCount int) [][]byte {
	if shardCount == s.config.ShardCount {
		return nil
	}
	return store.ListShardCountMarkers(shardCount)
}

// prepareShards calls Config.PrepareShards for the shards that a table with usedCount lacks.
func (s *Server) prepareShards(usedCount, shardCount int) error {
	if usedCount == shardCount || s.config.PrepareShards == nil {
		return nil
	}
	return s.config.PrepareShards(sharding.ListShards(shardCount)[usedCount:])
}

// useAddedShards extends the table to the Router's count, if every shard has a leader. Otherwise the next call tries again.
func (s *Server) useAddedShards(leader *leaderState) {
	s.mutex.Lock()
	t := leader.table
	epoch, usedCount, shardCount := t.epoch, len(t.loads), s.router.ShardCount()
	isDue := usedCount < shardCount && s.checkAvailableLocked(leader) == nil && leader.checkComplete() == nil
	s.mutex.Unlock()
	if !isDue {
		return
	}
	err := s.prepareShards(usedCount, shardCount)
	if err == nil {
		err = s.logShardCount(epoch, usedCount, shardCount)
	}
	if err != nil {
		s.config.Logger.Warn("the directory cannot use the added shards yet", "error", err)
		return
	}
	s.mutex.Lock()
	if leader.table == t && s.isTableCurrentLocked(leader) { // Otherwise a rebuild, or the next call, extends the table.
		t.addRecord(record{kind: recordShardCount, number: uint32(shardCount)})
		s.config.Logger.Info("the directory assigns turbines to added shards", "shard_count", shardCount)
	}
	s.mutex.Unlock()
	_ = s.commitRecords(leader, s.config.Environment.Now().Add(lookupTimeout)) // Otherwise it commits with the next records.
}

// logShardCount returns nil once all shards have logged shardCount, and those from usedCount on are in the directory epoch.
func (s *Server) logShardCount(epoch sharding.DirectoryEpoch, usedCount, shardCount int) error {
	return s.config.forEachShard(shardCount, func(shard topology.ShardID) error {
		markers := s.listCountMarkers(shardCount)
		if int(shard) >= usedCount && epoch > 0 { // This states the generation of the turbines that the shard gets.
			markers = append(markers, encodeRebuildMarker(epoch, nil))
		}
		return s.retryUntilTimeout(func(deadline time.Time) error {
			command := store.EncodeMarkers(sharding.JoinEpochs(epoch, s.epochs.loadEpoch(shard)), markers...)
			return s.router.writeParts([]replica.Part{{Shard: shard, Command: command}}, deadline)
		})
	})
}
