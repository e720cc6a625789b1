package replicaops

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// probeTimeout bounds the survivor's test of its disk, and leaves the rest of rpc.OperationTimeout for the recovery.
const probeTimeout = 3 * time.Second

// fenceTimeout bounds the calls that fence the other replicas. Each waits up to a second for its disk.
const fenceTimeout = 3 * time.Second

// handleForceRecovery refuses if the local replica is no longer the one that the plan has listed.
func (s *server) handleForceRecovery(ctx context.Context, group *clustermap.Group, request Request) error {
	status, _ := s.local.FindReplicaStatus(request.Shard)
	if status.ID != request.Replica || status.LastIndex < request.LastIndex {
		return rpc.Refusef("the node has replica %v with last index %d, expected replica %v with %d; repeat the command",
			status.ID, status.LastIndex, request.Replica, request.LastIndex)
	}
	if epoch := consensus.EpochOf(status.Term); request.Term != 0 && epoch >= consensus.EpochOf(request.Term) {
		return rpc.Refusef("another forced recovery has started epoch %d meanwhile", epoch)
	}
	// Another copy of the request may have recovered the shard, with a lower epoch.
	if request.PlannedTerm != 0 && request.LastIndex > 0 && status.Term != request.PlannedTerm {
		return rpc.Refusef("the replica is in term %d by now, expected term %d; %s", status.Term, request.PlannedTerm, ListingRemedy)
	}
	// A recovery that is canceled for its disk leaves the replica counted as lost.
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := s.local.Engine().ProbeDisk(probeCtx, request.Shard); err != nil {
		return rpc.Refusef("the shard was not changed, because the disk has not synced a write within %v (%v); free space on it, or repeat the command", probeTimeout, err)
	}
	resumeReports, err := s.local.Engine().WithholdReports(request.Shard)
	if err != nil {
		return rpc.Refusef("the shard was not changed: %v", err)
	}
	defer resumeReports()
	if err := s.fenceOtherReplicas(ctx, group, request); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return rpc.Refusef("the shard was not changed: %v", ctx.Err())
	}
	err = s.local.Engine().ForceRecovery(ctx, request.Shard, request.Term)
	if errors.Is(err, replica.ErrForcedRecoveryCanceled) {
		return rpc.Refusef("%v; repair the disk and repeat the command", err)
	}
	return err
}

// fenceOtherReplicas returns nil once no other reachable member can vote or acknowledge in the present epoch, and none has
// entries that the survivor lacks and the plan has not seen. The survivor is the local replica, and must withhold its reports.
func (s *server) fenceOtherReplicas(ctx context.Context, group *clustermap.Group, request Request) error {
	current := s.cache.Map()
	// The request may have waited for a paused process.
	observed := observation.Collect(ctx, s.local.Endpoint, current, current.ShardNodes(group.Shard))
	leader := observed.FindLeader(group.Shard)
	if leader != nil && !observed.IsBlockedByDiskError(group) {
		return rpc.Refusef("the shard was not changed, because node %q leads it by now", current.NodeName(leader.ID.Node()))
	}
	others := slices.Compact(slices.Sorted(slices.Values(append(observed.ListReportedMembers(group), request.ReportedMembers...))))
	others = slices.DeleteFunc(others, func(id topology.ReplicaID) bool { return id.Node() == s.local.NodeID() })
	fenceCtx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	var keptLogEnd consensus.Position
	var keptCommitIndex topology.LogIndex
	if status, _ := s.local.FindReplicaStatus(group.Shard); !status.IsDamaged && !status.HasLostData {
		keptLogEnd = consensus.Position{Index: status.LastIndex, Term: status.LastTerm}
		keptCommitIndex = status.CommitIndex
	}
	replies := make([]Reply, len(others))
	failures := make([]error, len(others))
	rpc.ForEachConcurrently(others, func(index int, id topology.ReplicaID) {
		replies[index], failures[index] = s.replicas.Send(fenceCtx, id.Node(), group, Request{
			Operation: Fence, Replica: id, Term: request.Term, KeptLogEnd: keptLogEnd, KeptCommitIndex: keptCommitIndex, IsLeaderBlocked: leader != nil,
		})
	})
	if err := errors.Join(failures...); err != nil {
		return rpc.Refusef("the shard was not changed, because another replica could not be stopped (%v); repeat the command", err)
	}
	status, _ := s.local.FindReplicaStatus(group.Shard)
	survivor := observation.NewReplicaReport(status)
	for index, reply := range replies {
		if survivor.LogEnd().IsOlderThan(reply.LogEnd) && request.NewestLogEnd.IsOlderThan(reply.LogEnd) {
			return rpc.Refusef("the shard was not changed, because node %q has a newer log by now, through index %d; %s",
				current.NodeName(others[index].Node()), reply.LogEnd.Index, ListingRemedy)
		}
	}
	return nil
}
