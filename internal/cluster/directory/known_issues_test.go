package directory

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// assignTurbines looks up count new turbines from the index first on, as a write does.
func (n *singleNode) assignTurbines(first, count int) error {
	request := &lookupRequest{}
	for index := range count {
		request.demands = append(request.demands, sharding.Demand{Key: sharding.Key{Turbine: hashTurbine(first + index)}, Weight: 1})
	}
	reply, err := n.server.answerLookup(request, time.Now().Add(lookupTimeout))
	if err != nil {
		return err
	}
	return reply.failure
}

// A name is assigned before its shard can refuse it. Only Config.EntryLimit bounds the table, which is charged by force.
func TestKnownIssueTableExceedsItsMemoryLimit(t *testing.T) {
	const limitBytes = 64 << 10
	synctest.Test(t, func(t *testing.T) {
		n, budget := newSingleNode(t), memory.NewBudget(16*limitBytes)
		budget.SetLimitBytes(memory.Routes, limitBytes)
		n.server = NewServer(NewRouter(Config{Layout: n.server.config.Layout, Environment: n, Node: 1, Memory: budget, Logger: slog.New(slog.DiscardHandler)}))
		if _, err := n.server.router.Summarize(true); err != nil {
			t.Fatal(err)
		}
		for first := 0; first < 10_000; first += 100 {
			_ = n.assignTurbines(first, 100) // A refusal would keep the limit.
		}
		var result error
		if actual := budget.UsedBytes(memory.Routes); actual > limitBytes {
			result = fmt.Errorf("the table takes %d bytes, expected at most %d", actual, limitBytes)
		}
		knownissue.ExpectFailure(t, result)
		time.Sleep(time.Minute) // The audit ends.
	})
}
