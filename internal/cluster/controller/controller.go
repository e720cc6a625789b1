package controller

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/sys/fatal"
)

// controller is the writer of the map during one term of the metadata group.
// All that a successor needs is in the map, so it may stop at any point.
type controller struct {
	runner *Runner
	term   topology.Term
	logger *slog.Logger
	// reconcileDue and pushDue wake the reconciliation and push loops.
	reconcileDue, pushDue chan struct{}

	writer mapWriter

	// mutex guards the four fields below.
	mutex sync.Mutex
	// busyShards holds the shards that have a worker, each with the worker's planned move.
	busyShards map[topology.ShardID]*placement.Move
	// downSince holds, for each unreachable node, when it first missed a request for its report.
	downSince map[topology.NodeID]time.Time
	moves     *moveMonitor
	// failedNodes is the latest result of trackFailedNodes.
	failedNodes map[topology.NodeID]bool

	latestObservation atomic.Pointer[observation.Snapshot]
	workers           sync.WaitGroup
	// lastSuccessors maps a shard to the replica that a worker last asked to lead it.
	lastSuccessors sync.Map
	// Only reconcile uses the remaining fields.
	weights placement.WeightTracker
	// fullSince holds, for each nearly full node, when it became so.
	fullSince map[topology.NodeID]time.Time
	// failingSince holds, for each node that reports a disk failure, when it first did.
	failingSince map[topology.NodeID]time.Time
	// removalTime is when a node last left the map.
	removalTime time.Time
}

func (c *controller) run(ctx context.Context) error {
	r := c.runner
	stored, err := readStoredMap(ctx, r.local.Engine())
	if err != nil {
		return err
	}
	storedVersion := c.adoptStoredMap(stored)
	c.logger.Info("controller started", "map_version", r.cache.Map().Version)
	if consensus.EpochOf(c.term) > 0 {
		// A forced recovery may have lost versions that other nodes have cached.
		c.runner.syncer.SynchronizeNodes(ctx, observation.Collect(ctx, r.local.Endpoint, r.cache.Map(), r.cache.Map().ListNodeIDs()))
	}
	status, _ := r.local.FindReplicaStatus(topology.MetadataShard)
	err = c.update(func(next *clustermap.Map) error {
		// The cached map only advances, so it is at least the one that next continues.
		if err := checkMapOrigin(r.cache.Map(), storedVersion, status.Membership.Voters, consensus.EpochOf(c.term)); err != nil {
			return err
		}
		next.BeginTimeline(consensus.EpochOf(c.term), time.Now())
		return nil
	})
	if err != nil {
		return err
	}
	r.controller.Store(c)
	defer c.workers.Wait()
	defer r.controller.Store(nil)
	defer fatal.ExitOnPanic() // The workers end only with ctx.
	c.workers.Go(func() { c.runPushes(ctx) })
	for {
		c.reconcile(ctx)
		current := r.cache.Map()
		interval := time.After(current.ScaleInterval(time.Second, 15*time.Millisecond))
		isRunning := rpc.Sleep(ctx, current.ScaleInterval(20*time.Millisecond, 3*time.Millisecond))
		if !isRunning {
			return nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-interval:
		case <-c.reconcileDue:
		}
	}
}

// adoptStoredMap makes the controller continue from stored, which may be nil, or from a newer cached map.
// It returns the version through which the log agrees with the cached map.
func (c *controller) adoptStoredMap(stored *clustermap.Map) uint64 {
	if stored == nil {
		return 1
	}
	r := c.runner
	cached, logged := r.cache.Map().DescribeAncestry(), stored.DescribeAncestry()
	switch {
	case cached.IsForkedFrom(logged) && logged.IsStaleForkOf(cached):
		return 1 // The log lacks a committed map. It may end in an update that a later controller has discarded.
	case !cached.IsForkedFrom(logged) && stored.Version < uint64(consensus.EpochOf(c.term))<<clustermap.EpochVersionShift:
		// Only the forced recovery may have committed stored, and other nodes may have that later controller's map. So
		// stored is not published, and the new epoch takes its content as that of the version before it.
		parent := stored.Clone()
		parent.Version = cmp.Or(stored.BaseVersion, stored.Version-1)
		c.writer.loadMap = func() *clustermap.Map {
			if current := r.cache.Map(); current.Version >= stored.Version || current.DescribeAncestry().IsForkedFrom(logged) {
				return current
			}
			return parent
		}
	default:
		r.cache.Install(stored)
	}
	return stored.Version
}

