package directory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// The bounds of computeCacheLimitLocked.
const (
	minCachedKeys = 1 << 17
	maxCachedKeys = 1 << 20
)

// computeCacheLimitLocked returns the number of elements of routes, and of lists, at which the cache starts anew.
// The routes then take a tenth of the node's memory, except while the directory is down. The cache is then the only source of
// routes, and must hold a whole scan, which stores an element per turbine. The shards' catalogs bound its growth.
func (r *Router) computeCacheLimitLocked() int {
	if !r.outage.startTime.IsZero() {
		return max(maxCachedKeys, 2*r.config.EntryLimit) // Turbines without series do not count toward that limit.
	}
	return int(min(max(r.config.Memory.LimitBytes(memory.Routes)/routeBytes*2, minCachedKeys), maxCachedKeys))
}

// The approximate memory of one element of a map, with its share of the unused slots.
const (
	routeBytes = 56
	listBytes  = 112
)

// Router finds the shards of sources, from its cache if it can. It is safe for concurrent use.
type Router struct {
	config                    Config
	epochs                    epochTable
	shardCount                atomic.Uint32
	leaderCaller, relayCaller caller

	mutex sync.RWMutex
	// An element of routes or lists is valid only while its epoch is the one in epochs. Its markers have been written.
	routes routeCache
	lists  map[sharding.NameHash]cachedList
	// retained holds the turbines whose markers RetainTurbines has written.
	retained TurbineRoutes
	// position is the greatest that a reply of a leader has stated.
	position tablePosition
	growth   tableGrowth
	keyLog   keyLog
	outage   outage
	charge   memory.Reservation
}

type cachedList struct {
	farmList
	// isRefuted means that the first shard has the marker of a longer list.
	isRefuted bool
}

// NewRouter returns a Router. It starts no goroutines.
func NewRouter(config Config) *Router {
	r := &Router{
		config: config, epochs: newEpochTable(),
		lists: map[sharding.NameHash]cachedList{},
	}
	r.charge = config.Memory.NewReservation(memory.Routes)
	r.ObserveShardCount(config.ShardCount)
	r.leaderCaller.router = r
	r.relayCaller.router = r
	r.relayCaller.usesRelay = true
	return r
}

// Layout returns the cluster's layout.
func (r *Router) Layout() sharding.Layout { return r.config.Layout }

// DirectoryEpoch returns the greatest directory epoch that the node has seen.
func (r *Router) DirectoryEpoch() sharding.DirectoryEpoch { return r.epochs.loadDirectoryEpoch() }

// LoadEpoch returns the greatest epoch of shard that the node has seen.
func (r *Router) LoadEpoch(shard topology.ShardID) sharding.Epoch { return r.epochs.loadEpoch(shard) }

// ObserveEpoch records an epoch that shard has reported. A greater one than before invalidates the shard's cached
// routes, and a greater directory epoch all of them.
func (r *Router) ObserveEpoch(shard topology.ShardID, epoch sharding.Epoch) {
	r.epochs.observeEpoch(shard, epoch)
}

// ResolveRoutes returns the route of each demand, after assigning those that are new. All are of the returned
// directory epoch. A route has sharding.NoShard if the directory is full. Only unknown keys wait for the directory.
func (r *Router) ResolveRoutes(demands []sharding.Demand, deadline time.Time) ([]sharding.Route, sharding.DirectoryEpoch, error) {
	return r.resolveWrites(demands, true, deadline)
}

// ResolveRoutesWithoutReserving is ResolveRoutes for a request without a batch ID, whose refusal no shard records.
func (r *Router) ResolveRoutesWithoutReserving(demands []sharding.Demand, deadline time.Time) ([]sharding.Route, sharding.DirectoryEpoch, error) {
	return r.resolveWrites(demands, false, deadline)
}

func (r *Router) resolveWrites(demands []sharding.Demand, needsReservations bool, deadline time.Time) ([]sharding.Route, sharding.DirectoryEpoch, error) {
	request := &lookupRequest{demands: slices.Clone(r.distinguishWrites(demands))}
	for index := range request.demands {
		weight := &request.demands[index].Weight
		*weight = min(max(*weight, 1), reservationFlag-1)
		if needsReservations {
			*weight |= reservationFlag
		}
	}
	reply, err := r.resolve(request, true, deadline)
	if err != nil {
		return nil, 0, err
	}
	return reply.listRoutes(), reply.epoch, nil
}

// FindCachedRoutes is like ResolveRoutes, but reports false instead of waiting.
func (r *Router) FindCachedRoutes(demands []sharding.Demand) (routes []sharding.Route, epoch sharding.DirectoryEpoch, ok bool) {
	reply, missing := r.searchCache(&lookupRequest{demands: r.distinguishWrites(demands)})
	return reply.listRoutes(), reply.epoch, missing.countKeys() == 0
}

