package replica

import (
	"errors"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/routing"
)

// Condition reports whether an operation has completed. The caller polls it between the Host's inputs.
type Condition func() (isDone bool, err error)

// awaitEntry returns a Condition that holds once the leader's entry at index has been applied.
func (g *group) awaitEntry(index topology.LogIndex) Condition {
	term := g.core.Term()
	return func() (bool, error) {
		if g.isDropped || g.core.Term() != term || !g.isLeader() {
			return false, ErrNotLeader
		}
		return g.core.Applied() >= index, nil
	}
}

// ChangeMembership proposes change on the shard's leader.
func (h *Host) ChangeMembership(shard topology.ShardID, change Change) (condition Condition, err error) {
	err = h.withGroup(shard, func(g *group) error {
		index, err := g.core.ProposeChange(change)
		isApplied := g.awaitEntry(index)
		condition = func() (bool, error) {
			isDone, err := isApplied()
			return isDone && g.core.IsMembershipSettled(), err
		}
		return err
	})
	return condition, err
}

// Vouch shortens the replica's recovery on the operator's word that its disk is current.
func (h *Host) Vouch(shard topology.ShardID) error {
	return h.withGroup(shard, func(g *group) error { return g.core.Vouch() })
}

// BeginShutdown lets each replica that has a dead peer leave a token with the other one. Such a replica stops working.
func (h *Host) BeginShutdown() Condition {
	groups := slices.Clone(h.sortedGroups)
	for _, g := range groups {
		g.core.BeginShutdown()
		h.queueAdvance(g)
	}
	return func() (bool, error) {
		return !slices.ContainsFunc(groups, func(g *group) bool { return !g.isDropped && !g.core.IsShutdownDone() }), nil
	}
}

// ForceRecovery makes the local replica the shard's only voter. Writes that only other replicas hold are lost.
func (h *Host) ForceRecovery(shard topology.ShardID) error { return h.ForceRecoveryInTerm(shard, 0) }

// ForceRecoveryInTerm is ForceRecovery with a new epoch that starts in minimumTerm or later.
func (h *Host) ForceRecoveryInTerm(shard topology.ShardID, minimumTerm topology.Term) error {
	return h.withGroup(shard, func(g *group) error {
		// Either segment could end after the local log, and would replace the new epoch's entries.
		if g.transfer.isInstalling {
			return errors.New("a segment is being installed; repeat the command")
		}
		if g.transfer.uncertainIndex > g.durableIndex {
			return errors.New("a segment install has failed, and may still take effect; restart the node and repeat the command")
		}
		g.cancelTransfer()
		g.core.ForceRecovery(minimumTerm)
		h.options.Logger.Warn("forced recovery", "shard", shard, "epoch", consensus.EpochOf(g.core.Term()), "last_index", g.core.LastIndex())
		return nil
	})
}

// Epochs holds the greatest shard epochs that a node knows.
type Epochs = routing.Epochs

// FindRouteEpochs returns the epochs of the leaders that this node has heard of.
func (h *Host) FindRouteEpochs() Epochs { return h.router.FindNewestEpochs() }

// RepairFromRecoveringPeers lets a damaged replica also fetch segments from members whose poll has not ended. The Condition holds once it is intact.
func (h *Host) RepairFromRecoveringPeers(shard topology.ShardID) (condition Condition, err error) {
	err = h.withGroup(shard, func(g *group) error {
		g.transfer.repairsFromPollingPeers = true
		condition = func() (bool, error) { return g.isDropped || !g.store.NeedsRepair(), nil }
		return nil
	})
	return condition, err
}

// Flush seals the replica's applied entries. The Condition holds once segments cover them.
func (h *Host) Flush(shard topology.ShardID) (condition Condition, err error) {
	err = h.withGroup(shard, func(g *group) error {
		index := g.core.Applied()
		condition = func() (bool, error) {
			if g.isDropped {
				return false, ErrNoReplica
			}
			if g.sealedIndex < index {
				g.sealMemtable()
			}
			return g.durableIndex >= index, nil
		}
		return nil
	})
	return condition, err
}

// CreateReplica makes an empty replica under an ID that has never been used, so
// it has promised nothing and needs no recovery. The caller waits for the Condition
// before it passes the ID on. Repeating the call in the same process returns the same unused replica.
func (h *Host) CreateReplica(shard topology.ShardID) (topology.ReplicaID, Condition, error) {
	return h.lifecycle.createReplica(shard)
}

// DropReplica deletes replica id, which a settled membership must exclude. It does nothing if id is not here.
func (h *Host) DropReplica(shard topology.ShardID, id topology.ReplicaID) error {
	return h.lifecycle.dropReplica(shard, id)
}

// DropEarlierEpoch deletes replica id if its epoch precedes epoch, even if it leads. As the only voter of its epoch, it would never step down.
func (h *Host) DropEarlierEpoch(shard topology.ShardID, id topology.ReplicaID, epoch uint32) {
	if g := h.groups.find(shard); g != nil && g.core.ID() == id && consensus.EpochOf(g.core.Term()) < epoch {
		h.lifecycle.dropGroup(g)
	}
}
