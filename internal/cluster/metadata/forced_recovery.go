package metadata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

const (
	// epochRecordKey names the record with the greatest epoch that any forced recovery of a data shard has reserved.
	epochRecordKey = "shard_epoch"
	// epochStepDivisor limits the random step between two reserved epochs to that fraction of the unused ones.
	epochStepDivisor = 64
	// probeTimeout bounds the survivor's test of its disk, and leaves the rest of operationTimeout for the recovery.
	probeTimeout = 3 * time.Second
	// verifyTimeout and repairTimeout bound the waits for a replica to check and repair its files. Their sum is below operationTimeout.
	verifyTimeout = 4 * time.Second
	repairTimeout = 5 * time.Second
)

// ForceRecovery restarts each group that has lost its majority from its best reachable replica. Unless isConfirmed, it only
// says what it would do. Otherwise it gives up no more than plan, the Shards of an earlier result, which may be nil.
func (a *Agent) ForceRecovery(ctx context.Context, isConfirmed bool, plan []ForcedRecovery) (ForcedRecoveryResult, error) {
	observed, verifying, err := a.observeForRecovery(ctx)
	if err != nil {
		return ForcedRecoveryResult{}, err
	}
	result := observed.buildRecoveryResult()
	result.Applied = isConfirmed
	if len(result.Shards) == 0 && result.DiskRefusal != "" {
		return ForcedRecoveryResult{}, refusef("nothing was changed: %s", result.DiskRefusal)
	}
	if !isConfirmed {
		return result, nil
	}
	if err := result.checkPlan(plan); err != nil {
		return ForcedRecoveryResult{}, err
	}
	for _, recovery := range result.Shards {
		if verifying[shardReplica{recovery.group.Shard, recovery.survivor}] {
			return ForcedRecoveryResult{}, fmt.Errorf("nothing was changed: node %q is still checking the files of shard %s, before the other copies are deleted; repeat the command",
				recovery.Node, recovery.Shard)
		}
	}
	return result, a.applyForcedRecoveries(ctx, result.Shards, observed)
}

// observeForRecovery observes all nodes. Where a recovery has a choice of replicas, they first check their files and repair
// them from each other, so that no copy's data is given up. It also returns the replicas whose check is still running.
func (a *Agent) observeForRecovery(ctx context.Context) (_ *observation, verifying map[shardReplica]bool, err error) {
	observed, err := a.observeWithNewestMap(ctx)
	if err != nil {
		return nil, nil, err
	}
	current := observed.clusterMap
	candidates := listReplicasToCheck(observed)
	if len(candidates) == 0 {
		return observed, nil, nil
	}
	replies := make([]replicaReply, len(candidates))
	forEachConcurrently(candidates, func(index int, candidate shardReplica) {
		// After an error the next observation shows whatever damage is known.
		replies[index], _ = a.callReplica(ctx, candidate.id.Node(), current.Group(candidate.shard), operationRepair, candidate.id)
	})
	verifying = map[shardReplica]bool{}
	for index, candidate := range candidates {
		verifying[candidate] = replies[index].IsVerifying
	}
	observed, err = a.observeWithNewestMap(ctx)
	return observed, verifying, err
}

// listReplicasToCheck returns the replicas with data of each group that needs a forced recovery and has several.
func listReplicasToCheck(observed *observation) (candidates []shardReplica) {
	for _, recovery := range planForcedRecovery(observed) {
		reports := slices.DeleteFunc(slices.Clone(observed.replicas[recovery.group.Shard]), func(report *replicaReport) bool {
			// A former replica of a data shard can become the survivor: preferFormerReplica.
			return report.LastIndex == 0 || report.Shard == topology.MetadataShard && !slices.Contains(recovery.group.members(), report.ID)
		})
		for index := 0; index < len(reports) && len(reports) > 1; index++ {
			candidates = append(candidates, shardReplica{recovery.group.Shard, reports[index].ID})
		}
	}
	return candidates
}

type shardReplica struct {
	shard topology.ShardID
	id    topology.ReplicaID
}

