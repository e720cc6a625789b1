package query_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

const feedDay = int64(24 * time.Hour)

type feedReading struct {
	series    string
	timestamp int64
}

// feedCopy is a subscriber's state.
type feedCopy struct {
	query.Subscription
	readings map[feedReading]string
	// log describes the events of the last answer, except its cursors.
	log []string
}

func newFeedCopy(t *testing.T, cursor string, selectors ...string) *feedCopy {
	parsed, err := query.ParseSelectors(selectors)
	if err != nil {
		t.Fatal(err)
	}
	return &feedCopy{Subscription: query.Subscription{Selectors: parsed, Cursor: cursor, ClusterID: "test"}, readings: map[feedReading]string{}}
}

var errDisconnected = errors.New("the subscriber has disconnected")

func nameFeedSeries(key, name []byte) string {
	return fmt.Sprintf("%s/%s", row.FindLabel(key, "turbine"), name)
}

// readFeed applies up to maxCount events of one answer.
func (c *feedCopy) readFeed(ctx context.Context, service *query.Service, maxCount int) error {
	var decoder changepage.Decoder
	c.log = nil
	return service.Changes(ctx, c.Subscription, func(page []byte, _ bool) error {
		return decoder.VisitEvents(page, func(event *changepage.Event) error {
			if maxCount--; maxCount < 0 {
				return errDisconnected
			}
			c.applyEvent(event)
			return nil
		})
	})
}

func (c *feedCopy) applyEvent(event *changepage.Event) {
	series := nameFeedSeries(event.Key, event.Name)
	switch event.Type {
	case changepage.EventReadings:
		for index, timestamp := range event.Timestamps {
			c.readings[feedReading{series, timestamp}] = event.Values[index].String()
			c.log = append(c.log, fmt.Sprintf("%s %d = %v", series, timestamp, event.Values[index]))
		}
	case changepage.EventDeletion:
		maps.DeleteFunc(c.readings, func(reading feedReading, _ string) bool {
			return reading.series == series && event.Times.Contains(reading.timestamp)
		})
		c.log = append(c.log, "deletion of "+series)
	case changepage.EventFloors:
		maps.DeleteFunc(c.readings, func(reading feedReading, _ string) bool { return reading.timestamp < event.ReadingsFloor })
		c.log = append(c.log, fmt.Sprint("floor ", event.ReadingsFloor/feedDay))
	case changepage.EventExpiry:
		maps.DeleteFunc(c.readings, func(reading feedReading, _ string) bool {
			return reading.series == series && reading.timestamp < event.ReadingsFloor
		})
		c.log = append(c.log, fmt.Sprintf("expiry of %s before day %d", series, event.ReadingsFloor/feedDay))
	case changepage.EventChanged:
		for _, start := range event.Timestamps {
			c.log = append(c.log, fmt.Sprintf("%s day %d", series, start/feedDay))
		}
	case changepage.EventCursor:
		c.Cursor = string(event.Text)
	}
}

func (c *feedCopy) requireEvents(t *testing.T, service *query.Service, expected ...string) {
	t.Helper()
	if err := c.readFeed(t.Context(), service, math.MaxInt); err != nil || !slices.Equal(c.log, expected) {
		t.Fatalf("events = %q with error %v, expected %q", c.log, err, expected)
	}
}

func (c *feedCopy) requireStoredState(t *testing.T, service *query.Service) {
	t.Helper()
	stored := map[feedReading]string{}
	err := errors.Join(c.readFeed(t.Context(), service, math.MaxInt),
		service.Readings(t.Context(), query.Request{Selectors: c.Selectors, Range: row.AllTime}, func(series *query.Series, timestamps []int64, values *codec.Column) error {
			for index, timestamp := range timestamps {
				stored[feedReading{nameFeedSeries(series.Key, series.Name), timestamp}] = values.Value(index).String()
			}
			return nil
		}))
	if err != nil || !maps.Equal(c.readings, stored) {
		t.Fatalf("the copy has %d readings with error %v, expected the %d stored ones:\n%.2000s\n%.2000s", len(c.readings), err, len(stored), fmt.Sprint(c.readings), fmt.Sprint(stored))
	}
}

func writeFeedValue(cluster *querytest.Cluster, turbine, field string, timestamp, value int64) {
	cluster.Write(querytest.MakeKey("turbine", turbine), timestamp, row.NamedField{Name: field, Value: row.IntValue(value)})
}

