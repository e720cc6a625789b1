package mapsync

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// ReadLevel says how current a map must be, and so which other nodes its read needs.
type ReadLevel int

const (
	// Cached needs no other node, and may be arbitrarily old. Cache.Map returns the same map.
	Cached ReadLevel = iota
	// NodeQuorum includes every map that ReplicateMap put on all nodes before the read, even if one node runs on an old disk.
	// It needs two nodes with data, counting this one, unless the cluster has only one. It works without the metadata group.
	NodeQuorum
	// Linearizable includes every update that was acknowledged before the read. It needs the controller, and writes nothing.
	Linearizable
)

// ReadMap brings the cache up to level, and returns its map. It retries until ctx ends.
func (s *Syncer) ReadMap(ctx context.Context, level ReadLevel) (*clustermap.Map, error) {
	var err error
	switch {
	case s.cache.Map() == nil:
		err = rpc.ErrStarting
	case level == NodeQuorum:
		err = s.fetchFromQuorum(ctx)
	case level == Linearizable:
		err = s.fetchFromController(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s.cache.Map(), nil
}

// RefreshProcedure asks the controller for its encoded map, if that is newer than the given version.
var RefreshProcedure = rpc.Procedure[uint64, []byte]{Path: "/cluster/v1/refresh"}

func (s *Syncer) fetchFromController(ctx context.Context) error {
	engine := s.local.Engine()
	if engine == nil {
		return rpc.ErrStarting
	}
	err := errors.New("the metadata group has no leader")
	for isRetry := false; ; isRetry = true {
		leader := engine.FindLeaders(ctx, []topology.ShardID{topology.MetadataShard}, isRetry)[0]
		if leader != 0 {
			var encoded []byte
			current := s.cache.Map()
			timeout := current.ScaleInterval(rpc.CallTimeout, 3*time.Millisecond)
			encoded, err = RefreshProcedure.CallWatched(ctx, s.local.Endpoint, leader, timeout, current.Version)
			if err == nil {
				if encoded == nil {
					return nil
				}
				return s.cache.InstallEncoded(encoded)
			}
		}
		interval := s.cache.Map().ScaleInterval(100*time.Millisecond, 5*time.Millisecond)
		isRunning := rpc.Sleep(ctx, interval/2+rand.N(interval))
		if !isRunning {
			return err
		}
	}
}

// peerSampleSize is the number of nodes that a NodeQuorum read asks at a time.
const peerSampleSize = 8

// compareWithNode installs the node's map if it is newer, and reports whether that map is the node's own.
// A node without any log may have come from an empty disk, and copied the map of one on an old disk.
func (s *Syncer) compareWithNode(ctx context.Context, id topology.NodeID) bool {
	if id != s.local.NodeID() && !s.FetchFromNode(ctx, id) {
		return false
	}
	report, err := observation.ReportProcedure.CallWatched(ctx, s.local.Endpoint, id, rpc.CallTimeout, struct{}{})
	return err == nil && slices.ContainsFunc(report.Replicas, func(replica observation.ReplicaReport) bool { return replica.LastIndex > 0 })
}

// isDiskTrusted reports whether the local replica of the metadata group has recovered. Until then, the map may precede other nodes.
func (s *Syncer) isDiskTrusted() bool {
	if s.local.Engine() == nil {
		return false
	}
	status, isFound := s.local.FindReplicaStatus(topology.MetadataShard)
	return isFound && !status.IsRecovering
}

func (s *Syncer) fetchFromQuorum(ctx context.Context) error {
	for {
		current := s.cache.Map()
		peers := slices.DeleteFunc(current.ListNodeIDs(), func(id topology.NodeID) bool { return id == s.local.NodeID() })
		if len(peers) == 0 && s.isDiskTrusted() {
			return nil
		}
		rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		// Two maps suffice. Awaiting the others also covers a peer on an old disk.
		sample := slices.Concat(peers[:min(len(peers), peerSampleSize)], []topology.NodeID{s.local.NodeID()})
		var ownMapCount atomic.Int32
		rpc.ForEachConcurrently(sample, func(_ int, id topology.NodeID) {
			if s.compareWithNode(ctx, id) {
				ownMapCount.Add(1)
			}
		})
		if ownMapCount.Load() >= 2 {
			return nil
		}
		isRunning := rpc.Sleep(ctx, current.ScaleInterval(100*time.Millisecond, 2*time.Millisecond))
		if !isRunning {
			return errors.New("fewer than two nodes with data answer")
		}
	}
}

// newestMapAttempts bounds the observations of ObserveWithNewestMap.
const newestMapAttempts = 8

// ObserveWithNewestMap observes all nodes of the newest map that a reachable node has. It refuses if it knows of a newer map and cannot obtain it.
func (s *Syncer) ObserveWithNewestMap(ctx context.Context) (*observation.Snapshot, error) {
	rpc.Sleep(ctx, time.Until(s.announcementDeadline))
	var newest announcedMap
	for attempt := range newestMapAttempts {
		current := s.cache.Map()
		observed := observation.Collect(ctx, s.local.Endpoint, current, current.ListNodeIDs())
		if err := s.cache.CheckStale(); err != nil {
			return nil, rpc.Refusef("nothing was changed: %v", err)
		}
		// A running controller may change the map during every observation. The previous attempt has fetched its map.
		isControlled := attempt > 0 && current.Version >= newest.version && observed.FindLeader(topology.MetadataShard) != nil
		newest = s.findNewestMap(observed)
		if isControlled || newest.version <= current.Version {
			return observed, nil
		}
		s.fetchIfNewer(ctx, newest)
	}
	return nil, rpc.Refusef("nothing was changed: the node at %s has cluster map version %d, and this node only %d; run the command on that node, "+
		"or restart this one if that node is lost for good", newest.address, newest.version, s.cache.Map().Version)
}

// findNewestMap returns the newest map that this node has, that a caller has announced, or that a node has reported.
func (s *Syncer) findNewestMap(observed *observation.Snapshot) announcedMap {
	newest := announcedMap{s.cache.Map().Version, s.local.Self.PeerAddress}
	for id, report := range observed.Reports {
		if addresses := s.cache.FindAddresses(id); report.MapVersion > newest.version && len(addresses) > 0 {
			newest = announcedMap{report.MapVersion, addresses[0]}
		}
	}
	if announced := s.announcedMap.Load(); announced != nil && announced.version > newest.version {
		newest = *announced
	}
	return newest
}