// handleRepair checks and repairs the local replica. Both go on after their timeouts.
func (a *Agent) handleRepair(ctx context.Context, shard topology.ShardID) (isVerifying bool, err error) {
	verifyCtx, cancelVerify := context.WithTimeout(ctx, verifyTimeout)
	defer cancelVerify()
	if err := a.engine.Load().VerifyFiles(verifyCtx, shard); errors.Is(err, context.DeadlineExceeded) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	repairCtx, cancelRepair := context.WithTimeout(ctx, repairTimeout)
	defer cancelRepair()
	return false, a.engine.Load().RepairFromRecoveringPeers(repairCtx, shard)
}

// findNewestEpochs returns the greatest epochs that the map or any node that has reported knows.
func (s *observation) findNewestEpochs() (newest replica.Epochs) {
	for _, group := range s.clusterMap.Groups {
		newest.Raise(group.Shard, group.Epoch)
	}
	for _, report := range s.reports {
		newest.Data = max(newest.Data, report.RouteEpochs.Data)
		newest.Metadata = max(newest.Metadata, report.RouteEpochs.Metadata, uint32(report.MapVersion>>epochVersionShift))
		for _, replica := range report.Replicas {
			newest.Raise(replica.Shard, consensus.EpochOf(replica.Term))
		}
	}
	return newest
}

// applyForcedRecoveries recovers the metadata group first, because the data shards reserve their epoch there.
func (a *Agent) applyForcedRecoveries(ctx context.Context, recoveries []ForcedRecovery, observed *observation) error {
	newest := observed.findNewestEpochs()
	recoveries = slices.DeleteFunc(slices.Clone(recoveries), func(recovery ForcedRecovery) bool { return recovery.Node == "" })
	recoveryCount := len(recoveries)
	if last := len(recoveries) - 1; last >= 0 && recoveries[last].group.Shard == topology.MetadataShard {
		a.reserveMetadataEpoch(ctx, slices.Collect(maps.Keys(observed.reports)), newest.Metadata+1)
		if err := a.forceReplica(ctx, recoveries[last], newest.Metadata+1); err != nil {
			return err
		}
		recoveries = recoveries[:last]
	}
	if len(recoveries) == 0 {
		return nil
	}
	var epoch uint32
	err := a.UpdateRecord(ctx, epochRecordKey, func(previous string) (_ string, err error) {
		epoch, err = drawEpoch(previous, newest.Data)
		return strconv.FormatUint(uint64(epoch), 10), err
	})
	if err != nil {
		return fmt.Errorf("no data shard was recovered, because that needs a working metadata group; see `sensorlog status`, and repeat the command: %w", err)
	}
	failures := make([]error, len(recoveries))
	forEachConcurrently(recoveries, func(index int, recovery ForcedRecovery) { failures[index] = a.forceReplica(ctx, recovery, epoch) })
	err = errors.Join(failures...)
	if err != nil && (len(recoveries) < recoveryCount || slices.Contains(failures, nil)) {
		return fmt.Errorf("%w\nthe other listed groups were recovered, so keep the given-up nodes stopped", err)
	}
	return err
}

// reserveMetadataEpoch makes nodes report epoch from now on, so that a later recovery exceeds it even if nobody hears from this one's survivor.
func (a *Agent) reserveMetadataEpoch(ctx context.Context, nodes []topology.NodeID, epoch uint32) {
	forEachConcurrently(nodes, func(_ int, node topology.NodeID) {
		_, _ = a.reserveProcedure.call(ctx, node, callTimeout, epoch) // One node that remembers it is enough.
	})
}

func (a *Agent) handleReserve(_ context.Context, epoch uint32) (struct{}, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reservedEpoch.Store(max(a.reservedEpoch.Load(), epoch))
	return struct{}{}, nil
}

