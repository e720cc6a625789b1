package directory

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

const (
	// leaderSearchTimeout is how long one attempt waits for the metadata group to have a leader.
	leaderSearchTimeout = 200 * time.Millisecond
	// callTimeout is how long one attempt waits for that leader, which may be paused.
	callTimeout = 1200 * time.Millisecond
	// maxCachedKeys is the number of routes, and of lists, at which the cache starts anew. A route takes about 50 bytes.
	maxCachedKeys = 1 << 20
)

// Router finds the shards of sources, from its cache if it can. It is safe for concurrent use.
type Router struct {
	config Config
	epochs epochTable

	mutex sync.RWMutex
	// An element of routes or lists is valid only while its epoch is the one in epochs.
	routes map[sharding.Key]sharding.Route
	lists  map[sharding.NameHash]farmList
	outage outage
}

// NewRouter returns a Router. It starts no goroutines.
func NewRouter(config Config) *Router {
	return &Router{
		config: config, epochs: newEpochTable(config.ShardCount),
		routes: map[sharding.Key]sharding.Route{}, lists: map[sharding.NameHash]farmList{},
	}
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
	reply, err := r.resolve(lookupRequest{isAssigning: true, demands: demands}, deadline)
	if err != nil {
		return nil, 0, err
	}
	return reply.routes, reply.epoch, nil
}

// FindCachedRoutes is like ResolveRoutes, but reports false instead of waiting.
func (r *Router) FindCachedRoutes(demands []sharding.Demand) (routes []sharding.Route, epoch sharding.DirectoryEpoch, ok bool) {
	reply, missing := r.searchCache(&lookupRequest{demands: demands})
	return reply.routes, reply.epoch, len(missing.demands) == 0
}

// RefreshEpoch asks the directory for its epoch, and returns the greatest that the node has then seen.
func (r *Router) RefreshEpoch(deadline time.Time) sharding.DirectoryEpoch {
	if r.config.HasDirectory() {
		_, _ = r.fetchReply(lookupRequest{}, false, deadline) // After an error the epoch is unchanged, or a scan raises it.
	}
	return r.DirectoryEpoch()
}

// resolve answers request from the cache, and asks the directory for the rest, until deadline.
func (r *Router) resolve(request lookupRequest, deadline time.Time) (*lookupReply, error) {
	environment := r.config.Environment
	var lastErr error
	for {
		reply, missing := r.searchCache(&request)
		if len(missing.demands)+len(missing.farms) == 0 {
			return reply, nil
		}
		if lastErr != nil && !environment.Now().Before(deadline) {
			return nil, lastErr
		}
		fetched, err := r.fetchReply(missing, lastErr != nil, deadline)
		if err != nil {
			lastErr = err
			environment.Sleep(retryInterval)
			continue
		}
		// A reply of another epoch cannot be combined with the cached routes, unless there are none.
		if len(missing.demands) == len(request.demands) && len(missing.farms) == len(request.farms) {
			return fetched, nil
		}
		if fetched.epoch == reply.epoch {
			reply.fillGaps(fetched)
			return reply, nil
		}
		lastErr = errStaleEpoch
	}
}

// searchCache returns a reply with sharding.NoShard and empty lists for what is not cached, and the request for that.
func (r *Router) searchCache(request *lookupRequest) (reply *lookupReply, missing lookupRequest) {
	reply = &lookupReply{epoch: r.DirectoryEpoch(), routes: make([]sharding.Route, len(request.demands)), lists: make([]farmList, len(request.farms))}
	isCurrent := func(shard topology.ShardID, epoch sharding.Epoch) bool {
		return epoch == r.LoadEpoch(shard) && sharding.DirectoryEpochOf(epoch) == reply.epoch
	}
	missing.isAssigning = request.isAssigning
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for index, demand := range request.demands {
		route, found := r.routes[demand.Key]
		if !found || !isCurrent(route.Shard, route.Epoch) {
			route.Shard = sharding.NoShard
			missing.demands = append(missing.demands, demand)
		}
		reply.routes[index] = route
	}
	for index, name := range request.farms {
		if list, found := r.lists[name]; found && isCurrent(list.shards[0], list.epoch) {
			reply.lists[index] = list
		} else {
			missing.farms = append(missing.farms, name)
		}
	}
	return reply, missing
}