// TestFeedGivesTheStoredState disconnects subscribers after any event, and resumes them on any node.
func TestFeedGivesTheStoredState(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 4, ShardCount: 3, AllowsPeerReads: seed%2 == 0})
			cluster.Services[0].SetMemtableRetention(0)
			copies := []*feedCopy{
				newFeedCopy(t, query.CursorSnapshot, `{__name__!=""}`), newFeedCopy(t, query.CursorSnapshot, "f0", `{turbine="t1"}`),
				newFeedCopy(t, query.CursorSnapshot, `{turbine=~"t[02]",__name__!="f1"}`),
			}
			floor := int64(0)
			for step := range int64(300) {
				turbine, field, timestamp := fmt.Sprint("t", random.IntN(4)), fmt.Sprint("f", random.IntN(6)), floor+random.Int64N(6)*feedDay
				current, service := copies[random.IntN(len(copies))], cluster.Services[random.IntN(4)]
				switch choice := random.IntN(100); {
				case choice < 60:
					cluster.Write(querytest.MakeKey("turbine", turbine), timestamp,
						row.NamedField{Name: field, Value: row.IntValue(step)}, row.NamedField{Name: "f5", Value: row.StringValue(fmt.Append(nil, step))})
				case choice < 66:
					cluster.Delete(fmt.Sprintf("%s{turbine=%q}", []string{"", field}[random.IntN(2)], turbine), row.TimeRange{Min: timestamp, Max: timestamp + 2*feedDay - 1})
				case choice < 70:
					cluster.Delete([]string{field, fmt.Sprintf("{turbine=%q}", turbine)}[random.IntN(2)], row.AllTime)
				case choice < 72:
					floor += feedDay
					cluster.ApplyEverywhere(store.EncodeRetention(floor, floor-int64(seed%3)*feedDay))
				case choice < 76:
					cluster.Compact()
				case choice < 82:
					cluster.Flush()
				case choice < 95:
					if err := current.readFeed(t.Context(), service, random.IntN(12)); err != nil && !errors.Is(err, errDisconnected) {
						t.Fatal(err)
					}
				default:
					current.requireStoredState(t, service)
				}
			}
			for _, current := range copies {
				current.requireStoredState(t, cluster.Services[0])
			}
		})
	}
}

func TestReplayOfASegmentRepeatsNoDeletion(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{AllowsPeerReads: true, NodeCount: 2, ShardCount: 1})
	writeFeedValue(cluster, "t1", "power", 1, 1)
	writeFeedValue(cluster, "t1", "power", 2, 1)
	subscriber := newFeedCopy(t, query.CursorSnapshot, "power")
	subscriber.requireEvents(t, cluster.Services[0], "t1/power 1 = 1i", "t1/power 2 = 1i")
	cluster.Delete("power", row.TimeRange{Min: 2, Max: 2})
	writeFeedValue(cluster, "t1", "power", 2, 2)
	subscriber.requireEvents(t, cluster.Services[0], "deletion of t1/power", "t1/power 2 = 2i")
	writeFeedValue(cluster, "t1", "power", 3, 3)
	cluster.Compact()
	subscriber.requireEvents(t, cluster.Services[1], "t1/power 1 = 1i", "t1/power 2 = 2i", "t1/power 3 = 3i")
}

func TestFlushRepeatsNothingForASubscriberThatKeepsUp(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	cluster.Services[0].SetMemtableRetention(time.Hour)
	writeFeedValue(cluster, "t1", "power", 1, 1)
	subscriber := newFeedCopy(t, query.CursorNow, "power")
	subscriber.requireEvents(t, cluster.Services[0])
	writeFeedValue(cluster, "t1", "power", 2, 2)
	cluster.Compact()
	writeFeedValue(cluster, "t1", "power", 3, 3)
	subscriber.requireEvents(t, cluster.Services[0], "t1/power 2 = 2i", "t1/power 3 = 3i")
}

func TestFeedNamesSeriesThatWereDroppedMeanwhile(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{AllowsPeerReads: true, NodeCount: 2, ShardCount: 1})
	writeFeedValue(cluster, "t1", "power", 1, 1)
	writeFeedValue(cluster, "t1", "pitch", 1, 1)
	subscriber := newFeedCopy(t, query.CursorNow, "power")
	subscriber.requireEvents(t, cluster.Services[0])
	cluster.Delete(`{turbine="t1"}`, row.AllTime)
	cluster.Compact()
	writeFeedValue(cluster, "t1", "power", 2, 2)
	cluster.Compact()
	subscriber.requireEvents(t, cluster.Services[1], "deletion of t1/power", "t1/power 2 = 2i")
}

