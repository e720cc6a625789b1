package metadata

import (
	"context"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// nodeReport is a node's description of itself.
type nodeReport struct {
	MapVersion uint64          `json:"map_version"`
	FreeBytes  int64           `json:"free_bytes"`
	Replicas   []replicaReport `json:"replicas"`
	// IsStale means that the node is on the stale side of a split. StaleNodes names such nodes that it has met, by peer address.
	IsStale    bool              `json:"is_stale,omitempty"`
	StaleNodes map[string]string `json:"stale_nodes,omitempty"`
	// DiskFailure says why the node cannot write, and MergeFailure why it cannot merge.
	DiskFailure  string `json:"disk_failure,omitempty"`
	MergeFailure string `json:"merge_failure,omitempty"`
	// ControllerFailure says why the leader of the metadata group does not reconcile the cluster,
	// and StalledMoves why the move of a shard makes no progress.
	ControllerFailure string                      `json:"controller_failure,omitempty"`
	StalledMoves      map[topology.ShardID]string `json:"stalled_moves,omitempty"`
	// IsDirectoryFull is reported by the leader of the metadata group, from release 0.5.0 on.
	IsDirectoryFull bool `json:"is_directory_full,omitempty"`
	// RetentionProblem is reported likewise.
	RetentionProblem RetentionProblem `json:"retention_problem,omitzero"`
	// RouteEpochs are those of the leaders that the node has heard of, or the one reserved for the metadata group.
	RouteEpochs replica.Epochs `json:"route_epochs,omitzero"`
	// CoreCount is zero from a version that does not report it.
	CoreCount int `json:"core_count,omitempty"`
	// ProcessID differs after each start of the node. It is empty from release 0.5.0.
	ProcessID string `json:"process_id,omitempty"`
	// SupportedFormat is the node's topology.NewestFormat.
	SupportedFormat topology.FormatVersion `json:"supported_format,omitempty"`
}

// replicaReport is the wire form of a replica's status.
type replicaReport struct {
	Shard              topology.ShardID     `json:"shard"`
	ID                 topology.ReplicaID   `json:"id"`
	IsLeader           bool                 `json:"is_leader,omitempty"`
	IsRecovering       bool                 `json:"is_recovering,omitempty"`
	IsDamaged          bool                 `json:"is_damaged,omitempty"`
	IsMajorityLost     bool                 `json:"is_majority_lost,omitempty"`
	IsPolling          bool                 `json:"is_polling,omitempty"`
	HasLostData        bool                 `json:"has_lost_data,omitempty"`
	HasDiverged        bool                 `json:"has_diverged,omitempty"`
	VouchRefusal       string               `json:"vouch_refusal,omitempty"`
	AwaitedPeers       []topology.ReplicaID `json:"awaited_peers,omitempty"`
	Term               topology.Term        `json:"term"`
	CommitIndex        topology.LogIndex    `json:"commit_index"`
	AppliedIndex       topology.LogIndex    `json:"applied_index"`
	LastIndex          topology.LogIndex    `json:"last_index"`
	LastTerm           topology.Term        `json:"last_term"`
	DiskBytes          int64                `json:"disk_bytes"`
	DownloadedBytes    int64                `json:"downloaded_bytes,omitempty"`
	LacksDownloadSpace bool                 `json:"lacks_download_space,omitempty"`
	// Voters is the latest membership of a leader, or of a replica that knows no leader.
	Voters []topology.ReplicaID `json:"voters,omitempty"`
	// Only a leader reports the remaining fields.
	AppliedBytes      int64                `json:"applied_bytes,omitempty"`
	SeriesCount       int64                `json:"series_count,omitempty"`
	WidestTag         TagStatus            `json:"widest_tag,omitzero"`
	IsNearSeriesLimit bool                 `json:"is_near_series_limit,omitempty"`
	IsAtDiskReserve   bool                 `json:"is_at_disk_reserve,omitempty"`
	Learners          []topology.ReplicaID `json:"learners,omitempty"`
	Progress          []memberProgress     `json:"progress,omitempty"`
}

// memberProgress is a leader's view of one member.
type memberProgress struct {
	ID         topology.ReplicaID `json:"id"`
	MatchIndex topology.LogIndex  `json:"match_index"`
	IsBehind   bool               `json:"is_behind,omitempty"`
}

func (r *replicaReport) logEnd() consensus.Position {
	return consensus.Position{Index: r.LastIndex, Term: r.LastTerm}
}

func (r *replicaReport) findProgress(id topology.ReplicaID) memberProgress {
	index := slices.IndexFunc(r.Progress, func(progress memberProgress) bool { return progress.ID == id })
	if index < 0 {
		return memberProgress{ID: id}
	}
	return r.Progress[index]
}

func (a *Agent) handleReport(context.Context, struct{}) (*nodeReport, error) {
	engine := a.engine.Load()
	if engine == nil {
		return nil, errStarting
	}
	// After an error the node reports no free space, and so receives no replica.
	freeBytes, err := a.config.FS.FreeBytes(a.config.Directory)
	report := &nodeReport{MapVersion: a.Map().Version, FreeBytes: freeBytes, CoreCount: admission.CountCores()}
	report.ProcessID = a.nonce
	report.SupportedFormat = topology.NewestFormat
	report.RouteEpochs = engine.FindRouteEpochs()
	report.RouteEpochs.Raise(topology.MetadataShard, a.reservedEpoch.Load())
	report.IsStale = a.CheckStale() != nil
	report.StaleNodes = a.listStaleNodes()
	report.describeDisk(engine.DiskStatus(), err, a.saver.isStalled())
	for _, status := range engine.Status() {
		report.Replicas = append(report.Replicas, newReplicaReport(status))
		if status.Shard == topology.MetadataShard && status.IsLeader {
			a.reportDirectory(report, status.Term)
			a.reportRetention(report)
			a.controllerHealth.fillReport(report, time.Now(), a.Map().scaleInterval(minControllerTimeout, 100*time.Millisecond))
		}
	}
	return report, nil
}

func newReplicaReport(status replica.Status) replicaReport {
	report := replicaReport{
		Shard: status.Shard, ID: status.ID, IsLeader: status.IsLeader, IsRecovering: status.IsRecovering, IsDamaged: status.IsDamaged,
		IsMajorityLost: status.IsMajorityLost, IsPolling: status.IsPolling, HasLostData: status.HasLostData, HasDiverged: status.HasDiverged,
		AwaitedPeers: status.AwaitedPeers, Term: status.Term, CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex,
		LastIndex: status.LastIndex, LastTerm: status.LastTerm, DiskBytes: status.Store.SegmentBytes + status.Store.RollupBytes,
		DownloadedBytes: status.DownloadedBytes, LacksDownloadSpace: status.LacksDownloadSpace,
	}
	if status.VouchRefusal != nil {
		report.VouchRefusal = status.VouchRefusal.Error()
	}
	if status.IsLeader || status.Leader == 0 {
		report.Voters = status.Membership.Voters
	}
	if status.IsLeader {
		report.AppliedBytes = status.AppliedBytes
		report.SeriesCount = int64(status.Store.SeriesCount)
		report.WidestTag = TagStatus{Name: status.Store.WidestLabel.Label, ValueCount: status.Store.WidestLabel.ValueCount}
		report.IsNearSeriesLimit = status.IsNearSeriesLimit
		report.IsAtDiskReserve = status.IsAtDiskReserve
		report.Learners = status.Membership.Learners
		report.Progress = []memberProgress{{ID: status.ID, MatchIndex: status.LastIndex}}
		for _, follower := range status.Followers {
			report.Progress = append(report.Progress, memberProgress{follower.ID, follower.MatchIndex, follower.State != "current"})
		}
	}
	return report
}

func (a *Agent) findLocalStatus(shard topology.ShardID) (replica.Status, bool) {
	for _, status := range a.engine.Load().Status() {
		if status.Shard == shard {
			return status, true
		}
	}
	return replica.Status{}, false
}
