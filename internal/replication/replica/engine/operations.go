package engine

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// digestWait is how long Digest waits for a follower to apply the digest entry.
const digestWait = 10 * time.Second

// fullDiskTimeout is how long Flush and Digest wait while the disk is full.
const fullDiskTimeout = 3 * time.Second

// await polls condition, at intervals that grow from 250 µs to one tick.
func (e *Engine) await(ctx context.Context, condition replica.Condition) error {
	for interval := 250 * time.Microsecond; ; interval = min(2*interval, replica.TickInterval) {
		isDone := false
		err := replica.ErrStopped
		e.update(func() { isDone, err = condition() })
		if isDone || err != nil {
			return err
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// perform starts an operation on the Host and waits for the Condition that it returns.
func (e *Engine) perform(ctx context.Context, start func() (replica.Condition, error)) error {
	var condition replica.Condition
	err := replica.ErrStopped
	e.update(func() { condition, err = start() })
	if err != nil {
		return err
	}
	return e.await(ctx, condition)
}

// performUnlessDiskIsFull is perform, but fails if the disk is full after fullDiskTimeout. A slow disk does not end the wait.
func (e *Engine) performUnlessDiskIsFull(ctx context.Context, start func() (replica.Condition, error)) error {
	deadline := time.Now().Add(fullDiskTimeout)
	return e.perform(ctx, func() (replica.Condition, error) {
		condition, err := start()
		return func() (bool, error) {
			if isDone, err := condition(); isDone || err != nil || time.Now().Before(deadline) {
				return isDone, err
			}
			if failure := e.host.DiskStatus().WriteFailure; errors.Is(failure, syscall.ENOSPC) {
				return false, fmt.Errorf("the disk of node %d is full; remove files other than sensorlog's, or enlarge it: %w", e.node, failure)
			}
			return false, nil
		}, err
	})
}

// performDurably runs operation and waits until its changes are durable.
func (e *Engine) performDurably(ctx context.Context, operation func() error) error {
	return e.perform(ctx, func() (replica.Condition, error) { return e.host.AwaitSync(), operation() })
}

// FindLeaders returns each shard's leader, or zero where none answered before
// ctx ended. With refresh it ignores the cache and waits for each leader's own answer.
func (e *Engine) FindLeaders(ctx context.Context, shards []topology.ShardID, refresh bool) []topology.NodeID {
	leaders := make([]topology.NodeID, len(shards))
	var since uint64
	if refresh {
		e.update(func() { since = e.host.ConfirmationCount() })
	}
	// After an error the leaders that are still missing stay zero.
	_ = e.await(ctx, func() (bool, error) {
		isComplete := true
		for i, shard := range shards {
			leaders[i] = e.host.FindLeader(shard, since)
			isComplete = isComplete && leaders[i] != 0
		}
		return isComplete, nil
	})
	return leaders
}

// Status returns the state of every local replica, ascending by shard.
func (e *Engine) Status() (statuses []replica.Status) {
	e.update(func() { statuses = e.host.Status() })
	return statuses
}

// FindStatus returns the state of the local replica of shard, if there is one.
func (e *Engine) FindStatus(shard topology.ShardID) (status replica.Status, isFound bool) {
	e.update(func() { status, isFound = e.host.FindStatus(shard) })
	return status, isFound
}

// SetPlacement replaces the placement, which the caller must not modify afterwards.
// Leadership of a shard moves to the first node in its list.
func (e *Engine) SetPlacement(placement map[topology.ShardID][]topology.NodeID) {
	e.update(func() { e.host.SetPlacement(placement) })
}

// SetShards calls replica.Host.SetShards. The caller must not modify the arguments afterwards.
func (e *Engine) SetShards(placement, foundingReplicas map[topology.ShardID][]topology.NodeID, pendingShards []topology.ShardID, firstTerm topology.Term) {
	e.update(func() { e.host.SetShards(placement, foundingReplicas, pendingShards, firstTerm) })
}

// CreateReplica durably creates an empty replica under an unused ID. If a used
// replica is in the way, it returns that replica's ID and ErrReplicaExists.
func (e *Engine) CreateReplica(ctx context.Context, shard topology.ShardID) (id topology.ReplicaID, err error) {
	err = e.perform(ctx, func() (condition replica.Condition, err error) {
		id, condition, err = e.host.CreateReplica(shard)
		return condition, err
	})
	return id, err
}

// ChangeMembership returns once change has committed. It is idempotent, and must run on the shard's leader.
func (e *Engine) ChangeMembership(ctx context.Context, shard topology.ShardID, change replica.Change) error {
	return e.perform(ctx, func() (replica.Condition, error) { return e.host.ChangeMembership(shard, change) })
}

// TransferLeadership starts to hand the shard's leadership to the voter on node.
func (e *Engine) TransferLeadership(shard topology.ShardID, node topology.NodeID) error {
	err := replica.ErrStopped
	e.update(func() { err = e.host.TransferLeadership(shard, node) })
	return err
}

// DropReplica deletes replica id, which a committed membership must exclude. It deletes a leader only if that is of an earlier epoch than epoch.
func (e *Engine) DropReplica(ctx context.Context, shard topology.ShardID, id topology.ReplicaID, epoch uint32) error {
	return e.performDurably(ctx, func() error {
		e.host.DropEarlierEpoch(shard, id, epoch)
		return e.host.DropReplica(shard, id)
	})
}

// SetAsideReplica returns once a drop of replica id would keep its files and its log, unless it has only the entries through redundantIndex.
func (e *Engine) SetAsideReplica(ctx context.Context, shard topology.ShardID, id topology.ReplicaID, redundantIndex topology.LogIndex) error {
	return e.perform(ctx, func() (replica.Condition, error) { return e.host.SetAsideReplica(shard, id, redundantIndex), nil })
}

// Vouch ends the replica's recovery on the operator's word that its disk is current.
func (e *Engine) Vouch(ctx context.Context, shard topology.ShardID) error {
	return e.performDurably(ctx, func() error { return e.host.Vouch(shard) })
}

// WithholdReports makes the local replica ignore polls until resumeReports is called.
func (e *Engine) WithholdReports(shard topology.ShardID) (resumeReports func(), err error) {
	var resume func()
	err = replica.ErrStopped
	e.update(func() { resume, err = e.host.WithholdReports(shard) })
	return func() { e.update(resume) }, err
}

// Fence is Host.Fence. It is in effect at once, and outlasts a restart once it has returned, even if the disk does not sync.
func (e *Engine) Fence(ctx context.Context, shard topology.ShardID, id topology.ReplicaID, currentEpoch uint32) (logEnd consensus.Position, err error) {
	err = replica.ErrStopped
	e.update(func() { logEnd, err = e.host.Fence(shard, id, currentEpoch) })
	if err == nil && !e.awaitSyncBriefly(ctx, shard) && !e.update(func() { e.host.KeepFenceWithoutDisk(shard) }) {
		err = replica.ErrStopped
	}
	return logEnd, err
}

// awaitSyncBriefly waits up to a second for a sync of the replica's state.
func (e *Engine) awaitSyncBriefly(ctx context.Context, shard topology.ShardID) (isSynced bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return e.ProbeDisk(ctx, shard) == nil // The status reports a disk that fails.
}

// ForceRecovery makes the local replica the shard's only voter, in a new epoch that starts in minimumTerm or later.
func (e *Engine) ForceRecovery(ctx context.Context, shard topology.ShardID, minimumTerm topology.Term) error {
	err := e.perform(ctx, func() (replica.Condition, error) {
		if err := e.host.ForceRecoveryInTerm(shard, minimumTerm); err != nil {
			return nil, err
		}
		return e.host.AwaitForcedRecovery(shard)
	})
	if err == nil {
		// A crash before the next sync would cancel the recovery. It is in effect even if that sync fails.
		e.awaitSyncBriefly(ctx, shard)
	}
	return err
}

// ProbeDisk returns once a write of the replica has been synced.
func (e *Engine) ProbeDisk(ctx context.Context, shard topology.ShardID) error {
	return e.perform(ctx, func() (replica.Condition, error) { return e.host.ProbeDisk(shard) })
}

// VerifyFiles returns once the replica has checked all of its files. The check outlasts ctx.
func (e *Engine) VerifyFiles(ctx context.Context, shard topology.ShardID) error {
	return e.perform(ctx, func() (replica.Condition, error) { return e.host.VerifyFiles(shard) })
}

// RepairFromRecoveringPeers returns once the replica has no damaged file. The repair outlasts ctx.
func (e *Engine) RepairFromRecoveringPeers(ctx context.Context, shard topology.ShardID) error {
	return e.perform(ctx, func() (replica.Condition, error) { return e.host.RepairFromRecoveringPeers(shard) })
}

// FindRouteEpochs returns the epochs of the leaders that this node has heard of.
func (e *Engine) FindRouteEpochs() (epochs replica.Epochs) {
	e.update(func() { epochs = e.host.FindRouteEpochs() })
	return epochs
}

// Flush returns once segments cover everything that the local replica has applied.
func (e *Engine) Flush(ctx context.Context, shard topology.ShardID) error {
	return e.performUnlessDiskIsFull(ctx, func() (replica.Condition, error) { return e.host.FlushOrResign(shard) })
}

// Digest returns every member's digest at one new index. It must run on the shard's leader.
func (e *Engine) Digest(ctx context.Context, shard topology.ShardID) (digests replica.ShardDigests, err error) {
	err = e.performUnlessDiskIsFull(ctx, func() (condition replica.Condition, err error) {
		digests, condition, err = e.host.ProposeDigest(shard)
		return condition, err
	})
	if err != nil {
		return replica.ShardDigests{}, err
	}
	var calls sync.WaitGroup
	for i := range digests.Replicas {
		result := &digests.Replicas[i]
		calls.Go(func() { result.Digest, result.Err = e.fetchDigest(ctx, result.Replica.Node(), shard, digests.Index) })
	}
	calls.Wait()
	return digests, nil
}

func (e *Engine) fetchDigest(ctx context.Context, node topology.NodeID, shard topology.ShardID, index topology.LogIndex) (store.Digest, error) {
	if node != e.node {
		var cancel context.CancelFunc
		ctx, cancel = e.transport.WatchPeer(ctx, node)
		defer cancel()
	}
	for deadline := time.Now().Add(digestWait); time.Now().Before(deadline); time.Sleep(replica.TickInterval) {
		reply, err := (*engineEnvironment)(e).Call(ctx, node, replica.EncodeDigestCall(shard, index))
		if err != nil {
			return store.Digest{}, err
		}
		if len(reply) > 0 {
			return replica.DecodeDigestReply(reply)
		}
	}
	return store.Digest{}, fmt.Errorf("the replica did not apply index %d within %v", index, digestWait)
}
