package httpapi

import (
	"context"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/retention"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query"
)

// scopedPaths lists the paths whose handlers apply the scope in their request's context. Every other route refuses a scoped token.
// The roles still apply, so no scoped token reaches an admin route.
var scopedPaths = []string{
	// These read through query.RestrictRequest.
	"/api/v1/readings", "/api/v1/latest", "/api/v1/gaps", "/api/v1/aggregate", "/api/v1/states", "/query", "/api/v1/read",
	"/api/v1/query", "/api/v1/query_range", "/api/v1/series", "/api/v1/labels", "/api/v1/label/{name}/values", changesPath,
	// These pass ingest.Request.Scope.
	"/write", "/api/v2/write", influx3WritePath, "/api/v1/write", binarywrite.Path, binarywrite.RoutesPath,
	// These remove what concerns other series.
	"/api/v1/rejected_lines", "/api/v1/cluster", "/api/v1/retention",
	// These have constant answers.
	"/api/v1/status/buildinfo", "/api/v1/metadata", "/api/v1/rules", "/api/v1/alerts", "/api/v1/query_exemplars",
}

func (r route) appliesScope() bool {
	_, path, _ := strings.Cut(r.pattern, " ")
	return slices.Contains(scopedPaths, path)
}

// restrictStatus returns what a client needs to reach the nodes and leaders. It omits sizes, log positions and problems, which describe other series.
func restrictStatus(status clusterstatus.Status) clusterstatus.Status {
	restrictShard := func(shard clusterstatus.ShardStatus) clusterstatus.ShardStatus {
		restricted := clusterstatus.ShardStatus{ID: shard.ID, Leader: shard.Leader, Replicas: []clusterstatus.ReplicaStatus{}}
		for _, replica := range shard.Replicas {
			restricted.Replicas = append(restricted.Replicas, clusterstatus.ReplicaStatus{Node: replica.Node, State: replica.State})
		}
		return restricted
	}
	restricted := clusterstatus.Status{
		ClusterID: status.ClusterID, ShardKey: status.ShardKey, LocalityKey: status.LocalityKey, FormatVersion: status.FormatVersion, Health: status.Health,
		Metadata: restrictShard(status.Metadata), RequiresTokens: true, IsScoped: true, Problems: []clusterstatus.Problem{},
	}
	for _, node := range status.Nodes {
		restricted.Nodes = append(restricted.Nodes, clusterstatus.NodeStatus{
			Name: node.Name, HTTPAddress: node.HTTPAddress, Zone: node.Zone, State: node.State, IsReachable: node.IsReachable,
			ReplicaCount: node.ReplicaCount, LeaderCount: node.LeaderCount,
		})
	}
	for _, shard := range status.Shards {
		restricted.Shards = append(restricted.Shards, restrictShard(shard))
	}
	return restricted
}

// restrictRetention gives a scoped reader the periods, and only those selectors of the settings that match one of its series.
func restrictRetention(ctx context.Context, status retention.Status, queries *query.Service) (retention.Status, error) {
	if scope.FromContext(ctx) == nil {
		return status, nil
	}
	directions, err := queries.SelectVisibleSelectors(ctx, status.Directions[1:], nil)
	if err != nil {
		return retention.Status{}, err
	}
	kept, err := queries.SelectVisibleSelectors(ctx, status.Keep, nil)
	return retention.Status{
		Keep:     kept,
		Readings: status.Readings, Rollups: status.Rollups, DirectionNames: status.DirectionNames, Applied: status.Applied,
		Directions: slices.Concat(status.Directions[:1], directions), // The first is the rule by name.
	}, err
}
