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