// RefreshEpoch asks the directory for its epoch, and returns the greatest that the node has then seen.
func (r *Router) RefreshEpoch(deadline time.Time) sharding.DirectoryEpoch {
	if r.config.HasDirectory() {
		_, _ = r.leaderCaller.fetchReply(&lookupRequest{}, deadline) // After an error the epoch is unchanged, or a scan raises it.
	}
	return r.DirectoryEpoch()
}

func (r *Router) hasRelays() bool {
	return len(r.config.Environment.ListNodes()) > cmp.Or(r.config.MaxDirectNodes, maxDirectNodes)
}

// chooseCaller returns the caller for the node's own lookups.
func (r *Router) chooseCaller() *caller {
	if !r.hasRelays() || findRelay(r.config.Environment.ListNodes(), r.config.Node, 0) == r.config.Node {
		return &r.leaderCaller
	}
	return &r.relayCaller
}

// resolve answers request from the cache, and asks the directory for the rest, until deadline.
// With needsMarkers it also writes the markers without which the answers must not be used.
func (r *Router) resolve(request *lookupRequest, needsMarkers bool, deadline time.Time) (*lookupReply, error) {
	var lastErr error
	for {
		// A read need not wait for the directory once a scan has missed its keys. That scan must end before the search begins.
		isLastSearch := lastErr != nil && (!r.config.Environment.Now().Before(deadline) || request.hasRead() && r.hasScanned(lastErr))
		reply, missing := r.searchCache(request)
		if missing.countKeys() == 0 {
			return reply, nil
		}
		if isLastSearch {
			return nil, lastErr
		}
		reply, err := r.completeReply(reply, missing, r.chooseCaller(), deadline)
		if err != nil {
			if lastErr == nil || !errors.Is(err, errLookupTimeout) {
				lastErr = fmt.Errorf("the directory is unavailable: %w", err)
			}
			continue
		}
		if !needsMarkers {
			return reply, nil
		}
		lastErr = r.writeMarkers(request, reply, deadline)
		if !errors.Is(lastErr, errStaleEpoch) {
			return reply, lastErr
		}
	}
}

// completeReply fills the gaps in a result of searchCache, in one attempt.
func (r *Router) completeReply(cached *lookupReply, missing *lookupRequest, via *caller, deadline time.Time) (*lookupReply, error) {
	fetched, err := via.fetchReply(missing, deadline)
	if err != nil {
		return nil, err
	}
	if len(missing.demands) == len(cached.routes) && len(missing.farms) == len(cached.lists) {
		return fetched, nil
	}
	if fetched.epoch != cached.epoch {
		return nil, errStaleEpoch
	}
	for index := range cached.routes {
		if cached.routes[index].Shard == sharding.NoShard {
			cached.routes[index] = fetched.routes[0]
			fetched.routes = fetched.routes[1:]
		}
	}
	for index := range cached.lists {
		if len(cached.lists[index].shards) == 0 {
			cached.lists[index] = fetched.lists[0]
			fetched.lists = fetched.lists[1:]
		}
	}
	return cached, nil
}

// relayLookup answers another node's lookup from the cache, and with one call of the leader.
// While the directory is down, the reply has what the cache knows, and the failure.
func (r *Router) relayLookup(request *lookupRequest, deadline time.Time) (*lookupReply, error) {
	r.epochs.observeRequest(request)
	failure := r.describeOutage()
	reply, missing := r.searchCache(request)
	missing.written = request.written
	switch {
	case len(missing.demands)+len(missing.farms) == 0 || r.presumesUnassigned(missing):
		if len(missing.written) > 0 {
			r.leaderCaller.addLookup(&lookupRequest{written: missing.written}, deadline)
		}
	case failure != nil:
		r.leaderCaller.addLookup(missing, deadline) // It ends the outage, or leads to a scan.
		reply.failure = failure
	default:
		completed, err := r.completeReply(reply, missing, &r.leaderCaller, deadline)
		if err == nil {
			reply = completed
		} else {
			reply.failure = err
		}
	}
	if request.cursor != nil {
		reply.prefetch = r.prefetchFromCache(request)
	}
	return reply, nil
}

// searchCache returns a reply with sharding.NoShard and empty lists for what is not cached, and the request for that.
func (r *Router) searchCache(request *lookupRequest) (reply *lookupReply, missing *lookupRequest) {
	reply = &lookupReply{epoch: r.DirectoryEpoch(), routes: make([]routeAnswer, len(request.demands)), lists: make([]listAnswer, len(request.farms))}
	missing = &lookupRequest{}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for index, demand := range request.demands {
		route, found := r.routes.findRoute(demand.Key)
		if !found || !r.isCurrent(route.Shard, route.Epoch, reply.epoch) {
			route.Shard = sharding.NoShard
			missing.demands = append(missing.demands, demand)
		}
		reply.routes[index].Route = route
	}
	for index, query := range request.farms {
		list, found := r.lists[query.name]
		isValid := found && r.isCurrent(list.shards[0], list.epoch, reply.epoch)
		if isValid && list.isRefuted {
			query.minShardCount = max(query.minShardCount, len(list.shards)+1)
		}
		if isValid && len(list.shards) >= query.minShardCount {
			reply.lists[index].farmList = list.farmList
		} else {
			missing.farms = append(missing.farms, query)
		}
	}
	return reply, missing
}

