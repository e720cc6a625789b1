package metadata

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Status is the body of GET /api/v1/cluster.
type Status struct {
	ClusterID  string `json:"cluster_id"`
	MapVersion uint64 `json:"map_version"`
	ShardKey   string `json:"shard_key"`
	// LocalityKey is empty in a cluster that hashes the shard key.
	LocalityKey string        `json:"locality_key"`
	Nodes       []NodeStatus  `json:"nodes"`
	Shards      []ShardStatus `json:"shards"`
	Metadata    ShardStatus   `json:"metadata"`
	// FormatVersion is the cluster's.
	FormatVersion topology.FormatVersion `json:"format_version"`
	// RequiresTokens is set by the HTTP handler.
	RequiresTokens bool `json:"requires_tokens,omitempty"`
	// HasCompleteOmissions is that of Map, for a backup.
	HasCompleteOmissions bool `json:"complete_omissions,omitempty"`
	// IsHealingSuspended is set while too many nodes are unreachable for automatic rebuilding.
	IsHealingSuspended bool `json:"healing_suspended"`
	// IsSplitTied means that both sides of a split have stopped, and the answering node is on one of them.
	IsSplitTied bool `json:"is_split_tied,omitempty"`
	// ControllerFailure says why the leader of the metadata group does not reconcile the cluster.
	ControllerFailure string `json:"controller_failure,omitempty"`
	// IsDirectoryFull means that new turbines are refused.
	IsDirectoryFull bool `json:"is_directory_full,omitempty"`
	// RetentionProblem is zero while data expires on time.
	RetentionProblem RetentionProblem `json:"retention_problem,omitzero"`
	// StaleNodes names the nodes that have stopped after a split of the cluster, members or not.
	StaleNodes []string  `json:"stale_nodes,omitempty"`
	Health     Health    `json:"health"`
	Problems   []Problem `json:"problems"`
}

// States of a node in a Status, besides NodeDraining and NodeLeaving.
const (
	NodeUp      NodeState = "up"
	NodeDown    NodeState = "down"
	NodeDead    NodeState = "dead"
	NodeDrained NodeState = "drained"
	NodeStale   NodeState = "stale"
)

// NodeStatus describes one node. Sizes are zero if it is not reachable.
type NodeStatus struct {
	Name         string    `json:"name"`
	HTTPAddress  string    `json:"http_address"`
	PeerAddress  string    `json:"peer_address"`
	Zone         string    `json:"zone"`
	Host         string    `json:"host"`
	State        NodeState `json:"state"`
	IsReachable  bool      `json:"reachable"`
	ReplicaCount int       `json:"replica_count"`
	LeaderCount  int       `json:"leader_count"`
	DiskBytes    int64     `json:"disk_bytes"`
	FreeBytes    int64     `json:"free_bytes"`
	// DiskFailure says why the node cannot write, and MergeFailure why it cannot merge segments.
	DiskFailure  string `json:"disk_failure,omitempty"`
	MergeFailure string `json:"merge_failure,omitempty"`
	// SupportedFormat is the newest format version that the node's release supports.
	SupportedFormat topology.FormatVersion `json:"supported_format_version,omitempty"`
}

// ShardStatus describes one group. Leader is empty if no reachable replica leads it.
type ShardStatus struct {
	ID          topology.ShardID  `json:"id"`
	Leader      string            `json:"leader"`
	Term        topology.Term     `json:"term"`
	CommitIndex topology.LogIndex `json:"commit_index"`
	Replicas    []ReplicaStatus   `json:"replicas"`
	// SeriesCount and DiskBytes are nil without a leader.
	SeriesCount *int64 `json:"series_count"`
	DiskBytes   *int64 `json:"disk_bytes"`
	// WidestTag is the tag with the most values in the shard.
	WidestTag         TagStatus `json:"widest_tag,omitzero"`
	IsNearSeriesLimit bool      `json:"near_series_limit,omitempty"`
	IsAtDiskReserve   bool      `json:"at_disk_reserve,omitempty"`
	// MovingFrom and MovingTo name the nodes of a move in progress.
	MovingFrom string    `json:"moving_from,omitempty"`
	MovingTo   string    `json:"moving_to,omitempty"`
	MoveWait   *MoveWait `json:"move_wait,omitempty"`
}

