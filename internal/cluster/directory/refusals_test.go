package directory

import (
	"math"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestRetainedTurbineKeepsItsDestinationWithoutThePreviousTable(t *testing.T) {
	n := newSingleNode(t)
	turbines := TurbineRoutes{hashTurbine(0): {}, hashTurbine(1): {}}
	for range 2 {
		if err := n.server.router.RetainTurbines(turbines, time.Now().Add(lookupTimeout)); err != nil || n.lastIndex != 1 {
			t.Fatalf("RetainTurbines returned %v after %d commands, expected one command", err, n.lastIndex)
		}
	}
	// The table is empty, as after a restore or a forced recovery of the metadata group.
	for range 2 {
		if _, err := n.server.router.Summarize(true); err != nil {
			t.Fatal(err)
		}
		for name, route := range turbines {
			if actual, found := n.server.leader.table.turbines[name]; !found || actual.Destination != route.Destination {
				t.Errorf("turbine %d has %+v (found: %t), expected %+v", name, actual, found, route.Destination)
			}
		}
	}
}

func TestReservedDestinationsAreBoundedAndTakeNoEntry(t *testing.T) {
	const shardCount, reservedCount = 4, minExemptCount / 4 * 3
	full := newTable(shardCount)
	for index := range minExemptCount {
		demand := sharding.Demand{Key: sharding.Key{Turbine: hashTurbine(index), Farm: 1}, Weight: 1 | reservationFlag}
		if _, ok := full.assignKey(demand, &Config{EntryLimit: 2}); ok != (index == 0) {
			t.Fatalf("turbine %d: assignKey reported %t", index, ok)
		}
	}
	replayed := newTable(shardCount)
	if err := replayed.replayRecords(full.pending); err != nil || len(replayed.turbines) != 1+reservedCount || replayed.countEntries(2) != 2 {
		t.Fatalf("the table has %d turbines and %d entries (error: %v), expected %d and 2", len(replayed.turbines), replayed.countEntries(2), err, 1+reservedCount)
	}
	counts := map[topology.ShardID]int{}
	for _, known := range replayed.turbines {
		if counts[known.Shard]++; counts[known.Shard] > reservedCount/shardCount*11/10 {
			t.Fatalf("shard %d has over %d of %d reserved turbines", known.Shard, counts[known.Shard]-1, reservedCount)
		}
	}
}

func TestRebuildFreesTheEntriesOfRefusedNames(t *testing.T) {
	const entryLimit = minExemptCount
	full := newTable(1)
	for index := range 2 * entryLimit {
		full.assignKey(sharding.Demand{Key: sharding.Key{Turbine: hashTurbine(index), Farm: 1}, Weight: 1 | reservationFlag}, &Config{EntryLimit: entryLimit})
	}
	// After the deletion of all series, the shard lists the deleted and the retained turbines alike.
	var entries []inventoryEntry
	for name := range full.turbines {
		entries = append(entries, inventoryEntry{key: sharding.Key{Turbine: name}})
	}
	rebuilt := newTable(1)
	rebuilt.addEntries(0, entries, full.turbines)
	if entryCount := rebuilt.countEntries(entryLimit); entryCount > 0 {
		t.Errorf("the rebuilt table uses %d of %d entries, expected 0", entryCount, entryLimit)
	}
}

func TestWriteWithoutBatchIDTakesNoReservation(t *testing.T) {
	n := newSingleNode(t)
	n.fillDirectory()
	router := n.server.router
	demands := []sharding.Demand{{Key: sharding.Key{Turbine: hashTurbine(7), Farm: 1}, Weight: math.MaxUint32}}
	for _, hasBatchID := range []bool{false, true} {
		deadline := time.Now().Add(time.Minute)
		resolveRoutes := router.ResolveRoutesWithoutReserving
		if hasBatchID {
			resolveRoutes = router.ResolveRoutes
		}
		if routes, _, err := resolveRoutes(demands, deadline); err != nil || routes[0].Shard != sharding.NoShard {
			t.Fatalf("the full directory returned %+v and %v, expected no shard", routes, err)
		}
		routes, _, err := router.LookUpTurbines([]sharding.NameHash{hashTurbine(7)}, deadline)
		if err != nil || (routes[0].Shard != sharding.NoShard) != hasBatchID {
			t.Errorf("hasBatchID = %t: the reservation is %+v (error: %v), expected one only with a batch ID", hasBatchID, routes, err)
		}
	}
}
