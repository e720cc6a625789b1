package replica

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// denseShardCount bounds the memory that a shard number in a peer's frame can claim.
const denseShardCount = 1 << 14

// shardTable maps shards to values. Every message looks its shard up several times, which is too often for a map.
type shardTable[T any] struct {
	dense  []*T
	sparse map[topology.ShardID]*T
}

// find returns nil if the shard has no value.
func (t *shardTable[T]) find(shard topology.ShardID) *T {
	if uint64(shard) < uint64(len(t.dense)) {
		return t.dense[shard]
	}
	return t.sparse[shard]
}

func (t *shardTable[T]) set(shard topology.ShardID, value *T) {
	if shard >= denseShardCount {
		if t.sparse == nil {
			t.sparse = map[topology.ShardID]*T{}
		}
		t.sparse[shard] = value
		return
	}
	if missing := int(shard) + 1 - len(t.dense); missing > 0 {
		t.dense = append(t.dense, make([]*T, missing)...)
	}
	t.dense[shard] = value
}
