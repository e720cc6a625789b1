package directory

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// slowInventoryNode takes inventoryDuration to list a shard's turbines.
type slowInventoryNode struct {
	*singleNode
	inventoryDuration time.Duration
}

func (n slowInventoryNode) Call(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	if request[1] == callInventory {
		timeout := time.Until(deadline)
		time.Sleep(min(timeout, n.inventoryDuration))
		if timeout < n.inventoryDuration {
			return nil, context.DeadlineExceeded
		}
	}
	return n.singleNode.Call(node, request, deadline)
}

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

// checkAssignmentAfterAudit starts a leader whose table needs an audit, and returns nil if it assigns a turbine within a minute.
func checkAssignmentAfterAudit(t *testing.T, inventoryDuration time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		n := newSingleNode(t)
		stored := newTable(1)
		stored.assignKey(sharding.Demand{Key: sharding.Key{Turbine: hashTurbine(0)}, Weight: 1}, &Config{})
		records, _ := encodeRecords(stored.pending, 0, 1)
		n.applyCommand(topology.MetadataShard, records)
		n.server = NewServer(NewRouter(Config{
			Layout: n.server.config.Layout, Environment: slowInventoryNode{n, inventoryDuration}, Node: 1, Logger: slog.New(slog.DiscardHandler),
		}))
		for range 60 {
			err = n.assignTurbines(1, 1)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute) // The last pass ends.
	})
	return err
}

// Each call for an inventory is abandoned after the fixed inventoryTimeout, and the next pass starts it again.
func TestKnownIssueAuditNeverFinishesWithASlowInventory(t *testing.T) {
	if err := checkAssignmentAfterAudit(t, time.Second); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkAssignmentAfterAudit(t, 3*time.Second))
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
