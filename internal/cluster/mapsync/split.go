package mapsync

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

const (
	// staleFileName marks a data directory that ran on the stale side of a split.
	staleFileName = "stale"
	// tieMarker starts that file after a tie.
	tieMarker = "the cluster has split"
	// staleNodeRetention is how long the status lists a stale node after the last contact.
	staleNodeRetention = 10 * time.Minute
)

// ErrStale reports that the node belongs to the stale side of a split cluster.
var ErrStale = errors.New("this node ran on an old disk, with other such nodes, apart from the present cluster; " +
	"writes that they accepted are not in that cluster; start it on an empty data directory to join again")

// TieRemedy follows the word "choose".
const TieRemedy = "the side to keep: stop all nodes, move the other side's data directories away, delete the file `" + staleFileName +
	"` in those of the chosen side, and start all nodes, the emptied ones with a kept node among their --seeds"

// ErrTied replaces ErrStale on both sides of a split in which either may be the stale one.
var ErrTied = errors.New(tieMarker + ", and nothing shows which side ran on old disks, so both have stopped; choose " + TieRemedy)

// staleNode is a process on the stale side of a split.
type staleNode struct {
	name        string
	lastContact time.Time
}

// CheckStale returns ErrStale or ErrTied once the node has stopped its replicas because of a split.
func (c *Cache) CheckStale() error {
	select {
	case <-c.stale:
		return c.staleReason
	default:
		return nil
	}
}

// describeAncestryLocked returns what this node shows to others. A stale node passes on the map that outranks its own.
func (c *Cache) describeAncestryLocked() clustermap.Ancestry {
	if c.CheckStale() != nil {
		return c.presentAncestry
	}
	return c.Map().DescribeAncestry()
}

// compareAncestryLocked reports whether other is on this node's side of any split. It marks this node if that side is the stale one.
func (c *Cache) compareAncestryLocked(other clustermap.Ancestry) bool {
	if c.CheckStale() != nil {
		return false
	}
	own := c.Map().DescribeAncestry()
	if own.IsStaleForkOf(other) {
		c.staleReason = ErrStale
		message := "the cluster has split, and this node is on the stale side; its replicas stop"
		if own.IsTiedWith(other) {
			c.staleReason = ErrTied
			message = ErrTied.Error()
		}
		c.local.Logger.Error(message, "map_version", own.Version, "present_map_version", other.Version)
		// Without the file, the next start finds the split again.
		c.saver.save(staleFileName, []byte(c.staleReason.Error()+"\n"))
		c.presentAncestry = other
		close(c.stale)
	}
	return !own.IsForkedFrom(other)
}

// meetPeerLocked takes what a member of the cluster says about itself in a handshake, and reports whether both are on one side.
func (c *Cache) meetPeerLocked(peer clustermap.Node, other clustermap.Ancestry, isPeerStale bool) bool {
	isSameSide := c.compareAncestryLocked(other)
	if isPeerStale || !isSameSide && c.CheckStale() == nil {
		c.staleNodes[peer.PeerAddress] = staleNode{peer.Name, time.Now()}
		return false
	}
	if isSameSide {
		delete(c.staleNodes, peer.PeerAddress)
		c.learnAddressLocked(peer)
	}
	return isSameSide
}

// ListStaleNodes returns the names of the stale nodes that this node has met recently, by peer address.
func (c *Cache) ListStaleNodes() map[string]string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.staleNodes, func(_ string, node staleNode) bool { return time.Since(node.lastContact) > staleNodeRetention })
	names := map[string]string{}
	for address, node := range c.staleNodes {
		names[address] = node.name
	}
	return names
}

// stopWhenStale stops the replicas of a stale node and tells its peers. The process goes on answering status requests.
func (s *Syncer) stopWhenStale(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-s.cache.stale:
	}
	stopCtx, cancel := context.WithCancel(ctx)
	cancel()                           // No handover: the other replicas are stale too.
	_ = s.local.Engine().Stop(stopCtx) // The error says that the files close in the background.
	s.ExchangeHandshakes(ctx, s.cache.FindAddresses(s.cache.Map().ListNodeIDs()...))
}

// checkPeer admits a connection or call from another node. The two sides of a split must exchange nothing but their maps.
// So maps are compared first if the caller's may have forked, or if this node's map does not expect the caller and may be outdated.
func (s *Syncer) checkPeer(ctx context.Context, caller transport.Caller, path string) error {
	if !s.isInitialized.Load() {
		return errors.New("this node is still loading its identity")
	}
	if path == pushProcedure.Path || path == observation.ReportProcedure.Path {
		return nil
	}
	current := s.cache.Map()
	node := current.Node(caller.Node)
	isUnexpected := caller.Node >= current.NextNodeID || node != nil && node.Dead && node.ID != s.local.NodeID() || !current.IsOnTimelineOf(caller.MapID)
	if isUnexpected && caller.Address != "" {
		clusterID := s.ExchangeHandshake(ctx, caller.Address)
		if clusterID != current.ClusterID {
			return fmt.Errorf("node %d has not shown a cluster map that agrees with version %d", caller.Node, current.Version)
		}
	}
	return s.cache.CheckStale()
}
