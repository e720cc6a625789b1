package metadata

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// observation holds the reports that the nodes of one map gave at about one time.
type observation struct {
	clusterMap *Map
	// reports lacks the nodes that did not answer.
	reports map[topology.NodeID]*nodeReport
	// replicas lists the reported replicas of each shard, members or not.
	replicas map[topology.ShardID][]*replicaReport
	// staleNodes names the nodes on the stale side of a split, members or not, by peer address. They count as unreachable.
	staleNodes map[string]string
}

func newObservation(clusterMap *Map, reports map[topology.NodeID]*nodeReport) *observation {
	s := &observation{clusterMap, reports, map[topology.ShardID][]*replicaReport{}, map[string]string{}}
	for _, report := range reports {
		if report != nil {
			maps.Copy(s.staleNodes, report.StaleNodes)
		}
	}
	for _, node := range clusterMap.Nodes {
		report := reports[node.ID]
		switch {
		case report == nil:
		case report.IsStale:
			s.staleNodes[node.PeerAddress] = node.Name
			delete(reports, node.ID)
		default:
			delete(s.staleNodes, node.PeerAddress)
			for index := range report.Replicas {
				replica := &report.Replicas[index]
				s.replicas[replica.Shard] = append(s.replicas[replica.Shard], replica)
			}
		}
	}
	return s
}

// A new controller has no connections. Opening hundreds at once stalls a small machine for long enough to cost it its
// leadership, and the next controller does the same: journal/cluster-formation.md. So it asks only unpacedNodeCount nodes at once.
const (
	unpacedNodeCount       = 64
	controllerCallInterval = 5 * time.Millisecond
)

// observeNodes asks the given nodes of clusterMap for their reports.
func (a *Agent) observeNodes(ctx context.Context, clusterMap *Map, nodes []topology.NodeID) *observation {
	return a.observeNodesPaced(ctx, clusterMap, nodes, 0)
}

// observeNodesPaced is observeNodes with callInterval between the calls after the first unpacedNodeCount.
func (a *Agent) observeNodesPaced(ctx context.Context, clusterMap *Map, nodes []topology.NodeID, callInterval time.Duration) *observation {
	startTime := time.Now()
	var mutex sync.Mutex
	reports := map[topology.NodeID]*nodeReport{}
	timeout := clusterMap.scaleInterval(callTimeout, 2*time.Millisecond)
	forEachConcurrently(nodes, func(index int, node topology.NodeID) {
		sleep(ctx, time.Until(startTime.Add(time.Duration(index-unpacedNodeCount)*callInterval)))
		report, err := a.reportProcedure.call(ctx, node, timeout, struct{}{})
		if err == nil && report != nil {
			mutex.Lock()
			defer mutex.Unlock()
			reports[node] = report
		}
	})
	return newObservation(clusterMap, reports)
}

// observationCache lets concurrent status requests share an observation.
type observationCache struct {
	mutex     sync.Mutex
	latest    *observation
	startTime time.Time
}

// loadRecentObservation returns an observation of all nodes. In a small cluster it started after
// this call did; in a large one it may be a few seconds older.
func (a *Agent) loadRecentObservation(ctx context.Context) *observation {
	oldestStart := time.Now().Add(-5 * time.Millisecond * time.Duration(max(0, len(a.Map().Nodes)-50)))
	cache := &a.observationCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.startTime.Before(oldestStart) {
		current := a.Map()
		cache.startTime = time.Now()
		cache.latest = a.observeNodes(context.WithoutCancel(ctx), current, current.listNodeIDs())
	}
	return cache.latest
}

// findReplica returns the report of one replica, or nil.
func (s *observation) findReplica(shard topology.ShardID, id topology.ReplicaID) *replicaReport {
	index := slices.IndexFunc(s.replicas[shard], func(report *replicaReport) bool { return report.ID == id })
	if index < 0 {
		return nil
	}
	return s.replicas[shard][index]
}

// findLeader returns the report of the leader with the greatest term, or nil.
func (s *observation) findLeader(shard topology.ShardID) *replicaReport {
	var leader *replicaReport
	for _, report := range s.replicas[shard] {
		if report.IsLeader && consensus.EpochOf(report.Term) >= s.clusterMap.Group(shard).Epoch && (leader == nil || report.Term > leader.Term) {
			leader = report
		}
	}
	return leader
}

// isMissing reports whether the replica's node answered and does not have it.
func (s *observation) isMissing(shard topology.ShardID, id topology.ReplicaID) bool {
	return s.reports[id.Node()] != nil && s.findReplica(shard, id) == nil
}

// isHealthy reports whether the replica answered and can vote.
func (s *observation) isHealthy(shard topology.ShardID, id topology.ReplicaID) bool {
	report := s.findReplica(shard, id)
	return report != nil && !report.IsRecovering && !report.HasDiverged
}

func (s *observation) countHealthy(group *Group) int {
	count := 0
	for _, id := range group.Replicas {
		if s.isHealthy(group.Shard, id) {
			count++
		}
	}
	return count
}

// measureShardBytes returns the size of the shard's largest reported replica.
func (s *observation) measureShardBytes(shard topology.ShardID) (largest int64) {
	for _, report := range s.replicas[shard] {
		largest = max(largest, report.DiskBytes)
	}
	return largest
}

// findOrphans returns the reported replicas that the map does not list.
func (s *observation) findOrphans(group *Group) []topology.ReplicaID {
	var orphans []topology.ReplicaID
	for _, report := range s.replicas[group.Shard] {
		if !slices.Contains(group.members(), report.ID) {
			orphans = append(orphans, report.ID)
		}
	}
	return orphans
}

// mayHaveData is false only for a replica that has reported an empty log.
func (s *observation) mayHaveData(shard topology.ShardID, id topology.ReplicaID) bool {
	report := s.findReplica(shard, id)
	return report == nil || report.LastIndex > 0 || report.DiskBytes > 0
}

func haveSameElements(a, b []topology.ReplicaID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(id topology.ReplicaID) bool { return !slices.Contains(b, id) })
}
