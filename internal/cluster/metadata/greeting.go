package metadata

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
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

// runGreetings exchanges hellos with the nodes that may not know this one.
func (a *Agent) runGreetings(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	// The random first round spreads the greetings of all nodes.
	for round := rand.N(1 << 20); sleep(ctx, a.Map().scaleInterval(minGreetingInterval, greetingIntervalPerNode)); round++ {
		addresses := a.listGreetingAddresses(round)
		// A seed that was down must not delay the next greeting.
		calls.Go(func() { a.exchangeHellos(ctx, addresses) })
	}
}

// listGreetingAddresses returns a seed unless this node is one, and likewise a founder of the metadata group and any earlier node.
// Each is chosen round-robin, because random choices can miss a node for all of its greetingTimeout.
// The three lists often start with the same nodes, so their offsets differ.
func (a *Agent) listGreetingAddresses(round int) (addresses []string) {
	if seeds := a.config.Seeds; !slices.Contains(seeds, a.config.Self.PeerAddress) {
		addresses = append(addresses, seeds[round%len(seeds)])
	}
	current := a.Map()
	// A node that has created the cluster is in every map, so collectMaps asks it.
	if current.isFounder(a.NodeID()) {
		return addresses
	}
	founders := current.Group(topology.MetadataShard).Founders
	addresses = append(addresses, a.findAddresses(founders[(round+1)%len(founders)])...)
	// A node that was down while this one joined has a map without it, and need not be a seed or a founder.
	if index := slices.Index(current.listNodeIDs(), a.NodeID()); index > 0 {
		addresses = append(addresses, a.findAddresses(current.Nodes[(round+2)%index].ID)...)
	}
	return addresses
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
