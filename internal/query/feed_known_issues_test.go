package query_test

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// Both shards have a reading of day 10. The readings floor of shard 0 reaches day 50, and that of shard 1 stays at day 5.
func TestKnownIssueSubscriberKeepsReadingsThatOnlySomeShardsHaveExpired(t *testing.T) {
	raiseFloor := func(cluster *querytest.Cluster) { cluster.ApplyToShard(0, store.EncodeRetention(50*feedDay, feedDay)) }
	for name, steps := range map[string]struct{ beforeSnapshot, afterSnapshot func(*querytest.Cluster) }{
		"rise of one floor": {func(*querytest.Cluster) {}, raiseFloor},
		"removal of a selector": {func(cluster *querytest.Cluster) {
			cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"power"}}))
			raiseFloor(cluster)
		}, func(cluster *querytest.Cluster) {
			cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 2}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 2})
			for shard := range topology.ShardID(2) {
				cluster.WriteToShard(shard, 0, querytest.MakeKey("turbine", fmt.Sprint("t", shard)), 10*feedDay, row.NamedField{Name: "power", Value: row.IntValue(1)})
			}
			cluster.ApplyEverywhere(store.EncodeRetention(5*feedDay, feedDay))
			steps.beforeSnapshot(cluster)
			subscriber := newFeedCopy(t, query.CursorSnapshot, "power")
			subscriber.requireStoredState(t, cluster.Services[0])
			if len(subscriber.readings) != 2 {
				t.Fatalf("the snapshot has %d readings, expected 2", len(subscriber.readings))
			}
			steps.afterSnapshot(cluster)

			// A new snapshot is the workaround.
			restarted := newFeedCopy(t, query.CursorSnapshot, "power")
			restarted.requireStoredState(t, cluster.Services[0])
			if err := subscriber.readFeed(t.Context(), cluster.Services[0], 100); err != nil || len(restarted.readings) != 1 {
				t.Fatalf("the feed has the error %v and a new snapshot %d readings, expected no error and 1", err, len(restarted.readings))
			}
			var result error
			if len(subscriber.readings) != 1 {
				result = fmt.Errorf("the copy has %v after the events %q, expected %v", subscriber.readings, subscriber.log, restarted.readings)
			}
			knownissue.ExpectFailure(t, result)
		})
	}
}
