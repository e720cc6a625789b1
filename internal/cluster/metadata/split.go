package metadata

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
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

// tieRemedy follows the word "choose".
const tieRemedy = "the side to keep: stop all nodes, move the other side's data directories away, delete the file `" + staleFileName +
	"` in those of the chosen side, and start all nodes, the emptied ones with a kept node among their --seeds"

// errTied replaces ErrStale on both sides of a split in which either may be the stale one.
var errTied = errors.New(tieMarker + ", and nothing shows which side ran on old disks, so both have stopped; choose " + tieRemedy)

// staleNode is a process on the stale side of a split.
type staleNode struct {
	name        string
	lastContact time.Time
}

// CheckStale returns ErrStale or errTied once the node has stopped its replicas because of a split.
func (a *Agent) CheckStale() error {
	select {
	case <-a.stale:
		return a.staleReason
	default:
		return nil
	}
}

// checkMarkerFile returns refusal if directory has the named file.
func checkMarkerFile(fileSystem vfs.FS, directory, name string, refusal error) error {
	content, err := vfs.ReadFile(fileSystem, filepath.Join(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = refusal
	}
	if bytes.HasPrefix(content, []byte(tieMarker)) {
		err = errTied
	}
	return fmt.Errorf("data directory %s: %w", directory, err)
}

// describeAncestryLocked returns what this node shows to others. A stale node passes on the map that outranks its own.
func (a *Agent) describeAncestryLocked() ancestry {
	if a.CheckStale() != nil {
		return a.presentAncestry
	}
	return a.Map().describeAncestry()
}

// compareAncestryLocked reports whether other is on this node's side of any split. It marks this node if that side is the stale one.
func (a *Agent) compareAncestryLocked(other ancestry) bool {
	if a.CheckStale() != nil {
		return false
	}
	own := a.Map().describeAncestry()
	if own.isStaleForkOf(other) {
		a.staleReason = ErrStale
		message := "the cluster has split, and this node is on the stale side; its replicas stop"
		if own.isTiedWith(other) {
			a.staleReason = errTied
			message = errTied.Error()
		}
		a.config.Logger.Error(message, "map_version", own.Version, "present_map_version", other.Version)
		// Without the file, the next start finds the split again.
		a.saver.save(staleFileName, []byte(a.staleReason.Error()+"\n"))
		a.presentAncestry = other
		close(a.stale)
	}
	return !own.isForkedFrom(other)
}

// meetPeerLocked takes what a member of the cluster says about itself in a hello, and reports whether both are on one side.
func (a *Agent) meetPeerLocked(peer Node, other ancestry, isPeerStale bool) bool {
	isSameSide := a.compareAncestryLocked(other)
	if isPeerStale || !isSameSide && a.CheckStale() == nil {
		a.staleNodes[peer.PeerAddress] = staleNode{peer.Name, time.Now()}
		return false
	}
	if isSameSide {
		delete(a.staleNodes, peer.PeerAddress)
		a.learnAddressLocked(peer)
	}
	return isSameSide
}

// listStaleNodes returns the names of the stale nodes that this node has met recently, by peer address.
func (a *Agent) listStaleNodes() map[string]string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.staleNodes, func(_ string, node staleNode) bool { return time.Since(node.lastContact) > staleNodeRetention })
	names := map[string]string{}
	for address, node := range a.staleNodes {
		names[address] = node.name
	}
	return names
}

// stopWhenStale stops the replicas of a stale node and tells its peers. The process goes on answering status requests.
func (a *Agent) stopWhenStale(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-a.stale:
	}
	stopCtx, cancel := context.WithCancel(ctx)
	cancel()                          // No handover: the other replicas are stale too.
	_ = a.engine.Load().Stop(stopCtx) // The error says that the files close in the background.
	a.exchangeHellos(ctx, a.findAddresses(a.Map().listNodeIDs()...))
}

// checkPeer admits a connection or call from another node. The two sides of a split must exchange nothing but their maps.
// So maps are compared first if the caller's may have forked, or if this node's map does not expect the caller and may be outdated.
func (a *Agent) checkPeer(ctx context.Context, caller transport.Caller, path string) error {
	if !a.isInitialized.Load() {
		return errors.New("this node is still loading its identity")
	}
	if path == a.pushProcedure.path || path == a.reportProcedure.path {
		return nil
	}
	current := a.Map()
	node := current.Node(caller.Node)
	isUnexpected := caller.Node >= current.NextNodeID || node != nil && node.Dead && node.ID != a.NodeID() || !current.isOnTimelineOf(caller.MapID)
	if isUnexpected && caller.Address != "" {
		clusterID := a.exchangeHello(ctx, caller.Address)
		if clusterID != current.ClusterID {
			return fmt.Errorf("node %d has not shown a cluster map that agrees with version %d", caller.Node, current.Version)
		}
	}
	return a.CheckStale()
}

// greetFormerSeed contacts a seed that is no longer a member. Old disks may have brought it back.
func (a *Agent) greetFormerSeed(ctx context.Context) {
	current := a.Map()
	formerSeeds := slices.DeleteFunc(slices.Clone(a.config.Seeds), func(seed string) bool {
		return slices.ContainsFunc(current.Nodes, func(node Node) bool { return node.PeerAddress == seed })
	})
	if len(formerSeeds) > 0 {
		a.exchangeHello(ctx, formerSeeds[rand.N(len(formerSeeds))])
	}
}
