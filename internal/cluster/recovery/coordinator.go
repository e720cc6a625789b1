// Package recovery plans and carries out the operator's two remedies for a group that cannot elect a leader:
// a vouch for a disk, and a forced recovery from one surviving replica.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Coordinator carries out an operator's vouch or forced recovery. It runs on any node, because the controller may be down.
type Coordinator struct {
	local    *localnode.Process
	cache    *mapsync.Cache
	syncer   *mapsync.Syncer
	updates  *mapupdate.Client
	replicas *replicaops.Client

	// mutex serializes increases of reservedEpoch.
	mutex         sync.Mutex
	reservedEpoch atomic.Uint32
}

// NewCoordinator returns a coordinator that also serves the epoch reservations of other nodes.
func NewCoordinator(local *localnode.Process, cache *mapsync.Cache, syncer *mapsync.Syncer, updates *mapupdate.Client, replicas *replicaops.Client) *Coordinator {
	c := &Coordinator{local: local, cache: cache, syncer: syncer, updates: updates, replicas: replicas}
	reserveProcedure.Serve(local.Endpoint, c.handleReserve)
	return c
}

// ReservedEpoch returns the greatest epoch with which an operator has tried to recover the metadata group since this process started.
func (c *Coordinator) ReservedEpoch() uint32 { return c.reservedEpoch.Load() }

// ForceRecovery restarts each group that has lost its majority from its best reachable replica. Unless isConfirmed, it only
// says what it would do. Otherwise it abandons no more than plan, the Shards of an earlier result, which may be nil.
func (c *Coordinator) ForceRecovery(ctx context.Context, isConfirmed bool, plan []ForcedRecovery) (ForcedRecoveryResult, error) {
	observed, verifying, err := c.observeForRecovery(ctx)
	if err != nil {
		return ForcedRecoveryResult{}, err
	}
	result := buildRecoveryResult(observed)
	result.Applied = isConfirmed
	if err := checkSingleHistory(observed, result.Shards); err != nil {
		return ForcedRecoveryResult{}, err
	}
	if len(result.Shards) == 0 && result.DiskRefusal != "" {
		return ForcedRecoveryResult{}, rpc.Refusef("nothing was changed: %s", result.DiskRefusal)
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
	return result, c.applyForcedRecoveries(ctx, result.Shards, observed)
}

// observeForRecovery observes all nodes. Where a recovery has a choice of replicas, they first check their files and repair
// them from each other, so that no copy's data is abandoned. It also returns the replicas whose check is still running.
func (c *Coordinator) observeForRecovery(ctx context.Context) (_ *observation.Snapshot, verifying map[shardReplica]bool, err error) {
	observed, err := c.syncer.ObserveWithNewestMap(ctx)
	if err != nil {
		return nil, nil, err
	}
	current := observed.Map
	candidates := listReplicasToCheck(observed)
	if len(candidates) == 0 {
		return observed, nil, nil
	}
	replies := make([]replicaops.Reply, len(candidates))
	rpc.ForEachConcurrently(candidates, func(index int, candidate shardReplica) {
		// After an error the next observation shows whatever damage is known.
		replies[index], _ = c.replicas.Call(ctx, candidate.id.Node(), current.Group(candidate.shard), replicaops.Repair, candidate.id)
	})
	verifying = map[shardReplica]bool{}
	for index, candidate := range candidates {
		verifying[candidate] = replies[index].IsVerifying
	}
	observed, err = c.syncer.ObserveWithNewestMap(ctx)
	return observed, verifying, err
}

// listReplicasToCheck returns the replicas with data of each group that needs a forced recovery and has several.
func listReplicasToCheck(observed *observation.Snapshot) (candidates []shardReplica) {
	for _, recovery := range planForcedRecovery(observed) {
		reports := slices.DeleteFunc(slices.Clone(observed.Replicas[recovery.group.Shard]), func(report *observation.ReplicaReport) bool {
			// A former replica of a data shard can become the survivor: preferFormerReplica.
			return report.LastIndex == 0 || report.Shard == topology.MetadataShard && !slices.Contains(recovery.group.Members(), report.ID)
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

// applyForcedRecoveries recovers the metadata group first, because the data shards reserve their epoch there.
func (c *Coordinator) applyForcedRecoveries(ctx context.Context, recoveries []ForcedRecovery, observed *observation.Snapshot) error {
	newest := findNewestEpochs(observed)
	recoveries = slices.DeleteFunc(slices.Clone(recoveries), func(recovery ForcedRecovery) bool { return recovery.Node == "" })
	recoveryCount := len(recoveries)
	if last := len(recoveries) - 1; last >= 0 && recoveries[last].group.Shard == topology.MetadataShard {
		epoch := chooseMetadataEpoch(observed, newest.Metadata)
		c.reserveMetadataEpoch(ctx, slices.Collect(maps.Keys(observed.Reports)), epoch)
		if err := c.forceReplica(ctx, recoveries[last], epoch); err != nil {
			return err
		}
		recoveries = recoveries[:last]
	}
	if len(recoveries) == 0 {
		return nil
	}
	var epoch uint32
	err := c.updates.UpdateRecord(ctx, epochRecordKey, func(previous string) (_ string, err error) {
		epoch, err = drawEpoch(previous, newest.Data)
		return strconv.FormatUint(uint64(epoch), 10), err
	})
	if err != nil {
		return fmt.Errorf("no data shard was recovered, because that needs a working metadata group; see `sensorlog status`, and repeat the command: %w", err)
	}
	failures := make([]error, len(recoveries))
	rpc.ForEachConcurrently(recoveries, func(index int, recovery ForcedRecovery) { failures[index] = c.forceReplica(ctx, recovery, epoch) })
	err = errors.Join(failures...)
	if err != nil && (len(recoveries) < recoveryCount || slices.Contains(failures, nil)) {
		return fmt.Errorf("%w\nthe other listed groups were recovered, so keep the given-up nodes stopped", err)
	}
	return err
}

// forceReplica makes the survivor the only voter of epoch. A node that has lost its replica first creates an empty one.
func (c *Coordinator) forceReplica(ctx context.Context, recovery ForcedRecovery, epoch uint32) error {
	c.local.Logger.Warn("forcing recovery", "shard", recovery.Shard, "node", recovery.Node, "epoch", epoch,
		"lost_nodes", recovery.LostNodes, "rebuilt_nodes", recovery.RebuiltNodes)
	node := recovery.survivor.Node()
	request := replicaops.Request{
		Operation: replicaops.ForceRecovery, Replica: recovery.survivor, LastIndex: recovery.LastIndex, PlannedTerm: recovery.Term,
		ReportedMembers: recovery.reportedMembers, NewestLogEnd: recovery.newestLogEnd,
		Term: newRecoveryTerm(epoch),
	}
	if recovery.emptyOrphan != 0 {
		if _, err := c.replicas.Call(ctx, node, recovery.group, replicaops.Drop, recovery.emptyOrphan); err != nil {
			return err
		}
	}
	if recovery.isAbsent {
		reply, err := c.replicas.Call(ctx, node, recovery.group, replicaops.Create, 0)
		if err != nil {
			return err
		}
		request.Replica = reply.Replica
	}
	_, err := c.replicas.Send(ctx, node, recovery.group, request)
	if err != nil && !rpc.IsRefusal(err) {
		return fmt.Errorf("%w; the recovery may have taken effect, so keep the given-up nodes stopped and repeat the command", err)
	}
	return err
}
