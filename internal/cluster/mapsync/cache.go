package mapsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Cache is the node's copy of the cluster map, in memory and on disk. Its version only rises.
// It stops accepting maps once the node is removed, or is on the stale side of a split. It is safe for concurrent use.
type Cache struct {
	local   *localnode.Process
	current atomic.Pointer[clustermap.Map]
	saver   fileSaver
	// removed is closed once a map lacks the node, and stale once the node is known to be on the stale side of a split.
	removed, stale chan struct{}

	// mutex serializes changes of the identity, the map and the peer addresses.
	mutex sync.Mutex
	// announced holds the peer addresses that nodes have announced and the map lacks so far.
	announced   map[topology.NodeID]string
	subscribers []func(*clustermap.Map)
	// isFormatProvisional means that the map's format version is this node's own raise of one below topology.MinimumFormat. The cluster may
	// have reached an earlier version meanwhile, so the raise excludes earlier releases, but the node writes only the minimum.
	isFormatProvisional bool
	// removalReason is set once removed is closed.
	removalReason error
	// staleNodes is keyed by peer address.
	staleNodes map[string]staleNode
	// presentAncestry and staleReason are set once stale is closed.
	presentAncestry clustermap.Ancestry
	staleReason     error
}

// NewCache returns a cache without a map. Load or Adopt gives it one.
func NewCache(local *localnode.Process) *Cache {
	return &Cache{
		local: local, removed: make(chan struct{}), stale: make(chan struct{}),
		announced: map[topology.NodeID]string{}, staleNodes: map[string]staleNode{},
		saver: fileSaver{fileSystem: local.FS, directory: local.Directory, logger: local.Logger, unsaved: map[string][]byte{}},
	}
}

