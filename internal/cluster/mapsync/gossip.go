package mapsync

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// gossipInterval is the mean time between a node's exchanges with one random peer.
const gossipInterval = 5 * time.Second

// runGossip announces this node to the nodes that share a group with it, and then
// exchanges handshakes with random peers. That delivers maps that a push has missed.
func (s *Syncer) runGossip(ctx context.Context, isController func() bool) error {
	var neighbors []topology.NodeID
	current := s.cache.Map()
	for _, group := range current.Groups {
		if group.ReplicaOn(s.local.NodeID()) != 0 {
			neighbors = append(neighbors, current.ShardNodes(group.Shard)...)
		}
	}
	s.ExchangeHandshakes(ctx, s.cache.FindAddresses(neighbors...))
	isConfirmed := false
	for rpc.Sleep(ctx, gossipInterval/2+rand.N(gossipInterval)) {
		if !isConfirmed {
			var err error
			isConfirmed, err = s.CompareWithSeeds(ctx)
			if err != nil {
				return err
			}
		}
		if isController() {
			s.contactFormerSeed(ctx)
		}
		nodes := s.cache.Map().Nodes
		s.FetchFromNode(ctx, nodes[rand.N(len(nodes))].ID)
	}
	return nil
}

// An old map does not list the nodes that joined later, and an empty disk lists none. So those nodes keep announcing themselves
// to the founders in handshakes. The founders wait for such an announcement before they create a cluster or resume one
// after a reboot.
const (
	// The interval of one node is at least minAnnouncementInterval, and grows with the node count.
	minAnnouncementInterval     = 250 * time.Millisecond
	announcementIntervalPerNode = 25 * time.Millisecond
	announcementTimeout         = 3 * time.Second
)

// announcedMap is the newest map version that a caller has stated in a handshake.
type announcedMap struct {
	version uint64
	address string
}

// runAnnouncements exchanges handshakes with the nodes that may not know this one.
func (s *Syncer) runAnnouncements(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	// The random first round spreads the announcements of all nodes.
	for round := rand.N(1 << 20); rpc.Sleep(ctx, s.cache.Map().ScaleInterval(minAnnouncementInterval, announcementIntervalPerNode)); round++ {
		addresses := s.listAnnouncementAddresses(round)
		// A seed that was down must not delay the next announcement.
		calls.Go(func() { s.ExchangeHandshakes(ctx, addresses) })
	}
}

// listAnnouncementAddresses returns up to three peers: a seed, unless this node is one, and, unless this node is a founder,
// a founder of the metadata group and a node that joined earlier. Each is chosen round-robin, because random choices can miss
// a node for all of its announcementTimeout. The three lists often start with the same nodes, so their offsets differ.
func (s *Syncer) listAnnouncementAddresses(round int) (addresses []string) {
	if seeds := s.local.Seeds; !slices.Contains(seeds, s.local.Self.PeerAddress) {
		addresses = append(addresses, seeds[round%len(seeds)])
	}
	current := s.cache.Map()
	// A node that has created the cluster is in every map, so collectMaps asks it.
	if current.IsFounder(s.local.NodeID()) {
		return addresses
	}
	founders := current.Group(topology.MetadataShard).Founders
	addresses = append(addresses, s.cache.FindAddresses(founders[(round+1)%len(founders)])...)
	// A node that was down while this one joined has a map without it, and need not be a seed or a founder.
	if index := slices.Index(current.ListNodeIDs(), s.local.NodeID()); index > 0 {
		addresses = append(addresses, s.cache.FindAddresses(current.Nodes[(round+2)%index].ID)...)
	}
	return addresses
}

// fetchNewerMaps fetches the map of each caller that has announced a newer one. Without a controller
// nobody pushes it, and this node's own gossip reaches only the nodes that its outdated map lists.
func (s *Syncer) fetchNewerMaps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case announced := <-s.newerMapAnnounced:
			s.fetchIfNewer(ctx, announced)
		}
	}
}

// contactFormerSeed contacts a seed that is no longer a member. Old disks may have brought it back.
func (s *Syncer) contactFormerSeed(ctx context.Context) {
	current := s.cache.Map()
	formerSeeds := slices.DeleteFunc(slices.Clone(s.local.Seeds), func(seed string) bool {
		return slices.ContainsFunc(current.Nodes, func(node clustermap.Node) bool { return node.PeerAddress == seed })
	})
	if len(formerSeeds) > 0 {
		s.ExchangeHandshake(ctx, formerSeeds[rand.N(len(formerSeeds))])
	}
}
