package directory

import (
	"errors"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
)

var errUnmarkedFarm = errors.New("a farm's first shard has not recorded the farm's shards")

// FindAssignedRoutes returns the route of each key for which ResolveRoutes would change nothing, and sharding.NoShard for the others.
// While a large cluster's table fills, it may miss assigned keys too.
// So a node may ask before it has validated a line. It makes at most one attempt, after a call of beforeWait, and needs topology.Format6.
func (r *Router) FindAssignedRoutes(keys []sharding.Key, deadline time.Time, beforeWait func()) ([]sharding.Route, error) {
	demands := make([]sharding.Demand, len(keys))
	for index, key := range keys {
		demands[index].Key = key
	}
	reply, missing := r.searchCache(&lookupRequest{demands: r.distinguishWrites(demands)})
	if missing.countKeys() == 0 || r.presumesUnassigned(missing) {
		return reply.listRoutes(), nil
	}
	if err := r.describeOutage(); err != nil {
		return nil, err
	}
	beforeWait()
	reply, err := r.completeReply(reply, missing, r.chooseCaller(), deadline)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(reply.routes, func(answer routeAnswer) bool { return answer.needsMark() }) {
		return nil, errUnmarkedFarm
	}
	return reply.listRoutes(), nil
}

// isReadDemand distinguishes a read from FindAssignedRoutes, whose demands have the key of a write and no weight either.
func isReadDemand(demand sharding.Demand) bool { return demand.Weight == 0 && demand.Farm == 0 }

// findAssignedDestination reports false unless assignKey would change nothing for key.
func (t *table) findAssignedDestination(key sharding.Key) (destination sharding.Destination, found bool) {
	if key.Farm != noFarm && t.farms[key.Farm] == nil { // This spares a new farm a cache miss per turbine.
		return destination, false
	}
	known := t.turbines[key.NameTurbine()]
	return known.Destination, known.weight > 0 && t.isListed(key.Farm, known.Shard)
}
