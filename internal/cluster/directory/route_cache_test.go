package directory

import (
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
)

func TestRouteCacheAgreesWithAMap(t *testing.T) {
	var keys []sharding.Key
	for turbine := range sharding.NameHash(3) {
		for _, farm := range []sharding.NameHash{0, 1, 2, noFarm} {
			keys = append(keys, sharding.Key{Turbine: turbine, Farm: farm})
		}
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		var cache routeCache
		expected := map[sharding.Key]sharding.Route{}
		for range 40 {
			stored, route := keys[random.IntN(len(keys))], sharding.Route{Epoch: random.Uint32N(3)}
			cache.storeRoute(stored, route)
			expected[stored] = route
			for _, key := range keys {
				expectedRoute, isExpected := expected[key]
				if actual, isFound := cache.findRoute(key); actual != expectedRoute || isFound != isExpected {
					t.Fatalf("key %v has route %v (found: %v), expected %v (%v)", key, actual, isFound, expectedRoute, isExpected)
				}
			}
			if actual := cache.countElements(); actual > len(expected) {
				t.Fatalf("the cache has %d elements, expected at most its %d keys", actual, len(expected))
			}
		}
	}
}