// TagStatus is the number of values of a tag. The name __name__ stands for the field keys.
type TagStatus struct {
	Name       string `json:"name"`
	ValueCount int    `json:"value_count"`
}

// ReplicaState is the condition of a replica in a Status.
type ReplicaState string

// The values of ReplicaState. docs/operations.md gives the remedy for each.
const (
	ReplicaLeader     ReplicaState = "leader"
	ReplicaFollower   ReplicaState = "follower"
	ReplicaCatchingUp ReplicaState = "catching-up"
	ReplicaLearner    ReplicaState = "learner"
	ReplicaRecovering ReplicaState = "recovering"
	ReplicaDamaged    ReplicaState = "damaged"
	ReplicaDiverged   ReplicaState = "diverged"
	ReplicaDown       ReplicaState = "down"
	ReplicaMissing    ReplicaState = "missing"
)

// ReplicaStatus describes one member of a group.
type ReplicaStatus struct {
	Node  string       `json:"node"`
	State ReplicaState `json:"state"`
	// MatchIndex is the last index that the leader knows to be on the replica's disk, and Lag the number of committed
	// entries after it. Both are nil without a leader, and until the replica has answered that leader.
	MatchIndex *topology.LogIndex `json:"match_index"`
	Lag        *uint64            `json:"lag"`
	// AppliedIndex is nil if the replica does not answer.
	AppliedIndex *topology.LogIndex `json:"applied_index"`
	// AwaitedNodes names the nodes whose report a recovering replica still needs.
	AwaitedNodes []string `json:"awaited_nodes,omitempty"`
	// IsMajorityLost means that the replica's recovery waits for the operator, because most voters have lost data.
	IsMajorityLost bool `json:"is_majority_lost,omitempty"`
	// LacksDownloadSpace means that the replica's last download did not fit on its disk.
	LacksDownloadSpace bool `json:"lacks_download_space,omitempty"`
	// VouchRefusal says why the operator cannot vouch for a recovering replica.
	VouchRefusal string `json:"vouch_refusal,omitempty"`
}

// CollectStatus asks every node for its replicas. It works without the metadata group.
func (a *Agent) CollectStatus(ctx context.Context) Status {
	status := a.loadRecentObservation(ctx).buildStatus()
	status.IsSplitTied = errors.Is(a.CheckStale(), errTied)
	if status.IsSplitTied {
		status.Diagnose()
	}
	return status
}

func (s *observation) buildStatus() Status {
	m := s.clusterMap
	status := Status{ClusterID: m.ClusterID, MapVersion: m.Version, ShardKey: m.ShardKey, LocalityKey: m.LocalityKey, FormatVersion: m.FormatVersion}
	status.HasCompleteOmissions = m.HasCompleteOmissions
	replicaCounts := map[string]int{}
	leaderCounts := map[string]int{}
	repairPlanner := newPlanner(s, planConstraints{})
	for shard := range m.ShardCount {
		shardStatus := s.buildShardStatus(&m.Groups[shard], repairPlanner)
		status.Shards = append(status.Shards, shardStatus)
		leaderCounts[shardStatus.Leader]++
		for _, replica := range shardStatus.Replicas {
			replicaCounts[replica.Node]++
		}
	}
	metadataGroup := m.Group(topology.MetadataShard)
	status.Metadata = s.buildShardStatus(metadataGroup, repairPlanner)
	activeCount := 0
	downCount := 0
	for _, node := range m.Nodes {
		report := s.reports[node.ID]
		nodeStatus := NodeStatus{
			Name: node.Name, HTTPAddress: node.HTTPAddress, PeerAddress: node.PeerAddress, Zone: node.Zone, Host: node.Host,
			State: node.State, IsReachable: report != nil, ReplicaCount: replicaCounts[node.Name], LeaderCount: leaderCounts[node.Name],
		}
		if report != nil {
			nodeStatus.FreeBytes = report.FreeBytes
			nodeStatus.DiskFailure = report.DiskFailure
			nodeStatus.MergeFailure = report.MergeFailure
			nodeStatus.SupportedFormat = report.SupportedFormat
			for _, replica := range report.Replicas {
				nodeStatus.DiskBytes += replica.DiskBytes
			}
		}
		switch {
		case s.staleNodes[node.PeerAddress] == node.Name:
			nodeStatus.State = NodeStale
		case node.State == NodeDraining && nodeStatus.ReplicaCount == 0 && metadataGroup.replicaOn(node.ID) == 0:
			nodeStatus.State = NodeDrained
		case node.State != NodeActive:
		case report != nil:
			nodeStatus.State = NodeUp
		case node.Dead:
			nodeStatus.State = NodeDead
		default:
			nodeStatus.State = NodeDown
		}
		if node.State == NodeActive {
			activeCount++
			if report == nil {
				downCount++
			}
		}
		status.Nodes = append(status.Nodes, nodeStatus)
	}
	status.IsHealingSuspended = isMassFailure(downCount, activeCount)
	status.StaleNodes = slices.Compact(slices.Sorted(maps.Values(s.staleNodes)))
	status.IsDirectoryFull = s.findControllerReport().IsDirectoryFull
	status.RetentionProblem = s.findControllerReport().RetentionProblem
	status.ControllerFailure = s.findControllerReport().ControllerFailure
	status.Diagnose()
	return status
}

