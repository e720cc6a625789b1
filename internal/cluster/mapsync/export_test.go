package mapsync

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

func (c *Cache) MeetPeer(peer clustermap.Node, other clustermap.Ancestry, isPeerStale bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.meetPeerLocked(peer, other, isPeerStale)
}

// RetryFailedSaves repeats failed writes of the map until ctx ends.
func (c *Cache) RetryFailedSaves(ctx context.Context) { c.saver.retryFailedSaves(ctx) }

func (s *Syncer) CompareWithNode(ctx context.Context, id topology.NodeID) bool {
	return s.compareWithNode(ctx, id)
}

func (s *Syncer) FetchNewerMaps(ctx context.Context) { s.fetchNewerMaps(ctx) }

func (s *Syncer) ListAnnouncementAddresses(round int) []string {
	return s.listAnnouncementAddresses(round)
}

func NewIdentity(node topology.NodeID, clusterMap *clustermap.Map) identity {
	return identity{node: node, clusterMap: clusterMap}
}

func (i identity) Write(fileSystem vfs.FS, directory, fileName string) error {
	return i.write(fileSystem, directory, fileName)
}

func (i identity) Map() *clustermap.Map { return i.clusterMap }

const IdentityFileName = identityFileName
const MinAnnouncementInterval = minAnnouncementInterval

var LoadIdentity = loadIdentity
var DecodeIdentity = decodeIdentity

const MapFileName = mapFileName
const AnnouncementTimeout = announcementTimeout
const StaleFileName = staleFileName
