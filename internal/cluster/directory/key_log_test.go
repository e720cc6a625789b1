package directory

import (
	"maps"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
)

// fetchPages stores all pages of answer in router, and returns their encoded size.
func fetchPages(t *testing.T, router *Router, acceptsRuns bool, answer func(*lookupRequest) *lookupReply) (sizeBytes int) {
	t.Helper()
	for cursor := (keyCursor{}); ; {
		request := &lookupRequest{cursor: &cursor, acceptsRuns: acceptsRuns}
		encoded := answer(request).encode()
		reply, err := decodeLookupReply(encoded, request, router.config.findShardLimit())
		if err != nil {
			t.Fatal(err)
		}
		router.storePrefetch(reply.prefetch)
		sizeBytes += len(encoded)
		if reply.prefetch.next == cursor {
			return sizeBytes
		}
		cursor = reply.prefetch.next
	}
}

func answerFromCache(relay *Router) func(*lookupRequest) *lookupReply {
	return func(request *lookupRequest) *lookupReply {
		return &lookupReply{prefetch: relay.prefetchFromCache(request)}
	}
}

func TestRunsGiveTheSameRoutesInFewerBytes(t *testing.T) {
	const turbineCount = 3*maxPrefetchKeys + 1
	cluster := newFakeCluster(20, turbineCount)
	cluster.table.recordMark(farmMark{farm: 1, shardCount: 1})
	leader := &lookup{table: cluster.table, shardEpochs: []shardEpoch{{shard: 3, epoch: 2}}}
	answerFromTable := func(request *lookupRequest) *lookupReply { return leader.answerWithPrefetch(request, &Config{}) }
	reference, relay := cluster.findServer(1).router, cluster.findServer(2).router
	fetchPages(t, reference, false, answerFromTable)
	if actual, limit := fetchPages(t, relay, true, answerFromTable), 9*turbineCount; actual > limit {
		t.Errorf("the pages have %d bytes, expected at most %d", actual, limit)
	}
	current, previous := cluster.findServer(3).router, cluster.findServer(4).router
	fetchPages(t, current, true, answerFromCache(relay))
	fetchPages(t, previous, false, answerFromCache(relay))
	for _, router := range []*Router{relay, current, previous} {
		if router.routes.countElements() != turbineCount || !maps.Equal(router.routes.turbines, reference.routes.turbines) || len(router.lists) != 1 {
			t.Errorf("node %d has %d routes and %d lists, expected the leader's %d and 1", router.config.Node, router.routes.countElements(), len(router.lists), turbineCount)
		}
	}
}

func TestRelaySendsNoOutdatedRun(t *testing.T) {
	key, route := sharding.Key{Turbine: hashTurbine(0)}, sharding.Route{Destination: sharding.Destination{Shard: 1}}
	for name, invalidate := range map[string]func(relay *Router){
		"forced recovery": func(relay *Router) { relay.ObserveEpoch(1, sharding.JoinEpochs(0, 1)) },
		"rebuild":         func(relay *Router) { relay.ObserveEpoch(2, sharding.JoinEpochs(1, 0)) },
		"replaced route":  func(relay *Router) { relay.storeRouteLocked(key, sharding.Route{}) },
	} {
		relay := newFakeCluster(3, 0).findServer(1).router
		relay.storeRouteLocked(key, route)
		invalidate(relay)
		for _, run := range relay.prefetchFromCache(&lookupRequest{cursor: &keyCursor{}, acceptsRuns: true}).runs {
			if run.route == route {
				t.Errorf("after a %s, the page has the route %+v", name, route)
			}
		}
	}
}
