package directory

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// A refusal or a cancellation is final only if every later attempt goes to the destination that has recorded it. So a full
// table still reserves a destination for a turbine that it refuses, and a marker on that shard retains it through rebuilds.

// minExemptCount is the least number of deleted turbines that do not count toward the entry limit.
const minExemptCount = 1 << 17

// computeReservationLimit returns the number of turbines without a weight from which a full table reserves no destination.
func computeReservationLimit(entryLimit int) int { return max(entryLimit, minExemptCount) / 4 * 3 }

// computeExemptCount returns how many turbines without a weight do not count toward entryLimit. The content
// of a full table can be deleted on top of all reservations, and then takes no entry.
func computeExemptCount(entryLimit int) int {
	return max(entryLimit, minExemptCount) + computeReservationLimit(entryLimit)
}

// noFarm is the farm in the demand of a write without one. The key of a read, which no limit refuses, thus differs from it.
const noFarm sharding.NameHash = math.MaxUint64

// reservationFlag is set in the weight of a demand whose refusal needs a reservation. A shared call, which takes the greatest weight, keeps it.
const reservationFlag uint32 = 1 << 31

// distinguishWrites returns demands with noFarm in place of a missing farm.
func (r *Router) distinguishWrites(demands []sharding.Demand) []sharding.Demand {
	lacksFarm := func(demand sharding.Demand) bool { return demand.Farm == 0 }
	if !slices.ContainsFunc(demands, lacksFarm) {
		return demands
	}
	demands = slices.Clone(demands)
	for index := range demands {
		demands[index].Farm = cmp.Or(demands[index].Farm, noFarm)
	}
	return demands
}

// reserveDestination adds a new turbine without a weight, like a deleted one.
func (t *table) reserveDestination(key sharding.Key, entryLimit, groupSize int) {
	if t.deletedCount >= computeReservationLimit(entryLimit) {
		return
	}
	reserved := record{kind: recordTurbine, key: sharding.Key{Turbine: key.NameTurbine()}, epoch: uint32(t.epoch)}
	if owner := t.farms[key.Farm]; owner != nil && owner.groupTurbineCount < groupSize {
		reserved.key.Farm, reserved.shard = key.Farm, owner.groupShard
	} else { // A group needs an entry. This keeps about groupSize consecutive turbines of a farm together without one.
		reserved.shard = topology.ShardID((uint64(cmp.Or(key.Farm, key.Turbine)) + uint64(t.deletedCount/groupSize)) % uint64(len(t.loads)))
	}
	t.addRecord(reserved)
}

// LookUpTurbines is like ResolveRoutes, but assigns nothing. A route does not permit storing the turbine's rows.
func (r *Router) LookUpTurbines(names []sharding.NameHash, deadline time.Time) ([]sharding.Route, sharding.DirectoryEpoch, error) {
	request := &lookupRequest{demands: make([]sharding.Demand, len(names))}
	for index, name := range names {
		request.demands[index].Turbine = name
	}
	reply, err := r.resolve(request, false, deadline)
	if err != nil {
		return nil, 0, err
	}
	return reply.listRoutes(), reply.epoch, nil
}

// TurbineRoutes holds routes by Key.NameTurbine.
type TurbineRoutes map[sharding.NameHash]sharding.Route

// markerTarget is a shard and the epoch of a command for it.
type markerTarget struct {
	shard topology.ShardID
	epoch sharding.Epoch
}

// RetainTurbines returns nil once each turbine's shard has a marker that makes every rebuild keep its destination.
func (r *Router) RetainTurbines(turbines TurbineRoutes, deadline time.Time) error {
	names := r.listUnretainedTurbines(turbines)
	if len(names) == 0 {
		return nil
	}
	var targets []markerTarget
	markers := map[markerTarget][]byte{}
	for _, name := range names {
		target := markerTarget{turbines[name].Shard, turbines[name].Epoch}
		if markers[target] == nil {
			targets = append(targets, target)
			markers[target] = binary.LittleEndian.AppendUint64([]byte{markerDropped}, 0) // No deletion has the log index 0.
		}
		markers[target] = binary.LittleEndian.AppendUint64(markers[target], uint64(name))
	}
	parts := make([]replica.Part, len(targets))
	for index, target := range targets {
		parts[index] = replica.Part{Shard: target.shard, Command: store.EncodeMarkers(target.epoch, markers[target])}
	}
	err := r.writeParts(parts, deadline)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.retained == nil || len(r.retained) >= r.computeCacheLimitLocked() {
		r.retained = TurbineRoutes{}
	}
	for index, target := range targets {
		if parts[index].Outcome != replica.Committed {
			delete(markers, target)
		}
	}
	for _, name := range names {
		if route := turbines[name]; markers[markerTarget{route.Shard, route.Epoch}] != nil {
			r.retained[name] = route
		}
	}
	r.chargeCacheLocked()
	return err
}

// listUnretainedTurbines returns, ascending, the turbines that this node has not retained since their shard's last forced recovery.
func (r *Router) listUnretainedTurbines(turbines TurbineRoutes) (names []sharding.NameHash) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for name, route := range turbines {
		known, found := r.retained[name]
		if !found || known.Destination != route.Destination || sharding.ShardEpochOf(known.Epoch) != sharding.ShardEpochOf(route.Epoch) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
