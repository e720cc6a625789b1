package metadata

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

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/sys/fatal"
)

const leadershipCheckInterval = 250 * time.Millisecond

// controller is the writer of the map during one term of the metadata group.
// All that a successor needs is in the map, so it may stop at any point.
type controller struct {
	agent  *Agent
	term   topology.Term
	logger *slog.Logger
	// reconcileDue and pushDue wake the reconciliation and push loops.
	reconcileDue, pushDue chan struct{}

	writer mapWriter

	// mutex guards the four fields below.
	mutex sync.Mutex
	// busyShards holds the shards that have a worker, each with the worker's planned move.
	busyShards map[topology.ShardID]*plannedMove
	// downSince holds, for each unreachable node, when it first missed a request for its report.
	downSince map[topology.NodeID]time.Time
	moves     *moveMonitor
	// failedNodes is the latest result of trackFailedNodes.
	failedNodes map[topology.NodeID]bool

	latestObservation atomic.Pointer[observation]
	workers           sync.WaitGroup
	// lastSuccessors maps a shard to the replica that a worker last asked to lead it.
	lastSuccessors sync.Map
	// Only reconcile uses the remaining fields.
	weights weightTracker
	// fullSince holds, for each nearly full node, when it became so.
	fullSince map[topology.NodeID]time.Time
	// failingSince holds, for each node that reports a disk failure, when it first did.
	failingSince map[topology.NodeID]time.Time
	// removalTime is when a node last left the map.
	removalTime time.Time
}

// runControllers runs a controller for each term in which this node leads the metadata group.
func (a *Agent) runControllers(ctx context.Context) {
	a.controllerHealth.recordSuccess(time.Now(), nil)
	for sleep(ctx, leadershipCheckInterval) {
		term := a.findControllerTerm()
		if term == 0 {
			a.controllerHealth.recordSuccess(time.Now(), nil)
			continue
		}
		termCtx, cancel := context.WithCancel(ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() {
			defer cancel()
			for sleep(termCtx, leadershipCheckInterval) {
				if a.findControllerTerm() != term {
					return
				}
			}
		})
		c := &controller{
			agent: a, term: term, logger: a.config.Logger.With("controller_term", term),
			reconcileDue: make(chan struct{}, 1), pushDue: make(chan struct{}, 1),
			busyShards: map[topology.ShardID]*plannedMove{}, downSince: map[topology.NodeID]time.Time{},
			moves: newMoveMonitor(max(2*a.config.HealDelay, minStallTimeout)),
		}
		c.writer = mapWriter{loadMap: a.Map, commitMap: c.commitMap}
		err := c.run(termCtx)
		if err != nil && termCtx.Err() == nil {
			c.logger.Warn("cannot start the controller", "error", err)
			a.controllerHealth.recordFailure(err)
		}
		cancel()
		watcher.Wait()
	}
}

// findControllerTerm returns the term in which this node leads the metadata group, or zero.
func (a *Agent) findControllerTerm() topology.Term {
	if a.Map().Group(topology.MetadataShard).replicaOn(a.NodeID()) == 0 {
		return 0
	}
	if status, _ := a.findLocalStatus(topology.MetadataShard); status.IsLeader {
		return status.Term
	}
	return 0
}

