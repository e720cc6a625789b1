package ingest

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

type isolatedEngine struct{ *queueEngine }

func (isolatedEngine) LoadStalls() replica.Stalls { return replica.Stalls{IsIsolated: true} }

// The request's deadline also bounds its waits for the directory.
func TestIsolatedNodeShortensTheRequestTimeout(t *testing.T) {
	body := formatModelBody("", findTurbine(0))
	synctest.Test(t, func(t *testing.T) {
		engine := isolatedEngine{&queueEngine{}}
		engine.failedShards.Store(modelShardCount)
		writer := NewWriter(Config{ShardCount: modelShardCount, ShardKey: "turbine", Engine: engine, Queue: admission.NewQueue(2), Memory: newTestBudget(512 << 20)})
		result := offerLoad(writer, body, 5, 2*time.Second)
		if actual := slices.Max(slices.Concat(result.refused, result.unknown)); actual > isolatedTimeout {
			t.Errorf("a write failed after %v, expected at most %v", actual, isolatedTimeout)
		}
	})
}
