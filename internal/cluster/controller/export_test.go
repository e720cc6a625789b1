package controller

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// NewTestController returns a controller whose writes go to cache alone.
func NewTestController(cache *mapsync.Cache, term topology.Term) *controller {
	c := &controller{runner: &Runner{cache: cache}, term: term}
	c.writer = mapWriter{loadMap: cache.Map, commitMap: func(next *clustermap.Map) error { cache.Install(next); return nil }}
	return c
}

func (c *controller) AdoptStoredMap(stored *clustermap.Map) { c.adoptStoredMap(stored) }

func (c *controller) Update(change func(next *clustermap.Map) error) error { return c.update(change) }