func (c *controller) run(ctx context.Context) error {
	a := c.agent
	stored, err := readStoredMap(ctx, a.engine.Load())
	if err != nil {
		return err
	}
	storedVersion := c.adoptStoredMap(stored)
	c.logger.Info("controller started", "map_version", a.Map().Version)
	if consensus.EpochOf(c.term) > 0 {
		// A forced recovery may have lost versions that other nodes have cached.
		c.synchronizeMaps(ctx, a.observeNodes(ctx, a.Map(), a.Map().listNodeIDs()))
	}
	status, _ := a.findLocalStatus(topology.MetadataShard)
	err = c.update(func(next *Map) error {
		// The cached map only advances, so it is at least the one that next continues.
		if err := checkMapOrigin(a.Map(), storedVersion, status.Membership.Voters, consensus.EpochOf(c.term)); err != nil {
			return err
		}
		next.beginTimeline(consensus.EpochOf(c.term), time.Now())
		return nil
	})
	if err != nil {
		return err
	}
	a.controller.Store(c)
	defer c.workers.Wait()
	defer a.controller.Store(nil)
	defer fatal.ExitOnPanic() // The workers end only with ctx.
	c.workers.Go(func() { c.runPushes(ctx) })
	for {
		c.reconcile(ctx)
		current := a.Map()
		interval := time.After(current.scaleInterval(time.Second, 15*time.Millisecond))
		isRunning := sleep(ctx, current.scaleInterval(20*time.Millisecond, 3*time.Millisecond))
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
func (c *controller) adoptStoredMap(stored *Map) uint64 {
	if stored == nil {
		return 1
	}
	a := c.agent
	cached, logged := a.Map().describeAncestry(), stored.describeAncestry()
	switch {
	case cached.isForkedFrom(logged) && logged.isStaleForkOf(cached):
		return 1 // The log lacks a committed map. It may end in an update that a later controller has discarded.
	case !cached.isForkedFrom(logged) && stored.Version < uint64(consensus.EpochOf(c.term))<<epochVersionShift:
		// Only the forced recovery may have committed stored, and other nodes may have that later controller's map. So
		// stored is not published, and the new epoch takes its content as that of the version before it.
		parent := stored.clone()
		parent.Version = cmp.Or(stored.BaseVersion, stored.Version-1)
		c.writer.loadMap = func() *Map {
			if current := a.Map(); current.Version >= stored.Version || current.describeAncestry().isForkedFrom(logged) {
				return current
			}
			return parent
		}
	default:
		a.install(stored)
	}
	return stored.Version
}

// checkMapOrigin refuses a cached map that is ahead of the controller's log and lists other voters. That log is
// on old disks, and a version that continued the map would pass for one of the present cluster.
func checkMapOrigin(cached *Map, storedVersion uint64, voters []topology.ReplicaID, epoch uint32) error {
	group := cached.Group(topology.MetadataShard)
	startsEpoch := cached.Version < uint64(epoch)<<epochVersionShift
	if cached.Version <= storedVersion || startsEpoch || haveSameElements(voters, group.Replicas) || haveSameElements(voters, group.members()) {
		return nil
	}
	return fmt.Errorf("cluster map version %d lists the metadata group %v, but the local log has version %d and the voters %v",
		cached.Version, group.members(), storedVersion, voters)
}

// reconcile collects the nodes' reports and starts whatever work the observation calls for.
func (c *controller) reconcile(ctx context.Context) {
	// A shard whose worker ends during the observation is described inconsistently by
	// the observation's map and reports, so it waits for the next call.
	c.mutex.Lock()
	busyShards := maps.Clone(c.busyShards)
	c.mutex.Unlock()
	clusterMap := c.agent.Map()
	observed := c.agent.observeNodesPaced(ctx, clusterMap, clusterMap.listNodeIDs(), controllerCallInterval)
	if ctx.Err() != nil {
		return
	}
	c.workers.Go(func() { c.synchronizeMaps(ctx, observed) })
	c.latestObservation.Store(observed)
	c.trackDownNodes(observed)
	now := time.Now()
	c.mutex.Lock()
	c.moves.observe(observed, now)
	avoidedNodes := c.moves.findAvoidedNodes(now)
	c.mutex.Unlock()
	decision := computePlan(observed, planConstraints{busyShards, avoidedNodes, c.trackFullNodes(observed, now), c.trackFailedNodes(observed, now)})
	weights := c.weights.computeChanges(observed, now)
	err := c.update(func(next *Map) error {
		isChanged := c.updateNodesAndFormat(next, observed, now) || len(weights) > 0
		isChanged = clearFounderDiskIDs(next, observed) || isChanged
		for shard, weight := range weights {
			next.Group(shard).Weight = weight
		}
		for shard, leader := range decision.leaders {
			if group := next.Group(shard); group.Version == clusterMap.Group(shard).Version {
				group.Replicas = preferLeader(group.Replicas, leader)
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
		c.agent.controllerHealth.recordFailure(err)
		return
	}
	planned := map[topology.ShardID]*plannedMove{}
	for _, move := range decision.moves {
		planned[move.shard] = &move
	}
	var workers []*groupWorker
	for index := range clusterMap.Groups {
		group := &clusterMap.Groups[index]
		leader := observed.findLeader(group.Shard)
		orphans := observed.findOrphans(group)
		if planned[group.Shard] != nil { // A replica that cannot be dropped must not delay the move.
			orphans = slices.DeleteFunc(orphans, func(id topology.ReplicaID) bool { return observed.hasDiskFailure(id.Node()) })
		}
		if _, isBusy := busyShards[group.Shard]; isBusy || leader == nil {
			continue
		}
		isSettled := group.Move == (Move{}) && len(leader.Learners) == 0 && group.isRecordOf(leader)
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
	c.agent.controllerHealth.recordSuccess(time.Now(), c.moves.findStalledMoves(observed, c.busyShards, now))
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
			notify(c.reconcileDue)
		} else if ctx.Err() == nil {
			c.logger.Info("membership change will be retried", "shard", FormatShard(worker.shard), "error", err)
		}
	})
}

// update commits and publishes the result of change, which may modify its argument.
func (c *controller) update(change func(next *Map) error) error { return c.writer.update(change) }

func (c *controller) commitMap(next *Map) error {
	err := writeStoredMap(c.agent.engine.Load(), c.term, next)
	if err != nil {
		return err
	}
	c.agent.install(next)
	notify(c.pushDue)
	return nil
}

// runPushes sends the newest map to the reachable nodes after each burst of updates.
func (c *controller) runPushes(ctx context.Context) {
	previous := c.agent.Map()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.pushDue:
		}
		current := c.agent.Map()
		// The nodes of the previous map include those that must learn of their removal.
		recipients := slices.Compact(slices.Sorted(slices.Values(append(previous.listNodeIDs(), current.listNodeIDs()...))))
		recipients = slices.DeleteFunc(recipients, func(id topology.NodeID) bool { return id == c.agent.NodeID() || c.measureDowntime(id) > 0 })
		c.workers.Go(func() { c.agent.pushMap(ctx, current.encoded, recipients) })
		previous = current
		sleep(ctx, current.scaleInterval(20*time.Millisecond, 2*time.Millisecond))
	}
}

// synchronizeMaps sends the map to the nodes that a push has missed, and fetches a newer one.
func (c *controller) synchronizeMaps(ctx context.Context, observed *observation) {
	var stale []topology.NodeID
	for id, report := range observed.reports {
		if report.MapVersion < observed.clusterMap.Version {
			stale = append(stale, id)
		} else if report.MapVersion > c.agent.Map().Version {
			c.agent.exchangeHellos(ctx, c.agent.findAddresses(id))
		}
	}
	c.agent.pushMap(ctx, c.agent.Map().encoded, stale)
}

func (c *controller) trackDownNodes(observed *observation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	downSince := map[topology.NodeID]time.Time{}
	for _, node := range observed.clusterMap.Nodes {
		if observed.reports[node.ID] == nil {
			downSince[node.ID] = cmp.Or(c.downSince[node.ID], time.Now())
		}
	}
	c.downSince = downSince
}

// trackFullNodes returns the nodes that have been nearly full for longer than a merge or another program's temporary file lasts.
func (c *controller) trackFullNodes(observed *observation, now time.Time) map[topology.NodeID]bool {
	fullSince := map[topology.NodeID]time.Time{}
	fullNodes := map[topology.NodeID]bool{}
	for id, report := range observed.reports {
		if measureDisk(report).computeUtilization(0) > highDiskUtilization {
			fullSince[id] = cmp.Or(c.fullSince[id], now)
			fullNodes[id] = now.Sub(fullSince[id]) >= min(c.agent.config.HealDelay, time.Minute)
		}
	}
	c.fullSince = fullSince
	return fullNodes
}

// trackFailedNodes returns the nodes that cannot write, and either have not for the heal delay or are to give up their replicas anyway.
func (c *controller) trackFailedNodes(observed *observation, now time.Time) map[topology.NodeID]bool {
	failingSince := map[topology.NodeID]time.Time{}
	failedNodes := map[topology.NodeID]bool{}
	for _, node := range observed.clusterMap.Nodes {
		if !observed.hasDiskFailure(node.ID) {
			continue
		}
		failingSince[node.ID] = cmp.Or(c.failingSince[node.ID], now)
		if node.State != NodeActive || now.Sub(failingSince[node.ID]) >= c.agent.config.HealDelay {
			failedNodes[node.ID] = true
		}
	}
	c.failingSince = failingSince
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failedNodes = failedNodes
	return failedNodes
}

func (s *observation) hasDiskFailure(id topology.NodeID) bool {
	return s.reports[id] != nil && s.reports[id].DiskFailure != ""
}

// isReplicaLost reports whether the replica is not expected to sync anything again.
func (c *controller) isReplicaLost(id topology.ReplicaID) bool {
	node := c.agent.Map().Node(id.Node())
	isDown := c.measureDowntime(id.Node()) > 0
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return node != nil && node.isLost(isDown) || c.failedNodes[id.Node()]
}

// avoidTarget lets the planner choose other nodes for a few observations.
func (c *controller) avoidTarget(id topology.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.moves.avoidedUntil[id] = time.Now().Add(c.agent.Map().scaleInterval(minStallTimeout, 150*time.Millisecond))
}

// isMoveStalled reports whether the shard's new replica has stopped gaining on its leader.
func (c *controller) isMoveStalled(group *Group) bool {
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
func (c *controller) updateNodesAndFormat(next *Map, observed *observation, now time.Time) bool {
	nodeCount := len(next.Nodes)
	isChanged := c.updateNodes(next)
	if len(next.Nodes) < nodeCount {
		c.removalTime = now
	}
	return now.Sub(c.removalTime) > next.scaleInterval(3*callTimeout, 10*time.Millisecond) && raiseFormat(next, observed) || isChanged
}

// updateNodes sets each node's Dead flag and deletes the leaving nodes that hold
// no replica. It reports whether it changed next.
func (c *controller) updateNodes(next *Map) bool {
	isChanged := false
	for index := range next.Nodes {
		node := &next.Nodes[index]
		downtime := c.measureDowntime(node.ID)
		if isDead := downtime > 0 && (node.Dead || downtime >= c.agent.config.HealDelay); isDead != node.Dead {
			c.logger.Info("node changed state", "node", node.Name, "is_dead", isDead)
			node.Dead = isDead
			isChanged = true
		}
	}
	next.Nodes = slices.DeleteFunc(next.Nodes, func(node Node) bool {
		isRemoved := node.State == NodeLeaving && !slices.ContainsFunc(next.Groups, func(group Group) bool { return group.replicaOn(node.ID) != 0 })
		isChanged = isChanged || isRemoved
		return isRemoved
	})
	return isChanged
}