// fillGaps completes a result of searchCache with the reply to its request.
func (r *lookupReply) fillGaps(fetched *lookupReply) {
	routes, lists := fetched.routes, fetched.lists
	for index := range r.routes {
		if r.routes[index].Shard == sharding.NoShard {
			r.routes[index] = routes[0]
			routes = routes[1:]
		}
	}
	for index := range r.lists {
		if len(r.lists[index].shards) == 0 {
			r.lists[index] = lists[0]
			lists = lists[1:]
		}
	}
}

// fetchReply makes one call of the directory, and caches its answers. Absence is never cached.
func (r *Router) fetchReply(request lookupRequest, isRetry bool, deadline time.Time) (*lookupReply, error) {
	request.directoryEpoch = r.DirectoryEpoch()
	request.shardEpochs = r.epochs.listShardEpochs()
	encoded, err := r.callLeader(request.encode(), isRetry, r.config.limitDeadline(deadline, callTimeout))
	r.recordAvailability(err)
	if err != nil {
		return nil, fmt.Errorf("the directory is unavailable: %w", err)
	}
	reply, err := decodeLookupReply(encoded, &request, r.config.ShardCount)
	if err != nil {
		return nil, err
	}
	r.epochs.observeDirectoryEpoch(reply.epoch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, route := range reply.routes {
		if route.Shard != sharding.NoShard {
			r.storeRouteLocked(request.demands[index].Key, route)
		}
	}
	for index, list := range reply.lists {
		if len(list.shards) > 0 {
			r.storeListLocked(request.farms[index], list)
		}
	}
	return reply, nil
}

func (r *Router) callLeader(request []byte, refresh bool, deadline time.Time) ([]byte, error) {
	node := r.config.Environment.FindLeader(topology.MetadataShard, refresh, r.config.limitDeadline(deadline, leaderSearchTimeout))
	if node == 0 {
		return nil, errNoLeader
	}
	return r.config.callNode(node, request, deadline)
}

// storeRouteLocked also caches the turbine alone, which is what reads ask for.
func (r *Router) storeRouteLocked(key sharding.Key, route sharding.Route) {
	if len(r.routes) >= maxCachedKeys {
		r.routes = map[sharding.Key]sharding.Route{}
	}
	r.ObserveEpoch(route.Shard, route.Epoch)
	r.routes[key] = route
	if key.Turbine != 0 {
		r.routes[sharding.Key{Turbine: key.Turbine}] = route
	}
}

func (r *Router) storeListLocked(name sharding.NameHash, list farmList) {
	if len(r.lists) >= maxCachedKeys {
		r.lists = map[sharding.NameHash]farmList{}
	}
	r.ObserveEpoch(list.shards[0], list.epoch)
	r.lists[name] = farmList{shards: slices.Clip(list.shards), epoch: list.epoch}
}

// ErrNoDirectory is the error of directory operations in a cluster that hashes the shard key.
var ErrNoDirectory = errors.New("the cluster hashes its shard key, and has no directory")

// Summarize describes the directory. With rebuild it first rebuilds it from the shards, which drops the turbines
// and farms that have no series.
func (r *Router) Summarize(rebuild bool) (Summary, error) {
	if !r.config.HasDirectory() {
		return Summary{}, ErrNoDirectory
	}
	environment := r.config.Environment
	request := wire.AppendBool([]byte{callVersion, callSummary}, rebuild)
	for retryDeadline := environment.Now().Add(rebuildStepTimeout); ; environment.Sleep(retryInterval) {
		encoded, err := r.callLeader(request, true, environment.Now().Add(rebuildTimeout))
		if err == nil {
			decoder := wire.NewDecoder(encoded)
			return Summary{
				Epoch: sharding.DirectoryEpoch(decoder.Uvarint()), TurbineCount: int(decoder.Uvarint()), FarmCount: int(decoder.Uvarint()),
				EntryCount: int(decoder.Uvarint()), EntryLimit: int(decoder.Uvarint()),
			}, decoder.Err()
		}
		if !environment.Now().Before(retryDeadline) {
			return Summary{}, err
		}
	}
}
