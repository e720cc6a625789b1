package query_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// TestPanelsSpreadOverLiveReplicas also sends many lists of names and distinct timestamps through packed pages.
func TestPanelsSpreadOverLiveReplicas(t *testing.T) {
	var mutex sync.Mutex
	var deadNode topology.NodeID
	callCounts := map[topology.NodeID]int{}
	cluster := querytest.NewCluster(t, interceptCalls(querytest.Options{NodeCount: 9, ShardCount: 1, AllowsPeerReads: true},
		func(_ context.Context, node topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
			mutex.Lock()
			defer mutex.Unlock()
			callCounts[node]++
			if node == deadNode {
				return nil, io.ErrClosedPipe
			}
			return call()
		}))
	random, written := rand.New(rand.NewPCG(1, 0)), model{}
	for turbine := range 300 {
		turbineModel := random.IntN(1 + turbine/20)
		for field := range 30 + turbineModel {
			timestamp := []int64{math.MinInt64, math.MaxInt64, origin, origin + random.Int64N(hour)}[min(3, random.IntN(9))]
			written.write(cluster, querytest.MakeKey("turbine", fmt.Sprint("t", turbine)), fmt.Sprint("m", turbineModel, "f", field), timestamp, row.IntValue(int64(random.Uint64())>>field))
		}
	}
	readPanels := func() {
		for _, service := range cluster.Services[3:] {
			request, actual := makeRequest(t, `{turbine!=""}`), map[string][]string{}
			requireEqualResults(t, "Latest", service.Latest(t.Context(), request, collectLatest(t, actual)), actual, written.listReadings(request))
		}
	}
	readPanels()
	if fmt.Sprint(callCounts) != "map[1:2 2:2 3:2]" {
		t.Errorf("calls by node = %v, expected 2 on each replica", callCounts)
	}
	deadNode = 3
	readPanels()
	readPanels()
	if callCounts[deadNode] != 4 {
		t.Errorf("the dead node had %d calls, expected 4: one more from each of its callers", callCounts[deadNode])
	}
}
