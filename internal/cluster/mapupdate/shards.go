package mapupdate

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// ShardAddition adds Count empty shards to a cluster that has PreviousCount.
type ShardAddition struct {
	Count         int `json:"count"`
	PreviousCount int `json:"previous_count"`
}

func (a ShardAddition) apply(next *clustermap.Map, observed *observation.Snapshot) error {
	switch {
	case !next.Layout().HasDirectory():
		return rpc.Refusef("nothing was changed: the cluster hashes its shard key, and has no directory that could assign turbines to added shards")
	case a.PreviousCount != next.ShardCount:
		return rpc.Refusef("nothing was changed: the cluster has %d shards, and the request expects %d", next.ShardCount, a.PreviousCount)
	case next.PendingShardCount > 0:
		return rpc.Refusef("nothing was changed: %d shards of an earlier addition await their first leaders; see sensorlog status", next.PendingShardCount)
	case a.Count < 1 || a.Count > clustermap.MaxShardCount-next.ShardCount:
		return rpc.Refusef("nothing was changed: count is %d, expected 1 to %d", a.Count, clustermap.MaxShardCount-next.ShardCount)
	case observed.CountKnownShards() > next.ShardCount:
		return rpc.Refusef("nothing was changed: the nodes know %d shards, which the cluster map is about to adopt; see sensorlog status", observed.CountKnownShards())
	}
	if err := placement.PlaceAddedShards(next, observed, a.Count); err != nil {
		return rpc.Refusef("nothing was changed: %v", err)
	}
	return nil
}

// AddShards returns once the map has the pending shards of addition; they serve afterwards. It is bound to a Precondition like ChangeRecord.
func (c *Client) AddShards(ctx context.Context, addition ShardAddition) error {
	admin, err := c.bindAdminChange(ctx, "the shard count")
	if err != nil {
		return err
	}
	// A controller of release 0.5.0 would ignore the addition, and report a success. The node that issued a given precondition may have a newer map.
	if c.cache.Map().FormatVersion < topology.Format6 {
		if err := c.Send(ctx, Request{}); err != nil {
			return err
		}
	}
	if format := c.cache.Map().FormatVersion; format < topology.Format6 {
		return rpc.Refusef("nothing was changed: added shards need the cluster format %d, and the cluster has %d; first upgrade every node", topology.Format6, format)
	}
	return c.Send(ctx, Request{AddShards: &addition, Admin: admin})
}
