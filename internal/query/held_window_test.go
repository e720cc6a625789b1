package query_test

import (
	"context"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var groupedCount = aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionCount}, Grouping: &aggregate.Grouping{}}

func TestHeldSnapshotIgnoresALaterWindow(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	service, request, now := cluster.Services[0], makeRequest(t, "v"), time.Now().UnixNano()
	request.Range = row.TimeRange{Min: now - int64(10*time.Minute), Max: now}
	writeReadings := func(age time.Duration) {
		for _, turbine := range []string{"a", "b"} {
			cluster.Write(querytest.MakeKey("turbine", turbine), now-int64(age), row.NamedField{Name: "v", Value: row.IntValue(1)})
		}
	}
	requireCount := func(ctx context.Context, expected uint64) {
		t.Helper()
		var actual uint64
		err := service.Aggregate(ctx, request, groupedCount, func(_ *query.Series, buckets []aggregate.Bucket) error {
			actual += buckets[0].Count
			return nil
		})
		if err != nil || actual != expected {
			t.Fatalf("the count is %d and the error %v, expected %d and none", actual, err, expected)
		}
	}
	writeReadings(2 * time.Minute)
	sessionContext, session := service.OpenSession(t.Context())
	defer session.Close()
	session.HoldSnapshots()
	requireCount(sessionContext, 2)
	writeReadings(time.Minute)
	requireCount(t.Context(), 4) // Another client advances the window.
	requireCount(sessionContext, 2)
}

func TestChunksOfAGroupDoNotCountAsSeries(t *testing.T) {
	const expected = 5000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for index := range int64(expected) {
		cluster.Write(querytest.MakeKey("turbine", "a"), index, row.NamedField{Name: "v", Value: row.IntValue(1)})
	}
	request, aggregation, actual := makeRequest(t, "v"), groupedCount, 0
	request.MaxSeries, aggregation.Step = 1, 1
	err := cluster.Services[0].Aggregate(t.Context(), request, aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
		actual += len(buckets)
		return nil
	})
	if err != nil || actual != expected {
		t.Errorf("the group has %d buckets and the error is %v, expected %d and none", actual, err, expected)
	}
}
