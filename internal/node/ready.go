package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	leaderProbeTimeout = 800 * time.Millisecond
	// Probing every shard contacts every node. Each node beyond smallClusterSize
	// extends the validity of a probe by probeValidityPerNode, so that polling all
	// nodes costs each of them a constant rate of messages.
	smallClusterSize     = 16
	probeValidityPerNode = 50 * time.Millisecond
)

// leaderProbe is the immutable result of asking the shards' leaders to answer.
type leaderProbe struct {
	// Until expiry, only unconfirmedShards are probed again.
	expiry            time.Time
	unconfirmedShards []topology.ShardID
}

// CheckReady returns nil if the node can route a write to a leader of every shard
// and none of its replicas is recovering, and otherwise the reason. The node must be started.
func (n *Node) CheckReady(ctx context.Context) error {
	if err := n.Agent.Cache.CheckStale(); err != nil {
		return err
	}
	statuses := n.Engine.Status()
	pendingShards := n.Agent.Map().ListPendingShards() // This map has the shard of every new replica in statuses.
	for _, status := range statuses {
		if _, isPending := slices.BinarySearch(pendingShards, status.Shard); isPending {
			continue
		}
		if status.HasDiverged {
			return fmt.Errorf("the replica of shard %s has stopped; see sensorlog status", clustermap.FormatShard(status.Shard))
		}
		if status.IsRecovering {
			return fmt.Errorf("the replica of shard %s is recovering; see sensorlog status", clustermap.FormatShard(status.Shard))
		}
	}
	probe := n.lastProbe.Load()
	if clusterMap, now := n.Agent.Map(), time.Now(); probe == nil || !now.Before(probe.expiry) {
		probe = &leaderProbe{expiry: now.Add(probeValidityPerNode * time.Duration(len(clusterMap.Nodes)-smallClusterSize))}
		for shard := range topology.ShardID(clusterMap.CountActiveShards()) {
			probe.unconfirmedShards = append(probe.unconfirmedShards, shard)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
	defer cancel()
	result := &leaderProbe{expiry: probe.expiry}
	for index, leader := range n.Engine.FindLeaders(ctx, probe.unconfirmedShards, true) {
		if leader == 0 {
			result.unconfirmedShards = append(result.unconfirmedShards, probe.unconfirmedShards[index])
		}
	}
	n.lastProbe.Store(result)
	if count := len(result.unconfirmedShards); count > 0 {
		return fmt.Errorf("%d shards have no reachable leader, among them shard %d", count, result.unconfirmedShards[0])
	}
	return n.Tokens.Confirm(ctx)
}
