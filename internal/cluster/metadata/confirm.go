package metadata

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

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
func (a *Agent) ReadPlacement(ctx context.Context, isForMetadata bool) (replica.PlacementLookup, error) {
	refresh := a.RefreshMap
	if isForMetadata {
		refresh = a.collectMaps
	} else {
		err := a.waitForMetadataLeader(ctx)
		if err != nil {
			return nil, err
		}
	}
	err := refresh(ctx)
	if err != nil {
		return nil, err
	}
	current := a.Map()
	return func(shard topology.ShardID) consensus.Placement {
		group := current.Group(shard)
		replicas := slices.DeleteFunc(slices.Clone(group.members()), func(id topology.ReplicaID) bool { return id == group.Move.Remove })
		return consensus.Placement{Replicas: replicas, Epoch: group.Epoch}
	}, nil
}

// waitForMetadataLeader returns after a random delay and a short search that has found the leader. Searching without
// a pause would load the group while it forms, and then send all nodes to its first leader at once.
func (a *Agent) waitForMetadataLeader(ctx context.Context) error {
	for {
		isRunning := sleep(ctx, rand.N(a.Map().scaleInterval(time.Millisecond, placementDelayPerNode)))
		if !isRunning {
			return ctx.Err()
		}
		engine := a.engine.Load()
		if engine == nil {
			return errStarting
		}
		searchCtx, cancel := context.WithTimeout(ctx, leaderSearchTimeout)
		leader := engine.FindLeaders(searchCtx, []topology.ShardID{topology.MetadataShard}, false)[0]
		cancel()
		if leader != 0 {
			return nil
		}
	}
}

// collectMaps installs the newest map that the other nodes have cached, without the metadata group. A majority of that
// group's present voters have their data and a map that lists them, so fewer nodes than that may stay silent.
// Nodes that the map lacks have until the greeting deadline to announce theirs.
func (a *Agent) collectMaps(ctx context.Context) error {
	hasAnswered := map[topology.NodeID]bool{a.NodeID(): true}
	for attempt := 1; ; attempt++ {
		announcementErr := a.fetchAnnouncedMap(ctx)
		isGreetingOver := time.Now().After(a.greetingDeadline)
		current := a.Map()
		silent := slices.DeleteFunc(slices.Clone(current.Nodes), func(node Node) bool { return node.Dead || hasAnswered[node.ID] })
		isAnswered := make([]bool, len(silent))
		forEachConcurrently(silent, func(index int, node Node) {
			addresses := a.findAddresses(node.ID)
			isAnswered[index] = len(addresses) > 0 && a.exchangeHello(ctx, addresses[0]) == current.ClusterID
		})
		var names []string
		for index, node := range silent {
			hasAnswered[node.ID] = isAnswered[index]
			if !isAnswered[index] {
				names = append(names, node.Name)
			}
		}
		if a.Map() != current { // It may list further nodes.
			continue
		}
		if isGreetingOver && len(names) <= len(current.Group(topology.MetadataShard).Replicas)/2 {
			return announcementErr
		}
		isRunning := sleep(ctx, current.scaleInterval(100*time.Millisecond, 2*time.Millisecond))
		if !isRunning {
			return ctx.Err()
		}
		if attempt >= collectAttempts {
			return fmt.Errorf("the metadata group waits for %d nodes, among them %v: start them, or run `sensorlog node vouch %s` if this disk is current",
				len(names), names[:min(len(names), 10)], a.config.Self.Name)
		}
	}
}

// collectAttempts bounds collectMaps, whose caller repeats it for as long as it is needed.
const collectAttempts = 50
