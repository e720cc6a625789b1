package mapsync

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// At a cold start every node reads the placement. A random delay of up to placementDelayPerNode
// for each node keeps them from overloading the few nodes of the metadata group.
const (
	placementDelayPerNode = 10 * time.Millisecond
	leaderSearchTimeout   = 200 * time.Millisecond
)

// ReadPlacement implements engine.Config.ReadPlacement. A data shard reads at the level Linearizable. The metadata group cannot
// wait for its own leader, and NodeQuorum may miss its last move, so it asks enough nodes to include one of its present voters.
func (s *Syncer) ReadPlacement(ctx context.Context, isForMetadata bool) (replica.PlacementLookup, error) {
	refresh := s.fetchFromController
	if isForMetadata {
		refresh = s.collectMaps
	} else {
		err := s.waitForMetadataLeader(ctx)
		if err != nil {
			return nil, err
		}
	}
	err := refresh(ctx)
	if err != nil {
		return nil, err
	}
	current := s.cache.Map()
	return func(shard topology.ShardID) consensus.Placement {
		group := current.Group(shard)
		if group == nil { // The map has rolled back, and lags until the controller adopts the shard.
			return consensus.Placement{}
		}
		replicas := slices.DeleteFunc(slices.Clone(group.Members()), func(id topology.ReplicaID) bool { return id == group.Move.Remove })
		return consensus.Placement{Replicas: replicas, Epoch: group.Epoch, MayHaveLostStart: current.MayHaveLostStart(group, current.Epoch())}
	}, nil
}

// waitForMetadataLeader returns after a random delay and a short search that has found the leader. Searching without
// a pause would load the group while it forms, and then send all nodes to its first leader at once.
func (s *Syncer) waitForMetadataLeader(ctx context.Context) error {
	for {
		isRunning := rpc.Sleep(ctx, rand.N(s.cache.Map().ScaleInterval(time.Millisecond, placementDelayPerNode)))
		if !isRunning {
			return ctx.Err()
		}
		engine := s.local.Engine()
		if engine == nil {
			return rpc.ErrStarting
		}
		searchCtx, cancel := context.WithTimeout(ctx, leaderSearchTimeout)
		leader := engine.FindLeaders(searchCtx, []topology.ShardID{topology.MetadataShard}, false)[0]
		cancel()
		if leader != 0 {
			return nil
		}
	}
}

// collectAttempts bounds collectMaps, whose caller repeats it for as long as it is needed.
const collectAttempts = 50

// collectMaps installs the newest map that the other nodes have cached, without the metadata group. A majority of that
// group's present voters have their data and a map that lists them, so fewer nodes than that may stay silent.
// Nodes that the map lacks have until announcementDeadline to announce theirs.
func (s *Syncer) collectMaps(ctx context.Context) error {
	hasAnswered := map[topology.NodeID]bool{s.local.NodeID(): true}
	for attempt := 1; ; attempt++ {
		var announcementErr error
		if announced := s.announcedMap.Load(); announced != nil && !s.fetchIfNewer(ctx, *announced) {
			announcementErr = fmt.Errorf("the node at %s has cluster map version %d, and this node only %d: start that node, "+
				"or run `sensorlog node vouch %s` if this disk is current",
				announced.address, announced.version, s.cache.Map().Version, s.local.Self.Name)
		}
		isDeadlineOver := time.Now().After(s.announcementDeadline)
		current := s.cache.Map()
		silent := slices.DeleteFunc(slices.Clone(current.Nodes), func(node clustermap.Node) bool { return node.Dead || hasAnswered[node.ID] })
		isAnswered := make([]bool, len(silent))
		rpc.ForEachConcurrently(silent, func(index int, node clustermap.Node) { isAnswered[index] = s.FetchFromNode(ctx, node.ID) })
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
