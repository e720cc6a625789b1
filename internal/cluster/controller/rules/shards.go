package rules

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// absentGeneration is that of a replica which stands for the unknown members of a shard. No node creates it.
const absentGeneration = math.MaxUint32

// activatePendingShards ends an addition once all of its shards have a leader, and reports whether it changed next.
// Reads of all shards include them from then on, and the directory starts to log the new count.
func activatePendingShards(next *clustermap.Map, observed *observation.Snapshot) (isChanged bool) {
	lacksLeader := func(shard topology.ShardID) bool { return observed.FindLeader(shard) == nil }
	if next.PendingShardCount == 0 || slices.ContainsFunc(next.ListPendingShards(), lacksLeader) {
		return false
	}
	next.PendingShardCount = 0
	return true
}

// adoptKnownShards gives a map that has rolled back the shards that the nodes know, and reports whether it changed next.
// Those below the logged count may hold data, so they are active at once, and are never founded again.
func adoptKnownShards(next *clustermap.Map, observed *observation.Snapshot) (isChanged bool) {
	for knownCount := observed.CountKnownShards(); next.ShardCount < knownCount; isChanged = true {
		next.AddPendingShard(clustermap.Group{Replicas: listAdoptedReplicas(next, observed, topology.ShardID(next.ShardCount))})
	}
	if loggedCount := observed.FindLoggedShardCount(); loggedCount > next.CountActiveShards() {
		next.PendingShardCount = next.ShardCount - loggedCount
		isChanged = true
	}
	return isChanged
}

// listAdoptedReplicas returns the reported replicas of shard, or else an absent one, so that the shard is unavailable until its
// nodes return or the operator forces its recovery. Once the shard has a leader, a task records the true membership.
func listAdoptedReplicas(next *clustermap.Map, observed *observation.Snapshot, shard topology.ShardID) (replicas []topology.ReplicaID) {
	for _, report := range observed.Replicas[shard] {
		if next.Node(report.ID.Node()) != nil {
			replicas = append(replicas, report.ID)
		}
	}
	if len(replicas) > 0 {
		return replicas
	}
	// A forced recovery needs the replica's node.
	index := slices.IndexFunc(next.Nodes, func(node clustermap.Node) bool { return observed.Reports[node.ID] != nil })
	return []topology.ReplicaID{topology.NewReplicaID(next.Nodes[max(index, 0)].ID, absentGeneration)}
}
