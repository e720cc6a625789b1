package directory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
)

func TestFindAssignedRoutesChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSingleNode(t)
		defer time.Sleep(time.Minute) // Background calls must end within the synctest bubble.
		assigned := sharding.Key{Turbine: 1, Farm: 2}
		keys := []sharding.Key{assigned, {Turbine: 1}, {Turbine: 1, Farm: 3}, {Turbine: 4, Farm: 2}, {Farm: 2}}
		expected, _, err := n.server.router.ResolveRoutes([]sharding.Demand{{Key: assigned}}, time.Now().Add(lookupTimeout))
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		second := NewRouter(n.server.router.config)
		for range 2 { // The first answer must neither assign a key nor be cached as its route.
			routes, err := second.FindAssignedRoutes(keys, time.Now().Add(lookupTimeout), func() {})
			if err != nil || routes[0] != expected[0] || routes[1] != expected[0] {
				t.Fatalf("FindAssignedRoutes returned %+v and %v, expected %+v for the turbine with its farm and without one", routes, err, expected[0])
			}
			for index := 2; index < len(keys); index++ {
				if routes[index].Shard != sharding.NoShard {
					t.Errorf("the new key %+v has the route %+v, expected none", keys[index], routes[index])
				}
			}
		}
	})
}
