package directory

import (
	"errors"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// While the directory is down, a node that misses a route fills its cache from the shards' catalogs. That takes one
// call per shard, so the delay before the first scan and the interval between scans grow with the number of nodes.
const (
	scanDelay           = 600 * time.Millisecond
	scanDelayPerNode    = 5 * time.Millisecond
	scanInterval        = time.Second
	scanIntervalPerNode = 100 * time.Millisecond
)

// outage is what a Router knows about the directory's unavailability.
type outage struct {
	// startTime is zero while the directory has a leader.
	startTime    time.Time
	nextScanTime time.Time
	isScanning   bool
}

// recordAvailability accounts for the result of a call, and starts a scan if one is due.
// A slow directory causes none, since that would add load to an overloaded cluster.
func (r *Router) recordAvailability(callTime time.Time, err error) {
	environment := r.config.Environment
	now, nodeCount := environment.Now(), len(environment.ListNodes())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch o := &r.outage; {
	case err == nil:
		o.startTime = time.Time{}
	case !errors.Is(err, errNoLeader) && !errors.Is(err, errRebuilding):
	case o.startTime.IsZero():
		o.startTime = callTime
	case !o.isScanning && now.Sub(o.startTime) >= scanDelay+time.Duration(nodeCount)*scanDelayPerNode && !now.Before(o.nextScanTime):
		o.isScanning = true
		environment.Go(func() {
			r.scanShards()
			r.mutex.Lock()
			defer r.mutex.Unlock()
			o.isScanning = false
			o.nextScanTime = environment.Now().Add(scanInterval + time.Duration(nodeCount)*scanIntervalPerNode)
		})
	}
}

// hasScannedRecently reports whether the directory is down, and waiting would not lead to another scan soon.
func (r *Router) hasScannedRecently() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	o := &r.outage
	return !o.startTime.IsZero() && o.nextScanTime.After(o.startTime)
}

// scanShards caches the routes and lists that the reachable shards prove.
func (r *Router) scanShards() {
	inventories := make([]*inventory, r.config.ShardCount)
	// A shard without a reachable replica cannot be written or read either, so its error does not matter.
	_ = r.config.forEachShard(func(shard topology.ShardID) (err error) {
		for _, node := range r.config.Environment.ListReplicaNodes(shard) {
			var found *inventory
			found, err = r.config.fetchInventory(node, shard)
			// Until a rebuild has listed the shard, it may still drop a turbine that the shard has now.
			if err == nil && found.rebuiltEpoch == sharding.DirectoryEpochOf(found.epoch) {
				inventories[shard] = found
				r.storeInventory(shard, found)
				break
			}
		}
		return err
	})
	r.storeLists(inventories)
}

// storeInventory caches the routes of a shard's sources. Each source was written after its shard was on its farm's list.
func (r *Router) storeInventory(shard topology.ShardID, found *inventory) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range found.entries {
		r.storeRouteLocked(entry.key, sharding.Route{Destination: sharding.Destination{Shard: shard, Generation: entry.generation}, Epoch: found.epoch})
	}
}

// storeLists caches the list of each farm whose sources were found on as many shards as its first shard has marked.
func (r *Router) storeLists(inventories []*inventory) {
	lists := map[sharding.NameHash]farmList{}
	markedCounts := map[sharding.NameHash]int{}
	for shard, found := range inventories {
		if found == nil || sharding.DirectoryEpochOf(found.epoch) != r.DirectoryEpoch() {
			inventories[shard] = nil
			continue
		}
		for _, mark := range found.marks {
			lists[mark.farm] = farmList{shards: []topology.ShardID{topology.ShardID(shard)}, epoch: found.epoch}
			markedCounts[mark.farm] = max(markedCounts[mark.farm], mark.shardCount)
		}
	}
	for shard, found := range inventories {
		if found == nil {
			continue
		}
		for _, entry := range found.entries {
			if list, isMarked := lists[entry.key.Farm]; isMarked && !slices.Contains(list.shards, topology.ShardID(shard)) {
				list.shards = append(list.shards, topology.ShardID(shard))
				lists[entry.key.Farm] = list
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, list := range lists {
		if len(list.shards) == markedCounts[name] {
			r.storeListLocked(name, list)
		}
	}
}
