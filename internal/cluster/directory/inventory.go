package directory

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// inventory is the part of the directory that one replica of a shard proves by its catalog.
type inventory struct {
	epoch sharding.Epoch
	// rebuiltEpoch is that of the last markerRebuild, or 0. Below the directory epoch, a rebuild has not listed the shard yet.
	rebuiltEpoch sharding.DirectoryEpoch
	entries      []inventoryEntry
	// marks has the farm and shardCount of each markerFarm of epoch.
	marks []farmMark
	// hasUnlistedDrops means that turbines were dropped in a directory epoch in which no rebuild has listed the shard yet.
	hasUnlistedDrops bool
	// isChecked means that the shard has the markerChecked of its shard epoch.
	isChecked bool
	// shardCount is the logged one, or 0.
	shardCount int
}

// isListed reports whether the rebuild that began the shard's directory epoch has recorded the shard's turbines.
func (v *inventory) isListed() bool { return v.rebuiltEpoch == sharding.DirectoryEpochOf(v.epoch) }

// FindRebuiltEpoch returns the epoch of the last rebuild that has recorded the shard's turbines. If that is below the shard's
// directory epoch, a rebuild is running or a forced recovery has lost one, and the catalog may not prove their generations.
func FindRebuiltEpoch(snapshot *store.Snapshot) (epoch sharding.DirectoryEpoch) {
	for marker := range snapshot.Markers() {
		if decoder := wire.NewDecoder(marker); decoder.Byte() == markerRebuild {
			epoch = sharding.DirectoryEpoch(decoder.Uvarint())
		}
	}
	return epoch
}

// MayHaveLostRebuild reports whether a forced recovery has begun shardEpoch, and the directory has not yet found the last rebuild on the shard.
func MayHaveLostRebuild(snapshot *store.Snapshot, shardEpoch uint32) bool {
	return shardEpoch > 0 && !snapshot.HasMarker(encodeCheckedMarker(shardEpoch, snapshot.RestoredClusterID()))
}

// inventoryEntry describes the sources with one key. With a seriesCount of 0, it is a turbine whose series were all deleted.
type inventoryEntry struct {
	key         sharding.Key
	generation  sharding.DirectoryEpoch
	seriesCount uint32
}

// answerInventory reads the local replica, which need not lead: whatever it has applied is committed.
func (s *Server) answerInventory(ctx context.Context, shard topology.ShardID, deadline time.Time) ([]byte, error) {
	result := s.config.Environment.Read(shard, false, deadline)
	if result.Err != nil {
		return nil, result.Err
	}
	snapshot := result.Snapshot
	defer snapshot.Release()
	// The epoch is read first, so that the entries include every source from before it.
	found := inventory{epoch: sharding.JoinEpochs(snapshot.FindDirectoryEpoch(0), consensus.EpochOf(result.Term))}
	found.isChecked = snapshot.HasMarker(encodeCheckedMarker(sharding.ShardEpochOf(found.epoch), snapshot.RestoredClusterID()))
	generations := map[sharding.NameHash]sharding.DirectoryEpoch{}
	for marker := range snapshot.Markers() {
		found.addMarker(marker, generations)
	}
	indexes := map[sharding.Key]int{}
	hasSeries := map[sharding.NameHash]bool{} // Only of the turbines in generations.
	snapshot.Catalog().Select([][]*labels.Matcher{nil}, func(selection catalog.Selection) bool {
		key := s.config.FindKey(snapshot.Catalog().SourceKey(selection.Source))
		if key == (sharding.Key{}) {
			return true
		}
		if _, isListed := indexes[key]; !isListed {
			generation, isKept := generations[key.NameTurbine()]
			if isKept {
				hasSeries[key.NameTurbine()] = true
			} else {
				generation = found.rebuiltEpoch
			}
			indexes[key] = len(found.entries)
			found.entries = append(found.entries, inventoryEntry{key: key, generation: generation})
		}
		found.entries[indexes[key]].seriesCount += uint32(len(selection.Fields))
		return ctx.Err() == nil
	})
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("listing the turbines of shard %d: %w", shard, err)
	}
	for _, name := range slices.Sorted(maps.Keys(generations)) {
		if !hasSeries[name] {
			found.entries = append(found.entries, inventoryEntry{key: sharding.Key{Turbine: name}, generation: generations[name]})
		}
	}
	// This follows the entries, so that it covers every drop that they reflect.
	found.hasUnlistedDrops = !found.isListed() && snapshot.HasDropsSinceEpoch(sharding.DirectoryEpochOf(found.epoch))
	if epoch := snapshot.FindDirectoryEpoch(0); epoch != sharding.DirectoryEpochOf(found.epoch) {
		return nil, fmt.Errorf("the directory epoch rose to %d while the catalog was read", epoch)
	}
	found.shardCount = snapshot.FindShardCount()
	return found.encode(), nil
}

