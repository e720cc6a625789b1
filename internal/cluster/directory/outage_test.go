package directory

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

func TestSmallNodeKeepsTheScannedRoutesUntilTheOutageEnds(t *testing.T) {
	const turbineCount = minCachedKeys * 6 / 10 // The scan stores two keys for each.
	synctest.Test(t, func(t *testing.T) {
		cluster, budget := newFakeCluster(3, turbineCount), memory.NewBudget(64<<20)
		cluster.leaderErr = errNoLeader
		router := NewRouter(Config{Layout: cluster.layout, Environment: cluster, Node: 2, Memory: budget, Logger: slog.New(slog.DiscardHandler)})
		demands := make([]sharding.Demand, turbineCount)
		for index := range demands {
			demands[index].Turbine = hashTurbine(index)
		}
		// The first write causes the scan.
		_, _, _ = router.ResolveRoutes(demands[:1], time.Now().Add(4*time.Second))
		time.Sleep(time.Minute) // The last calls end.
		routes, _, isCached := router.FindCachedRoutes(demands)
		if !isCached {
			t.Fatalf("the cache has %d keys after the scan, expected %d", len(router.routes), 2*turbineCount)
		}
		for index, route := range routes {
			if expected := cluster.table.turbines[hashTurbine(index)].Shard; route.Shard != expected {
				t.Fatalf("turbine %d has shard %d, expected %d", index, route.Shard, expected)
			}
		}

		router.recordSuccess()
		router.storeInventory(0, &inventory{entries: []inventoryEntry{{key: demands[0].Key}}})
		if actual := len(router.routes); actual > minCachedKeys {
			t.Errorf("the cache has %d keys after the outage, expected at most %d", actual, minCachedKeys)
		}
	})
}

func TestKnownIssueScanOverflowsTheLargestRouteCache(t *testing.T) {
	const turbineCount = maxCachedKeys/3 + 2
	router := newFakeCluster(3, 0).findServer(2).router
	router.outage.startTime = time.Now()
	found := &inventory{entries: make([]inventoryEntry, turbineCount)}
	for index := range found.entries {
		found.entries[index] = inventoryEntry{key: sharding.Key{Turbine: hashTurbine(index), Farm: 2}, seriesCount: 1}
	}
	router.storeInventory(0, found)
	var result error
	if _, _, isCached := router.FindCachedRoutes([]sharding.Demand{{Key: found.entries[0].key}}); !isCached {
		result = fmt.Errorf("the cache has %d keys after the scan, expected %d", len(router.routes), 3*turbineCount)
	}
	knownissue.ExpectFailure(t, result)
}