// TestSnapshotResumesWithinASegment also raises the floor and merges between the connections, each of which ends at its second cursor.
func TestSnapshotResumesWithinASegment(t *testing.T) {
	const turbineCount, rowCount = 12, 1000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	fields := make([]row.NamedField, 40)
	writeAll := func(value int64) {
		for index := range fields {
			fields[index] = row.NamedField{Name: fmt.Sprint("f", index), Value: row.IntValue(value)}
		}
		for turbine := range turbineCount {
			for tick := range int64(rowCount) {
				cluster.Write(querytest.MakeKey("turbine", fmt.Sprint("t", turbine)), tick*feedDay/100, fields...)
			}
		}
	}
	writeAll(0)
	cluster.Compact()
	subscriber := newFeedCopy(t, query.CursorSnapshot, `{__name__!=""}`)
	subscriber.Follows = true
	for floorDay := int64(1); subscriber.readings[feedReading{"t11/f0", 9 * feedDay}] == ""; floorDay++ {
		if floorDay > 5 {
			t.Fatalf("the snapshot has not reached the last turbine after %d connections", floorDay-1)
		}
		var decoder changepage.Decoder
		subscriber.log = nil
		err := cluster.Services[0].Changes(t.Context(), subscriber.Subscription, func(page []byte, isCursor bool) error {
			startCursor := subscriber.Cursor
			err := decoder.VisitEvents(page, func(event *changepage.Event) error { subscriber.applyEvent(event); return nil })
			if isCursor && len(subscriber.log) > 0 && subscriber.Cursor != startCursor {
				return errDisconnected
			}
			return err
		})
		if !errors.Is(err, errDisconnected) {
			t.Fatal(err)
		}
		if len(subscriber.log) > turbineCount*rowCount*len(fields)/2 {
			t.Fatalf("one round has %d readings, expected at most half of the segment", len(subscriber.log))
		}
		if floorDay == 1 { // The first turbines have been sent, and the merged segment changes them.
			writeAll(1)
		}
		cluster.ApplyEverywhere(store.EncodeRetention(floorDay*feedDay, floorDay*feedDay))
		cluster.Compact()
	}
	subscriber.Follows = false
	subscriber.requireStoredState(t, cluster.Services[0])
}

// TestFeedExpiresSeriesThatWereKeptTooLate adds a selector while the subscriber is away, so no floor event covers its series.
func TestFeedExpiresSeriesThatWereKeptTooLate(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeFeedValue(cluster, "t1", "power", 2*feedDay, 1)
	writeFeedValue(cluster, "t1", "power", 6*feedDay, 1)
	writeFeedValue(cluster, "t1", "pitch", 2*feedDay, 1)
	subscriber := newFeedCopy(t, query.CursorSnapshot, "power")
	subscriber.requireStoredState(t, cluster.Services[0])
	cluster.ApplyEverywhere(store.EncodeRetention(5*feedDay, feedDay))
	cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{`{turbine="t1"}`}}))
	subscriber.requireEvents(t, cluster.Services[0], "expiry of t1/power before day 5", "floor 1")
	subscriber.requireStoredState(t, cluster.Services[0])
	writeFeedValue(cluster, "t1", "power", 7*feedDay, 1)
	subscriber.requireEvents(t, cluster.Services[0], fmt.Sprintf("t1/power %d = 1i", 7*feedDay))
}

func TestFeedExpiresADroppedSeriesThatIsKeptLater(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
		for _, day := range []int64{2, 6} {
			cluster.Write(querytest.MakeKey("turbine", "t1"), day*feedDay, row.NamedField{Name: "event", Value: row.StringValue([]byte("stop"))})
		}
		subscriber := newFeedCopy(t, query.CursorSnapshot, "event")
		subscriber.requireStoredState(t, cluster.Services[0])
		cluster.ApplyEverywhere(store.EncodeRetention(5*feedDay, feedDay))
		cluster.Delete("event", row.TimeRange{Min: 5 * feedDay, Max: math.MaxInt64})
		cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"event"}}))
		if isCompacted {
			cluster.Compact()
		}
		subscriber.requireEvents(t, cluster.Services[0], "deletion of t1/event", "expiry of t1/event before day 5", "floor 1")
		subscriber.requireStoredState(t, cluster.Services[0])
	}
}

