package query_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// conditionalRouter requires shard 1 to be in epoch 0, until that is refuted.
type conditionalRouter struct {
	query.Router
	isRefuted *atomic.Bool
}

func (r conditionalRouter) PlanRead(selectors [][]*labels.Matcher, isLinearizable bool, beforeWait func()) (directory.ReadPlan, error) {
	plan, err := r.Router.PlanRead(selectors, isLinearizable, beforeWait)
	if !r.isRefuted.Load() {
		plan.Conditions = []directory.Condition{{Shard: 1}}
	}
	return plan, err
}

func (r conditionalRouter) DiscardCondition(directory.Condition) { r.isRefuted.Store(true) }

type readerFunction func() error

func (read readerFunction) Read([]byte) (int, error) { return 0, read() }

// Node 2 confirms the plan and then fails. Its retry refutes the plan, after the other nodes' series have been visited.
func TestPlanRefutedByARetryRepeatsNoSeries(t *testing.T) {
	var cluster *querytest.Cluster
	var isRefuted, hasFailed atomic.Bool
	visited := make(chan struct{})
	options := interceptCalls(querytest.Options{NodeCount: 3, ShardCount: 9},
		func(_ context.Context, node topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
			body, err := call()
			if err != nil || node != 2 || hasFailed.Swap(true) {
				return body, err
			}
			defer body.Close()
			answer, err := io.ReadAll(body)
			return io.NopCloser(io.MultiReader(bytes.NewReader(answer[:len(answer)-1]), readerFunction(func() error {
				<-visited
				cluster.ApplyEverywhere(store.EncodeMarkers(sharding.JoinEpochs(1, 0)))
				return io.ErrUnexpectedEOF
			}))), err
		})
	options.WrapRouter = func(base query.Router) query.Router { return conditionalRouter{base, &isRefuted} }
	cluster = querytest.NewCluster(t, options)
	written := writeSmallFleet(cluster)

	signalVisit := sync.OnceFunc(func() { close(visited) })
	isVisited := map[string]bool{}
	err := cluster.Services[0].Readings(t.Context(), makeRequest(t, "power"), func(series *query.Series, _ []int64, _ *codec.Column) error {
		signalVisit()
		if isVisited[string(series.Key)] {
			return errors.New("a series was visited twice")
		}
		isVisited[string(series.Key)] = true
		return nil
	})
	if !errors.Is(err, query.ErrUnavailable) || !isRefuted.Load() {
		t.Fatalf("error = %v and isRefuted = %t, expected ErrUnavailable after a refutation", err, isRefuted.Load())
	}
	requireCompleteReadings(t, cluster.Services[0], written, makeRequest(t, "power"))
}
