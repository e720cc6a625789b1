package query_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
)

func TestLeaderlessShardFailsLaterQueriesWithoutRetries(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	written := writeLongSeries(cluster)
	service := cluster.Services[0]
	request := makeRequest(t, `power`)
	requireUnavailable := func(text string) {
		t.Helper()
		err := service.Readings(t.Context(), request, discardReadings)
		if !errors.Is(err, query.ErrUnavailable) || !strings.Contains(err.Error(), text) {
			t.Fatalf("Readings returned %v, expected ErrUnavailable with %q", err, text)
		}
	}
	for range 2 {
		cluster.SetLeader(4, 0)
		service.SetRetryTimeout(50 * time.Millisecond)
		requireUnavailable("shard 4, one of 1 that did not answer")
		service.SetRetryTimeout(time.Hour)
		requireUnavailable("shard 4 has had no leader")

		followerRequest := request
		followerRequest.Consistency = query.ConsistencyFollower
		requireCompleteReadings(t, service, written, followerRequest)
		cluster.SetLeader(4, cluster.ListReplicas(4)[1])
		requireCompleteReadings(t, service, written, request)
	}
}

func TestQueryIsRetriedAfterAnOutageHasEndedWithoutQueries(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 1})
	service := cluster.Services[0]
	service.SetRetryTimeout(20 * time.Millisecond)
	for range 2 {
		cluster.SetLeader(0, 0)
		err := service.Readings(t.Context(), makeRequest(t, `power`), discardReadings)
		if expected := "did not answer"; err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("Readings returned %v, expected an error with %q", err, expected)
		}
		cluster.SetLeader(0, 2)
		// The timeout is below leaderlessLifetime, after which the entry would expire anyway.
		const timeout = 20 * time.Second
		for deadline := time.Now().Add(timeout); service.CountLeaderlessShards() > 0; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("shard 0 still counts as leaderless %v after its election", timeout)
			}
		}
	}
}
