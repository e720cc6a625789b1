package directory

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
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

// A name is assigned before its shard can refuse it, so only Config.EntryLimit bounds the table.
func TestChosenEntryLimitKeepsTheTableWithinAnEighthOfTheMemory(t *testing.T) {
	const limitBytes = 1 << 20
	synctest.Test(t, func(t *testing.T) {
		n, budget := newSingleNode(t), memory.NewBudget(limitBytes)
		n.server = NewServer(NewRouter(Config{
			Layout: n.server.config.Layout, Environment: n, Node: 1, Memory: budget, EntryLimit: ChooseEntryLimit(budget), Logger: slog.New(slog.DiscardHandler),
		}))
		if _, err := n.server.router.Summarize(true); err != nil {
			t.Fatal(err)
		}
		for first := 0; first < 10_000; first += 100 {
			_ = n.assignTurbines(first, 100) // A refusal keeps the limit.
		}
		// The runs of the key log are not part of an entry's size.
		if actual, expected := budget.UsedBytes(memory.Routes), int64(limitBytes/8); actual < expected/2 || actual > expected+expected/4 {
			t.Errorf("the table takes %d bytes, expected about %d", actual, expected)
		}
		time.Sleep(time.Minute) // The audit ends.
	})
	for _, budget := range []*memory.Budget{nil, memory.NewBudget(1 << 30)} {
		if actual := ChooseEntryLimit(budget); actual != DefaultEntryLimit {
			t.Errorf("the limit is %d from 1 GiB on, expected %d", actual, DefaultEntryLimit)
		}
	}
}

func TestRouteCacheStaysWithinAnEighthOfTheMemory(t *testing.T) {
	const limitBytes = 128 << 20
	budget := memory.NewBudget(limitBytes)
	synctest.Test(t, func(t *testing.T) {
		n := newSingleNode(t)
		router := NewRouter(Config{Layout: n.server.config.Layout, Environment: n, Node: 1, Memory: budget})
		for index := range 200_000 {
			router.storeRouteLocked(sharding.Key{Turbine: sharding.NameHash(1 + index), Farm: 1}, sharding.Route{})
			router.chargeCacheLocked()
			if actual := budget.UsedBytes(memory.Routes); actual > limitBytes/8 {
				t.Fatalf("the cache takes %d bytes after %d turbines, expected at most %d", actual, index+1, limitBytes/8)
			}
		}
	})
}
