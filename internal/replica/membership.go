package replica

import (
	"errors"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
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
	if !h.options.Format.Allows(topology.Format2) {
		return func() (bool, error) { return true, nil }
	}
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
func (h *Host) ForceRecovery(shard topology.ShardID) error {
	return h.withGroup(shard, func(g *group) error {
		// Either segment could end after the local log, and would replace the new epoch's entries.
		if g.transfer.isInstalling {
			return errors.New("a segment is being installed; repeat the command")
		}
		if g.transfer.uncertainIndex > g.durableIndex {
			return errors.New("a segment install has failed, and may still take effect; restart the node and repeat the command")
		}
		g.cancelTransfer()
		g.core.ForceRecovery()
		h.options.Logger.Warn("forced recovery", "shard", shard, "epoch", consensus.EpochOf(g.core.Term()), "last_index", g.core.LastIndex())
		return nil
	})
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
