package metadata

import (
	"context"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// newestMapAttempts bounds the observations of observeWithNewestMap.
const newestMapAttempts = 8

// fetchNewerMaps fetches the map of each caller that has announced a newer one. Without a controller
// nobody pushes it, and this node's own gossip reaches only the nodes that its outdated map lists.
func (a *Agent) fetchNewerMaps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case announced := <-a.newerMapAnnounced:
			if announced.version > a.Map().Version {
				a.exchangeHello(ctx, announced.address)
			}
		}
	}
}

// observeWithNewestMap observes all nodes of the newest map that a reachable node has. It refuses if it knows of a newer map and cannot obtain it.
func (a *Agent) observeWithNewestMap(ctx context.Context) (*observation, error) {
	sleep(ctx, time.Until(a.greetingDeadline))
	var newest announcedMap
	for attempt := range newestMapAttempts {
		current := a.Map()
		observed := a.observeNodes(ctx, current, current.listNodeIDs())
		if err := a.CheckStale(); err != nil {
			return nil, refusef("nothing was changed: %v", err)
		}
		// A running controller may change the map during every observation. The previous attempt has fetched its map.
		isControlled := attempt > 0 && current.Version >= newest.version && observed.findLeader(topology.MetadataShard) != nil
		newest = a.findNewestMap(observed)
		if isControlled || newest.version <= current.Version {
			return observed, nil
		}
		if newest.version > a.Map().Version {
			a.exchangeHello(ctx, newest.address)
		}
	}
	return nil, refusef("nothing was changed: the node at %s has cluster map version %d, and this node only %d; run the command on that node, "+
		"or restart this one if that node is lost for good", newest.address, newest.version, a.Map().Version)
}

// findNewestMap returns the newest map that this node has, that a caller has announced, or that a node has reported.
func (a *Agent) findNewestMap(observed *observation) announcedMap {
	newest := announcedMap{a.Map().Version, a.config.Self.PeerAddress}
	for id, report := range observed.reports {
		if addresses := a.findAddresses(id); report.MapVersion > newest.version && len(addresses) > 0 {
			newest = announcedMap{report.MapVersion, addresses[0]}
		}
	}
	if announced := a.announcedMap.Load(); announced != nil && announced.version > newest.version {
		newest = *announced
	}
	return newest
}