func (s *observation) buildShardStatus(group *Group, repairPlanner *planner) ShardStatus {
	m := s.clusterMap
	status := ShardStatus{ID: group.Shard}
	members := group.members()
	leader := s.findLeader(group.Shard)
	if leader != nil {
		members = orderVoters(group, slices.Concat(leader.Voters, leader.Learners))
		status.Leader = m.nodeName(leader.ID.Node())
		status.SeriesCount = new(leader.SeriesCount)
		status.DiskBytes = new(leader.DiskBytes)
		status.MoveWait = cmp.Or(repairPlanner.explainWait(group), s.explainStall(group.Shard))
		status.Term = leader.Term
		status.CommitIndex = leader.CommitIndex
		status.WidestTag = leader.WidestTag
		status.IsNearSeriesLimit = leader.IsNearSeriesLimit
		status.IsAtDiskReserve = leader.IsAtDiskReserve
	}
	if group.Move.Add != 0 {
		status.MovingTo = m.nodeName(group.Move.Add.Node())
	}
	if group.Move.Remove != 0 {
		status.MovingFrom = m.nodeName(group.Move.Remove.Node())
	}
	for _, id := range members {
		replica := ReplicaStatus{Node: m.nodeName(id.Node()), State: s.classifyReplica(group.Shard, id, leader)}
		if report := s.findReplica(group.Shard, id); report != nil {
			replica.AppliedIndex = new(report.AppliedIndex)
			replica.IsMajorityLost = report.IsMajorityLost
			replica.LacksDownloadSpace = report.LacksDownloadSpace
			if report.IsRecovering {
				replica.VouchRefusal = report.findVouchRefusal(false)
			}
			for _, awaited := range report.AwaitedPeers {
				replica.AwaitedNodes = append(replica.AwaitedNodes, m.nodeName(awaited.Node()))
			}
			if leader == nil {
				status.Term = max(status.Term, report.Term)
				status.CommitIndex = max(status.CommitIndex, report.CommitIndex)
			}
		}
		if leader != nil && leader.findProgress(id).MatchIndex > 0 {
			matchIndex := leader.findProgress(id).MatchIndex
			replica.MatchIndex = &matchIndex
			replica.Lag = new(uint64(leader.CommitIndex - min(leader.CommitIndex, matchIndex)))
		}
		status.Replicas = append(status.Replicas, replica)
	}
	return status
}

func (s *observation) classifyReplica(shard topology.ShardID, id topology.ReplicaID, leader *replicaReport) ReplicaState {
	report := s.findReplica(shard, id)
	switch {
	case s.isMissing(shard, id):
		return ReplicaMissing
	case report == nil:
		return ReplicaDown
	case report.HasDiverged:
		return ReplicaDiverged
	case report.IsRecovering:
		return ReplicaRecovering
	case report.IsDamaged:
		return ReplicaDamaged
	case report == leader:
		return ReplicaLeader
	case leader != nil && slices.Contains(leader.Learners, id):
		return ReplicaLearner
	case leader != nil && leader.findProgress(id).IsBehind:
		return ReplicaCatchingUp
	}
	return ReplicaFollower
}
