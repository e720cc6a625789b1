package metadata

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// ReplicateMap and CompareMaps let a node learn of a record without the metadata group: the
// first puts it on the disks of all nodes, and the second reads the maps of two, of which one may be on an old disk.

// peerSampleSize is the number of nodes that CompareMaps asks at a time.
const peerSampleSize = 8

// ReplicateMap sends the local map to each of its nodes, and returns the names of those that have not
// confirmed that it, or a newer one, is on their disk. The cause of a failure makes no difference.
func (a *Agent) ReplicateMap(ctx context.Context) (unconfirmedNodes []string) {
	current := a.Map()
	names := make([]string, len(current.Nodes))
	forEachConcurrently(current.Nodes, func(index int, node Node) {
		_, err := a.pushProcedure.call(ctx, node.ID, saveStallTimeout, pushRequest{Map: current.encoded, MustSave: true})
		if err != nil {
			names[index] = node.Name
		}
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// compareWithNode installs the node's map if it is newer, and reports whether that map is the node's own.
// A node without any log may have come from an empty disk, and copied the map of one on an old disk.
func (a *Agent) compareWithNode(ctx context.Context, id topology.NodeID) bool {
	if id != a.NodeID() {
		addresses := a.findAddresses(id)
		if len(addresses) == 0 || a.exchangeHello(ctx, addresses[0]) != a.Map().ClusterID {
			return false
		}
	}
	report, err := a.reportProcedure.call(ctx, id, callTimeout, struct{}{})
	return err == nil && slices.ContainsFunc(report.Replicas, func(replica replicaReport) bool { return replica.LastIndex > 0 })
}

// isDiskTrusted reports whether the local replica of the metadata group has recovered. Until then, the map may precede other nodes.
func (a *Agent) isDiskTrusted() bool {
	if a.engine.Load() == nil {
		return false
	}
	status, isFound := a.findLocalStatus(topology.MetadataShard)
	return isFound && !status.IsRecovering
}

// CompareMaps returns nil once the local map has the records of every ReplicateMap that all nodes confirmed before the call.
// It needs two nodes with data, counting this one, unless the cluster has only one, and retries until ctx ends.
func (a *Agent) CompareMaps(ctx context.Context) error {
	for {
		current := a.Map()
		if current == nil {
			return errStarting
		}
		peers := slices.DeleteFunc(current.listNodeIDs(), func(id topology.NodeID) bool { return id == a.NodeID() })
		if len(peers) == 0 && a.isDiskTrusted() {
			return nil
		}
		rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		// Two maps suffice. Awaiting the others also covers a peer on an old disk.
		sample := slices.Concat(peers[:min(len(peers), peerSampleSize)], []topology.NodeID{a.NodeID()})
		var ownMapCount atomic.Int32
		forEachConcurrently(sample, func(_ int, id topology.NodeID) {
			if a.compareWithNode(ctx, id) {
				ownMapCount.Add(1)
			}
		})
		if ownMapCount.Load() >= 2 {
			return nil
		}
		isRunning := sleep(ctx, current.scaleInterval(100*time.Millisecond, 2*time.Millisecond))
		if !isRunning {
			return errors.New("fewer than two nodes with data answer")
		}
	}
}