// checkMapOrigin refuses a cached map that is ahead of the controller's log and lists other voters. That log is
// on old disks, and a version that continued the map would pass for one of the present cluster.
func checkMapOrigin(cached *clustermap.Map, storedVersion uint64, voters []topology.ReplicaID, epoch uint32) error {
	group := cached.Group(topology.MetadataShard)
	startsEpoch := cached.Version < uint64(epoch)<<clustermap.EpochVersionShift
	if cached.Version <= storedVersion || startsEpoch || clustermap.HaveSameElements(voters, group.Replicas) || clustermap.HaveSameElements(voters, group.Members()) {
		return nil
	}
	return fmt.Errorf("cluster map version %d lists the metadata group %v, but the local log has version %d and the voters %v",
		cached.Version, group.Members(), storedVersion, voters)
}

// reconcile collects the nodes' reports and starts whatever work the observation calls for.
func (c *controller) reconcile(ctx context.Context) {
	// A shard whose worker ends during the observation is described inconsistently by
	// the observation's map and reports, so it waits for the next call.
	c.mutex.Lock()
	busyShards := maps.Clone(c.busyShards)
	c.mutex.Unlock()
	clusterMap := c.runner.cache.Map()
	observed := observation.CollectPaced(ctx, c.runner.local.Endpoint, clusterMap, clusterMap.ListNodeIDs(), observation.ControllerCallInterval)
	if ctx.Err() != nil {
		return
	}
	c.workers.Go(func() { c.runner.syncer.SynchronizeNodes(ctx, observed) })
	c.latestObservation.Store(observed)
	c.trackDownNodes(observed)
	now := time.Now()
	c.mutex.Lock()
	c.moves.observe(observed, now)
	avoidedNodes := c.moves.findAvoidedNodes(now)
	c.mutex.Unlock()
	decision := placement.ComputePlan(observed, placement.Constraints{BusyShards: busyShards, AvoidedNodes: avoidedNodes, FullNodes: c.trackFullNodes(observed, now), FailedNodes: c.trackFailedNodes(observed, now)})
	weights := c.weights.ComputeChanges(observed, now)
	err := c.update(func(next *clustermap.Map) error {
		isChanged := c.updateNodesAndFormat(next, observed, now) || len(weights) > 0
		isChanged = clearFounderDiskIDs(next, observed) || isChanged
		for shard, weight := range weights {
			next.Group(shard).Weight = weight
		}
		for shard, leader := range decision.Leaders {
			if group := next.Group(shard); group.Version == clusterMap.Group(shard).Version {
				group.Replicas = clustermap.PreferLeader(group.Replicas, leader)
				group.Version = next.Version
				isChanged = true
			}
		}
		if !isChanged {
			return errUnchanged
		}
		return nil
	})
	if err != nil {
		c.logger.Warn("cannot update the cluster map", "error", err)
		c.runner.controllerHealth.recordFailure(err)
		return
	}
	planned := map[topology.ShardID]*placement.Move{}
	for _, move := range decision.Moves {
		planned[move.Shard] = &move
	}
	var workers []*groupWorker
	for index := range clusterMap.Groups {
		group := &clusterMap.Groups[index]
		leader := observed.FindLeader(group.Shard)
		orphans := observed.FindOrphans(group)
		if planned[group.Shard] != nil { // A replica that cannot be dropped must not delay the move.
			orphans = slices.DeleteFunc(orphans, func(id topology.ReplicaID) bool { return observed.HasDiskFailure(id.Node()) })
		}
		if _, isBusy := busyShards[group.Shard]; isBusy || leader == nil {
			continue
		}
		isSettled := group.Move == (clustermap.Move{}) && len(leader.Learners) == 0 && observation.IsRecordOf(group, leader)
		if !isSettled || len(orphans) > 0 {
			workers = append(workers, &groupWorker{controller: c, shard: group.Shard, leader: leader.ID.Node(), orphans: orphans})
		} else if move := planned[group.Shard]; move != nil {
			workers = append(workers, &groupWorker{controller: c, shard: group.Shard, leader: leader.ID.Node(), planned: move})
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, worker := range workers {
		c.startWorker(ctx, worker)
	}
	c.runner.controllerHealth.recordSuccess(time.Now(), c.moves.findStalledMoves(observed, c.busyShards, now))
}

// startWorker requires c.mutex.
func (c *controller) startWorker(ctx context.Context, worker *groupWorker) {
	c.busyShards[worker.shard] = worker.planned
	c.workers.Go(func() {
		err := worker.run(ctx)
		c.mutex.Lock()
		delete(c.busyShards, worker.shard)
		c.moves.recordResult(worker.shard, err)
		c.mutex.Unlock()
		if err == nil {
			rpc.Notify(c.reconcileDue)
		} else if ctx.Err() == nil {
			c.logger.Info("membership change will be retried", "shard", clustermap.FormatShard(worker.shard), "error", err)
		}
	})
}

// update commits and publishes the result of change, which may modify its argument.
func (c *controller) update(change func(next *clustermap.Map) error) error {
	return c.writer.update(change)
}

func (c *controller) commitMap(next *clustermap.Map) error {
	err := writeStoredMap(c.runner.local.Engine(), c.term, next)
	if err != nil {
		return err
	}
	c.runner.cache.Install(next)
	rpc.Notify(c.pushDue)
	return nil
}

// runPushes sends the newest map to the reachable nodes after each burst of updates.
func (c *controller) runPushes(ctx context.Context) {
	previous := c.runner.cache.Map()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.pushDue:
		}
		current := c.runner.cache.Map()
		// The nodes of the previous map include those that must learn of their removal.
		recipients := slices.Compact(slices.Sorted(slices.Values(append(previous.ListNodeIDs(), current.ListNodeIDs()...))))
		recipients = slices.DeleteFunc(recipients, func(id topology.NodeID) bool { return id == c.runner.local.NodeID() || c.measureDowntime(id) > 0 })
		c.workers.Go(func() { c.runner.syncer.PushMap(ctx, current.Encoded(), recipients) })
		previous = current
		rpc.Sleep(ctx, current.ScaleInterval(20*time.Millisecond, 2*time.Millisecond))
	}
}

