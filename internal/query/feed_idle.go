package query

import (
	"context"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/shardwatch"
)

const (
	// maxWatchDuration is the longest time between two rounds of an idle subscription.
	maxWatchDuration = time.Minute
	// idleLookupTimeout ends the wait between two rounds if the directory is slow. The next round waits for the directory itself.
	idleLookupTimeout = cursorInterval
)

// AttachWatcher lets idle subscriptions wait without rounds. It must precede the first one.
func (s *Service) AttachWatcher(engine shardwatch.Engine, transport shardwatch.Transport) {
	s.watcher = shardwatch.NewWatcher(shardwatch.Config{Engine: engine, Transport: transport, ObserveSnapshot: s.dispatcher.Executor.RetainMemtables})
}

// awaitChange returns once a round may find more than the last one, which has visited shards and advanced none of them.
// Meanwhile it repeats the cursor whenever all leaders have confirmed it. The search for those ends at searchDeadline.
func (f *feed) awaitChange(ctx context.Context, shards []topology.ShardID, searchDeadline time.Time) error {
	if f.service.watcher == nil || !f.service.config.Format.Allows(topology.Format7) || len(shards) == 0 {
		return nil
	}
	slices.Sort(shards)
	shards = slices.Compact(shards)
	ends := make([]shardwatch.LogEnd, len(shards))
	for index, shard := range shards {
		position := &f.cursor.positions[shard]
		ends[index] = shardwatch.LogEnd{Shard: shard, Epoch: position.Epoch, Index: position.DeletionIndex}
	}
	searchCtx, cancel := context.WithDeadline(ctx, searchDeadline)
	defer cancel()
	watch := f.service.watcher.StartWatch(searchCtx, ends)
	if watch == nil {
		return nil
	}
	defer watch.Stop()
	ticker := time.NewTicker(idleRoundInterval)
	defer ticker.Stop()
	for deadline := time.Now().Add(maxWatchDuration); time.Now().Before(deadline); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-watch.Changed:
			return nil
		case <-ticker.C:
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-watch.Changed:
			return nil
		case <-time.After(idleLookupTimeout):
			return nil
		case isWithin := <-f.startPlanCheck(ctx, shards):
			if !isWithin {
				return nil
			}
		}
		if watch.IsConfirmedSince(f.cursorTime) {
			if err := f.sendCursor(); err != nil {
				return err
			}
		}
	}
	return nil
}

// startPlanCheck runs isPlanWithin, which cannot be canceled, in a goroutine that the caller may abandon.
func (f *feed) startPlanCheck(ctx context.Context, shards []topology.ShardID) <-chan bool {
	result, cursorEpoch := make(chan bool, 1), f.cursor.directoryEpoch
	go func() {
		defer close(result)
		defer plan.RecoverPanic(new(error)) // The closed channel starts a round, which repeats the lookup and returns its error.
		result <- f.isPlanWithin(ctx, shards, cursorEpoch)
	}()
	return result
}

// isPlanWithin reports whether a round would visit only shards, which are ascending. It does the directory lookups of that round.
// A cached plan needs none: what refutes it is an entry in the log of one of its shards.
func (f *feed) isPlanWithin(ctx context.Context, shards []topology.ShardID, cursorEpoch sharding.DirectoryEpoch) bool {
	request, err := RestrictRequest(ctx, Request{Selectors: f.Selectors})
	if err != nil {
		return false
	}
	router := f.service.config.Router
	planned, err := router.PlanRead(request.Selectors, true, func() {})
	if router.DirectoryEpoch() > cursorEpoch {
		planned = router.PlanAllShards()
	}
	return err == nil && !slices.ContainsFunc(planned.Shards, func(shard topology.ShardID) bool {
		_, isWatched := slices.BinarySearch(shards, shard)
		return !isWatched
	})
}
