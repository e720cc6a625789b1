package metadata

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// fenceTimeout bounds the calls that fence the other replicas. Each waits up to a second for its disk.
const fenceTimeout = 3 * time.Second

// listReportedMembers returns the members of group that have reported.
func (s *observation) listReportedMembers(group *Group) []topology.ReplicaID {
	return slices.DeleteFunc(slices.Clone(group.members()), func(id topology.ReplicaID) bool { return s.findReplica(group.Shard, id) == nil })
}

// fenceOtherReplicas returns nil once no other reachable member can vote or acknowledge in the present epoch, and none has
// entries that the survivor lacks and the plan has not seen. The survivor is the local replica, and must withhold its reports.
func (a *Agent) fenceOtherReplicas(ctx context.Context, group *Group, request replicaRequest) error {
	current := a.Map()
	// The request may have waited for a paused process.
	observed := a.observeNodes(ctx, current, current.ShardNodes(group.Shard))
	if leader := observed.findLeader(group.Shard); leader != nil {
		return refusef("the shard was not changed, because node %q leads it by now", current.nodeName(leader.ID.Node()))
	}
	others := slices.Compact(slices.Sorted(slices.Values(append(observed.listReportedMembers(group), request.ReportedMembers...))))
	others = slices.DeleteFunc(others, func(id topology.ReplicaID) bool { return id.Node() == a.NodeID() })
	fenceCtx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	replies := make([]replicaReply, len(others))
	failures := make([]error, len(others))
	forEachConcurrently(others, func(index int, id topology.ReplicaID) {
		replies[index], failures[index] = a.callReplica(fenceCtx, id.Node(), group, operationFence, id)
	})
	if err := errors.Join(failures...); err != nil {
		return refusef("the shard was not changed, because another replica could not be stopped (%v); repeat the command", err)
	}
	status, _ := a.findLocalStatus(group.Shard)
	survivor := newReplicaReport(status)
	for index, reply := range replies {
		if survivor.logEnd().IsOlderThan(reply.LogEnd) && request.NewestLogEnd.IsOlderThan(reply.LogEnd) {
			return refusef("the shard was not changed, because node %q has a newer log by now, through index %d; %s",
				current.nodeName(others[index].Node()), reply.LogEnd.Index, listingRemedy)
		}
	}
	return nil
}
