package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/metadata"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

const (
	leaderProbeTimeout = 800 * time.Millisecond
	// Probing every shard contacts every node. Each node beyond smallClusterSize
	// extends the validity of a probe by probeValidityPerNode, so that polling all
	// nodes costs each of them a constant rate of messages.
	smallClusterSize     = 16
	probeValidityPerNode = 50 * time.Millisecond
)

// CheckReady returns nil if the node can route a write to a leader of every shard
// and none of its replicas is recovering, and otherwise the reason.
func (n *Node) CheckReady(ctx context.Context) error {
	if !n.isStarted.Load() {
		return errors.New(n.Agent.WaitReason())
	}
	for _, status := range n.Engine.Status() {
		if status.IsRecovering {
			return fmt.Errorf("the replica of shard %s is recovering; see sensorlog status", metadata.FormatShard(status.Shard))
		}
	}
	clusterMap := n.Agent.Map()
	shards := make([]topology.ShardID, clusterMap.ShardCount)
	for index := range shards {
		shards[index] = topology.ShardID(index)
	}
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
	defer cancel()
	now := time.Now()
	isProbeDue := now.UnixNano() >= n.leadersConfirmedUntil.Load()
	if isProbeDue {
		n.leadersConfirmedUntil.Store(now.Add(probeValidityPerNode * time.Duration(len(clusterMap.Nodes)-smallClusterSize)).UnixNano())
	}
	if shard := slices.Index(n.Engine.FindLeaders(ctx, shards, isProbeDue), 0); shard >= 0 {
		return fmt.Errorf("shard %d has no reachable leader", shard)
	}
	return nil
}
