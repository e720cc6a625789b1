// Package sharding defines what nodes and clients must agree on to send a source to its shard.
// Package directory makes the assignments; docs/sharding.md explains them.
package sharding

import (
	"errors"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// MaxShardCount is the greatest number of data shards in a cluster.
const MaxShardCount = 16384

// Layout holds the settings that are fixed when a cluster is created.
type Layout struct {
	// ShardCount is the modulus of hashed sources. It excludes added shards, which only the directory assigns.
	ShardCount int    `json:"shard_count"`
	ShardKey   string `json:"shard_key"`
	// LocalityKey is empty in a cluster that hashes the shard key and has no directory.
	LocalityKey string `json:"locality_key,omitempty"`
}

// HasDirectory reports whether a directory assigns the values of the shard key.
func (l Layout) HasDirectory() bool { return l.LocalityKey != "" }

// ListShards returns the first shardCount data shards, ascending.
func ListShards(shardCount int) []topology.ShardID {
	shards := make([]topology.ShardID, shardCount)
	for index := range shards {
		shards[index] = topology.ShardID(index)
	}
	return shards
}

// NameHash identifies a value of the shard key or the locality key. Zero means that a source has none.
// A collision is harmless: it gives two turbines one shard, or two farms one list of shards.
type NameHash uint64

// HashName returns the NameHash of a label value.
func HashName(value []byte) NameHash {
	if len(value) == 0 {
		return 0
	}
	return NameHash(max(xxh3.Hash(value), 1))
}

// Key holds a source's values of the shard key (Turbine) and of the locality key (Farm).
type Key struct{ Turbine, Farm NameHash }

// NameTurbine returns the name under which the sources of a non-zero key are assigned.
// Those with a farm and no turbine count as one turbine.
func (k Key) NameTurbine() NameHash {
	if k.Turbine == 0 {
		return max(^k.Farm, 1)
	}
	return k.Turbine
}

// FindKey returns the Key of a source key. The zero Key means that row.ShardOf gives the source's shard.
func (l Layout) FindKey(sourceKey []byte) Key {
	if !l.HasDirectory() {
		return Key{}
	}
	return Key{Turbine: HashName(row.FindLabel(sourceKey, l.ShardKey)), Farm: HashName(row.FindLabel(sourceKey, l.LocalityKey))}
}

// HashSource returns the destination of a source whose Key is zero.
func (l Layout) HashSource(sourceKey []byte) Destination {
	return Destination{Shard: row.ShardOf(sourceKey, l.ShardKey, l.ShardCount)}
}

// DirectoryEpoch counts rebuilds of the directory.
type DirectoryEpoch uint16

// MaxDirectoryEpoch is the epoch after which the directory cannot be rebuilt.
const MaxDirectoryEpoch = math.MaxUint16

// Epoch has a DirectoryEpoch in its high 16 bits, and a shard epoch (consensus.EpochOf) in its low 16 bits.
// Cached routes and source IDs are valid in one Epoch of their shard, and every write states it.
type Epoch = uint32

// JoinEpochs returns the Epoch with the given halves.
func JoinEpochs(directoryEpoch DirectoryEpoch, shardEpoch uint32) Epoch {
	return uint32(directoryEpoch)<<16 | ShardEpochOf(shardEpoch)
}

// DirectoryEpochOf returns the high half of epoch.
func DirectoryEpochOf(epoch Epoch) DirectoryEpoch { return DirectoryEpoch(epoch >> 16) }

// ShardEpochOf returns the low half of epoch.
func ShardEpochOf(epoch Epoch) uint32 { return epoch & math.MaxUint16 }

// Destination is the unit in which a batch is applied at most once: the turbines that were assigned to one shard in
// one directory epoch. Without Generation, a retry would be taken for a duplicate after a rebuild had reassigned
// one of its turbines to a shard that knows the batch ID.
type Destination struct {
	Shard      topology.ShardID
	Generation DirectoryEpoch
}

// NoShard is the Shard of a Key that has no assignment: it was never written, or the directory is full.
const NoShard = topology.MetadataShard

// ErrDirectoryFull is why a row whose route has NoShard is refused.
var ErrDirectoryFull = errors.New("a new turbine or farm would exceed the limit of the cluster's directory")

// DeriveBatchKey returns the key under which d filters a batch. Generation 0 leaves it unchanged.
func (d Destination) DeriveBatchKey(key row.BatchKey) row.BatchKey {
	const oddMultiplier = 0x9e3779b97f4a7c15
	salt := uint64(d.Generation) * oddMultiplier
	key.ID ^= salt
	key.Content ^= salt
	return key
}

// Route is the destination of a Key, and the epoch of its shard in which the directory confirmed it.
type Route struct {
	Destination
	Epoch Epoch
}

// HasSameDestination reports whether two source keys are always written to the same shard.
func (l Layout) HasSameDestination(first, second []byte) bool {
	key := l.FindKey(first)
	return key == l.FindKey(second) && (key != Key{} || l.HashSource(first) == l.HashSource(second))
}
