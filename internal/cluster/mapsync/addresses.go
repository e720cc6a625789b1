package mapsync

import (
	"context"
	"maps"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// learnAddressLocked uses a peer's own word for its address, so that an address
// change works while the metadata group is down, or has itself moved.
func (c *Cache) learnAddressLocked(peer clustermap.Node) {
	node := c.Map().Node(peer.ID)
	if node == nil || peer.Name != "" && peer.Name != node.Name { // After a forced recovery, the ID may belong to another node.
		return
	}
	if peer.PeerAddress != "" && peer.PeerAddress != c.findAddressLocked(node) {
		c.announced[peer.ID] = peer.PeerAddress
		c.local.Transport.SetAddress(peer.ID, peer.PeerAddress)
	}
}

func (c *Cache) findAddressLocked(node *clustermap.Node) string {
	if address, found := c.announced[node.ID]; found {
		return address
	}
	return node.PeerAddress
}

// FindAddresses returns the peer addresses of the known nodes among ids, without the local node.
func (c *Cache) FindAddresses(ids ...topology.NodeID) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var addresses []string
	for _, id := range ids {
		if node := c.Map().Node(id); node != nil && id != c.local.NodeID() {
			addresses = append(addresses, c.findAddressLocked(node))
		}
	}
	return addresses
}

// AnnounceAddress exchanges a handshake with every node and seed, and then with the addresses to which those say that others
// have moved. Two nodes that have both moved find each other only in that way while the metadata group is down.
func (s *Syncer) AnnounceAddress(ctx context.Context) {
	known := append(s.cache.FindAddresses(s.cache.Map().ListNodeIDs()...), s.local.Seeds...)
	s.ExchangeHandshakes(ctx, known)
	s.cache.mutex.Lock()
	for _, address := range append(known, s.local.Self.PeerAddress) {
		delete(s.movedAddresses, address)
	}
	moved := slices.Collect(maps.Keys(s.movedAddresses))
	clear(s.movedAddresses)
	s.cache.mutex.Unlock()
	s.ExchangeHandshakes(ctx, moved)
}

// reclaimAddress announces this node to all others whenever a second process of its name has found it, and may have announced itself.
func (s *Syncer) reclaimAddress(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.duplicateFound:
		}
		rpc.Sleep(ctx, rpc.CallTimeout) // The other process's calls end.
		s.ExchangeHandshakes(ctx, s.cache.FindAddresses(s.cache.Map().ListNodeIDs()...))
	}
}
