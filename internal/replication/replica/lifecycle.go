package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

// lifecycle opens, creates and drops this node's replicas.
type lifecycle struct {
	*groupSet
	persistence *persistence
	sender      *segmentSender
	proposals   *proposalHandler
	// droppedGroups keep their files until their drop record is durable and their jobs and queries have ended.
	droppedGroups []*group
	// savingGroups are writing their logs in setAsideGroup.
	savingGroups []*group
	// createRetryTick delays the recreation of replicas after an error.
	createRetryTick uint64
	// unfoundedShards are the added shards whose founding replica is still to be created. With isFounding, that of the first is being opened.
	unfoundedShards []topology.ShardID
	isFounding      bool
}

// openGroup opens a replica's store, and starts its log at the end of the segments.
func (c *lifecycle) openGroup(key replicaKey) (*replayedGroup, error) {
	opened, report, err := store.Open(diskspace.RetainInodes(c.options.FS), c.groupDirectory(key.shard, key.id), c.options.Shared)
	if err != nil {
		return nil, fmt.Errorf("open shard %d: %w", key.shard, err)
	}
	return c.newGroup(key, opened, report), nil
}

func (c *lifecycle) newGroup(key replicaKey, opened *store.Store, report store.OpenReport) *replayedGroup {
	durable := opened.Durable()
	g := &group{shard: key.shard, store: opened, sealedIndex: durable.Index, durableIndex: durable.Index, startTick: c.now}
	if key.id == topology.NewReplicaID(c.options.Node, 0) {
		for _, node := range c.options.FoundingReplicas[key.shard] {
			g.founding.Voters = append(g.founding.Voters, topology.NewReplicaID(node, 0))
		}
	}
	replayed := &replayedGroup{replicaKey: key, group: g, isDamaged: report.Damaged, damageCause: report.Cause}
	replayed.state.Base, replayed.state.Membership = decodeStorePosition(durable)
	return replayed
}

// logDamage must not be called for a dropped replica, whose interrupted deletion looks like damage.
func (c *lifecycle) logDamage(replayed *replayedGroup) {
	if replayed.isDamaged {
		c.options.Logger.Error("damaged files were quarantined; the replica recovers from its peers", "shard", replayed.shard, "cause", replayed.damageCause)
	}
}

func (c *lifecycle) startGroup(replayed *replayedGroup, isRecovering bool) {
	c.logDamage(replayed)
	g := replayed.group
	state := replayed.state
	state.HardState.Recovering = state.HardState.Recovering || isRecovering
	_, isPending := slices.BinarySearch(c.options.PendingShards, g.shard)
	if isRecovering && !replayed.hasState && c.options.IsFoundingOver && !isPending {
		state.HardState.DataLoss = consensus.LossProven
	}
	if replayed.isReplaced {
		state.Entries = nil
	}
	if state.Base.Index == 0 {
		state.Membership = g.founding
	}
	g.core = consensus.New(replayed.id, &c.config, g, state, c.now)
	if isPending {
		g.core.SetFirstTerm(c.options.FirstTerm)
	}
	c.addGroup(g)
}

func (c *lifecycle) createGroup(key replicaKey, isRecovering bool) (*group, error) {
	replayed, err := c.openGroup(key)
	if err != nil {
		return nil, err
	}
	c.startGroup(replayed, isRecovering)
	return replayed.group, nil
}

// recreateGroup makes an empty, recovering replica for a member whose disk has lost it.
func (c *lifecycle) recreateGroup(shard topology.ShardID, id topology.ReplicaID) *group {
	key := replicaKey{shard, id}
	if !slices.Contains(c.options.Placement[shard], c.options.Node) || c.hasLeftGroup(key) || c.now < c.createRetryTick || slices.Contains(c.unfoundedShards, shard) {
		return nil
	}
	g, err := c.createGroup(key, true)
	if err != nil {
		c.createRetryTick = c.now + ticksPerSecond
		c.options.Logger.Error("cannot recreate a lost replica", "shard", shard, "error", err)
	}
	return g
}

// addFoundingReplicas starts to create those of foundingReplicas whose shards the present placement lacks.
func (c *lifecycle) addFoundingReplicas(foundingReplicas map[topology.ShardID][]topology.NodeID) {
	added := maps.Clone(foundingReplicas)
	maps.DeleteFunc(added, func(shard topology.ShardID, _ []topology.NodeID) bool { return c.options.Placement[shard] != nil })
	if len(added) == 0 {
		return
	}
	c.unfoundedShards = append(c.unfoundedShards, slices.Sorted(maps.Keys(added))...)
	maps.Copy(added, c.options.FoundingReplicas)
	c.options.FoundingReplicas = added
	c.foundNextGroup()
}

// foundNextGroup opens one founding replica at a time, in the background, because a new directory takes several syncs.
// It starts as recovering, like one that is absent at the start of the process: another disk may have held it.
func (c *lifecycle) foundNextGroup() {
	if c.isFounding || c.now < c.createRetryTick {
		return
	}
	id := topology.NewReplicaID(c.options.Node, 0)
	c.unfoundedShards = slices.DeleteFunc(c.unfoundedShards, func(shard topology.ShardID) bool {
		return c.groups.find(shard) != nil || c.hasLeftGroup(replicaKey{shard, id})
	})
	if len(c.unfoundedShards) == 0 {
		return
	}
	key := replicaKey{c.unfoundedShards[0], id}
	directory := c.groupDirectory(key.shard, id)
	var opened *store.Store
	var report store.OpenReport
	var err error
	c.isFounding = true
	c.env.Run(func() {
		opened, report, err = store.Open(diskspace.RetainInodes(c.options.FS), directory, c.options.Shared)
	}, func() {
		c.isFounding = false
		switch {
		case err != nil:
			c.createRetryTick = c.now + ticksPerSecond
			c.options.Logger.Error("cannot create the replica of an added shard", "shard", key.shard, "error", err)
		case c.groups.find(key.shard) != nil:
			c.unfoundedShards = c.unfoundedShards[1:]
			c.deleteStore(key.shard, opened, directory)
		default:
			c.startGroup(c.newGroup(key, opened, report), true)
		}
		c.foundNextGroup()
	})
}

