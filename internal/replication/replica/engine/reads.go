package engine

import (
	"context"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// newRead returns a read, and the channel that receives its results.
func newRead(shards []topology.ShardID, isLinearizable bool) (*replica.Read, <-chan []replica.ReadResult) {
	done := make(chan []replica.ReadResult, 1)
	return &replica.Read{Shards: shards, IsLinearizable: isLinearizable, Done: func(results []replica.ReadResult) {
		runqueue.KeepLocal(func() { done <- results })
	}}, done
}

// Read returns a snapshot of the local replica of each shard. A linearizable read fails with
// ErrNotLeader unless the shard is led here; any other with ErrNoReplica or ErrRecovering.
func (e *Engine) Read(ctx context.Context, shards []topology.ShardID, isLinearizable bool) []replica.ReadResult {
	read, done := newRead(shards, isLinearizable)
	err := replica.ErrStopped
	isStarted := e.update(func() { e.host.StartRead(read) })
	if isStarted {
		select {
		case results := <-done:
			return results
		case <-ctx.Done():
			err = context.Cause(ctx)
			go func() { releaseSnapshots(<-done) }()
		}
	}
	return slices.Repeat([]replica.ReadResult{{Err: err}}, len(shards))
}

// ReadWithPeers is a linearizable read of the local replicas, whether they lead or follow. It takes one round trip to each
// of a few nodes, and returns nil unless that confirms every shard in time. The caller then uses Read on the leaders.
func (e *Engine) ReadWithPeers(_ context.Context, shards []topology.ShardID) []replica.ReadResult {
	read, done := newRead(shards, true)
	isStarted := false
	e.update(func() { isStarted = e.host.StartPeerRead(read) })
	if !isStarted {
		return nil
	}
	results := <-done
	if slices.ContainsFunc(results, func(result replica.ReadResult) bool { return result.Err != nil }) {
		releaseSnapshots(results)
		return nil
	}
	return results
}

// WatchLogs starts watch, and returns the function that ends it.
func (e *Engine) WatchLogs(watch *replica.LogWatch) (stop func()) {
	if !e.update(func() { e.host.StartLogWatch(watch) }) {
		watch.Err = replica.ErrStopped
		watch.Notify()
	}
	return func() { e.update(func() { e.host.StopLogWatch(watch) }) }
}

func releaseSnapshots(results []replica.ReadResult) {
	for _, result := range results {
		if result.Snapshot != nil {
			result.Snapshot.Release()
		}
	}
}
