package directory

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
)

// Any node may be asked for any turbine, so filling a cache key by key would cost each node one call per turbine.
// The reply to a read's lookup therefore also answers the next keys that the sender has not been sent yet.
const (
	maxPrefetchKeys = 8192
	// prefetchDelay follows a lookup for a write. New turbines mean a busy cluster, whose relays a prefetch stalled for seconds.
	prefetchDelay = 3 * time.Second
)

// prefetch holds answers that were not asked for, and the cursor after them.
type prefetch struct {
	request *lookupRequest
	reply   *lookupReply
	runs    []routeRun
	next    keyCursor
}

// hasRead reports whether a read waits for the request.
func (r *lookupRequest) hasRead() bool {
	return len(r.farms) > 0 || slices.ContainsFunc(r.demands, isReadDemand)
}

func (r *lookupRequest) hasWrite() bool {
	return slices.ContainsFunc(r.demands, func(demand sharding.Demand) bool { return !isReadDemand(demand) })
}

// answerWithPrefetch is answerRequest. The prefetch assigns nothing, since its demands have no weight.
func (l *lookup) answerWithPrefetch(request *lookupRequest, config *Config) *lookupReply {
	reply := l.answerRequest(request, config)
	if request.cursor != nil {
		page := l.table.keyLog.readPage(request)
		page.reply = l.answerRequest(page.request, config)
		for index := range page.runs {
			route := &page.runs[index].route
			route.Epoch = l.findEpoch(route.Shard)
		}
		reply.prefetch = page
	}
	return reply
}

func (r *Router) prefetchFromCache(request *lookupRequest) *prefetch {
	r.mutex.RLock()
	page := r.keyLog.readPage(request)
	r.mutex.RUnlock()
	page.reply, _ = r.searchCache(page.request)
	page.runs = slices.DeleteFunc(page.runs, func(run routeRun) bool { return !r.isCurrent(run.route.Shard, run.route.Epoch, page.reply.epoch) })
	return page
}

func (r *Router) storePrefetch(page *prefetch) {
	r.storeReply(page.request, page.reply)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, run := range page.runs {
		run.visitNames(func(name sharding.NameHash) { r.storeRouteLocked(sharding.Key{Turbine: name}, run.route) })
	}
	r.chargeCacheLocked()
}

// logKeyLocked records that the cache has a new answer for name. The arguments are those of keyLog.addKey.
func (r *Router) logKeyLocked(name sharding.NameHash, route sharding.Route) {
	if count := r.keyLog.countKeys(); count == 0 || count >= r.computeCacheLimitLocked() {
		r.keyLog = keyLog{id: uint64(r.config.Environment.Now().UnixNano()) + uint64(r.config.Node)}
	}
	r.keyLog.addKey(name, route)
}

// hasRoomForPrefetch reports false once the node should ask only for the keys that it needs.
func (r *Router) hasRoomForPrefetch() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.routes.countElements() < r.computeCacheLimitLocked()/2
}