// TestFeedSendsTheExaminationOfASelectorAsAnExpiry has a series whose strings have all expired, so that it counts as intact.
func TestFeedSendsTheExaminationOfASelectorAsAnExpiry(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
		cluster.Write(querytest.MakeKey("turbine", "t1"), 2*feedDay, row.NamedField{Name: "status", Value: row.StringValue([]byte("stop"))})
		writeFeedValue(cluster, "t1", "status", 6*feedDay, 1)
		subscriber := newFeedCopy(t, query.CursorSnapshot, "status")
		subscriber.requireStoredState(t, cluster.Services[0])
		cluster.ApplyEverywhere(store.EncodeRetention(5*feedDay, feedDay))
		cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"status"}}))
		cluster.ExamineKeptSeries()
		if isCompacted {
			cluster.Compact()
		}
		subscriber.requireListedEvents(t, cluster.Services[0], "expiry of t1/status before day 5")
		if slices.Contains(subscriber.log, "deletion of t1/status") {
			t.Errorf("isCompacted %t: events = %q, expected no deletion", isCompacted, subscriber.log)
		}
		subscriber.requireStoredState(t, cluster.Services[0])
	}
}

func TestFeedListsChangedBuckets(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	subscriber := newFeedCopy(t, query.CursorNow, "power")
	subscriber.Bucketing = aggregate.Bucketing{Step: feedDay}
	writeFeedValue(cluster, "t1", "power", 1000*feedDay, 1)
	subscriber.requireEvents(t, cluster.Services[0])
	writeFeedValue(cluster, "t1", "power", 1002*feedDay+1, 1)
	writeFeedValue(cluster, "t1", "power", 1002*feedDay+2, 1)
	subscriber.requireEvents(t, cluster.Services[0], "t1/power day 1002")
	cluster.Delete("power", row.TimeRange{Min: 1002*feedDay + 2, Max: 1003 * feedDay})
	subscriber.requireEvents(t, cluster.Services[0], "t1/power day 1002", "t1/power day 1003")

	// No file has the times of the deleted readings any more.
	cluster.Delete("power", row.AllTime)
	cluster.Compact()
	err := subscriber.readFeed(t.Context(), cluster.Services[0], math.MaxInt)
	if err != nil || len(subscriber.log) > 5 || !slices.Contains(subscriber.log, "t1/power day 1000") || !slices.Contains(subscriber.log, "t1/power day 1002") {
		t.Fatalf("events = %q with error %v, expected at most 5 days that include 1000 and 1002", subscriber.log, err)
	}
}

func TestFeedListsTheBucketsWithinMaxGap(t *testing.T) {
	const minute = int64(time.Minute)
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	subscriber := newFeedCopy(t, query.CursorNow, "power")
	subscriber.Bucketing, subscriber.MaxGap = aggregate.Bucketing{Step: feedDay}, 10*minute
	subscriber.requireEvents(t, cluster.Services[0])
	writeFeedValue(cluster, "t1", "power", 1000*feedDay-21*minute, 1)
	subscriber.requireEvents(t, cluster.Services[0], "t1/power day 999")
	writeFeedValue(cluster, "t1", "power", 1000*feedDay-19*minute, 1) // As a condition, it reaches twice as far.
	subscriber.requireEvents(t, cluster.Services[0], "t1/power day 999", "t1/power day 1000")
	writeFeedValue(cluster, "t1", "power", 1000*feedDay+11*minute, 1)
	subscriber.requireEvents(t, cluster.Services[0], "t1/power day 1000")
	writeFeedValue(cluster, "t1", "power", 1000*feedDay-20*minute, 1)
	writeFeedValue(cluster, "t1", "power", 1000*feedDay-5*minute, 1)
	writeFeedValue(cluster, "t1", "power", 990*feedDay+5*minute, 1)
	subscriber.requireEvents(t, cluster.Services[0], "t1/power day 999", "t1/power day 1000", "t1/power day 989", "t1/power day 990")
	cluster.Delete("power", row.TimeRange{Min: 999 * feedDay, Max: 1000*feedDay - 1})
	subscriber.requireEvents(t, cluster.Services[0], "t1/power day 998", "t1/power day 999", "t1/power day 1000")

	for _, step := range []int64{0, int64(time.Second)} {
		subscriber.Bucketing.Step = step
		if err := subscriber.readFeed(t.Context(), cluster.Services[0], math.MaxInt); !errors.Is(err, query.ErrInvalid) {
			t.Errorf("step of %d ns: error = %v, expected %v", step, err, query.ErrInvalid)
		}
	}
}

