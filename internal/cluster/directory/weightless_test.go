package directory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var farmlessDemand = sharding.Demand{Key: sharding.Key{Turbine: sharding.HashName([]byte("t1"))}, Weight: 1}

// fillDirectory commits a full table, in which the turbine of farmlessDemand has no weight.
func (n *singleNode) fillDirectory() {
	n.server.config.EntryLimit = 1
	full := newTable(1)
	full.addRecord(record{kind: recordTurbine, key: farmlessDemand.Key})
	full.addRecord(record{kind: recordTurbine, key: sharding.Key{Turbine: retainedKey.Turbine}, number: 1})
	records, _ := encodeRecords(full.pending, 0, 1)
	n.applyCommand(topology.MetadataShard, records)
}

func (n *singleNode) storeFarmlessTurbine() {
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	sourceKey := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	n.applyCommand(0, row.AppendNamedRow(command, sourceKey, 1, row.NamedField{Name: "power", Value: row.IntValue(1)}))
}

// Before format version 5, a write without a farm can use the cached route of a read, which gives its turbine no weight.
func TestFullDirectoryAcceptsAStoredTurbineAfterAnUpgrade(t *testing.T) {
	for _, isStored := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			n := newSingleNode(t)
			defer time.Sleep(time.Minute) // Background calls must end within the synctest bubble.
			n.fillDirectory()
			if isStored {
				n.storeFarmlessTurbine()
			}
			routes, _, err := n.server.router.ResolveRoutes([]sharding.Demand{farmlessDemand}, time.Now().Add(lookupTimeout))
			if err != nil || (routes[0].Shard == 0) != isStored {
				t.Errorf("isStored = %t: ResolveRoutes returned %+v and %v, expected a route only for a stored turbine", isStored, routes, err)
			}
		})
	}
}

func TestWriteThatAFullTableAdmitsTakesAnEntry(t *testing.T) {
	full := newTable(1)
	full.addRecord(record{kind: recordTurbine, key: farmlessDemand.Key})
	full.addRecord(record{kind: recordTurbine, key: sharding.Key{Turbine: retainedKey.Turbine}, number: 1})
	for _, farm := range []sharding.NameHash{0, noFarm} { // Before and from format version 5.
		demand := farmlessDemand
		demand.Farm = farm
		if _, ok := full.assignKey(demand, &Config{EntryLimit: 1}); !ok {
			t.Errorf("assignKey refused the turbine under the farm %d", farm)
		}
	}
}

func TestIncompleteAuditGivesNoWriteRouteToARefusedTurbine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newPausedReplicas(t, 3)
		n.fillDirectory()
		routes, _, err := n.server.router.ResolveRoutes([]sharding.Demand{farmlessDemand}, time.Now().Add(time.Second))
		if err == nil {
			t.Errorf("ResolveRoutes returned %+v, expected an error", routes)
		}
	})
}

func TestScanGivesNoWriteRouteToARefusedTurbine(t *testing.T) {
	for _, isStored := range []bool{true, false} {
		n := newSingleNode(t)
		router := n.server.router
		if err := router.RetainTurbines(TurbineRoutes{farmlessDemand.Turbine: {}}, time.Now().Add(lookupTimeout)); err != nil {
			t.Fatal(err)
		}
		if isStored {
			n.storeFarmlessTurbine()
		}
		router.scanShards()
		if _, _, isCached := router.FindCachedRoutes([]sharding.Demand{farmlessDemand}); isCached != isStored {
			t.Errorf("isCached = %t, expected %t", isCached, isStored)
		}
	}
}
