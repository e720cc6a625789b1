package querytest

import (
	"context"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// WatchLogs polls the cluster's log index, which all shards share.
func (e engine) WatchLogs(watch *replica.LogWatch) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	hasChanged := func() bool {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if slices.ContainsFunc(watch.Shards, func(shard topology.ShardID) bool { return e.leaders[shard] != e.node }) {
			watch.Err = replica.ErrNotLeader
		}
		return watch.Err != nil || slices.ContainsFunc(watch.Indexes, func(index topology.LogIndex) bool { return index != e.index })
	}
	go func() {
		for !hasChanged() {
			if !rpc.Sleep(ctx, 5*time.Millisecond) {
				return
			}
		}
		watch.Notify()
	}()
	return cancel
}
