package directory

import (
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// epochTable holds the greatest epochs that a node has seen. It is safe for concurrent use.
type epochTable struct {
	directoryEpoch *atomic.Uint32
	shardEpochs    []atomic.Uint32
	// shardLimit exceeds every shard whose epoch is above zero.
	shardLimit *atomic.Uint32
}

func newEpochTable() epochTable {
	return epochTable{directoryEpoch: new(atomic.Uint32), shardEpochs: make([]atomic.Uint32, sharding.MaxShardCount), shardLimit: new(atomic.Uint32)}
}

func raiseValue(target *atomic.Uint32, value uint32) {
	for current := target.Load(); current < value; current = target.Load() {
		target.CompareAndSwap(current, value)
	}
}

func (t epochTable) observeDirectoryEpoch(epoch sharding.DirectoryEpoch) {
	raiseValue(t.directoryEpoch, uint32(epoch))
}

func (t epochTable) observeEpoch(shard topology.ShardID, epoch sharding.Epoch) {
	t.observeDirectoryEpoch(sharding.DirectoryEpochOf(epoch))
	raiseValue(t.shardLimit, uint32(shard)+1)
	raiseValue(&t.shardEpochs[shard], sharding.ShardEpochOf(epoch))
}

func (t epochTable) observeRequest(request *lookupRequest) {
	t.observeDirectoryEpoch(request.directoryEpoch)
	for _, known := range request.shardEpochs {
		t.observeEpoch(known.shard, known.epoch)
	}
}

func (t epochTable) loadDirectoryEpoch() sharding.DirectoryEpoch {
	return sharding.DirectoryEpoch(t.directoryEpoch.Load())
}

func (t epochTable) loadEpoch(shard topology.ShardID) sharding.Epoch {
	return sharding.JoinEpochs(t.loadDirectoryEpoch(), t.shardEpochs[shard].Load())
}

// listShardEpochs returns the shard epochs above zero, ascending by shard.
func (t epochTable) listShardEpochs() (known []shardEpoch) {
	for shard := range t.shardLimit.Load() {
		if epoch := t.shardEpochs[shard].Load(); epoch != 0 {
			known = append(known, shardEpoch{topology.ShardID(shard), epoch})
		}
	}
	return known
}
