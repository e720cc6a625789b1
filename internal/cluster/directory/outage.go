package directory

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// While the directory is down, a node that calls its leader fills its cache from the shards' catalogs, and a relay answers its
// nodes from that. A scan takes one call per shard, so its delay and the interval between scans grow with the cluster.
const (
	scanDelay           = 600 * time.Millisecond
	scanDelayPerCaller  = 5 * time.Millisecond
	scanInterval        = time.Second
	scanIntervalPerNode = 100 * time.Millisecond
	// failingLeaderScanDelay replaces scanDelay if the leader answers with errors, for example because its group's disks are full.
	failingLeaderScanDelay = 3 * time.Second
)

// errScanned means that the directory is down, and that waiting would not lead to another scan soon.
var errScanned = errors.New("the shards' catalogs have been read instead")

// outage is what a Router knows about the directory's unavailability.
type outage struct {
	// startTime is zero while the directory answers.
	startTime    time.Time
	lastErr      error
	nextScanTime time.Time
	isScanning   bool
}

func (r *Router) recordSuccess() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outage.startTime = time.Time{}
}

// recordFailure accounts for a failed call, and starts a scan if one is due.
// A slow directory causes none, since that would add load to an overloaded cluster.
func (r *Router) recordFailure(callTime time.Time, err error) {
	environment := r.config.Environment
	now := environment.Now()
	nodeCount := len(environment.ListNodes())
	_, isAnswered := errors.AsType[*remoteError](err)
	delay := time.Duration(countCallers(nodeCount)) * scanDelayPerCaller
	switch {
	case errors.Is(err, errNoLeader) || errors.Is(err, errRebuilding):
		delay += scanDelay
	case isAnswered:
		delay += failingLeaderScanDelay
	default:
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	o := &r.outage
	o.lastErr = err
	if o.startTime.IsZero() {
		o.startTime = callTime
		return
	}
	if o.isScanning || now.Sub(o.startTime) < delay || now.Before(o.nextScanTime) {
		return
	}
	o.isScanning = true
	environment.Go(func() {
		r.scanShards()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		o.isScanning = false
		o.nextScanTime = environment.Now().Add(scanInterval + time.Duration(nodeCount)*scanIntervalPerNode)
	})
}

// describeOutage returns nil unless the directory is down. The error may wrap errScanned.
func (r *Router) describeOutage() error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	switch o := &r.outage; {
	case o.startTime.IsZero():
		return nil
	case o.nextScanTime.After(o.startTime):
		return fmt.Errorf("%w; %w", o.lastErr, errScanned)
	default:
		return o.lastErr
	}
}

// hasScanned reports whether this node, or the relay that has answered with lookupErr, has scanned the shards in the present outage.
func (r *Router) hasScanned(lookupErr error) bool {
	return errors.Is(lookupErr, errScanned) || errors.Is(r.describeOutage(), errScanned)
}

// scanShards caches the routes and lists that the reachable shards prove.
func (r *Router) scanShards() {
	var inventories []*inventory
	startEpoch := r.DirectoryEpoch()
	// The second pass is for the shards that an interrupted rebuild has not reached, and for added ones. Only the others reveal those.
	for range 2 {
		inventories = append(inventories, make([]*inventory, r.ShardCount()-len(inventories))...)
		// A shard without a reachable replica cannot be written or read either, so its error does not matter.
		_ = r.config.forEachShard(len(inventories), func(shard topology.ShardID) error {
			if found := inventories[shard]; found == nil || sharding.DirectoryEpochOf(found.epoch) < r.DirectoryEpoch() {
				inventories[shard] = r.scanShard(shard)
			}
			return nil
		})
		if r.DirectoryEpoch() == startEpoch && r.ShardCount() == len(inventories) {
			break
		}
	}
	r.storeLists(inventories)
}

// scanShard caches the routes that a replica of shard proves, and returns its inventory or nil.
func (r *Router) scanShard(shard topology.ShardID) *inventory {
	for _, node := range r.config.Environment.ListReplicaNodes(shard) {
		found, err := r.config.fetchInventory(node, shard)
		if err != nil {
			continue
		}
		// A rebuild keeps what a shard has in its epoch; see listShard. But a forced recovery may have lost one that has ended.
		isKept := sharding.ShardEpochOf(found.epoch) == 0 || found.isChecked
		if epoch := r.LoadEpoch(shard); isKept && sharding.DirectoryEpochOf(found.epoch) < sharding.DirectoryEpochOf(epoch) {
			raise := []replica.Part{{Shard: shard, Command: store.EncodeMarkers(epoch)}}
			if r.writeParts(raise, r.config.Environment.Now().Add(rebuildAttemptTimeout)) != nil {
				return nil
			}
			found, err = r.config.fetchInventory(node, shard)
			if err != nil || found.epoch != epoch {
				continue
			}
		}
		if isKept || found.isListed() {
			r.storeInventory(shard, found)
			return found
		}
	}
	return nil
}

// storeInventory caches the routes of a shard's sources. Each source was written after its shard was on its farm's list.
func (r *Router) storeInventory(shard topology.ShardID, found *inventory) {
	r.ObserveEpoch(shard, found.epoch)
	r.ObserveShardCount(found.shardCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.chargeCacheLocked()
	for _, entry := range found.entries {
		route := sharding.Route{Destination: sharding.Destination{Shard: shard, Generation: entry.generation}, Epoch: found.epoch}
		r.storeRouteLocked(entry.key, route)
		if entry.key.Turbine != 0 && entry.seriesCount > 0 { // The write of a deleted or refused turbine needs an entry.
			r.storeRouteLocked(sharding.Key{Turbine: entry.key.Turbine, Farm: noFarm}, route)
		}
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
