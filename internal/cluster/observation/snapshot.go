// Package observation defines the report in which a node describes itself, and the Snapshot of all reports from which
// the controller, the status and a forced recovery decide.
package observation

import (
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// Snapshot holds the reports that the nodes of one map gave at about one time.
type Snapshot struct {
	Map *clustermap.Map
	// Reports lacks the nodes that did not answer.
	Reports map[topology.NodeID]*NodeReport
	// Replicas lists the reported replicas of each shard, members or not.
	Replicas map[topology.ShardID][]*ReplicaReport
	// StaleNodes names the nodes on the stale side of a split, members or not, by peer address. They count as unreachable.
	StaleNodes map[string]string
	// ExpiredNodes lists the nodes that could not be asked because their certificate has expired.
	ExpiredNodes []topology.NodeID
}

// NewSnapshot indexes the reports by shard. It retains reports, and deletes those of stale nodes from it.
func NewSnapshot(clusterMap *clustermap.Map, reports map[topology.NodeID]*NodeReport) *Snapshot {
	s := &Snapshot{Map: clusterMap, Reports: reports, Replicas: map[topology.ShardID][]*ReplicaReport{}, StaleNodes: map[string]string{}}
	for _, report := range reports {
		if report != nil {
			maps.Copy(s.StaleNodes, report.StaleNodes)
		}
	}
	for _, node := range clusterMap.Nodes {
		report := reports[node.ID]
		switch {
		case report == nil:
		case report.IsStale:
			s.StaleNodes[node.PeerAddress] = node.Name
			delete(reports, node.ID)
		default:
			delete(s.StaleNodes, node.PeerAddress)
			for index := range report.Replicas {
				replica := &report.Replicas[index]
				s.Replicas[replica.Shard] = append(s.Replicas[replica.Shard], replica)
			}
		}
	}
	return s
}

// FindReplica returns the report of one replica, or nil.
func (s *Snapshot) FindReplica(shard topology.ShardID, id topology.ReplicaID) *ReplicaReport {
	index := slices.IndexFunc(s.Replicas[shard], func(report *ReplicaReport) bool { return report.ID == id })
	if index < 0 {
		return nil
	}
	return s.Replicas[shard][index]
}

// FindLeader returns the report of the leader with the greatest term, or nil.
func (s *Snapshot) FindLeader(shard topology.ShardID) *ReplicaReport {
	var leader *ReplicaReport
	group := s.Map.Group(shard) // A node's map may have more shards.
	for _, report := range s.Replicas[shard] {
		if report.IsLeader && (group == nil || consensus.EpochOf(report.Term) >= group.Epoch) && (leader == nil || report.Term > leader.Term) {
			leader = report
		}
	}
	return leader
}

// IsMissing reports whether the replica's node answered and does not have it.
func (s *Snapshot) IsMissing(shard topology.ShardID, id topology.ReplicaID) bool {
	return s.Reports[id.Node()] != nil && s.FindReplica(shard, id) == nil
}

// IsHealthy reports whether the replica answered and can vote.
func (s *Snapshot) IsHealthy(shard topology.ShardID, id topology.ReplicaID) bool {
	report := s.FindReplica(shard, id)
	return report != nil && !report.Has(Recovering|Diverged)
}

func (s *Snapshot) CountHealthy(group *clustermap.Group) int {
	count := 0
	for _, id := range group.Replicas {
		if s.IsHealthy(group.Shard, id) {
			count++
		}
	}
	return count
}

// MeasureShardBytes returns the size of the shard's largest reported replica.
func (s *Snapshot) MeasureShardBytes(shard topology.ShardID) (largest int64) {
	for _, report := range s.Replicas[shard] {
		largest = max(largest, report.DiskBytes)
	}
	return largest
}

// FindOrphans returns the reported replicas that the map does not list.
func (s *Snapshot) FindOrphans(group *clustermap.Group) []topology.ReplicaID {
	var orphans []topology.ReplicaID
	for _, report := range s.Replicas[group.Shard] {
		if !slices.Contains(group.Members(), report.ID) {
			orphans = append(orphans, report.ID)
		}
	}
	return orphans
}

// MayHaveData is false only for a replica that has reported an empty log.
func (s *Snapshot) MayHaveData(shard topology.ShardID, id topology.ReplicaID) bool {
	report := s.FindReplica(shard, id)
	return report == nil || report.LastIndex > 0 || report.DiskBytes > 0
}

func (s *Snapshot) HasDiskFailure(id topology.NodeID) bool {
	return s.Reports[id] != nil && s.Reports[id].DiskFailure != ""
}

// HasDiskError reports whether the node's disk has failed, and is not only full or stalled.
func (s *Snapshot) HasDiskError(id topology.NodeID) bool {
	return s.HasDiskFailure(id) && slices.ContainsFunc([]error{syscall.EIO, syscall.EROFS}, func(cause error) bool {
		return strings.Contains(s.Reports[id].DiskFailure, cause.Error())
	})
}

// IsBlockedByDiskError reports whether the group cannot commit, even with a leader, because each of its majorities has a voter with a disk error or without a report.
// It is false unless both occur, and another voter works.
func (s *Snapshot) IsBlockedByDiskError(group *clustermap.Group) bool {
	var workingCount, failedCount, absentCount int
	for _, id := range group.Members() {
		switch {
		case s.Reports[id.Node()] == nil:
			absentCount++
		case s.HasDiskError(id.Node()):
			failedCount++
		case !s.HasDiskFailure(id.Node()):
			workingCount++
		}
	}
	return workingCount > 0 && failedCount > 0 && absentCount > 0 && 2*(failedCount+absentCount) > len(group.Members())
}

// FindControllerReport returns the report of the node that leads the metadata group, or an empty one.
func (s *Snapshot) FindControllerReport() *NodeReport {
	if leader := s.FindLeader(topology.MetadataShard); leader != nil {
		return s.Reports[leader.ID.Node()]
	}
	return &NodeReport{}
}

// ListReportedMembers returns the members of group that have reported.
func (s *Snapshot) ListReportedMembers(group *clustermap.Group) []topology.ReplicaID {
	return slices.DeleteFunc(slices.Clone(group.Members()), func(id topology.ReplicaID) bool { return s.FindReplica(group.Shard, id) == nil })
}

// FindLoggedShardCount returns the greatest shard count in the log of any reported replica, or 0.
func (s *Snapshot) FindLoggedShardCount() (shardCount int) {
	for _, report := range s.Reports {
		if report != nil {
			shardCount = max(shardCount, report.LoggedShardCount)
		}
	}
	return shardCount
}

// CountKnownShards returns the least shard count that covers every reported replica and every logged count.
func (s *Snapshot) CountKnownShards() int {
	shardCount := s.FindLoggedShardCount()
	for shard := range s.Replicas {
		if shard < clustermap.MaxShardCount {
			shardCount = max(shardCount, int(shard)+1)
		}
	}
	return shardCount
}
