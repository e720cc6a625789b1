package clusterstatus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Collector builds the Status from the nodes' reports.
type Collector struct {
	local            *localnode.Process
	cache            *mapsync.Cache
	observationCache observationCache
}

// NewCollector returns a collector that asks the nodes of the cached map.
func NewCollector(local *localnode.Process, cache *mapsync.Cache) *Collector {
	return &Collector{local: local, cache: cache}
}

// Collect asks every node for its replicas. It works without the metadata group.
func (c *Collector) Collect(ctx context.Context) Status {
	status := Build(c.loadRecentObservation(ctx))
	status.IsSplitTied = errors.Is(c.cache.CheckStale(), mapsync.ErrTied)
	if status.IsSplitTied {
		status.Diagnose()
	}
	return status
}

// observationCache lets concurrent status requests share an observation.
type observationCache struct {
	mutex     sync.Mutex
	latest    *observation.Snapshot
	startTime time.Time
}

// loadRecentObservation returns an observation of all nodes. In a small cluster it started after
// this call did; in a large one it may be a few seconds older.
func (c *Collector) loadRecentObservation(ctx context.Context) *observation.Snapshot {
	oldestStart := time.Now().Add(-5 * time.Millisecond * time.Duration(max(0, len(c.cache.Map().Nodes)-50)))
	cache := &c.observationCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.startTime.Before(oldestStart) {
		current := c.cache.Map()
		cache.startTime = time.Now()
		cache.latest = observation.Collect(context.WithoutCancel(ctx), c.local.Endpoint, current, current.ListNodeIDs())
	}
	return cache.latest
}

// Build returns the status that the reports in observed show.
func Build(observed *observation.Snapshot) Status {
	m := observed.Map
	status := Status{ClusterID: m.ClusterID, MapVersion: m.Version, ShardKey: m.ShardKey, LocalityKey: m.LocalityKey, FormatVersion: m.FormatVersion}
	status.HasCompleteOmissions = m.HasCompleteOmissions
	status.AddedShardCount, status.PendingShardCount = m.AddedShardCount, m.PendingShardCount
	replicaCounts := map[string]int{}
	leaderCounts := map[string]int{}
	explainWait := placement.NewWaitExplainer(observed)
	for shard := range m.ShardCount {
		shardStatus := buildShardStatus(observed, &m.Groups[shard], explainWait)
		status.Shards = append(status.Shards, shardStatus)
		leaderCounts[shardStatus.Leader]++
		for _, replica := range shardStatus.Replicas {
			replicaCounts[replica.Node]++
		}
	}
	metadataGroup := m.Group(topology.MetadataShard)
	status.Metadata = buildShardStatus(observed, metadataGroup, explainWait)
	activeCount := 0
	downCount := 0
	for _, node := range m.Nodes {
		report := observed.Reports[node.ID]
		nodeStatus := NodeStatus{
			Name: node.Name, HTTPAddress: node.HTTPAddress, PeerAddress: node.PeerAddress, Zone: node.Zone, Host: node.Host,
			State: node.State, IsReachable: report != nil, ReplicaCount: replicaCounts[node.Name], LeaderCount: leaderCounts[node.Name],
		}
		nodeStatus.IsCertificateExpired = slices.Contains(observed.ExpiredNodes, node.ID)
		if report != nil {
			nodeStatus.FreeBytes = report.FreeBytes
			nodeStatus.DiskFailure = report.DiskFailure
			nodeStatus.MergeFailure = report.MergeFailure
			nodeStatus.StorageReport = report.StorageReport
			nodeStatus.ClockSkewSeconds = report.ClockSkewSeconds
			nodeStatus.SupportedFormat = report.SupportedFormat
			for _, replica := range report.Replicas {
				nodeStatus.DiskBytes += replica.DiskBytes
			}
		}
		switch {
		case observed.StaleNodes[node.PeerAddress] == node.Name:
			nodeStatus.State = NodeStale
		case node.State == clustermap.NodeDraining && nodeStatus.ReplicaCount == 0 && metadataGroup.ReplicaOn(node.ID) == 0:
			nodeStatus.State = NodeDrained
		case node.State != clustermap.NodeActive:
		case report != nil:
			nodeStatus.State = NodeUp
		case node.Dead:
			nodeStatus.State = NodeDead
		default:
			nodeStatus.State = NodeDown
		}
		if node.State == clustermap.NodeActive {
			activeCount++
			if report == nil {
				downCount++
			}
		}
		status.Nodes = append(status.Nodes, nodeStatus)
	}
	status.IsHealingSuspended = placement.IsMassFailure(downCount, activeCount)
	status.StaleNodes = slices.Compact(slices.Sorted(maps.Values(observed.StaleNodes)))
	status.IsDirectoryFull = observed.FindControllerReport().IsDirectoryFull
	status.DirectoryWait = observed.FindControllerReport().DirectoryWait
	status.RetentionProblem = observed.FindControllerReport().RetentionProblem
	status.ControllerFailure = observed.FindControllerReport().ControllerFailure
	status.Diagnose()
	return status
}

