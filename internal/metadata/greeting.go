package metadata

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// An old map does not list the nodes that joined later, and an empty disk lists none. So those nodes keep greeting the founders,
// which wait for a greeting before they create a cluster or resume one after a reboot.
const (
	// The interval of one node is at least minGreetingInterval, and grows with the node count.
	minGreetingInterval     = 250 * time.Millisecond
	greetingIntervalPerNode = 25 * time.Millisecond
	greetingTimeout         = 3 * time.Second
	// DefaultCreationDelay is the value of Config.CreationDelay in a server.
	DefaultCreationDelay = time.Second
)

// announcedMap is the newest map version that a caller has stated in a hello.
type announcedMap struct {
	version uint64
	address string
}

// runGreetings exchanges hellos with a random seed unless this node is one, and likewise with a founder of the metadata group and any earlier node.
func (a *Agent) runGreetings(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for sleep(ctx, a.Map().scaleInterval(minGreetingInterval, greetingIntervalPerNode)) {
		var addresses []string
		if seeds := a.config.Seeds; !slices.Contains(seeds, a.config.Self.PeerAddress) {
			addresses = append(addresses, seeds[rand.N(len(seeds))])
		}
		current := a.Map()
		// A node that has created the cluster is in every map, so collectMaps asks it.
		if founders := current.Group(topology.MetadataShard).Founders; !current.isFounder(a.NodeID()) {
			addresses = append(addresses, a.findAddresses(founders[rand.N(len(founders))])...)
		}
		// A node that was down while this one joined has a map without it, and need not be a seed or a founder.
		if index := slices.Index(current.listNodeIDs(), a.NodeID()); index > 0 && !current.isFounder(a.NodeID()) {
			addresses = append(addresses, a.findAddresses(current.Nodes[rand.N(index)].ID)...)
		}
		// A seed that was down must not delay the next greeting.
		calls.Go(func() { a.exchangeHellos(ctx, addresses) })
	}
}

// isFounder reports whether the node is a founder of any group.
func (m *Map) isFounder(id topology.NodeID) bool {
	return slices.ContainsFunc(m.Groups, func(group Group) bool { return slices.Contains(group.Founders, id) })
}

// fetchAnnouncedMap returns an error if a peer has a newer map that this node has not obtained.
func (a *Agent) fetchAnnouncedMap(ctx context.Context) error {
	announced := a.announcedMap.Load()
	if announced == nil || announced.version <= a.Map().Version {
		return nil
	}
	a.exchangeHello(ctx, announced.address)
	if version := a.Map().Version; version < announced.version {
		return fmt.Errorf("the node at %s has cluster map version %d, and this node only %d: start that node, or run `sensorlog node vouch %s` if this disk is current",
			announced.address, announced.version, version, a.config.Self.Name)
	}
	return nil
}
