package observation

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// ReportProcedure asks a node to describe itself and its replicas.
var ReportProcedure = rpc.Procedure[struct{}, *NodeReport]{Path: "/cluster/v1/report"}

// NodeReport is a node's description of itself.
type NodeReport struct {
	MapVersion uint64          `json:"map_version"`
	FreeBytes  int64           `json:"free_bytes"`
	Replicas   []ReplicaReport `json:"replicas"`
	// IsStale means that the node is on the stale side of a split. StaleNodes names such nodes that it has met, by peer address.
	IsStale    bool              `json:"is_stale,omitempty"`
	StaleNodes map[string]string `json:"stale_nodes,omitempty"`
	// DiskFailure says why the node cannot write, and MergeFailure why it cannot merge.
	DiskFailure  string `json:"disk_failure,omitempty"`
	MergeFailure string `json:"merge_failure,omitempty"`
	StorageReport
	// ClockSkewSeconds is the result of clock.Clock.GetSkew.
	ClockSkewSeconds int64 `json:"clock_skew_seconds,omitempty"`
	// ControllerFailure says why the leader of the metadata group does not reconcile the cluster,
	// and StalledMoves why the move of a shard makes no progress.
	ControllerFailure string                      `json:"controller_failure,omitempty"`
	StalledMoves      map[topology.ShardID]string `json:"stalled_moves,omitempty"`
	// IsDirectoryFull is reported by the leader of the metadata group, from release 0.5.0 on.
	IsDirectoryFull bool `json:"is_directory_full,omitempty"`
	// DirectoryWait and RetentionProblem are reported likewise. The first says why new turbines wait.
	DirectoryWait    string           `json:"directory_wait,omitempty"`
	RetentionProblem RetentionProblem `json:"retention_problem,omitzero"`
	// RouteEpochs are those of the leaders that the node has heard of, or the one reserved for the metadata group.
	RouteEpochs replica.Epochs `json:"route_epochs,omitzero"`
	// LoggedShardCount is the greatest store.Stats.ShardCount of the replicas.
	LoggedShardCount int `json:"logged_shard_count,omitempty"`
	// CoreCount is zero from a version that does not report it.
	CoreCount int `json:"core_count,omitempty"`
	// ProcessID differs after each start of the node. It is empty from release 0.5.0.
	ProcessID string `json:"process_id,omitempty"`
	// SupportedFormat is the node's topology.NewestFormat.
	SupportedFormat topology.FormatVersion `json:"supported_format,omitempty"`
}

// StorageReport describes a node's tiering, and how long its disk lasts.
type StorageReport struct {
	// SecondsUntilFull is that of diskspace.Forecast.
	SecondsUntilFull int64 `json:"seconds_until_full,omitempty"`
	// SetAsideCount is the number of directories in replicas/set-aside.
	SetAsideCount int `json:"set_aside_count,omitempty"`
	// TieredBytes counts the objects of the shards that the node leads, and TieringBacklogBytes its segments that are old enough to move.
	TieredBytes         int64 `json:"tiered_bytes,omitempty"`
	TieringBacklogBytes int64 `json:"tiering_backlog_bytes,omitempty"`
	// TieringFailure says why the node cannot store or read an object. HasLostObjects means that one is missing or damaged.
	TieringFailure string `json:"tiering_failure,omitempty"`
	HasLostObjects bool   `json:"has_lost_objects,omitempty"`
}

// ReplicaReport is the wire form of a replica's status.
type ReplicaReport struct {
	Shard           topology.ShardID     `json:"shard"`
	ID              topology.ReplicaID   `json:"id"`
	IsLeader        bool                 `json:"is_leader,omitempty"`
	Conditions      Conditions           `json:"-"`
	VouchRefusal    string               `json:"vouch_refusal,omitempty"`
	AwaitedPeers    []topology.ReplicaID `json:"awaited_peers,omitempty"`
	Term            topology.Term        `json:"term"`
	CommitIndex     topology.LogIndex    `json:"commit_index"`
	AppliedIndex    topology.LogIndex    `json:"applied_index"`
	LastIndex       topology.LogIndex    `json:"last_index"`
	LastTerm        topology.Term        `json:"last_term"`
	DiskBytes       int64                `json:"disk_bytes"`
	DownloadedBytes int64                `json:"downloaded_bytes,omitempty"`
	// Voters is the latest membership of a leader, or of a replica that knows no leader.
	Voters []topology.ReplicaID `json:"voters,omitempty"`
	// Outgoing and Incoming are those of Voters that make the membership joint, or zero.
	Outgoing topology.ReplicaID `json:"outgoing,omitempty"`
	Incoming topology.ReplicaID `json:"incoming,omitempty"`
	// Only a leader reports the remaining fields.
	AppliedBytes int64                `json:"applied_bytes,omitempty"`
	SeriesCount  int64                `json:"series_count,omitempty"`
	WidestTag    TagStatus            `json:"widest_tag,omitzero"`
	Learners     []topology.ReplicaID `json:"learners,omitempty"`
	Progress     []MemberProgress     `json:"progress,omitempty"`
}