func (c *controller) trackDownNodes(observed *observation.Snapshot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	downSince := map[topology.NodeID]time.Time{}
	for _, node := range observed.Map.Nodes {
		if observed.Reports[node.ID] == nil {
			downSince[node.ID] = cmp.Or(c.downSince[node.ID], time.Now())
		}
	}
	c.downSince = downSince
}

// trackFullNodes returns the nodes that have been nearly full for longer than a merge or another program's temporary file lasts.
func (c *controller) trackFullNodes(observed *observation.Snapshot, now time.Time) map[topology.NodeID]bool {
	fullSince := map[topology.NodeID]time.Time{}
	fullNodes := map[topology.NodeID]bool{}
	for id, report := range observed.Reports {
		if placement.IsNearlyFull(report) {
			fullSince[id] = cmp.Or(c.fullSince[id], now)
			fullNodes[id] = now.Sub(fullSince[id]) >= min(c.runner.healDelay, time.Minute)
		}
	}
	c.fullSince = fullSince
	return fullNodes
}

// trackFailedNodes returns the nodes that cannot write, and have been so for the heal delay or are draining anyway.
func (c *controller) trackFailedNodes(observed *observation.Snapshot, now time.Time) map[topology.NodeID]bool {
	failingSince := map[topology.NodeID]time.Time{}
	failedNodes := map[topology.NodeID]bool{}
	for _, node := range observed.Map.Nodes {
		if !observed.HasDiskFailure(node.ID) {
			continue
		}
		failingSince[node.ID] = cmp.Or(c.failingSince[node.ID], now)
		if node.State != clustermap.NodeActive || now.Sub(failingSince[node.ID]) >= c.runner.healDelay {
			failedNodes[node.ID] = true
		}
	}
	c.failingSince = failingSince
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failedNodes = failedNodes
	return failedNodes
}

