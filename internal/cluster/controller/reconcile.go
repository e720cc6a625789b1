package controller

import (
	"context"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/controller/rules"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// withState calls step under the mutex of the rules' state, with the present time.
func (c *controller) withState(step func(state *rules.State, now time.Time)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	step(c.state, time.Now())
}

// reconcile collects the nodes' reports, and carries out what the rules decide from them.
func (c *controller) reconcile(ctx context.Context) {
	r := c.runner
	c.withState(func(state *rules.State, _ time.Time) { state.BeginObservation() })
	current := r.cache.Map()
	observed := observation.CollectPaced(ctx, r.local.Endpoint, current, current.ListNodeIDs(), observation.ControllerCallInterval)
	if ctx.Err() != nil {
		return
	}
	c.workers.Go(func() { r.syncer.SynchronizeNodes(ctx, observed) })
	c.latestObservation.Store(observed)
	var decision rules.Decision
	c.withState(func(state *rules.State, now time.Time) { decision = state.Step(observed, now) })
	err := c.update(func(next *clustermap.Map) error {
		previous := clustermap.Map{Nodes: slices.Clone(next.Nodes), ShardCount: next.ShardCount}
		isChanged := false
		c.withState(func(state *rules.State, _ time.Time) { isChanged = state.ChangeMap(decision, next) })
		if !isChanged {
			return errUnchanged
		}
		if next.ShardCount > previous.ShardCount {
			c.logger.Warn("the cluster map has rolled back, and adopts the added shards that the nodes report", "shard_count", next.ShardCount)
		}
		for _, node := range next.Nodes {
			if node.Dead != previous.Node(node.ID).Dead {
				c.logger.Info("node changed state", "node", node.Name, "is_dead", node.Dead)
			}
		}
		return nil
	})
	if err != nil {
		c.logger.Warn("cannot update the cluster map", "error", err)
		r.controllerHealth.recordFailure(err)
		return
	}
	c.withState(func(state *rules.State, now time.Time) {
		tasks, stalledMoves := state.StartTasks(decision)
		for _, task := range tasks {
			c.workers.Go(func() { c.runTask(ctx, task) })
		}
		r.controllerHealth.recordSuccess(now, stalledMoves)
	})
}

// runTask carries out the task's actions until it finishes. When ctx ends, the controller's state is discarded with the task.
func (c *controller) runTask(ctx context.Context, task *rules.Task) {
	logger := c.logger.With("shard", clustermap.FormatShard(task.Shard))
	var result rules.Result
	for ctx.Err() == nil {
		var action rules.Action
		c.withState(func(state *rules.State, now time.Time) {
			action = state.StepTask(task, result, c.runner.cache.Map(), now)
		})
		if action.LogMessage != "" {
			logger.Info(action.LogMessage, action.LogAttributes...)
		}
		result = rules.Result{}
		switch action.Kind {
		case rules.Wait:
			rpc.Sleep(ctx, action.Delay)
		case rules.Describe:
			result.Reply, result.Err = c.describeGroup(ctx, action.Group, action.Node)
		case rules.Call:
			result.Reply, result.Err = c.runner.replicas.Call(ctx, action.Node, action.Group, action.Operation, action.Replica)
		case rules.UpdateGroup:
			result.Err = c.update(action.ChangeMap)
		case rules.Finish:
			if action.Err == nil {
				rpc.Notify(c.reconcileDue)
			} else {
				logger.Info("membership change will be retried", "error", action.Err)
			}
			return
		}
	}
}

// describeGroup returns the report of the group's leader, which was on node last. It follows a change of leader,
// because the next observation of a large cluster is many seconds away.
func (c *controller) describeGroup(ctx context.Context, group *clustermap.Group, node topology.NodeID) (replicaops.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.OperationTimeout)
	defer cancel()
	for {
		reply, err := c.runner.replicas.Call(ctx, node, group, replicaops.Describe, 0)
		if err == nil || !rpc.Sleep(ctx, 25*time.Millisecond) {
			return reply, err
		}
		node = c.runner.local.Engine().FindLeaders(ctx, []topology.ShardID{group.Shard}, true)[0]
		if node == 0 {
			return reply, err
		}
	}
}
