package mapsync

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// RefreshProcedure asks the controller for its encoded map, if that is newer than the given version.
var RefreshProcedure = rpc.Procedure[uint64, []byte]{Path: "/cluster/v1/refresh"}

// RefreshMap returns nil once the local map has every update that was acknowledged
// before the call. It writes nothing, and retries until ctx ends.
func (s *Syncer) RefreshMap(ctx context.Context) error {
	engine := s.local.Engine()
	if engine == nil {
		return rpc.ErrStarting
	}
	err := errors.New("the metadata group has no leader")
	for isRetry := false; ; isRetry = true {
		leader := engine.FindLeaders(ctx, []topology.ShardID{topology.MetadataShard}, isRetry)[0]
		if leader != 0 {
			var encoded []byte
			encoded, err = RefreshProcedure.Call(ctx, s.local.Endpoint, leader, s.cache.Map().ScaleInterval(rpc.CallTimeout, 3*time.Millisecond), s.cache.Map().Version)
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

// ReplicateMap and CompareMaps let a node learn of a record without the metadata group: the
// first puts it on the disks of all nodes, and the second reads the maps of two, of which one may be on an old disk.

// peerSampleSize is the number of nodes that CompareMaps asks at a time.
const peerSampleSize = 8

// compareWithNode installs the node's map if it is newer, and reports whether that map is the node's own.
// A node without any log may have come from an empty disk, and copied the map of one on an old disk.
func (s *Syncer) compareWithNode(ctx context.Context, id topology.NodeID) bool {
	if id != s.local.NodeID() {
		addresses := s.cache.FindAddresses(id)
		if len(addresses) == 0 || s.ExchangeHandshake(ctx, addresses[0]) != s.cache.Map().ClusterID {
			return false
		}
	}
	report, err := observation.ReportProcedure.Call(ctx, s.local.Endpoint, id, rpc.CallTimeout, struct{}{})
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

// CompareMaps returns nil once the local map has the records of every ReplicateMap that all nodes confirmed before the call.
// It needs two nodes with data, counting this one, unless the cluster has only one, and retries until ctx ends.
func (s *Syncer) CompareMaps(ctx context.Context) error {
	for {
		current := s.cache.Map()
		if current == nil {
			return rpc.ErrStarting
		}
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

// collectMaps installs the newest map that the other nodes have cached, without the metadata group. A majority of that
// group's present voters have their data and a map that lists them, so fewer nodes than that may stay silent.
// Nodes that the map lacks have until announcementDeadline to announce theirs.
func (s *Syncer) collectMaps(ctx context.Context) error {
	hasAnswered := map[topology.NodeID]bool{s.local.NodeID(): true}
	for attempt := 1; ; attempt++ {
		announcementErr := s.fetchAnnouncedMap(ctx)
		isDeadlineOver := time.Now().After(s.announcementDeadline)
		current := s.cache.Map()
		silent := slices.DeleteFunc(slices.Clone(current.Nodes), func(node clustermap.Node) bool { return node.Dead || hasAnswered[node.ID] })
		isAnswered := make([]bool, len(silent))
		rpc.ForEachConcurrently(silent, func(index int, node clustermap.Node) {
			addresses := s.cache.FindAddresses(node.ID)
			isAnswered[index] = len(addresses) > 0 && s.ExchangeHandshake(ctx, addresses[0]) == current.ClusterID
		})
		var names []string
		for index, node := range silent {
			hasAnswered[node.ID] = isAnswered[index]
			if !isAnswered[index] {
				names = append(names, node.Name)
			}
		}
		if s.cache.Map() != current { // It may list further nodes.
			continue
		}
		if isDeadlineOver && len(names) <= len(current.Group(topology.MetadataShard).Replicas)/2 {
			return announcementErr
		}
		isRunning := rpc.Sleep(ctx, current.ScaleInterval(100*time.Millisecond, 2*time.Millisecond))
		if !isRunning {
			return ctx.Err()
		}
		if attempt >= collectAttempts {
			return fmt.Errorf("the metadata group waits for %d nodes, among them %v: start them, or run `sensorlog node vouch %s` if this disk is current",
				len(names), names[:min(len(names), 10)], s.local.Self.Name)
		}
	}
}

// collectAttempts bounds collectMaps, whose caller repeats it for as long as it is needed.
const collectAttempts = 50

// fetchAnnouncedMap returns an error if a peer has a newer map that this node has not obtained.
func (s *Syncer) fetchAnnouncedMap(ctx context.Context) error {
	announced := s.announcedMap.Load()
	if announced == nil || announced.version <= s.cache.Map().Version {
		return nil
	}
	s.ExchangeHandshake(ctx, announced.address)
	if version := s.cache.Map().Version; version < announced.version {
		return fmt.Errorf("the node at %s has cluster map version %d, and this node only %d: start that node, or run `sensorlog node vouch %s` if this disk is current",
			announced.address, announced.version, version, s.local.Self.Name)
	}
	return nil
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
		if newest.version > s.cache.Map().Version {
			s.ExchangeHandshake(ctx, newest.address)
		}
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
