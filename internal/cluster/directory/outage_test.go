package directory

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func TestSmallNodeKeepsTheScannedRoutesUntilTheOutageEnds(t *testing.T) {
	const turbineCount = minCachedKeys * 11 / 10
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
			t.Fatalf("the cache has %d elements after the scan, expected %d", router.routes.countElements(), turbineCount)
		}
		for index, route := range routes {
			if expected := cluster.table.turbines[hashTurbine(index)].Shard; route.Shard != expected {
				t.Fatalf("turbine %d has shard %d, expected %d", index, route.Shard, expected)
			}
		}

		router.recordSuccess()
		router.storeInventory(0, &inventory{entries: []inventoryEntry{{key: demands[0].Key}}})
		if actual := router.routes.countElements(); actual > minCachedKeys {
			t.Errorf("the cache has %d elements after the outage, expected at most %d", actual, minCachedKeys)
		}
	})
}

func TestScanOfTheLargestDirectoryTakesOneElementPerTurbine(t *testing.T) {
	const turbineCount = maxCachedKeys + 1
	router := newFakeCluster(3, 0).findServer(2).router
	router.config.EntryLimit = DefaultEntryLimit
	router.outage.startTime = time.Now()
	found := &inventory{entries: make([]inventoryEntry, turbineCount)}
	for index := range found.entries {
		found.entries[index] = inventoryEntry{key: sharding.Key{Turbine: hashTurbine(index), Farm: 2}, seriesCount: 1}
	}
	router.storeInventory(0, found)
	_, _, isCached := router.FindCachedRoutes([]sharding.Demand{{Key: found.entries[0].key}})
	if actual := router.routes.countElements(); !isCached || actual != turbineCount {
		t.Fatalf("the cache has %d elements after the scan (the first route: %v), expected %d with that route", actual, isCached, turbineCount)
	}
}
