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
	// maxPrefetchedRoutes is the cache size from which a node asks only for the keys that it needs.
	maxPrefetchedRoutes = maxCachedKeys / 2
	// prefetchDelay follows a lookup for a write. New turbines mean a busy cluster, whose relays a prefetch stalled for seconds.
	prefetchDelay = 3 * time.Second
	keyBytes      = 16
)

// keyLog lists turbines (Key.Turbine alone) and farms (Key.Farm alone) in the order in which their answers became known.
type keyLog struct {
	// id distinguishes orders. A wrong one costs only cache misses.
	id   uint64
	keys []sharding.Key
}

// keyCursor is a position in a keyLog.
type keyCursor struct {
	logID uint64
	index uint64
}

// prefetch holds answers that were not asked for, and the cursor after them.
type prefetch struct {
	request *lookupRequest
	reply   *lookupReply
	next    keyCursor
}

// listKeys returns the request for the keys from cursor on, and the cursor after them.
func (l *keyLog) listKeys(cursor keyCursor) (*lookupRequest, keyCursor) {
	start := min(cursor.index, uint64(len(l.keys)))
	if cursor.logID != l.id {
		start = 0
	}
	end := min(start+maxPrefetchKeys, uint64(len(l.keys)))
	request := &lookupRequest{}
	for _, key := range l.keys[start:end] {
		if key.Turbine != 0 {
			request.demands = append(request.demands, sharding.Demand{Key: key})
		} else {
			request.farms = append(request.farms, farmQuery{name: key.Farm})
		}
	}
	return request, keyCursor{logID: l.id, index: end}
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
		log := keyLog{id: uint64(l.table.epoch), keys: l.table.keys}
		listed, next := log.listKeys(*request.cursor)
		reply.prefetch = &prefetch{request: listed, reply: l.answerRequest(listed, config), next: next}
	}
	return reply
}

func (r *Router) prefetchFromCache(cursor keyCursor) *prefetch {
	r.mutex.RLock()
	request, next := r.keyLog.listKeys(cursor)
	r.mutex.RUnlock()
	reply, _ := r.searchCache(request)
	return &prefetch{request: request, reply: reply, next: next}
}

// logKeyLocked records that the cache has a new answer for key.
func (r *Router) logKeyLocked(key sharding.Key) {
	if len(r.keyLog.keys) == 0 || len(r.keyLog.keys) >= maxCachedKeys {
		r.keyLog = keyLog{id: uint64(r.config.Environment.Now().UnixNano()) + uint64(r.config.Node)}
	}
	r.keyLog.keys = append(r.keyLog.keys, key)
}

func (r *Router) hasRoomForPrefetch() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return len(r.routes) < maxPrefetchedRoutes
}
