package query_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func writeLargeFleet(cluster *querytest.Cluster) model {
	written := model{}
	for turbine := range int64(1000) {
		key := querytest.MakeKey("farm", fmt.Sprint("f", turbine%7), "turbine", fmt.Sprint("t", turbine))
		written.write(cluster, key, "power", origin+turbine*minute, row.IntValue(turbine))
	}
	return written
}

func requireFleetAnswers(t *testing.T, service *query.Service, written model) {
	t.Helper()
	request, actual := makeRequest(t, `power`), map[string][]string{}
	requireEqualResults(t, "Latest", service.Latest(t.Context(), request, collectLatest(t, actual)), actual, written.listReadings(request))
	for _, grouping := range []*aggregate.Grouping{nil, {}, {Labels: []string{"farm"}}} {
		aggregation := aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionCount, aggregate.FunctionStddev}, Grouping: grouping}
		aggregation.Step = hour
		written.requireAggregates(t, service, request, aggregation)
	}
}

func TestNoNodeCallsAllOthers(t *testing.T) {
	var mutex sync.Mutex
	callees := map[topology.NodeID]map[topology.NodeID]bool{}
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 270, ShardCount: 300, WrapTransport: func(caller topology.NodeID, base query.Transport) query.Transport {
		callees[caller] = map[topology.NodeID]bool{}
		return interceptedTransport{base, func(_ context.Context, node topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
			mutex.Lock()
			callees[caller][node] = true
			mutex.Unlock()
			return call()
		}}
	}})
	written := writeLargeFleet(cluster)
	requireFleetAnswers(t, cluster.Services[0], written)
	requireFleetAnswers(t, cluster.Services[100], written)
	for caller, nodes := range callees {
		if len(nodes) > 24 {
			t.Errorf("node %d called %d nodes, expected at most 24", caller, len(nodes))
		}
	}
	request := makeRequest(t, `power`)
	request.MaxSeries = 999
	if err := cluster.Services[0].Aggregate(t.Context(), request, aggregate.Aggregation{Grouping: &aggregate.Grouping{}}, discardBuckets); !errors.Is(err, query.ErrLimit) {
		t.Errorf("1000 series with max_series = 999 give error %v, expected %v", err, query.ErrLimit)
	}
	waitUntilIdle(t, cluster)
}

// TestTreeCountsEachShardOnce cuts the answers of relays and leaves at any byte, and lets replicas refuse.
func TestTreeCountsEachShardOnce(t *testing.T) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 0))
	draw := func(limit int64) int64 {
		mutex.Lock()
		defer mutex.Unlock()
		return random.Int64N(limit)
	}
	var faultCount atomic.Int64
	cluster := querytest.NewCluster(t, interceptCalls(querytest.Options{NodeCount: 30, ShardCount: 40},
		func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
			if draw(8) > 0 {
				return call()
			}
			faultCount.Add(1)
			return truncateAnswer(draw(200), call)
		}))
	cluster.SetRefusal(func(topology.NodeID, topology.ShardID) error {
		if draw(30) == 0 {
			return errors.New("recovering")
		}
		return nil
	})
	written := writeLargeFleet(cluster)
	for index := range 15 {
		requireFleetAnswers(t, cluster.Services[index], written)
	}
	waitUntilIdle(t, cluster)
	if faultCount.Load() == 0 {
		t.Error("no answer was cut, expected some")
	}
}
