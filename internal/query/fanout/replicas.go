package fanout

import (
	"context"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// bypassCycle is the number of attempts of which the last asks a damaged replica nevertheless. It may be the only one that can answer.
	bypassCycle = 3
	// minFailingDiskShards is the number of damaged replicas from which a node's other replicas are bypassed too.
	minFailingDiskShards = 2
)

// chooseNodes returns the node to ask for each shard of current, or 0.
func (c *coordinator) chooseNodes(current attempt) []topology.NodeID {
	config := &c.dispatcher.Config
	if current.maySpread {
		if nodes := c.dispatcher.spreadOverReplicas(current.Shards); nodes != nil {
			return nodes
		}
	}
	if current.Linearizable {
		ctx, cancel := context.WithTimeout(c.ctx, leaderSearchTimeout)
		defer cancel()
		return config.Engine.FindLeaders(ctx, current.Shards, current.failureCount > 0)
	}
	nodes := make([]topology.NodeID, len(current.Shards))
	for index, shard := range current.Shards {
		if replicas := config.Placement(shard); current.fallbackCount > 0 && len(replicas) > 0 {
			nodes[index] = replicas[(current.fallbackCount-current.fallbackCount/fallbackCycle)%len(replicas)]
		} else if slices.Contains(replicas, config.Node) {
			nodes[index] = config.Node
		} else if len(replicas) > 0 {
			// The rotation differs by node to spread the load, and by attempt to pass a failed replica.
			nodes[index] = replicas[(int(config.Node)+current.failureCount)%len(replicas)]
		}
	}
	return nodes
}

// mustCatchUp reports whether this node is a voter of shard whose replica refuses follower reads.
// A replica with a damaged segment grants the snapshot, and fails only on the damaged page.
func (c *coordinator) mustCatchUp(shard topology.ShardID) bool {
	config := &c.dispatcher.Config
	if !slices.Contains(config.Placement(shard), config.Node) || config.IsMoveTarget != nil && config.IsMoveTarget(shard) {
		return false
	}
	result := config.Engine.Read(c.ctx, []topology.ShardID{shard}, false)[0]
	if result.Err == nil {
		result.Snapshot.Release()
	}
	return result.Err != nil
}

// spreadOverReplicas returns a replica of each shard for a linearizable read, or nil to ask the leaders. Any replica
// confirms a read with one exchange, so the panels of a popular farm need not all reach its leader. The choice depends
// only on the node, which therefore keeps few connections.
func (d *Dispatcher) spreadOverReplicas(shards []topology.ShardID) []topology.NodeID {
	nodes := make([]topology.NodeID, len(shards))
	isLocal := true
	for index, shard := range shards {
		replicas := d.Config.Placement(shard)
		switch {
		case slices.Contains(replicas, d.Config.Node):
			nodes[index] = d.Config.Node
		case len(replicas) > 0:
			nodes[index] = replicas[int(d.Config.Node)%len(replicas)]
		}
		if nodes[index] == 0 || d.health.isAvoided(nodes[index]) {
			return nil
		}
		isLocal = isLocal && nodes[index] == d.Config.Node
	}
	if isLocal { // The node has already failed to confirm the read.
		return nil
	}
	return nodes
}

// bypassDamagedReplicas replaces the damaged ones among nodes, which were chosen for the shards of current, by other replicas.
// A linearizable read stays so: a follower confirms it with the leader, or refuses it.
func (c *coordinator) bypassDamagedReplicas(current attempt, nodes []topology.NodeID) {
	d := c.dispatcher
	damaged := map[topology.NodeID][]topology.ShardID{}
	for _, found := range d.health.listFaults(faultDamage) {
		damaged[found.node] = append(damaged[found.node], found.shard)
	}
	if len(damaged) == 0 || current.failureCount%bypassCycle == bypassCycle-1 || current.fallbackCount > 0 {
		return
	}
	for index, shard := range current.Shards {
		isDamaged := slices.Contains(damaged[nodes[index]], shard)
		if !isDamaged && len(damaged[nodes[index]]) < minFailingDiskShards || !current.Linearizable && c.mustCatchUp(shard) {
			continue
		}
		// A read that may need only intact pages does not wait for a node that has been silent.
		isBypassRequired := isDamaged && current.failureCount > 0
		others := slices.DeleteFunc(slices.Clone(d.Config.Placement(shard)), func(node topology.NodeID) bool {
			return slices.Contains(damaged[node], shard) || !isDamaged && len(damaged[node]) >= minFailingDiskShards ||
				!isBypassRequired && d.health.isAvoided(node)
		})
		if len(others) > 0 {
			nodes[index] = d.health.chooseLeastAvoided(others)
		}
	}
}
