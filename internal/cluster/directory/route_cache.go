package directory

import "github.com/juniper-grid/sensorlog/internal/cluster/sharding"

// routeCache maps keys to routes. A turbine has up to three keys: that of reads, that with noFarm, and that with its farm.
// Those with one route, as is usual, take one element together. The zero value is empty.
type routeCache struct {
	turbines map[sharding.NameHash]turbineKeys
	others   map[sharding.Key]sharding.Route // The keys that no element of turbines has.
}

// turbineKeys is a route and the keys of one turbine that have it.
type turbineKeys struct {
	farm                     sharding.NameHash // That of one further key, or 0.
	route                    sharding.Route
	hasReadKey, hasNoFarmKey bool
}

func (k *turbineKeys) hasKey(farm sharding.NameHash) bool {
	switch farm {
	case 0:
		return k.hasReadKey
	case noFarm:
		return k.hasNoFarmKey
	}
	return farm == k.farm
}

// addKey reports false if k has the key of another farm.
func (k *turbineKeys) addKey(farm sharding.NameHash) bool {
	switch {
	case farm == 0:
		k.hasReadKey = true
	case farm == noFarm:
		k.hasNoFarmKey = true
	case k.farm == 0:
		k.farm = farm
	}
	return k.hasKey(farm)
}

// countElements returns the size of the cache, in units of routeBytes.
func (c *routeCache) countElements() int { return len(c.turbines) + len(c.others) }

func (c *routeCache) findRoute(key sharding.Key) (route sharding.Route, isFound bool) {
	if keys := c.turbines[key.Turbine]; keys.hasKey(key.Farm) {
		return keys.route, true
	}
	route, isFound = c.others[key]
	return route, isFound
}

// storeRoute leaves the routes of all other keys unchanged.
func (c *routeCache) storeRoute(key sharding.Key, route sharding.Route) {
	if c.others == nil {
		c.turbines, c.others = map[sharding.NameHash]turbineKeys{}, map[sharding.Key]sharding.Route{}
	}
	if key.Turbine == 0 {
		c.others[key] = route
		return
	}
	keys := c.turbines[key.Turbine]
	if keys.route != route {
		for _, farm := range [...]sharding.NameHash{0, noFarm, keys.farm} {
			if farm != key.Farm && keys.hasKey(farm) {
				c.others[sharding.Key{Turbine: key.Turbine, Farm: farm}] = keys.route
			}
		}
		keys = turbineKeys{route: route}
	}
	if keys.addKey(key.Farm) {
		c.turbines[key.Turbine] = keys
		delete(c.others, key)
	} else {
		c.others[key] = route
	}
}
