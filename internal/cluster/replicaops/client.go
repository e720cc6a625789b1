package replicaops

import (
	"context"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// digestTimeout bounds the reading of one whole shard.
const digestTimeout = 48 * time.Hour

// Client requests operations on the replicas of any node.
type Client struct {
	local *localnode.Process
	cache *mapsync.Cache
}

// NewClient returns a client whose callees fetch a missing map version from this node.
func NewClient(local *localnode.Process, cache *mapsync.Cache) *Client {
	return &Client{local, cache}
}

func (c *Client) Call(ctx context.Context, node topology.NodeID, group *clustermap.Group, operation Operation, id topology.ReplicaID) (Reply, error) {
	return c.Send(ctx, node, group, Request{Operation: operation, Replica: id})
}

// Send completes request with the group and the caller.
func (c *Client) Send(ctx context.Context, node topology.NodeID, group *clustermap.Group, request Request) (Reply, error) {
	request.Shard = group.Shard
	request.GroupVersion = group.Version
	request.Caller = c.local.NodeID()
	timeout := rpc.OperationTimeout
	if request.Operation == Digest {
		timeout = digestTimeout
		if node != c.local.NodeID() {
			var cancel context.CancelFunc
			ctx, cancel = c.local.Transport.WatchPeer(ctx, node)
			defer cancel()
		}
	}
	reply, err := procedure.Call(ctx, c.local.Endpoint, node, timeout, request)
	if err != nil {
		err = fmt.Errorf("%s for shard %s on node %s: %w", request.Operation, clustermap.FormatShard(group.Shard), c.cache.Map().NodeName(node), err)
	}
	return reply, err
}
