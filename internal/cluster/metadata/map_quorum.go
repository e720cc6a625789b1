package metadata

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// ReplicateMap and CompareMaps let a node learn of a record without the metadata group: the
// first puts it on the disks of all nodes but one, and the second reads the maps of two.

// peerSampleSize is the number of nodes that CompareMaps asks at a time.
const peerSampleSize = 8

// ReplicateMap returns nil once all nodes but at most one have saved the local map, or a newer one.
// The remaining node has the map in memory, does not run, or is being removed.
func (a *Agent) ReplicateMap(ctx context.Context) error {
	current := a.Map()
	names := make([]string, len(current.Nodes))
	forEachConcurrently(current.Nodes, func(index int, node Node) {
		_, err := a.pushProcedure.call(ctx, node.ID, saveStallTimeout, pushRequest{Map: current.encoded, MustSave: true})
		if err != nil {
			names[index] = node.Name
		}
	})
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	if len(names) > min(1, len(current.Nodes)-1) {
		return fmt.Errorf("%d nodes have not saved the cluster map, among them %v: start them, or remove them with `sensorlog node remove`",
			len(names), names[:min(len(names), 10)])
	}
	for _, node := range current.Nodes {
		if !slices.Contains(names, node.Name) || node.State == NodeLeaving {
			continue
		}
		// This call follows the others, so a process that starts after it finds the map on any peer.
		_, err := a.pushProcedure.call(ctx, node.ID, callTimeout, pushRequest{Map: current.encoded})
		if err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
			return fmt.Errorf("node %s does not answer, and may still serve clients: reconnect it, or stop it and remove it with `sensorlog node remove`", node.Name)
		}
	}
	return nil
}

// compareWithNode installs the node's map if it is newer, and reports whether that map is the node's own.
// A node without any log may have come from an empty disk, and copied the map of the one that ReplicateMap missed.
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

// CompareMaps returns nil once the local map has the records of every ReplicateMap that succeeded before the call.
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
