// Package replicaops lets the controller and the operator's commands act on one node's replica of a shard.
// Every request carries the version of the shard's group, so that none applies to another placement than the caller's.
package replicaops

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

var procedure = rpc.Procedure[Request, Reply]{Path: "/cluster/v1/replica"}

// Operation is an action on one node's replica of a shard.
type Operation string

// The values of Operation.
const (
	// On any node.
	Inspect       Operation = "inspect"
	Create        Operation = "create"
	Drop          Operation = "drop"
	Vouch         Operation = "vouch"
	Repair        Operation = "repair"
	Fence         Operation = "fence"
	ForceRecovery Operation = "force_recovery"
	// On the leader.
	Describe   Operation = "describe"
	AddLearner Operation = "add_learner"
	Promote    Operation = "promote"
	Remove     Operation = "remove"
	Transfer   Operation = "transfer"
	Digest     Operation = "digest"
)

// Request asks for one Operation on the callee's replica of Shard. Replica is the operation's subject, if it has one.
type Request struct {
	Operation Operation          `json:"operation"`
	Shard     topology.ShardID   `json:"shard"`
	Replica   topology.ReplicaID `json:"replica,omitempty"`
	// GroupVersion must equal the callee's, so a deposed controller cannot act on an
	// outdated placement. A callee with an older one fetches the map from Caller.
	GroupVersion uint64          `json:"group_version"`
	Caller       topology.NodeID `json:"caller"`
	// A forced recovery starts in Term, if the replica's log reaches LastIndex.
	Term      topology.Term     `json:"term,omitempty"`
	LastIndex topology.LogIndex `json:"last_index,omitempty"`
	// PlannedTerm, unless zero, is the term in which the replica must still be for a forced recovery.
	PlannedTerm topology.Term `json:"planned_term,omitempty"`
	// ProcessID, unless empty, names the only process that may carry out a vouch.
	ProcessID string `json:"process_id,omitempty"`
	// ReportedMembers have reported for the plan of a forced recovery, and NewestLogEnd is the newest end of their logs.
	ReportedMembers []topology.ReplicaID `json:"reported_members,omitempty"`
	NewestLogEnd    consensus.Position   `json:"newest_log_end,omitzero"`
	// KeptLogEnd, in a fence, ends the log with which Term starts. It is zero if the survivor is damaged or has lost data.
	KeptLogEnd consensus.Position `json:"kept_log_end,omitzero"`
	// KeptCommitIndex is the commit index of that log.
	KeptCommitIndex topology.LogIndex `json:"kept_commit_index,omitempty"`
	// IsLeaderBlocked, in a fence, means that the group's leader cannot commit, so that a replica stops although it has one.
	IsLeaderBlocked bool `json:"is_leader_blocked,omitempty"`
}

// Reply holds the results of all operations. Each operation sets only its own.
type Reply struct {
	Report          *observation.ReplicaReport `json:"report,omitempty"`
	Replica         topology.ReplicaID         `json:"replica,omitempty"`
	IsLearnerBehind bool                       `json:"is_learner_behind,omitempty"`
	IsVerifying     bool                       `json:"is_verifying,omitempty"`
	LogEnd          consensus.Position         `json:"log_end,omitzero"`
	Verification    Verification               `json:"verification,omitzero"`
}

// ListingRemedy ends the refusal of a confirmation.
const ListingRemedy = "run the command without confirmation, check its listing, and confirm that"

// ReasonRestarted refuses a vouch for a node that has restarted since the listing.
const ReasonRestarted = "its present process was not in the listing, and may run on another disk; repeat the command"
