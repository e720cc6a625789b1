package query_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

// subscribeToDays returns a subscriber of changed days whose cursor follows all writes so far.
func subscribeToDays(t *testing.T, service *query.Service, selector string) *feedCopy {
	subscriber := newFeedCopy(t, query.CursorNow, selector)
	subscriber.Bucketing = aggregate.Bucketing{Step: feedDay}
	subscriber.requireListedEvents(t, service)
	return subscriber
}

// requireListedEvents is requireEvents for an answer that may have further events.
func (c *feedCopy) requireListedEvents(t *testing.T, service *query.Service, expected ...string) {
	t.Helper()
	err := c.readFeed(t.Context(), service, math.MaxInt)
	if err != nil || slices.ContainsFunc(expected, func(event string) bool { return !slices.Contains(c.log, event) }) {
		t.Fatalf("events = %q with error %v, expected them to include %q", c.log, err, expected)
	}
}

func TestFeedListsTheBucketsOfAnEventUntilNow(t *testing.T) {
	today := time.Now().UnixNano() / feedDay
	start := (today - 3) * feedDay
	listDays := func(field string) (events []string) {
		for day := today - 3; day <= today; day++ {
			events = append(events, fmt.Sprintf("t1/%s day %d", field, day))
		}
		return events
	}
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	service := cluster.Services[0]
	withEndField, withoutEndField := subscribeToDays(t, service, `code{turbine="t1"}`), subscribeToDays(t, service, `{turbine="t1"}`)
	withEndField.EndField = "end"

	writeFeedValue(cluster, "t1", "code", start, 7)
	withEndField.requireListedEvents(t, service, listDays("code")...)
	withoutEndField.requireEvents(t, service, listDays("code")[0])
	for _, end := range []row.Value{row.IntValue(start + 1), row.StringValue([]byte(time.Unix(0, start).UTC().Format(time.DateTime)))} {
		cluster.Write(querytest.MakeKey("turbine", "t1"), start, row.NamedField{Name: "end", Value: end})
		withEndField.requireListedEvents(t, service, listDays("end")...)
		withoutEndField.requireListedEvents(t, service, listDays("end")...)
	}
	cluster.Delete("end", row.TimeRange{Min: start, Max: start})
	withEndField.requireListedEvents(t, service, listDays("end")...)
}

func TestFeedSendsARangeForAnEventWithTooManyBuckets(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	subscriber := newFeedCopy(t, query.CursorNow, "end")
	subscriber.Bucketing = aggregate.Bucketing{Step: int64(time.Hour)}
	subscriber.requireEvents(t, cluster.Services[0])
	for _, start := range []int64{feedDay, 2 * feedDay} {
		cluster.Write(querytest.MakeKey("turbine", "t1"), start, row.NamedField{Name: "end", Value: row.StringValue([]byte("2020-01-01T00:00:00Z"))})
	}
	for _, timestamp := range []int64{feedDay, time.Now().UnixNano()} { // The deletion must cover both.
		subscriber.readings[feedReading{"t1/end", timestamp}] = "outdated"
	}
	err := subscriber.readFeed(t.Context(), cluster.Services[0], math.MaxInt)
	if err != nil || !slices.Equal(subscriber.log, []string{"deletion of t1/end"}) || len(subscriber.readings) > 0 {
		t.Fatalf("got %d events with error %v, expected one deletion that covers %v", len(subscriber.log), err, subscriber.readings)
	}
}

func TestFeedReportsAPurgedDeletionAfterAnInterruptedAnswer(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeFeedValue(cluster, "t1", "power", 1000*feedDay, 1)
	subscriber := subscribeToDays(t, cluster.Services[0], "power")
	storedCursor := subscriber.Cursor
	writeFeedValue(cluster, "t2", "power", 800*feedDay, 1)
	subscriber.requireEvents(t, cluster.Services[0], "t2/power day 800")
	cluster.Delete(`{turbine="t2"}`, row.AllTime)
	subscriber.Cursor = storedCursor
	subscriber.requireListedEvents(t, cluster.Services[0], "t2/power day 800")
	if slices.Contains(subscriber.log, "deletion of t2/power") {
		t.Error("the answer has a deletion, expected only buckets while the memtable has the rows")
	}
	cluster.Compact()
	subscriber.Cursor = storedCursor
	subscriber.requireListedEvents(t, cluster.Services[0], "deletion of t2/power")
}

func TestFeedCoversATemporarySelector(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
		service := cluster.Services[0]
		service.SetMemtableRetention(0)
		cluster.ApplyEverywhere(store.EncodeRetention(500*feedDay, feedDay))
		report, copied := subscribeToDays(t, service, "power"), newFeedCopy(t, query.CursorSnapshot, "power")
		copied.requireStoredState(t, service)
		storedCursor := copied.Cursor

		cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"power"}}))
		writeFeedValue(cluster, "t1", "power", 100*feedDay, 1)
		copied.requireStoredState(t, service)
		cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 2}))
		if isCompacted {
			cluster.Compact()
			time.Sleep(2 * query.PinCheckInterval) // The flushed memtable is released meanwhile.
		}
		report.requireListedEvents(t, service, "t1/power day 100")
		copied.Cursor = storedCursor
		copied.requireStoredState(t, service)
	}
}