// drawEpoch returns an epoch above the reserved one and newestEpoch. The step is random,
// so that a cluster whose nodes were all rolled back is unlikely to reach an epoch that a client has seen.
func drawEpoch(reservedRecord string, newestEpoch uint32) (uint32, error) {
	reserved, err := strconv.ParseUint(cmp.Or(reservedRecord, "0"), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("record %q: %w", epochRecordKey, err)
	}
	used := max(uint32(reserved), newestEpoch)
	if used >= consensus.MaxEpoch {
		return 0, refusef("the cluster has reached shard epoch %d, the limit for forced recoveries; restore a backup into a new cluster", used)
	}
	return used + 1 + rand.Uint32N(1+(consensus.MaxEpoch-used-1)/epochStepDivisor), nil
}

// forceReplica makes the survivor the only voter of epoch. A node that has lost its replica first creates an empty one.
func (a *Agent) forceReplica(ctx context.Context, recovery ForcedRecovery, epoch uint32) error {
	a.config.Logger.Warn("forcing recovery", "shard", recovery.Shard, "node", recovery.Node, "epoch", epoch,
		"lost_nodes", recovery.LostNodes, "rebuilt_nodes", recovery.RebuiltNodes)
	node := recovery.survivor.Node()
	request := replicaRequest{
		Operation: operationForceRecovery, Replica: recovery.survivor, LastIndex: recovery.LastIndex, PlannedTerm: recovery.Term,
		ReportedMembers: recovery.reportedMembers, NewestLogEnd: recovery.newestLogEnd,
		// With the time, the terms of two recoveries differ and ascend even if their epochs are equal.
		Term: consensus.NewEpochTerm(epoch, uint64(time.Now().UnixMilli()/10)),
	}
	if recovery.emptyOrphan != 0 {
		if _, err := a.callReplica(ctx, node, recovery.group, operationDrop, recovery.emptyOrphan); err != nil {
			return err
		}
	}
	if recovery.isAbsent {
		reply, err := a.callReplica(ctx, node, recovery.group, operationCreate, 0)
		if err != nil {
			return err
		}
		request.Replica = reply.Replica
	}
	_, err := a.sendReplicaRequest(ctx, node, recovery.group, request)
	if err != nil && !isRefusal(err) {
		return fmt.Errorf("%w; the recovery may have taken effect, so keep the given-up nodes stopped and repeat the command", err)
	}
	return err
}

// handleForceRecovery refuses if the local replica is no longer the one that the plan has listed.
func (a *Agent) handleForceRecovery(ctx context.Context, group *Group, request replicaRequest) error {
	status, _ := a.findLocalStatus(request.Shard)
	if status.ID != request.Replica || status.LastIndex < request.LastIndex {
		return refusef("the node has replica %v with last index %d, expected replica %v with %d; repeat the command",
			status.ID, status.LastIndex, request.Replica, request.LastIndex)
	}
	if epoch := consensus.EpochOf(status.Term); request.Term != 0 && epoch >= consensus.EpochOf(request.Term) {
		return refusef("another forced recovery has started epoch %d meanwhile", epoch)
	}
	// Another copy of the request may have recovered the shard, with a lower epoch.
	if request.PlannedTerm != 0 && request.LastIndex > 0 && status.Term != request.PlannedTerm {
		return refusef("the replica is in term %d by now, expected term %d; %s", status.Term, request.PlannedTerm, listingRemedy)
	}
	// A recovery that is canceled for its disk leaves the replica counted as lost.
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := a.engine.Load().ProbeDisk(probeCtx, request.Shard); err != nil {
		return refusef("the shard was not changed, because the disk has not synced a write within %v (%v); free space on it, or repeat the command", probeTimeout, err)
	}
	resumeReports, err := a.engine.Load().WithholdReports(request.Shard)
	if err != nil {
		return refusef("the shard was not changed: %v", err)
	}
	defer resumeReports()
	if err := a.fenceOtherReplicas(ctx, group, request); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return refusef("the shard was not changed: %v", ctx.Err())
	}
	err = a.engine.Load().ForceRecovery(ctx, request.Shard, request.Term)
	if errors.Is(err, replica.ErrForcedRecoveryCanceled) {
		return refusef("%v; repair the disk and repeat the command", err)
	}
	return err
}