// MemberProgress is a leader's view of one member.
type MemberProgress struct {
	ID         topology.ReplicaID `json:"id"`
	MatchIndex topology.LogIndex  `json:"match_index"`
	IsBehind   bool               `json:"is_behind,omitempty"`
}

func (r *ReplicaReport) LogEnd() consensus.Position {
	return consensus.Position{Index: r.LastIndex, Term: r.LastTerm}
}

// HasQuorum reports whether those of Voters for which isIncluded holds can elect a leader and commit.
func (r *ReplicaReport) HasQuorum(isIncluded func(topology.ReplicaID) bool) bool {
	return consensus.HasQuorum(r.Voters, r.Outgoing, r.Incoming, isIncluded)
}

func (r *ReplicaReport) FindProgress(id topology.ReplicaID) MemberProgress {
	index := slices.IndexFunc(r.Progress, func(progress MemberProgress) bool { return progress.ID == id })
	if index < 0 {
		return MemberProgress{ID: id}
	}
	return r.Progress[index]
}

// NewReplicaReport returns the wire form of a local replica's status.
func NewReplicaReport(status replica.Status) ReplicaReport {
	report := ReplicaReport{
		Shard: status.Shard, ID: status.ID, IsLeader: status.IsLeader, Conditions: collectConditions(status),
		AwaitedPeers: status.AwaitedPeers, Term: status.Term, CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex,
		LastIndex: status.LastIndex, LastTerm: status.LastTerm, DiskBytes: status.Store.SegmentBytes + status.Store.RollupBytes,
		DownloadedBytes: status.DownloadedBytes,
	}
	if status.VouchRefusal != nil {
		report.VouchRefusal = status.VouchRefusal.Error()
	}
	if status.IsLeader || status.Leader == 0 {
		report.Voters, report.Outgoing, report.Incoming = status.Membership.Voters, status.Membership.Outgoing, status.Membership.Incoming
	}
	if status.IsLeader {
		report.AppliedBytes = status.AppliedBytes
		report.SeriesCount = int64(status.Store.SeriesCount)
		report.WidestTag = TagStatus{Name: status.Store.WidestLabel.Label, ValueCount: status.Store.WidestLabel.ValueCount}
		report.Learners = status.Membership.Learners
		report.Progress = []MemberProgress{{ID: status.ID, MatchIndex: status.LastIndex}}
		for _, follower := range status.Followers {
			report.Progress = append(report.Progress, MemberProgress{follower.ID, follower.MatchIndex, follower.State != "current"})
		}
	}
	return report
}

// TagStatus is the number of values of a tag. The name __name__ stands for the field keys.
type TagStatus struct {
	Name       string `json:"name"`
	ValueCount int    `json:"value_count"`
}

// RetentionProblem says why data expires late or not at all, and what to do.
type RetentionProblem struct {
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
}

// Severity ranks a Problem.
type Severity string

// The values of Severity.
const (
	SeverityNotice   Severity = "notice"   // The cluster tolerates a node's failure as usual.
	SeverityWarning  Severity = "warning"  // Redundancy is reduced, or the metadata group is down.
	SeverityCritical Severity = "critical" // Some writes and reads fail.
)

// IsRecordOf reports whether the group has the voters and the epoch of leader.
func IsRecordOf(g *clustermap.Group, leader *ReplicaReport) bool {
	return clustermap.HaveSameElements(leader.Voters, g.Replicas) && g.Epoch == consensus.EpochOf(leader.Term)
}

const reasonSuperseded = "another copy of its disk has started since; vouch for the node by name only if that copy never finished its recovery"

// FindVouchRefusal returns the reason why the operator cannot vouch for a recovering replica, or "".
func (r *ReplicaReport) FindVouchRefusal(isByName bool) string {
	switch {
	case r.VouchRefusal != "":
		return r.VouchRefusal
	case r.LastIndex == 0:
		return consensus.ErrDiskEmpty.Error()
	case r.Has(LostData) && !isByName:
		return reasonSuperseded
	}
	return ""
}
