package query_test

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// withKnownShards gives each node a router that knows only the first shardCount shards of a cluster with a directory.
func withKnownShards(options querytest.Options, shardCount int) querytest.Options {
	options.WrapRouter = func(query.Router) query.Router {
		return directory.NewRouter(directory.Config{Layout: sharding.Layout{ShardCount: shardCount, ShardKey: querytest.ShardKey, LocalityKey: "farm"}})
	}
	return options
}

func TestNodeWithALowerShardCountReadsTheAddedShards(t *testing.T) {
	for name, nodeCount := range map[string]int{"directly": 3, "through relays": 40} {
		t.Run(name, func(t *testing.T) {
			const shardCount = 50
			cluster := querytest.NewCluster(t, withKnownShards(querytest.Options{NodeCount: nodeCount, ShardCount: shardCount}, 40))
			written := writeLargeFleet(cluster)
			cluster.ApplyEverywhere(store.EncodeMarkers(0, store.ListShardCountMarkers(shardCount)...))
			requireFleetAnswers(t, cluster.Services[0], written)
			requireCompleteReadings(t, cluster.Services[1], written, makeRequest(t, "power"))
			waitUntilIdle(t, cluster)
		})
	}
}

// Node 2 confirms the shard count and then fails. Shards are added before its retry, after the other nodes' series have been visited.
func TestAdditionOfShardsDoesNotEndARunningAnswer(t *testing.T) {
	var cluster *querytest.Cluster
	var hasFailed atomic.Bool
	visited := make(chan struct{})
	cluster = querytest.NewCluster(t, interceptCalls(withKnownShards(querytest.Options{NodeCount: 3, ShardCount: 9}, 9),
		func(_ context.Context, node topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
			body, err := call()
			if err != nil || node != 2 || hasFailed.Swap(true) {
				return body, err
			}
			defer body.Close()
			answer, err := io.ReadAll(body)
			return io.NopCloser(io.MultiReader(bytes.NewReader(answer[:len(answer)-1]), readerFunction(func() error {
				<-visited
				cluster.ApplyEverywhere(store.EncodeMarkers(0, store.ListShardCountMarkers(10)...))
				return io.ErrUnexpectedEOF
			}))), err
		}))
	written := writeSmallFleet(cluster)
	signalVisit := sync.OnceFunc(func() { close(visited) })
	isVisited := map[string]bool{}
	request := makeRequest(t, "power")
	err := cluster.Services[0].Readings(t.Context(), request, func(series *query.Series, _ []int64, _ *codec.Column) error {
		signalVisit()
		isVisited[string(series.Key)] = true
		return nil
	})
	if expectedCount := len(written.listReadings(request)); err != nil || len(isVisited) != expectedCount {
		t.Fatalf("%d series were visited with error %v, expected %d and no error", len(isVisited), err, expectedCount)
	}
}
