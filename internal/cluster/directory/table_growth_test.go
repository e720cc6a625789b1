package directory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestRelayAsksForNoAssignedRoutesOnlyWhileTheTableFills(t *testing.T) {
	for name, test := range map[string]struct {
		positions         []tablePosition
		delay             time.Duration
		expectedCallCount int
	}{
		"filling":      {[]tablePosition{1000, 2000}, 0, 0},
		"filled":       {[]tablePosition{1000, 2000}, growthPeriod, 1},
		"slow growth":  {[]tablePosition{1000, 1010}, 0, 1},
		"node restart": {[]tablePosition{0, 2000}, 0, 1},
		"rebuild":      {[]tablePosition{1000, 1<<positionCountBits | 1000}, 0, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			const node topology.NodeID = 2
			cluster := newFakeCluster(48, 2)
			cluster.table.recordMark(farmMark{farm: 1, shardCount: 1})
			defer time.Sleep(time.Minute) // The last calls end.
			for _, position := range test.positions {
				cluster.findServer(findRelay(cluster.ListNodes(), node, 0)).router.observePosition(position)
			}
			time.Sleep(test.delay)
			router, key := cluster.findServer(node).router, sharding.Key{Turbine: hashTurbine(0), Farm: 1}
			_, err := router.FindAssignedRoutes([]sharding.Key{key}, time.Now().Add(lookupTimeout), func() {})
			if actual := cluster.copyCallCounts()[callLookup]; err != nil || actual != test.expectedCallCount {
				t.Errorf("%s: FindAssignedRoutes returned %v after %d calls of the leader, expected nil after %d", name, err, actual, test.expectedCallCount)
			}
			routes, _, err := router.ResolveRoutes([]sharding.Demand{{Key: key}}, time.Now().Add(lookupTimeout))
			if expected := cluster.table.turbines[key.Turbine].Destination; err != nil || routes[0].Destination != expected {
				t.Errorf("%s: ResolveRoutes returned %+v and %v, expected %+v", name, routes, err, expected)
			}
			cluster.requirePlan(t, node, 1)
		})
	}
}