// Load takes the data directory's identity, if it has one. It refuses the directory of another node,
// of a node that has left the cluster, and one whose map checkStored refuses.
func (c *Cache) Load(checkStored func(*clustermap.Map) error) error {
	fileSystem, directory := c.local.FS, c.local.Directory
	err := cmp.Or(checkMarkerFile(fileSystem, directory, staleFileName, ErrStale),
		checkMarkerFile(fileSystem, directory, removedFileName, ErrRemoved),
		checkMarkerFile(fileSystem, directory, abandonedFileName, ErrAbandoned))
	if err != nil {
		return err
	}
	stored, err := loadIdentity(fileSystem, directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if name := stored.clusterMap.Node(stored.node).Name; name != c.local.Self.Name {
		return fmt.Errorf("data directory %s belongs to node %q of cluster %s, not to node %q",
			directory, name, stored.clusterMap.ClusterID, c.local.Self.Name)
	}
	if err := checkStored(stored.clusterMap); err != nil {
		return fmt.Errorf("data directory %s: %w", directory, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setIdentityLocked(stored)
	return nil
}

// Adopt durably makes the process the given node of Map. The cache must have no map yet.
func (c *Cache) Adopt(node topology.NodeID, clusterMap *clustermap.Map) error {
	self := identity{node: node, clusterMap: clusterMap}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range []string{identityFileName, mapFileName} {
		if err := self.write(c.local.FS, c.local.Directory, name); err != nil {
			return err
		}
	}
	c.setIdentityLocked(self)
	return nil
}

// Map returns the newest known map, or nil until the node is a member of a cluster.
func (c *Cache) Map() *clustermap.Map { return c.current.Load() }

// Subscribe calls observe with the current map, if any, and then with each newer
// one, in order. observe must not block or update the map.
func (c *Cache) Subscribe(observe func(*clustermap.Map)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.subscribers = append(c.subscribers, observe)
	if current := c.Map(); current != nil {
		observe(current)
	}
}

// Install publishes a committed map if it is newer than the current one, and saves it in the background.
func (c *Cache) Install(next *clustermap.Map) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.Map()
	if c.removalReason != nil || next.ClusterID != current.ClusterID {
		return
	}
	isSameSide := c.compareAncestryLocked(next.DescribeAncestry())
	if !isSameSide || next.Version <= current.Version {
		return
	}
	if markerFileName, err := checkMembership(next, current.Node(c.local.NodeID())); err != nil {
		c.removalReason = err
		c.saver.save(markerFileName, []byte(err.Error()+"\n"))
		close(c.removed)
		return
	}
	if c.isFormatProvisional && next.FormatVersion >= topology.MinimumFormat {
		c.replaceMapLocked(next, false)
		return
	}
	c.replaceMapLocked(next.WithFormat(current.FormatVersion), c.isFormatProvisional) // The log's map may lack the raise of raiseUnsupportedFormat.
}

func (c *Cache) InstallEncoded(encoded []byte) error {
	next, err := clustermap.Decode(encoded)
	if err == nil {
		c.Install(next)
	}
	return err
}

// RaiseUnsupportedFormat raises the local copy of a map below topology.MinimumFormat to topology.NewestFormat.
// The raise is provisional until a newer map with a supported version replaces it.
func (c *Cache) RaiseUnsupportedFormat() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := c.Map(); current.FormatVersion < topology.MinimumFormat {
		c.replaceMapLocked(current.WithFormat(topology.NewestFormat), true)
	}
}

func (c *Cache) setIdentityLocked(self identity) {
	c.local.Endpoint.SetIdentity(self.clusterMap.ClusterID, self.node)
	c.isFormatProvisional = self.isFormatProvisional
	c.publishLocked(self.clusterMap)
}

func (c *Cache) publishLocked(next *clustermap.Map) {
	previous := c.Map()
	for _, node := range next.Nodes {
		if previous != nil {
			if known := previous.Node(node.ID); known != nil && known.PeerAddress == node.PeerAddress {
				continue
			}
		}
		delete(c.announced, node.ID)
		c.local.Transport.SetAddress(node.ID, node.PeerAddress)
	}
	if c.isFormatProvisional {
		c.local.Transport.SetProvisionalFormat(next.FormatVersion)
	} else {
		c.local.Transport.RaiseFormat(next.FormatVersion)
		c.local.Transport.SetProvisionalFormat(0)
	}
	c.current.Store(next)
	for _, observe := range c.subscribers {
		observe(next)
	}
}

// replaceMapLocked publishes next, and saves it in the background.
func (c *Cache) replaceMapLocked(next *clustermap.Map, isFormatProvisional bool) {
	current := c.Map()
	// The files are only a cache: a node that restarts with an older map fetches the newer one.
	encoded := identity{c.local.NodeID(), next, isFormatProvisional}.encode()
	c.saver.save(mapFileName, encoded)
	isFormatRaised := next.FormatVersion > current.FormatVersion
	// An earlier release then finds no copy that it can read, and leaves the replicas alone.
	// Damage to one copy must not bring back earlier tokens either.
	if isFormatRaised || isFormatProvisional != c.isFormatProvisional || !maps.Equal(next.Records, current.Records) {
		c.saver.save(identityFileName, encoded)
	}
	if isFormatRaised {
		c.local.Logger.Info("the cluster's format version was raised", "format_version", next.FormatVersion)
	}
	c.isFormatProvisional = isFormatProvisional
	c.publishLocked(next)
}

// Flush returns nil once the current map is on disk, and ErrSaveStalled if the disk does not answer.
func (c *Cache) Flush(ctx context.Context) error { return c.saver.flush(ctx) }

// AwaitSavedMap returns once the current map is on disk, unless the disk fails or stalls.
func (c *Cache) AwaitSavedMap(ctx context.Context) {
	_ = c.saver.flush(ctx) // The saver logs a failure, and the status shows a stall.
}

// IsSaveStalled reports whether a write of the map has exceeded its timeout.
func (c *Cache) IsSaveStalled() bool { return c.saver.isStalled() }
