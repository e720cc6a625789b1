package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	// digestTimeout bounds the reading of one whole shard.
	digestTimeout = 48 * time.Hour
	// catchUpWait is how long a leader repeats a change that needs a member to catch up, before the controller looks at the group again.
	catchUpWait = time.Second
)

// replicaOperation is an action on one node's replica of a shard.
type replicaOperation string

const (
	// On any node.
	operationInspect       replicaOperation = "inspect"
	operationCreate        replicaOperation = "create"
	operationDrop          replicaOperation = "drop"
	operationVouch         replicaOperation = "vouch"
	operationRepair        replicaOperation = "repair"
	operationFence         replicaOperation = "fence"
	operationForceRecovery replicaOperation = "force_recovery"
	// On the leader.
	operationDescribe   replicaOperation = "describe"
	operationAddLearner replicaOperation = "add_learner"
	operationPromote    replicaOperation = "promote"
	operationRemove     replicaOperation = "remove"
	operationTransfer   replicaOperation = "transfer"
	operationDigest     replicaOperation = "digest"
)

type replicaRequest struct {
	Operation replicaOperation   `json:"operation"`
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
}

type replicaReply struct {
	Report          *replicaReport     `json:"report,omitempty"`
	Replica         topology.ReplicaID `json:"replica,omitempty"`
	IsLearnerBehind bool               `json:"is_learner_behind,omitempty"`
	IsVerifying     bool               `json:"is_verifying,omitempty"`
	LogEnd          consensus.Position `json:"log_end,omitzero"`
	Verification    Verification       `json:"verification,omitzero"`
}

func (a *Agent) callReplica(ctx context.Context, node topology.NodeID, group *Group, operation replicaOperation, id topology.ReplicaID) (replicaReply, error) {
	return a.sendReplicaRequest(ctx, node, group, replicaRequest{Operation: operation, Replica: id})
}

// sendReplicaRequest completes request with the group and the caller.
func (a *Agent) sendReplicaRequest(ctx context.Context, node topology.NodeID, group *Group, request replicaRequest) (replicaReply, error) {
	request.Shard = group.Shard
	request.GroupVersion = group.Version
	request.Caller = a.NodeID()
	timeout := operationTimeout
	if request.Operation == operationDigest {
		timeout = digestTimeout
		if node != a.NodeID() {
			var cancel context.CancelFunc
			ctx, cancel = a.config.Transport.WatchPeer(ctx, node)
			defer cancel()
		}
	}
	reply, err := a.replicaProcedure.call(ctx, node, timeout, request)
	if err != nil {
		err = fmt.Errorf("%s for shard %s on node %s: %w", request.Operation, FormatShard(group.Shard), a.Map().nodeName(node), err)
	}
	return reply, err
}

func (a *Agent) handleReplica(ctx context.Context, request replicaRequest) (reply replicaReply, err error) {
	engine := a.engine.Load()
	shard := request.Shard
	if engine == nil {
		return reply, errStarting
	}
	if a.Map().Group(shard) == nil {
		return reply, refusef("shard %d does not exist", shard)
	}
	if a.Map().Group(shard).Version < request.GroupVersion {
		a.exchangeHellos(ctx, a.findAddresses(request.Caller))
	}
	if slices.Contains([]replicaOperation{operationInspect, operationCreate, operationDrop}, request.Operation) {
		a.replicaMutex.Lock()
		defer a.replicaMutex.Unlock()
	}
	group := a.Map().Group(shard)
	if group.Version != request.GroupVersion {
		return reply, fmt.Errorf("group has version %d, and the request %d", group.Version, request.GroupVersion)
	}
	if slices.Contains([]replicaOperation{operationCreate, operationDrop, operationForceRecovery}, request.Operation) {
		// After a crash, the stored map must not precede the one on which the replica's files were changed.
		if err := a.saver.flush(ctx); errors.Is(err, errSaveStalled) {
			return reply, err
		}
	}
	switch request.Operation {
	case operationInspect:
		status, _ := a.findLocalStatus(shard)
		reply.Replica = status.ID
	case operationCreate:
		reply.Replica, err = engine.CreateReplica(ctx, shard)
	case operationDrop:
		if slices.Contains(group.members(), request.Replica) {
			return reply, fmt.Errorf("replica %v is a member in group version %d", request.Replica, group.Version)
		}
		err = engine.DropReplica(ctx, shard, request.Replica, group.Epoch)
	case operationVouch:
		if request.ProcessID != "" && request.ProcessID != a.nonce {
			return reply, refusef("%s", reasonRestarted)
		}
		err = engine.Vouch(ctx, shard)
	case operationRepair:
		reply.IsVerifying, err = a.handleRepair(ctx, shard)
	case operationFence:
		reply.LogEnd, err = engine.Fence(ctx, shard, request.Replica, group.Epoch)
	case operationForceRecovery:
		err = a.handleForceRecovery(ctx, group, request)
	case operationDescribe:
		reply.Report, err = a.describeGroup(ctx, shard)
	case operationAddLearner:
		err = engine.ChangeMembership(ctx, shard, consensus.Change{Kind: consensus.AddLearner, Replica: request.Replica})
	case operationPromote:
		err = a.changeMembership(ctx, group, consensus.Change{Kind: consensus.Promote, Replica: request.Replica})
	case operationRemove:
		err = a.changeMembership(ctx, group, consensus.Change{Kind: consensus.Remove, Replica: request.Replica})
	case operationTransfer:
		err = engine.TransferLeadership(shard, request.Replica.Node())
	case operationDigest:
		reply.Verification, err = a.collectDigests(ctx, shard)
	default:
		err = refusef("unknown replica operation %q", request.Operation)
	}
	if isMemberBehind(err) {
		reply.IsLearnerBehind = true
		err = nil
	}
	return reply, err
}

