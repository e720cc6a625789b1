// Package clusterstatus turns the nodes' reports into the cluster's status, its problems and their remedies.
package clusterstatus

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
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
	// AddedShardCount and PendingShardCount are those of the map. They count the last elements of Shards.
	AddedShardCount   int `json:"added_shard_count,omitempty"`
	PendingShardCount int `json:"pending_shard_count,omitempty"`
	// FormatVersion is the cluster's.
	FormatVersion topology.FormatVersion `json:"format_version"`
	// RequiresTokens is set by the HTTP handler.
	RequiresTokens bool `json:"requires_tokens,omitempty"`
	// IsScoped means that the request's token has a scope, so the status has only nodes, leaders and their states.
	IsScoped bool `json:"is_scoped,omitempty"`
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
	// DirectoryWait says why new turbines get 503 although the metadata group has a leader.
	DirectoryWait string `json:"directory_wait,omitempty"`
	// RetentionProblem is zero while data expires on time.
	RetentionProblem observation.RetentionProblem `json:"retention_problem,omitzero"`
	// StaleNodes names the nodes that have stopped after a split of the cluster, members or not.
	StaleNodes []string  `json:"stale_nodes,omitempty"`
	Health     Health    `json:"health"`
	Problems   []Problem `json:"problems"`
}

// States of a node in a Status, besides NodeDraining and NodeLeaving.
const (
	NodeUp      clustermap.NodeState = "up"
	NodeDown    clustermap.NodeState = "down"
	NodeDead    clustermap.NodeState = "dead"
	NodeDrained clustermap.NodeState = "drained"
	NodeStale   clustermap.NodeState = "stale"
)

// NodeStatus describes one node. Sizes are zero if it is not reachable.
type NodeStatus struct {
	Name         string               `json:"name"`
	HTTPAddress  string               `json:"http_address"`
	PeerAddress  string               `json:"peer_address"`
	Zone         string               `json:"zone"`
	Host         string               `json:"host"`
	State        clustermap.NodeState `json:"state"`
	IsReachable  bool                 `json:"reachable"`
	ReplicaCount int                  `json:"replica_count"`
	LeaderCount  int                  `json:"leader_count"`
	DiskBytes    int64                `json:"disk_bytes"`
	FreeBytes    int64                `json:"free_bytes"`
	// IsCertificateExpired says why the node is not reachable.
	IsCertificateExpired bool `json:"certificate_expired,omitempty"`
	// DiskFailure says why the node cannot write, and MergeFailure why it cannot merge segments.
	DiskFailure  string `json:"disk_failure,omitempty"`
	MergeFailure string `json:"merge_failure,omitempty"`
	observation.StorageReport
	// ClockSkewSeconds is how far the node's clock is ahead of the cluster's time, or 0 if they agree.
	ClockSkewSeconds int64 `json:"clock_skew_seconds,omitempty"`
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
	WidestTag         observation.TagStatus `json:"widest_tag,omitzero"`
	IsNearSeriesLimit bool                  `json:"near_series_limit,omitempty"`
	IsAtDiskReserve   bool                  `json:"at_disk_reserve,omitempty"`
	// MovingFrom and MovingTo name the nodes of a move in progress.
	MovingFrom string              `json:"moving_from,omitempty"`
	MovingTo   string              `json:"moving_to,omitempty"`
	MoveWait   *placement.MoveWait `json:"move_wait,omitempty"`
	// outgoingNode and incomingNode hold the voters that make the membership of the leader joint, if it is.
	outgoingNode, incomingNode string
}

// ReplicaState is the condition of a replica in a Status.
type ReplicaState string

// The values of ReplicaState. docs/reference/cluster.md gives the remedy for each.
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
