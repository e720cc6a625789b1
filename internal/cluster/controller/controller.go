package controller

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/controller/rules"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/recovery"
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

	// mutex guards state. It is never held during I/O.
	mutex sync.Mutex
	state *rules.State

	latestObservation atomic.Pointer[observation.Snapshot]
	workers           sync.WaitGroup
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
		if next.Epoch() < consensus.EpochOf(c.term) {
			recovery.SkipLostEpochs(next, consensus.EpochOf(c.term))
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
	rpc.Sleep(ctx, observation.ComputeFirstDelay(r.cache.Map()))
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
		c.withState(func(state *rules.State, _ time.Time) {
			recipients = slices.DeleteFunc(recipients, func(id topology.NodeID) bool { return id == c.runner.local.NodeID() || state.IsDown(id) })
		})
		c.workers.Go(func() { c.runner.syncer.PushMap(ctx, current.Encoded(), recipients) })
		previous = current
		rpc.Sleep(ctx, current.ScaleInterval(20*time.Millisecond, 2*time.Millisecond))
	}
}
