// Package controller is the only writer of the cluster map. It runs on the leader of the metadata group, observes all nodes,
// and does the I/O for the decisions of package rules, where every new rule belongs.
// Reads, writes and elections never wait for it.
package controller

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/controller/rules"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/recovery"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const leadershipCheckInterval = 250 * time.Millisecond

// Runner runs a controller whenever the local node leads the metadata group.
type Runner struct {
	local    *localnode.Process
	cache    *mapsync.Cache
	syncer   *mapsync.Syncer
	replicas *replicaops.Client
	// healDelay is how long a node is unreachable before its replicas are rebuilt.
	healDelay time.Duration
	// controller is nil unless one has committed its first map and still runs.
	controller       atomic.Pointer[controller]
	controllerHealth controllerHealth
}

// NewRunner returns a runner that serves updates and linearizable reads of the map while it has a controller.
func NewRunner(local *localnode.Process, cache *mapsync.Cache, syncer *mapsync.Syncer, replicas *replicaops.Client, healDelay time.Duration) *Runner {
	r := &Runner{local: local, cache: cache, syncer: syncer, replicas: replicas, healDelay: healDelay}
	mapupdate.Procedure.Serve(local.Endpoint, r.handleUpdate)
	mapsync.RefreshProcedure.Serve(local.Endpoint, r.handleRefresh)
	return r
}

// IsActive reports whether the node runs the controller.
func (r *Runner) IsActive() bool { return r.controller.Load() != nil }

// LatestObservation returns the controller's most recent observation, or nil.
func (r *Runner) LatestObservation() *observation.Snapshot {
	if c := r.controller.Load(); c != nil {
		return c.latestObservation.Load()
	}
	return nil
}

// FillReport adds the controller's failure and its stalled moves to the report of the metadata group's leader.
func (r *Runner) FillReport(report *observation.NodeReport) {
	r.controllerHealth.fillReport(report, time.Now(), r.cache.Map().ScaleInterval(minControllerTimeout, 100*time.Millisecond))
}

// Run runs a controller for each term in which this node leads the metadata group.
func (r *Runner) Run(ctx context.Context) {
	r.controllerHealth.recordSuccess(time.Now(), nil)
	for rpc.Sleep(ctx, leadershipCheckInterval) {
		term := r.findControllerTerm()
		if term == 0 {
			r.controllerHealth.recordSuccess(time.Now(), nil)
			continue
		}
		termCtx, cancel := context.WithCancel(ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() {
			defer cancel()
			for rpc.Sleep(termCtx, leadershipCheckInterval) {
				if r.findControllerTerm() != term {
					return
				}
			}
		})
		c := &controller{
			runner: r, term: term, logger: r.local.Logger.With("controller_term", term),
			reconcileDue: make(chan struct{}, 1), pushDue: make(chan struct{}, 1),
			state: rules.NewState(r.healDelay),
		}
		c.writer = mapWriter{loadMap: r.cache.Map, commitMap: c.commitMap}
		err := c.run(termCtx)
		if err != nil && termCtx.Err() == nil {
			c.logger.Warn("cannot start the controller", "error", err)
			r.controllerHealth.recordFailure(err)
		}
		cancel()
		watcher.Wait()
	}
}

// findControllerTerm returns the term in which this node leads the metadata group, or zero.
func (r *Runner) findControllerTerm() topology.Term {
	if r.cache.Map().Group(topology.MetadataShard).ReplicaOn(r.local.NodeID()) == 0 {
		return 0
	}
	if status, _ := r.local.FindReplicaStatus(topology.MetadataShard); status.IsLeader {
		return status.Term
	}
	return 0
}

// handleRefresh returns the controller's map if it is newer than knownVersion.
func (r *Runner) handleRefresh(ctx context.Context, knownVersion uint64) ([]byte, error) {
	c := r.controller.Load()
	if c == nil {
		return nil, ErrNotController
	}
	// A linearizable read in the controller's term proves that no later controller has committed an update.
	result := r.local.Engine().Read(ctx, []topology.ShardID{topology.MetadataShard}, true)[0]
	if result.Err != nil {
		return nil, result.Err
	}
	result.Snapshot.Release()
	if r.findControllerTerm() != c.term {
		return nil, ErrNotController
	}
	if current := r.cache.Map(); current.Version > knownVersion {
		return current.Encoded(), nil
	}
	return nil, nil
}

// handleUpdate applies a request, and returns the encoded map that results.
func (r *Runner) handleUpdate(ctx context.Context, request mapupdate.Request) (mapupdate.Reply, error) {
	c := r.controller.Load()
	if c == nil {
		return mapupdate.Reply{}, ErrNotController
	}
	var observed *observation.Snapshot
	if request.NeedsObservation() {
		observed = observation.Collect(ctx, r.local.Endpoint, r.cache.Map(), r.cache.Map().ListNodeIDs())
	}
	// A request that changes nothing is written too: only a commit proves that this controller's map is current.
	err := c.update(func(next *clustermap.Map) error { return applyRequest(request, next, observed) })
	isConflict := errors.Is(err, mapupdate.ErrRecordConflict)
	if err != nil && !isConflict {
		return mapupdate.Reply{}, err
	}
	if cmp.Or(request.Join, request.Relocate, request.SetState) != nil || request.AddShards != nil {
		rpc.Notify(c.reconcileDue)
	}
	return mapupdate.Reply{Map: r.cache.Map().Encoded(), IsRecordConflict: isConflict}, nil
}

// applyRequest makes the change of request in next. Added shards get their first term in the same map version, so all founders agree on it.
func applyRequest(request mapupdate.Request, next *clustermap.Map, observed *observation.Snapshot) error {
	previousCount := next.ShardCount
	err := request.Apply(next, observed)
	if err == nil && next.ShardCount > previousCount {
		recovery.EnsureFirstTerm(next)
	}
	return err
}

// ErrNotController answers a call that only a running controller can serve. The caller retries.
var ErrNotController = errors.New("the leader of the metadata group is not running the controller yet")
