package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/readiness"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// CheckReady returns nil if the node can route a write to a leader of every shard
// and none of its replicas is recovering, and otherwise the reason. The node must be started.
func (n *Node) CheckReady(ctx context.Context) error {
	if err := n.Agent.Cache.CheckStale(); err != nil {
		return err
	}
	statuses := n.Engine.Status()
	pendingShards := n.Agent.Map().ListPendingShards() // This map has the shard of every new replica in statuses.
	var suspects []topology.ShardID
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
		if status.Leader == 0 && status.Shard != topology.MetadataShard { // The first sign that the node is cut off.
			suspects = append(suspects, status.Shard)
		}
	}
	if n.awaitsController.Load() {
		return errors.New("the metadata group of this new cluster has not started its controller yet")
	}
	if err := n.prober.CheckLeaders(ctx, append(suspects, n.Engine.LoadStalls().Shards...)); err != nil {
		return err
	}
	return n.Tokens.Confirm(ctx)
}

// awaitFirstController clears awaitsController. Until then, the loss of one founder can leave the metadata group without a leader.
func (n *Node) awaitFirstController(ctx context.Context) {
	const attemptTimeout, retryDelay = time.Second, 20 * time.Millisecond
	for ; n.awaitsController.Load() && ctx.Err() == nil; rpc.Sleep(ctx, retryDelay) {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		_, err := n.Agent.Syncer.ReadMap(attemptCtx, mapsync.Linearizable)
		cancel()
		n.awaitsController.Store(err != nil)
	}
}

func (n *Node) startProber() {
	n.prober = readiness.NewProber(readiness.Config{
		Endpoint: n.Agent.Local.Endpoint, LoadMap: n.Agent.Map,
		ConfirmLeaders: func(ctx context.Context, shards []topology.ShardID) []topology.NodeID {
			return n.Engine.FindLeaders(ctx, shards, true)
		},
	})
}
