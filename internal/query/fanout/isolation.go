package fanout

import (
	"context"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// An isolated node (replica.Stalls.IsIsolated) does not repeat a read that needs a leader, and records a faultIsolated.
// While both last, it refuses such reads before they wait. So only a failure consults the signal.
// journal/bugs/cut-off-node-holds-queries.md has the options.

var errIsolated = fmt.Errorf("%w: %s", plan.ErrUnavailable, replica.IsolationReason)

func (d *Dispatcher) isIsolated() bool { return d.Config.IsIsolated != nil && d.Config.IsIsolated() }

// recordIsolation makes the node refuse leader reads, and the follower reads of shard: none for MetadataShard. It returns errIsolated.
func (d *Dispatcher) recordIsolation(shard topology.ShardID) error {
	d.health.recordFault(fault{kind: faultIsolated, shard: shard}, isolationLifetime)
	return errIsolated
}

// checkIsolation returns errIsolated if the node is still isolated, and faults rule out a read of shards at consistency.
func (d *Dispatcher) checkIsolation(ctx context.Context, faults []fault, consistency plan.Consistency, shards []topology.ShardID) error {
	for _, found := range faults {
		switch {
		case found.kind != faultIsolated:
		case !d.isIsolated():
			d.health.removeFault(found)
		case consistency == plan.ConsistencyLeader || slices.Contains(shards, found.shard):
			// A node without replicas stays isolated only while requests lack the leader of any shard. This search does not wait.
			expired, cancel := context.WithCancel(ctx)
			cancel()
			d.Config.Engine.FindLeaders(expired, []topology.ShardID{0}, true)
			return d.recordIsolation(topology.MetadataShard)
		}
	}
	return nil
}

// checkIsolatedRetry returns errIsolated if the node is isolated, and no further attempt after failed can succeed meanwhile.
// An answer that has begun keeps its retries, because its client would have to read all of it again.
func (c *coordinator) checkIsolatedRetry(failed attempt) error {
	d := c.dispatcher
	if !d.isIsolated() || c.hasDelivered.Load() {
		return nil
	}
	if c.plan.Consistency == plan.ConsistencyLeader {
		return d.recordIsolation(topology.MetadataShard)
	}
	if slices.ContainsFunc(failed.Shards, c.mustCatchUp) {
		return errIsolated
	}
	if failed.Linearizable || failed.fallbackCount > 0 { // Some replica has answered, with a refusal or an error.
		return nil
	}
	// A follower read needs only one replica, which may be on the node's side of the partition. So it has to ask each.
	var err error
	for _, shard := range failed.Shards {
		replicas := d.Config.Placement(shard)
		mayAnswer := func(node topology.NodeID) bool { return node == d.Config.Node || !d.health.isAvoided(node) }
		if failed.failureCount >= len(replicas) && !slices.ContainsFunc(replicas, mayAnswer) {
			err = d.recordIsolation(shard)
		}
	}
	return err
}
