package ingest

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	replicaengine "github.com/juniper-grid/sensorlog/internal/replication/replica/engine"
)

var _ stallReporter = (*replicaengine.Engine)(nil)

// stallingEngine reports the failed shards of a queueEngine from stallTime on. Each request must have one part.
type stallingEngine struct {
	*queueEngine
	stallTime               time.Time
	stalledBytes, peakBytes atomic.Int64
}

func (e *stallingEngine) Write(parts []replica.Part, deadline time.Time, isBackfill bool) {
	if int64(parts[0].Shard) < e.failedShards.Load() {
		sizeBytes := sumCommandBytes(parts)
		e.peakBytes.Store(max(e.peakBytes.Load(), e.stalledBytes.Add(sizeBytes)))
		defer e.stalledBytes.Add(-sizeBytes)
	}
	e.queueEngine.Write(parts, deadline, isBackfill)
}

func (e *stallingEngine) LoadStalls() (stalls replica.Stalls) {
	if time.Now().Before(e.stallTime) {
		return stalls
	}
	for shard := range topology.ShardID(e.failedShards.Load()) {
		stalls.Shards = append(stalls.Shards, shard)
	}
	stalls.PendingBytes = e.stalledBytes.Load()
	return stalls
}

func TestManyFailedShardsDoNotFillTheWindow(t *testing.T) {
	const failedCount = modelShardCount - 1
	var bodies []string
	for shard := range topology.ShardID(modelShardCount) {
		bodies = append(bodies, formatModelBody("", findTurbine(shard)))
	}
	synctest.Test(t, func(t *testing.T) {
		engine := &stallingEngine{queueEngine: &queueEngine{latency: 25 * time.Millisecond}, stallTime: time.Now().Add(time.Second)}
		engine.failedShards.Store(failedCount)
		writer := NewWriter(Config{ShardCount: modelShardCount, ShardKey: "turbine", Engine: engine, Queue: admission.NewQueue(2), Memory: newTestBudget(512 << 20)})
		var gateways sync.WaitGroup
		for _, body := range bodies[:failedCount] {
			gateways.Go(func() { offerLoad(writer, body, 5, 15*time.Second) })
		}
		requireAllAcknowledged(t, offerLoad(writer, bodies[failedCount], 20, 2*time.Second))
		result := offerLoad(writer, bodies[failedCount], 20, 12*time.Second)
		gateways.Wait()
		requireAllAcknowledged(t, result)
		if worst := slices.Max(result.acknowledged); worst > 200*time.Millisecond {
			t.Errorf("a write to the healthy shard took %v", worst)
		}
		// Otherwise all of them would reach the cluster at once when it recovers.
		if actual, limit := engine.peakBytes.Load(), 3*writer.flow.writeWindow.minBytes; actual > limit {
			t.Errorf("%d bytes waited for the failed shards, expected at most %d", actual, limit)
		}
		requireNoMemoryHeld(t, writer)
	})
}
