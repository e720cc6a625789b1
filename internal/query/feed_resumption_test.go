package query_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/fanout"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// fixedRouter plans every read on shards, as a directory in the given epoch.
type fixedRouter struct {
	fanout.Router
	shards []topology.ShardID
	epoch  sharding.DirectoryEpoch
}

func (r *fixedRouter) DirectoryEpoch() sharding.DirectoryEpoch { return r.epoch }

func (r *fixedRouter) PlanRead([][]*labels.Matcher, bool, func()) (directory.ReadPlan, error) {
	return directory.ReadPlan{Shards: r.shards}, nil
}

func TestFeedSendsADeletionOfAShardThatTheDirectoryHasForgotten(t *testing.T) {
	router := &fixedRouter{}
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 2, WrapRouter: func(wrapped fanout.Router) fanout.Router {
		router.Router = wrapped
		return router
	}})
	power := row.NamedField{Name: "power", Value: row.IntValue(1)}
	subscriber := newFeedCopy(t, query.CursorSnapshot, `{turbine="t1"}`)
	subscriber.requireEvents(t, cluster.Services[0])
	storedCursor := subscriber.Cursor
	cluster.WriteToShard(1, 0, querytest.MakeKey("turbine", "t1"), 1, power)
	router.shards = []topology.ShardID{1}
	subscriber.requireEvents(t, cluster.Services[0], "t1/power 1 = 1i")

	cluster.Delete("power", row.AllTime)
	for shard := range topology.ShardID(2) {
		cluster.WriteToShard(shard, 1, querytest.MakeKey("turbine", "t2"), 1, power)
	}
	router.shards, router.epoch, subscriber.Cursor = nil, 1, storedCursor
	subscriber.requireEvents(t, cluster.Services[0], "deletion of t1/power")

	cluster.SetLeader(0, 0) // From now on the subscriber does not need this shard.
	subscriber.requireEvents(t, cluster.Services[0])
}

func TestFeedLearnsOfARebuildFromAShard(t *testing.T) {
	router := &fixedRouter{} // It stays in the epoch before the rebuild.
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 2, WrapRouter: func(wrapped fanout.Router) fanout.Router {
		router.Router = wrapped
		return router
	}})
	key, power := querytest.MakeKey("turbine", "t1"), row.NamedField{Name: "power", Value: row.IntValue(1)}
	subscriber := newFeedCopy(t, query.CursorSnapshot, `{turbine="t1"}`)
	subscriber.requireEvents(t, cluster.Services[0])
	storedCursor := subscriber.Cursor
	cluster.WriteToShard(1, 0, key, 1, power)
	router.shards = []topology.ShardID{1}
	subscriber.requireEvents(t, cluster.Services[0], "t1/power 1 = 1i")

	cluster.Delete("power", row.AllTime)
	cluster.WriteToShard(0, 1, key, 2, power)
	router.shards, subscriber.Cursor = []topology.ShardID{0}, storedCursor
	subscriber.requireEvents(t, cluster.Services[0], "deletion of t1/power", "t1/power 2 = 1i")
}

func TestShardWithoutFloorsDelaysTheFloorOnlyIfItHasOlderData(t *testing.T) {
	for day, expected := range map[int64][]string{0: {"floor 50"}, 60: {"floor 50"}, 10: nil} {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 2})
		power := row.NamedField{Name: "power", Value: row.IntValue(1)}
		cluster.WriteToShard(0, 0, querytest.MakeKey("turbine", "t1"), 10*feedDay, power)
		if day > 0 {
			cluster.WriteToShard(1, 0, querytest.MakeKey("turbine", "t2"), day*feedDay, power)
		}
		subscriber := newFeedCopy(t, query.CursorSnapshot, "power")
		subscriber.requireStoredState(t, cluster.Services[0])
		retention := store.EncodeRetention(50*feedDay, feedDay)
		cluster.ApplyToShard(0, retention)
		subscriber.requireEvents(t, cluster.Services[0], expected...)
		cluster.ApplyToShard(1, retention)
		subscriber.requireEvents(t, cluster.Services[0], "floor 50")
		subscriber.requireEvents(t, cluster.Services[0])
	}
}

// TestSnapshotResumesWithinASource ends each connection at the first cursor that has moved. It overwrites and merges in between.
func TestSnapshotResumesWithinASource(t *testing.T) {
	const rowCount, maxAnswerReadings = 150_000, 140_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 1})
	for timestamp := range int64(rowCount) {
		value := row.IntValue(timestamp)
		cluster.Write(querytest.MakeKey("turbine", "t1"), timestamp, row.NamedField{Name: "pitch", Value: value}, row.NamedField{Name: "power", Value: value})
	}
	cluster.Compact()
	subscriber := newFeedCopy(t, query.CursorSnapshot, `{turbine="t1"}`)
	for connection := range 2 {
		var decoder changepage.Decoder
		subscriber.log = nil
		previousCount, startCursor := len(subscriber.readings), ""
		err := cluster.Services[connection].Changes(t.Context(), subscriber.Subscription, func(page []byte, isCursor bool) error {
			err := decoder.VisitEvents(page, func(event *changepage.Event) error { subscriber.applyEvent(event); return nil })
			if startCursor == "" {
				startCursor = subscriber.Cursor
			} else if isCursor && subscriber.Cursor != startCursor {
				return errDisconnected
			}
			return err
		})
		if count := len(subscriber.log); !errors.Is(err, errDisconnected) || count > maxAnswerReadings || len(subscriber.readings) != previousCount+count {
			t.Fatalf("connection %d has %d readings, %d of them new, with error %v, expected at most %d and no repetition",
				connection, count, len(subscriber.readings)-previousCount, err, maxAnswerReadings)
		}
		writeFeedValue(cluster, "t1", "pitch", int64(connection), -1)
		cluster.Compact()
	}
	subscriber.requireStoredState(t, cluster.Services[0])
}

func TestSlowSubscriberOutlastsTheSilenceTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for turbine := range 5000 {
		writeFeedValue(cluster, fmt.Sprint("t", turbine), "power", 1, 1)
	}
	subscription := newFeedCopy(t, query.CursorSnapshot, "power").Subscription
	subscription.SetSilenceTimeout(timeout)
	pageCount := 0
	err := cluster.Services[0].Changes(t.Context(), subscription, func(_ []byte, isCursor bool) error {
		if !isCursor {
			if pageCount++; pageCount == 1 {
				time.Sleep(timeout + timeout/4)
			}
		}
		return nil
	})
	if err != nil || pageCount < 2 {
		t.Fatalf("the answer has %d pages with error %v, expected at least 2 and no error", pageCount, err)
	}
}
