package query_test

import (
	"errors"
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func TestCursorEndsAtARebuildThatMayChangeReadings(t *testing.T) {
	t.Parallel()
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeFeedValue(cluster, "t1", "power", 1, 1)
	subscriber := newFeedCopy(t, query.CursorNow, "power")
	subscriber.requireEvents(t, cluster.Services[0])
	listing := &segment.Listing{First: 1, Last: 1, URL: "s3://bucket/cluster/0/name"}
	cluster.ApplyEverywhere(store.EncodeListing(listing))
	subscriber.requireEvents(t, cluster.Services[0])

	listing.RebuiltTimes = segment.TimeSet{{Min: 1, Max: 1}}
	cluster.ApplyEverywhere(store.EncodeListing(listing))
	for range 2 {
		if err := subscriber.readFeed(t.Context(), cluster.Services[0], math.MaxInt); !errors.Is(err, query.ErrCursorGone) {
			t.Errorf("error = %v, expected %v", err, query.ErrCursorGone)
		}
	}
}