// isReplicaLost reports whether the replica is not expected to sync anything again.
func (c *controller) isReplicaLost(id topology.ReplicaID) bool {
	node := c.runner.cache.Map().Node(id.Node())
	isDown := c.measureDowntime(id.Node()) > 0
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return node != nil && node.IsLost(isDown) || c.failedNodes[id.Node()]
}

// avoidTarget lets the planner choose other nodes for a few observations.
func (c *controller) avoidTarget(id topology.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.moves.avoidedUntil[id] = time.Now().Add(c.runner.cache.Map().ScaleInterval(minStallTimeout, 150*time.Millisecond))
}

// isMoveStalled reports whether the shard's new replica has stopped gaining on its leader.
func (c *controller) isMoveStalled(group *clustermap.Group) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.moves.isStalled(group)
}

// measureDowntime returns for how long the node has missed every request for its report.
func (c *controller) measureDowntime(id topology.NodeID) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if since, found := c.downSince[id]; found {
		return max(1, time.Since(since))
	}
	return 0
}

// updateNodesAndFormat reports whether it changed next. The format rises only once
// a removed node has been sent a map without it, which an earlier release must still be able to decode.
func (c *controller) updateNodesAndFormat(next *clustermap.Map, observed *observation.Snapshot, now time.Time) bool {
	nodeCount := len(next.Nodes)
	isChanged := c.updateNodes(next)
	if len(next.Nodes) < nodeCount {
		c.removalTime = now
	}
	return now.Sub(c.removalTime) > next.ScaleInterval(3*rpc.CallTimeout, 10*time.Millisecond) && raiseFormat(next, observed) || isChanged
}

// updateNodes sets each node's Dead flag and deletes the leaving nodes that hold
// no replica. It reports whether it changed next.
func (c *controller) updateNodes(next *clustermap.Map) bool {
	isChanged := false
	for index := range next.Nodes {
		node := &next.Nodes[index]
		downtime := c.measureDowntime(node.ID)
		if isDead := downtime > 0 && (node.Dead || downtime >= c.runner.healDelay); isDead != node.Dead {
			c.logger.Info("node changed state", "node", node.Name, "is_dead", isDead)
			node.Dead = isDead
			isChanged = true
		}
	}
	next.Nodes = slices.DeleteFunc(next.Nodes, func(node clustermap.Node) bool {
		isRemoved := node.State == clustermap.NodeLeaving && !slices.ContainsFunc(next.Groups, func(group clustermap.Group) bool { return group.ReplicaOn(node.ID) != 0 })
		isChanged = isChanged || isRemoved
		return isRemoved
	})
	return isChanged
}

// raiseFormat sets next.FormatVersion to the greatest version that every node of next has reported to
// support, and reports whether that is an increase. An unreachable node prevents an increase.
func raiseFormat(next *clustermap.Map, observed *observation.Snapshot) bool {
	supported := topology.NewestFormat
	for _, node := range next.Nodes {
		report := observed.Reports[node.ID]
		if report == nil {
			return false
		}
		supported = min(supported, report.SupportedFormat)
	}
	if supported <= next.FormatVersion {
		return false
	}
	next.FormatVersion = supported
	return true
}

// clearFounderDiskIDs removes the ID of each node whose founding groups all have a leader, and reports whether it changed next.
func clearFounderDiskIDs(next *clustermap.Map, observed *observation.Snapshot) (isChanged bool) {
	if !slices.ContainsFunc(next.Nodes, func(node clustermap.Node) bool { return node.FounderDiskID != "" }) {
		return false
	}
	isFounding := map[topology.NodeID]bool{}
	for _, group := range next.Groups {
		if observed.FindLeader(group.Shard) == nil {
			for _, id := range group.Founders {
				isFounding[id] = true
			}
		}
	}
	for index := range next.Nodes {
		if node := &next.Nodes[index]; node.FounderDiskID != "" && !isFounding[node.ID] {
			node.FounderDiskID = ""
			isChanged = true
		}
	}
	return isChanged
}