func buildShardStatus(observed *observation.Snapshot, group *clustermap.Group, explainWait func(*clustermap.Group) *placement.MoveWait) ShardStatus {
	m := observed.Map
	status := ShardStatus{ID: group.Shard}
	members := group.Members()
	leader := observed.FindLeader(group.Shard)
	if leader != nil {
		members = clustermap.OrderVoters(group, slices.Concat(leader.Voters, leader.Learners))
		status.Leader = m.NodeName(leader.ID.Node())
		status.SeriesCount = new(leader.SeriesCount)
		status.DiskBytes = new(leader.DiskBytes)
		status.MoveWait = cmp.Or(explainWait(group), explainStall(observed, group.Shard))
		status.Term = leader.Term
		status.CommitIndex = leader.CommitIndex
		status.WidestTag = leader.WidestTag
		status.IsNearSeriesLimit = leader.Has(observation.NearSeriesLimit)
		status.IsAtDiskReserve = leader.Has(observation.AtDiskReserve)
		if leader.Incoming != 0 {
			status.outgoingNode, status.incomingNode = m.NodeName(leader.Outgoing.Node()), m.NodeName(leader.Incoming.Node())
		}
	}
	if group.Move.Add != 0 {
		status.MovingTo = m.NodeName(group.Move.Add.Node())
	}
	if group.Move.Remove != 0 {
		status.MovingFrom = m.NodeName(group.Move.Remove.Node())
	}
	for _, id := range members {
		replica := ReplicaStatus{Node: m.NodeName(id.Node()), State: classifyReplica(observed, group.Shard, id, leader)}
		if report := observed.FindReplica(group.Shard, id); report != nil {
			replica.AppliedIndex = new(report.AppliedIndex)
			replica.IsMajorityLost = report.Has(observation.MajorityLost)
			replica.LacksDownloadSpace = report.Has(observation.NoDownloadSpace)
			if report.Has(observation.Recovering) {
				replica.VouchRefusal = report.FindVouchRefusal(false)
			}
			for _, awaited := range report.AwaitedPeers {
				replica.AwaitedNodes = append(replica.AwaitedNodes, m.NodeName(awaited.Node()))
			}
			if leader == nil {
				status.Term = max(status.Term, report.Term)
				status.CommitIndex = max(status.CommitIndex, report.CommitIndex)
			}
		}
		if leader != nil && leader.FindProgress(id).MatchIndex > 0 {
			matchIndex := leader.FindProgress(id).MatchIndex
			replica.MatchIndex = &matchIndex
			replica.Lag = new(uint64(leader.CommitIndex - min(leader.CommitIndex, matchIndex)))
		}
		status.Replicas = append(status.Replicas, replica)
	}
	return status
}

func classifyReplica(observed *observation.Snapshot, shard topology.ShardID, id topology.ReplicaID, leader *observation.ReplicaReport) ReplicaState {
	report := observed.FindReplica(shard, id)
	switch {
	case observed.IsMissing(shard, id):
		return ReplicaMissing
	case report == nil:
		return ReplicaDown
	case report.Has(observation.Diverged):
		return ReplicaDiverged
	case report.Has(observation.Recovering):
		return ReplicaRecovering
	case report.Has(observation.Damaged):
		return ReplicaDamaged
	case report == leader:
		return ReplicaLeader
	case leader != nil && slices.Contains(leader.Learners, id):
		return ReplicaLearner
	case leader != nil && leader.FindProgress(id).IsBehind:
		return ReplicaCatchingUp
	}
	return ReplicaFollower
}

// explainStall returns nil unless the controller reports that the shard's move makes no progress.
func explainStall(observed *observation.Snapshot, shard topology.ShardID) *placement.MoveWait {
	cause := observed.FindControllerReport().StalledMoves[shard]
	if cause == "" {
		return nil
	}
	return &placement.MoveWait{Reason: "it makes no progress", Remedy: fmt.Sprintf(
		"Check the disks of their nodes, the network between those, and --transfer-rate. Shard %s: %s.", clustermap.FormatShard(shard), cause)}
}