func (c *lifecycle) createReplica(shard topology.ShardID) (topology.ReplicaID, Condition, error) {
	if g := c.groups.find(shard); g != nil {
		// A replica from an earlier process may be a stale copy of one that was used.
		if !g.isNew || g.core.LastIndex() > 0 || g.core.IsRecovering() {
			return g.core.ID(), nil, ErrReplicaExists
		}
		return g.core.ID(), c.persistence.awaitSync(), nil
	}
	key := replicaKey{shard, topology.NewReplicaID(c.options.Node, 1+c.options.Random.Uint32N(1<<32-1))}
	directory := c.groupDirectory(shard, key.id)
	var opened *store.Store
	var report store.OpenReport
	var err error
	condition := Condition(func() (bool, error) { return false, nil })
	// A new directory takes several syncs, which must not delay the node's writes.
	c.env.Run(func() {
		opened, report, err = store.Open(diskspace.RetainInodes(c.options.FS), directory, c.options.Shared)
	}, func() {
		if err == nil && c.groups.find(shard) == nil {
			created := c.newGroup(key, opened, report)
			created.group.isNew = true
			c.startGroup(created, false)
			if c.isStopping { // Host.BeginShutdown may have passed, and the replica must not be promoted before the exit.
				created.group.core.BeginShutdown()
			}
			condition = c.persistence.awaitSync()
			return
		}
		if err == nil {
			err = errors.New("another replica was created meanwhile")
			c.deleteStore(shard, opened, directory)
		}
		condition = func() (bool, error) { return false, fmt.Errorf("create a replica of shard %d: %w", shard, err) }
	})
	return key.id, func() (bool, error) { return condition() }, nil
}

func (c *lifecycle) dropReplica(shard topology.ShardID, id topology.ReplicaID) error {
	g := c.groups.find(shard)
	if g == nil || g.core.ID() != id {
		return nil
	}
	if g.isLeader() {
		return fmt.Errorf("cannot drop replica %v: it leads shard %d", id, shard)
	}
	c.dropGroup(g)
	return nil
}

func (c *lifecycle) dropGroup(g *group) {
	g.isDropped = true
	g.dropSyncCount = c.persistence.startCount + 1
	c.proposals.failWaiters(g)
	g.failReads(ErrNotLeader)
	g.cancelTransfer()
	g.cancelLeaderTiering()
	c.groups.set(g.shard, nil)
	c.sortedGroups = slices.DeleteFunc(slices.Clone(c.sortedGroups), func(other *group) bool { return other == g })
	c.persistence.addTombstone(replicaKey{g.shard, g.core.ID()})
	c.persistence.areDropsDue = true
	c.droppedGroups = append(c.droppedGroups, g)
}

// hasLeftGroup reports whether the replica was dropped, or is a founder that had been removed when this process started.
// An empty disk has no tombstones, and recreated founders could elect a first leader again.
func (c *lifecycle) hasLeftGroup(key replicaKey) bool {
	return c.persistence.isDropped(key) || key.id == topology.NewReplicaID(c.options.Node, 0) && len(c.options.FoundingReplicas[key.shard]) == 0
}

func (c *lifecycle) tick() {
	if c.now%HeartbeatTicks != 0 {
		return
	}
	c.foundNextGroup()
	// An old disk may hold a replica that this node has since replaced by another member.
	for _, g := range c.sortedGroups {
		if !g.core.IsRecovering() {
			continue
		}
		// A member that this node has already dropped is a predecessor, which lagging peers still report.
		successor := g.core.FindSuccessor()
		if successor == 0 || c.hasLeftGroup(replicaKey{g.shard, successor}) {
			continue
		}
		// The successor's data is gone with its disk, and the peers may have lost theirs too.
		if !slices.Contains(c.savingGroups, g) && c.now >= c.createRetryTick {
			c.setAsideGroup(g, 0, func(err error) { c.replaceGroup(g, successor, err) })
		}
	}
	c.droppedGroups = slices.DeleteFunc(c.droppedGroups, func(g *group) bool {
		if g.jobCount > 0 || c.persistence.syncCount < g.dropSyncCount {
			return false
		}
		c.sender.releaseLeases(func(l *lease) bool { return l.group == g })
		g.releaseDigestSnapshot()
		if g.store.HasSnapshots() {
			return false
		}
		c.deleteStore(g.shard, g.store, c.groupDirectory(g.shard, g.core.ID()))
		return true
	})
}

// replaceGroup drops g for its successor, unless saveErr says that it could not be set aside.
func (c *lifecycle) replaceGroup(g *group, successor topology.ReplicaID, saveErr error) {
	if saveErr != nil {
		c.createRetryTick = c.now + ticksPerSecond
		c.options.Logger.Error("cannot replace a former replica", "shard", g.shard, "error", saveErr)
	} else if !g.isDropped && g.core.FindSuccessor() == successor {
		c.dropGroup(g)
		c.recreateGroup(g.shard, successor)
	}
}

func (c *lifecycle) deleteStore(shard topology.ShardID, unused *store.Store, directory string) {
	var err error
	c.env.Run(func() {
		unused.Close()
		err = c.removeDirectory(directory)
	}, func() {
		if err != nil {
			c.options.Logger.Error("cannot delete a dropped replica; the next start retries", "shard", shard, "error", err)
		}
	})
}