// addMarker accounts for the next marker of the shard. generations holds the turbines of the last markerRebuild
// and of each later markerDropped.
func (v *inventory) addMarker(marker []byte, generations map[sharding.NameHash]sharding.DirectoryEpoch) {
	decoder := wire.NewDecoder(marker)
	switch decoder.Byte() {
	case markerFarm:
		mark := farmMark{farm: sharding.NameHash(decoder.Uint64()), epoch: sharding.Epoch(decoder.Uvarint()), shardCount: int(decoder.Uvarint())}
		if mark.epoch == v.epoch {
			v.marks = append(v.marks, mark)
		}
	case markerDropped:
		for decoder.Uint64(); decoder.Len() > 0; {
			name := sharding.NameHash(decoder.Uint64())
			if _, isKept := generations[name]; !isKept {
				generations[name] = v.rebuiltEpoch
			}
		}
	case markerRebuild:
		v.rebuiltEpoch = sharding.DirectoryEpoch(decoder.Uvarint())
		clear(generations)
		for decoder.Len() > 0 {
			name := sharding.NameHash(decoder.Uint64())
			generations[name] = sharding.DirectoryEpoch(decoder.Uvarint())
		}
	}
}

func (v *inventory) encode() []byte {
	encoded := wire.AppendUvarints(nil, uint64(v.epoch), uint64(v.rebuiltEpoch), uint64(len(v.entries)))
	for _, entry := range v.entries {
		encoded = wire.AppendUvarints(sharding.AppendKey(encoded, entry.key), uint64(entry.generation), uint64(entry.seriesCount))
	}
	encoded = wire.AppendUvarints(encoded, uint64(len(v.marks)))
	for _, mark := range v.marks {
		encoded = wire.AppendUvarints(binary.LittleEndian.AppendUint64(encoded, uint64(mark.farm)), uint64(mark.shardCount))
	}
	return wire.AppendUvarints(wire.AppendBool(wire.AppendBool(encoded, v.hasUnlistedDrops), v.isChecked), uint64(v.shardCount))
}

func decodeInventory(encoded []byte) (*inventory, error) {
	decoder := wire.NewDecoder(encoded)
	v := &inventory{epoch: sharding.Epoch(decoder.Uvarint()), rebuiltEpoch: sharding.DirectoryEpoch(decoder.Uvarint())}
	for range decoder.Count() {
		v.entries = append(v.entries, inventoryEntry{sharding.DecodeKey(&decoder), sharding.DirectoryEpoch(decoder.Uvarint()), uint32(decoder.Uvarint())})
	}
	for range decoder.Count() {
		v.marks = append(v.marks, farmMark{farm: sharding.NameHash(decoder.Uint64()), shardCount: int(decoder.Uvarint())})
	}
	v.hasUnlistedDrops, v.isChecked = decoder.Bool(), decoder.Bool()
	v.shardCount = decodeShardCount(&decoder)
	return v, decoder.Err()
}

// inventoryTimeout is how long a node that is asked for an inventory may be silent.
const inventoryTimeout = 2 * time.Second

func (c *Config) fetchInventory(node topology.NodeID, shard topology.ShardID) (*inventory, error) {
	request := wire.AppendUvarints([]byte{callVersion, callInventory}, uint64(shard))
	encoded, err := c.callNode(node, request, c.Environment.Now().Add(inventoryTimeout))
	if err != nil {
		return nil, fmt.Errorf("shard %d on node %d: %w", shard, node, err)
	}
	return decodeInventory(encoded)
}
