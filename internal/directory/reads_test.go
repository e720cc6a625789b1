package directory

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// leaderlessEnvironment is a cluster in which no group has a leader. One Server answers for all nodes.
type leaderlessEnvironment struct{ nodeEnvironment }

func (*leaderlessEnvironment) FindLeader(topology.ShardID, bool, time.Time) topology.NodeID { return 0 }

func (*leaderlessEnvironment) Read(topology.ShardID, bool, time.Time) replica.ReadResult {
	return replica.ReadResult{Err: errors.New("no leader")}
}

func (e *leaderlessEnvironment) Call(_ topology.NodeID, request []byte, _ time.Time) ([]byte, error) {
	return e.server.HandleCall(request), nil
}

func newLeaderlessRouter(nodeCount int) *Router {
	nodes := make([]topology.NodeID, nodeCount)
	for index := range nodes {
		nodes[index] = topology.NodeID(index + 1)
	}
	environment := &leaderlessEnvironment{}
	environment.Nodes = func() []topology.NodeID { return nodes }
	environment.Placement = func(topology.ShardID) []topology.NodeID { return nodes[:3] }
	router := NewRouter(Config{
		Layout:      sharding.Layout{ShardCount: nodeCount, ShardKey: "turbine", LocalityKey: "farm"},
		Environment: environment, Node: 1, Logger: slog.New(slog.DiscardHandler),
	})
	environment.server = NewServer(router)
	return router
}

func TestLargeClusterVisitsAllShardsOnlyAfterALongOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		selectors := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "turbine", "t1")}}
		plan, err := newLeaderlessRouter(maxDirectNodes).PlanRead(selectors, true)
		if err != nil || len(plan.Shards) != maxDirectNodes {
			t.Errorf("a small cluster plans %d shards with error %v, expected all %d", len(plan.Shards), err, maxDirectNodes)
		}

		const nodeCount = 1000
		router := newLeaderlessRouter(nodeCount)
		plan, err = router.PlanRead(selectors, true)
		if err == nil {
			t.Errorf("the first read of an outage plans %d shards, expected an error", len(plan.Shards))
		}
		for deadline := time.Now().Add(30 * time.Second); err != nil && time.Now().Before(deadline); {
			plan, err = router.PlanRead(selectors, true)
		}
		if err != nil || len(plan.Shards) != nodeCount {
			t.Errorf("after 30 s a read plans %d shards with error %v, expected all %d", len(plan.Shards), err, nodeCount)
		}
		time.Sleep(time.Minute) // The last calls end.
	})
}
