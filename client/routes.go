package client

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxCachedRoutes is the number of routes at which the cache starts anew.
const maxCachedRoutes = 1 << 20

// routeCache holds the destinations that the cluster's directory has assigned, all in one epoch.
type routeCache struct {
	mutex        sync.RWMutex
	epoch        sharding.DirectoryEpoch
	destinations map[sharding.Key]sharding.Destination
}

// findDestinations sets the destination of each row whose key is not zero. It reports false if one is not cached.
func (c *routeCache) findDestinations(rows []pendingRow) (epoch sharding.DirectoryEpoch, ok bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for index := range rows {
		if current := &rows[index]; current.key != (sharding.Key{}) {
			current.destination, ok = c.destinations[current.key]
			if !ok {
				return 0, false
			}
		}
	}
	return c.epoch, true
}

func (c *routeCache) storeRoutes(demands []sharding.Demand, fetched binarywrite.Routes) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if fetched.Epoch < c.epoch {
		return
	}
	if fetched.Epoch > c.epoch || c.destinations == nil || len(c.destinations) > maxCachedRoutes {
		c.epoch = fetched.Epoch
		c.destinations = map[sharding.Key]sharding.Destination{}
	}
	for index, route := range fetched.Routes {
		c.destinations[demands[index].Key] = route.Destination
	}
}

// forgetRoutes empties the cache after a shard has reported epoch. That is lower than the cached one after a rollback of the cluster.
func (c *routeCache) forgetRoutes(epoch sharding.Epoch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.epoch = sharding.DirectoryEpochOf(epoch)
	c.destinations = nil
}

// pendingRow is a named row of a batch that has no final outcome.
type pendingRow struct {
	row.Row
	index       int // In the batch.
	key         sharding.Key
	destination sharding.Destination
}

// beginSession starts the delivery anew, in another cluster.
func (d *delivery) beginSession(current *session) {
	*d = delivery{deliveryPlan: d.deliveryPlan, session: current, maxTimestamp: math.MinInt64}
	if d.aliasedRows != nil {
		d.chooseBucketNames()
	}
	selected := d.indexes
	for index, rows := 0, d.rows; len(rows) > 0; index++ {
		pending := pendingRow{index: index}
		pending.Row, rows = row.NextRow(rows)
		d.maxTimestamp = max(d.maxTimestamp, pending.Timestamp())
		switch {
		case d.predecessor == nil:
			d.span.end = index + 1
		case len(selected) > 0 && selected[0] == index:
			selected = selected[1:]
		default:
			continue
		}
		sourceKey, _ := pending.Names()
		pending.key = current.FindKey(sourceKey)
		if pending.key == (sharding.Key{}) {
			pending.destination = current.HashSource(sourceKey)
		}
		d.unsplitRows = append(d.unsplitRows, pending)
	}
}

// splitRows turns unsplitRows into parts. No part is sent before every row has a destination of one directory
// epoch: a shard that had recorded the batch ID for some of its rows would take the others for a duplicate.
func (d *delivery) splitRows() error {
	epoch, isCached := d.session.routes.findDestinations(d.unsplitRows)
	if !isCached {
		fetched, err := d.fetchRoutes()
		if err != nil {
			return err
		}
		epoch = fetched
	}
	partByDestination := map[sharding.Destination]*part{}
	for _, pending := range d.unsplitRows {
		p := partByDestination[pending.destination]
		if p == nil {
			p = &part{Destination: pending.destination, directoryEpoch: epoch}
			partByDestination[pending.destination] = p
			d.parts = append(d.parts, p)
		}
		p.rows = append(p.rows, pending)
	}
	d.unsplitRows = nil
	slices.SortFunc(d.parts, func(first, second *part) int {
		return binarywrite.CompareDestinations(first.Destination, second.Destination)
	})
	return nil
}

// joinUnfinishedParts moves the rows of all unfinished parts back to unsplitRows, in the order of the batch.
func (d *delivery) joinUnfinishedParts() {
	d.parts = slices.DeleteFunc(d.parts, func(p *part) bool {
		if !p.isFinished {
			d.unsplitRows = append(d.unsplitRows, p.rows...)
			d.refused = append(d.refused, p.refused...)
		}
		return !p.isFinished
	})
	slices.SortFunc(d.unsplitRows, func(first, second pendingRow) int { return first.index - second.index })
}

// fetchRoutes asks a node for the destinations of all of unsplitRows.
func (d *delivery) fetchRoutes() (sharding.DirectoryEpoch, error) {
	var demands sharding.DemandSet
	demandIndexes := make([]int, len(d.unsplitRows))
	for index, pending := range d.unsplitRows {
		if pending.key != (sharding.Key{}) {
			demandIndexes[index] = demands.AddRow(pending.key, pending.CountNames(), pending.Timestamp())
		}
	}
	listed := demands.ListDemands()
	fetched, err := d.requestRoutes(listed)
	if err != nil {
		return 0, err
	}
	if slices.ContainsFunc(fetched.Routes, func(route sharding.Route) bool { return route.Shard == sharding.NoShard }) {
		return 0, sharding.ErrDirectoryFull // From format version 5, the part's shard refuses such a row instead.
	}
	d.session.routes.storeRoutes(listed, fetched)
	for index := range d.unsplitRows {
		if pending := &d.unsplitRows[index]; pending.key != (sharding.Key{}) {
			pending.destination = fetched.Routes[demandIndexes[index]].Destination
		}
	}
	return fetched.Epoch, nil
}

// requestRoutes halves a request that is too large.
func (d *delivery) requestRoutes(demands []sharding.Demand) (fetched binarywrite.Routes, err error) {
	body := binarywrite.RoutesRequest{ClusterHash: d.session.hash, Demands: demands}.Encode()
	err = d.post(d.client.cluster.selectNode(nil), call{path: binarywrite.RoutesPath, body: body}, func(encoded []byte) (err error) {
		fetched, err = binarywrite.DecodeRoutes(encoded, len(demands), sharding.MaxShardCount)
		return err
	})
	refusal, isRefused := errors.AsType[*StatusError](err)
	if !isRefused || refusal.StatusCode != http.StatusRequestEntityTooLarge || len(body) <= minSplitBytes {
		return fetched, err
	}
	fetched, err = d.requestRoutes(demands[:len(demands)/2])
	if err != nil {
		return fetched, err
	}
	rest, err := d.requestRoutes(demands[len(demands)/2:])
	if err == nil && rest.Epoch != fetched.Epoch {
		err = fmt.Errorf("the directory epoch changed from %d to %d between two requests for routes", fetched.Epoch, rest.Epoch)
	}
	fetched.Routes = append(fetched.Routes, rest.Routes...)
	return fetched, err
}