func TestFeedRefusesCursorsThatItCannotContinue(t *testing.T) {
	t.Parallel()
	options := querytest.Options{NodeCount: 1, ShardCount: 2}
	cluster := querytest.NewCluster(t, options)
	writeFeedValue(cluster, "t1", "power", 1, 1)
	subscriber := newFeedCopy(t, query.CursorNow, "power")
	subscriber.requireEvents(t, cluster.Services[0])
	recovered, shorter := querytest.NewCluster(t, options), querytest.NewCluster(t, options)
	writeFeedValue(recovered, "t1", "power", 1, 2)
	recovered.SetEpoch(1)
	options.Format = new(topology.ClusterFormat)
	for name, test := range map[string]struct {
		cluster           *querytest.Cluster
		cursor, clusterID string
		expected          error
	}{
		"another cluster":  {cluster, subscriber.Cursor, "other", query.ErrCursorGone},
		"another epoch":    {recovered, subscriber.Cursor, "test", query.ErrCursorGone},
		"lost entries":     {shorter, subscriber.Cursor, "test", query.ErrCursorGone},
		"truncated":        {cluster, subscriber.Cursor[:len(subscriber.Cursor)-4], "test", query.ErrInvalid},
		"no cursor":        {cluster, "yesterday", "test", query.ErrInvalid},
		"unknown shard":    {querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}), subscriber.Cursor, "test", query.ErrUnavailable},
		"cluster format 5": {querytest.NewCluster(t, options), query.CursorNow, "test", query.ErrInvalid},
	} {
		subscription := subscriber.Subscription
		subscription.Cursor, subscription.ClusterID = test.cursor, test.clusterID
		err := test.cluster.Services[0].Changes(t.Context(), subscription, func([]byte, bool) error { return errDisconnected })
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v before any page", name, err, test.expected)
		}
	}
}

// TestDeletionPrecedesTheReadingsOfAMovedTurbine reads the turbine's new shard before its former one.
func TestDeletionPrecedesTheReadingsOfAMovedTurbine(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 2})
	key, power := querytest.MakeKey("turbine", "t1"), row.NamedField{Name: "power", Value: row.IntValue(1)}
	cluster.WriteToShard(1, 0, key, 1, power)
	subscriber := newFeedCopy(t, query.CursorSnapshot, "power")
	subscriber.requireEvents(t, cluster.Services[0], "t1/power 1 = 1i")
	cluster.Delete("power", row.AllTime)
	cluster.WriteToShard(0, 1, key, 2, power)
	subscriber.requireEvents(t, cluster.Services[0], "deletion of t1/power", "t1/power 2 = 1i")
}

func TestFollowingEndsWhileAShardIsUnavailable(t *testing.T) {
	t.Parallel()
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 2})
	cluster.Services[0].SetRetryTimeout(50 * time.Millisecond)
	subscription := newFeedCopy(t, query.CursorNow, "power").Subscription
	subscription.Follows = true
	cursorCount := 0
	err := cluster.Services[0].Changes(t.Context(), subscription, func([]byte, bool) error {
		cursorCount++
		cluster.SetLeader(1, 0)
		return nil
	})
	if !errors.Is(err, query.ErrUnavailable) || cursorCount != 1 {
		t.Fatalf("the feed ended with %v after %d cursors, expected %v after 1", err, cursorCount, query.ErrUnavailable)
	}
}

func TestFeedKeepsNothingForAnAbsentSubscriber(t *testing.T) {
	t.Parallel()
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 2})
	subscriber := newFeedCopy(t, query.CursorSnapshot, "power")
	for timestamp := range int64(10) {
		writeFeedValue(cluster, fmt.Sprint("t", timestamp), "power", timestamp, 1)
		if err := subscriber.readFeed(t.Context(), cluster.Services[0], int(timestamp)); err != nil && !errors.Is(err, errDisconnected) {
			t.Fatal(err)
		}
		cluster.Flush()
	}
	cluster.WaitForReleasedSnapshots()
	time.Sleep(2 * query.PinCheckInterval) // The flushed memtables are charged meanwhile.
	for _, service := range cluster.Services {
		for deadline := time.Now().Add(30 * time.Second); service.CountResources() != [4]int64{}; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the resources in use are %v, expected none", service.CountResources())
			}
		}
	}
}
