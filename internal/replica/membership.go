package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// removals tracks dropped replicas.
type removals struct {
	// tombstones lists the dropped replicas, which a delayed message must not recreate.
	tombstones []replicaKey
	// groups keep their files until their drop record is durable and their jobs and queries have ended.
	groups []*group
	// createRetryTick delays the recreation of replicas after an error.
	createRetryTick uint64
}

// Condition reports whether an operation has completed. The caller polls it between the Host's inputs.
type Condition func() (isDone bool, err error)

func (h *Host) withGroup(shard topology.ShardID, action func(*group) error) error {
	g := h.groups.find(shard)
	if g == nil {
		return ErrNoReplica
	}
	h.queueAdvance(g)
	return action(g)
}

// AwaitSync returns a Condition that holds once the changes made so far are durable.
func (h *Host) AwaitSync() Condition {
	p := &h.persistence
	target := p.startCount + 1
	return func() (bool, error) {
		return p.syncCount >= target || !p.isInFlight && !h.CanSync() && len(h.advanceQueue) == 0, nil
	}
}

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

func (h *Host) createGroup(key replicaKey, isRecovering bool) (*group, error) {
	replayed, err := h.openGroup(key)
	if err != nil {
		return nil, err
	}
	h.startGroup(replayed, isRecovering)
	return replayed.group, nil
}

// recreateGroup makes an empty, recovering replica for a member whose disk has lost it.
func (h *Host) recreateGroup(shard topology.ShardID, id topology.ReplicaID) *group {
	key := replicaKey{shard, id}
	if !slices.Contains(h.options.Placement[shard], h.options.Node) || h.hasLeftGroup(key) || h.now < h.removals.createRetryTick {
		return nil
	}
	g, err := h.createGroup(key, true)
	if err != nil {
		h.removals.createRetryTick = h.now + ticksPerSecond
		h.options.Logger.Error("cannot recreate a lost replica", "shard", shard, "error", err)
	}
	return g
}

// CreateReplica makes an empty replica under an ID that has never been used, so
// it has promised nothing and needs no recovery. The caller waits for the Condition
// before it passes the ID on. Repeating the call in the same process returns the same unused replica.
func (h *Host) CreateReplica(shard topology.ShardID) (topology.ReplicaID, Condition, error) {
	if g := h.groups.find(shard); g != nil {
		// A replica from an earlier process may be a stale copy of one that was used.
		if !g.isNew || g.core.LastIndex() > 0 || g.core.IsRecovering() {
			return g.core.ID(), nil, ErrReplicaExists
		}
		return g.core.ID(), h.AwaitSync(), nil
	}
	key := replicaKey{shard, topology.NewReplicaID(h.options.Node, 1+h.options.Random.Uint32N(1<<32-1))}
	directory := h.groupDirectory(shard, key.id)
	var opened *store.Store
	var report store.OpenReport
	var err error
	condition := Condition(func() (bool, error) { return false, nil })
	// A new directory takes several syncs, which must not delay the node's writes.
	h.env.Run(func() { opened, report, err = store.Open(h.options.FS, directory, h.options.Shared) }, func() {
		if err == nil && h.groups.find(shard) == nil {
			created := h.newGroup(key, opened, report)
			created.group.isNew = true
			h.startGroup(created, false)
			condition = h.AwaitSync()
			return
		}
		if err == nil {
			err = errors.New("another replica was created meanwhile")
			h.deleteStore(shard, opened, directory)
		}
		condition = func() (bool, error) { return false, fmt.Errorf("create a replica of shard %d: %w", shard, err) }
	})
	return key.id, func() (bool, error) { return condition() }, nil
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

// DropReplica deletes replica id, which a settled membership must exclude. It does nothing if id is not here.
func (h *Host) DropReplica(shard topology.ShardID, id topology.ReplicaID) error {
	g := h.groups.find(shard)
	if g == nil || g.core.ID() != id {
		return nil
	}
	if g.isLeader() {
		return fmt.Errorf("cannot drop replica %v: it leads shard %d", id, shard)
	}
	g.isDropped, g.dropSyncCount = true, h.persistence.startCount+1
	h.readStates.publish(g)
	h.failWaiters(g)
	g.failReads(ErrNotLeader)
	h.cancelTransfer(g)
	h.groups.set(shard, nil)
	h.sortedGroups = slices.DeleteFunc(slices.Clone(h.sortedGroups), func(other *group) bool { return other == g })
	h.addTombstone(replicaKey{shard, id})
	h.persistence.areDropsDue = true
	h.removals.groups = append(h.removals.groups, g)
	return nil
}

func (h *Host) addTombstone(key replicaKey) {
	if !h.isDropped(key) {
		h.removals.tombstones = append(h.removals.tombstones, key)
	}
}

func (h *Host) isDropped(key replicaKey) bool { return slices.Contains(h.removals.tombstones, key) }

// hasLeftGroup reports whether the replica was dropped, or is a founder that had been removed when this process started.
// An empty disk has no tombstones, and recreated founders could elect a first leader again.
func (h *Host) hasLeftGroup(key replicaKey) bool {
	return h.isDropped(key) || key.id == topology.NewReplicaID(h.options.Node, 0) && len(h.options.FoundingReplicas[key.shard]) == 0
}

func (h *Host) tickRemovals() {
	if h.now%heartbeatTicks != 0 {
		return
	}
	// An old disk may hold a replica that this node has since replaced by another member.
	for _, g := range h.sortedGroups {
		if !g.core.IsRecovering() {
			continue
		}
		// A member that this node has already dropped is a predecessor, which lagging peers still report.
		successor := g.core.FindSuccessor()
		if successor != 0 && !h.hasLeftGroup(replicaKey{g.shard, successor}) && h.DropReplica(g.shard, g.core.ID()) == nil {
			h.recreateGroup(g.shard, successor)
		}
	}
	h.removals.groups = slices.DeleteFunc(h.removals.groups, func(g *group) bool {
		if g.jobCount > 0 || h.persistence.syncCount < g.dropSyncCount {
			return false
		}
		h.releaseLeases(func(l *lease) bool { return l.group == g })
		g.releaseDigestSnapshot()
		if g.store.HasSnapshots() {
			return false
		}
		h.deleteStore(g.shard, g.store, h.groupDirectory(g.shard, g.core.ID()))
		return true
	})
}

func (h *Host) deleteStore(shard topology.ShardID, unused *store.Store, directory string) {
	var err error
	h.env.Run(func() {
		unused.Close()
		err = h.options.FS.RemoveAll(directory)
	}, func() {
		if err != nil {
			h.options.Logger.Error("cannot delete a dropped replica; the next start retries", "shard", shard, "error", err)
		}
	})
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
		h.cancelTransfer(g)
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
				h.sealGroup(g)
			}
			return g.durableIndex >= index, nil
		}
		return nil
	})
	return condition, err
}