func isMemberBehind(err error) bool {
	return errors.Is(err, consensus.ErrLearnerBehind) || errors.Is(err, consensus.ErrVoterBehind)
}

// changeMembership repeats change while a member is behind and the map has the same group. A repetition by the controller would cost three calls.
func (a *Agent) changeMembership(ctx context.Context, group *Group, change consensus.Change) error {
	deadline := time.Now().Add(catchUpWait)
	for {
		err := a.engine.Load().ChangeMembership(ctx, group.Shard, change)
		if !isMemberBehind(err) || time.Now().After(deadline) {
			return err
		}
		sleep(ctx, replica.TickInterval)
		if ctx.Err() != nil || a.Map().Group(group.Shard).Version != group.Version {
			return err
		}
	}
}

// describeGroup returns the leader's report with a committed membership that was current during the call.
func (a *Agent) describeGroup(ctx context.Context, shard topology.ShardID) (*replicaReport, error) {
	result := a.engine.Load().Read(ctx, []topology.ShardID{shard}, true)[0]
	if result.Err != nil {
		return nil, result.Err
	}
	result.Snapshot.Release()
	status, found := a.findLocalStatus(shard)
	switch {
	case !found || !status.IsLeader:
		return nil, consensus.ErrNotLeader
	case !status.IsMembershipSettled:
		return nil, consensus.ErrChangePending
	}
	return new(newReplicaReport(status)), nil
}

func (a *Agent) collectDigests(ctx context.Context, shard topology.ShardID) (Verification, error) {
	digests, err := a.engine.Load().Digest(ctx, shard)
	verification := Verification{Index: digests.Index}
	for _, digest := range digests.Replicas {
		result := ReplicaDigest{Node: a.Map().nodeName(digest.Replica.Node())}
		if digest.Err != nil {
			result.Error = digest.Err.Error()
		} else {
			result.Digest = fmt.Sprintf("%016x over %d readings", digest.Digest.Sum, digest.Digest.ReadingCount) +
				formatExpiredDigest(digest.Digest.Expired, digests.Replicas)
		}
		verification.Replicas = append(verification.Replicas, result)
	}
	return verification, err
}

// formatExpiredDigest gives equal texts to digests that differ only by rounding. It returns "" if there are no
// expired readings.
func formatExpiredDigest(own store.ExpiredDigest, replicas []replica.ReplicaDigest) string {
	if own.BucketCount == 0 {
		return ""
	}
	text := fmt.Sprintf(", %016x over %d rollups", own.Sum, own.BucketCount)
	first := replicas[slices.IndexFunc(replicas, func(other replica.ReplicaDigest) bool { return other.Err == nil })].Digest.Expired
	if first.Sum == own.Sum && !first.Matches(own) {
		text += ", with other sums"
	}
	return text
}