// isCurrent reports whether epoch is the greatest that the node has seen of shard, and is of directoryEpoch.
func (r *Router) isCurrent(shard topology.ShardID, epoch sharding.Epoch, directoryEpoch sharding.DirectoryEpoch) bool {
	return epoch == r.LoadEpoch(shard) && sharding.DirectoryEpochOf(epoch) == directoryEpoch
}

// storeReply caches the answers that need no marker. Absence is never cached.
func (r *Router) storeReply(request *lookupRequest, reply *lookupReply) {
	r.epochs.observeDirectoryEpoch(reply.epoch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.chargeCacheLocked()
	for index, answer := range reply.routes {
		if answer.Shard != sharding.NoShard && !answer.needsMark() {
			r.storeRouteLocked(request.demands[index].Key, answer.Route)
		}
	}
	for index, answer := range reply.lists {
		if len(answer.shards) > 0 && !answer.needsMark {
			r.storeListLocked(request.farms[index].name, answer.farmList)
		}
	}
}

func (r *Router) callLeader(request []byte, refresh bool, deadline time.Time) ([]byte, error) {
	node := r.config.Environment.FindLeader(topology.MetadataShard, refresh, r.config.limitDeadline(deadline, leaderSearchTimeout))
	if node == 0 {
		return nil, errNoLeader
	}
	return r.config.callNode(node, request, deadline)
}

// storeRouteLocked also caches the turbine alone, which is what reads ask for. The caller calls chargeCacheLocked.
func (r *Router) storeRouteLocked(key sharding.Key, route sharding.Route) {
	if r.routes.countElements() >= r.computeCacheLimitLocked() {
		r.routes, r.keyLog = routeCache{}, keyLog{}
	}
	r.ObserveEpoch(route.Shard, route.Epoch)
	if key.Farm != 0 {
		r.routes.storeRoute(key, route)
	}
	if key.Turbine == 0 {
		return
	}
	turbineKey := sharding.Key{Turbine: key.Turbine}
	known, found := r.routes.findRoute(turbineKey)
	if found && known == route {
		return
	}
	// The log must not keep a current route that the cache has replaced.
	if found && known.Destination != route.Destination && r.isCurrent(known.Shard, known.Epoch, r.DirectoryEpoch()) {
		r.keyLog = keyLog{}
	}
	r.routes.storeRoute(turbineKey, route)
	r.logKeyLocked(key.Turbine, route)
}

func (r *Router) chargeCacheLocked() {
	r.charge.Resize(int64((r.routes.countElements()+len(r.retained))*routeBytes + len(r.lists)*listBytes + r.keyLog.computeSizeBytes()))
}

func (r *Router) storeListLocked(name sharding.NameHash, list farmList) {
	if len(r.lists) >= r.computeCacheLimitLocked() {
		r.lists = map[sharding.NameHash]cachedList{}
	}
	defer r.chargeCacheLocked()
	r.ObserveEpoch(list.shards[0], list.epoch)
	if known := r.lists[name]; known.epoch != list.epoch || len(known.shards) < len(list.shards) {
		r.lists[name] = cachedList{farmList: farmList{shards: slices.Clip(list.shards), epoch: list.epoch}}
		r.logKeyLocked(name, farmRoute)
	}
}

// ErrNoDirectory is the error of directory operations in a cluster that hashes the shard key.
var ErrNoDirectory = errors.New("the cluster hashes its shard key, and has no directory")

// Summarize describes the directory. With rebuild it first rebuilds it from the shards, which frees the entries of
// the turbines and farms that have no series.
func (r *Router) Summarize(rebuild bool) (Summary, error) {
	if !r.config.HasDirectory() {
		return Summary{}, ErrNoDirectory
	}
	environment := r.config.Environment
	request := wire.AppendBool([]byte{callVersion, callSummary}, rebuild)
	for retryDeadline := environment.Now().Add(rebuildRetryTimeout); ; environment.Sleep(retryInterval) {
		encoded, err := r.callLeader(request, true, environment.Now().Add(rebuildTimeout))
		if err == nil {
			decoder := wire.NewDecoder(encoded)
			return Summary{
				Epoch: sharding.DirectoryEpoch(decoder.Uvarint()), TurbineCount: int(decoder.Uvarint()), FarmCount: int(decoder.Uvarint()),
				EntryCount: int(decoder.Uvarint()), EntryLimit: int(decoder.Uvarint()),
				ShardCount: max(decodeShardCount(&decoder), r.config.ShardCount),
			}, decoder.Err()
		}
		if !environment.Now().Before(retryDeadline) {
			return Summary{}, err
		}
	}
}
