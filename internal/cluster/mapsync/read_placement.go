package mapsync

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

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

// ReadPlacement implements engine.Config.ReadPlacement.
func (s *Syncer) ReadPlacement(ctx context.Context, isForMetadata bool) (replica.PlacementLookup, error) {
	refresh := s.RefreshMap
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
		replicas := slices.DeleteFunc(slices.Clone(group.Members()), func(id topology.ReplicaID) bool { return id == group.Move.Remove })
		return consensus.Placement{Replicas: replicas, Epoch: group.Epoch}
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
