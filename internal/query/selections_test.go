package query_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// TestRepeatedSelectorsSeeNewSeries repeats queries while sources and fields appear and leaders change.
func TestRepeatedSelectorsSeeNewSeries(t *testing.T) {
	for seed := range uint64(4) {
		random, written := rand.New(rand.NewPCG(seed, 0)), model{}
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 12, AllowsPeerReads: seed%2 == 0})
		for step := range int64(200) {
			turbine := random.IntN(20)
			key := querytest.MakeKey("farm", fmt.Sprint("f", turbine%2), "turbine", fmt.Sprint("t", turbine))
			written.write(cluster, key, []string{"power", "yaw", "pitch"}[random.IntN(3)], origin, row.IntValue(step))
			if random.IntN(30) == 0 {
				cluster.ReplaceLeader(topology.NodeID(1 + random.IntN(3)))
			}
			for _, selector := range []string{`{farm="f0"}`, `{farm="f1"}`, `{farm="f1",__name__=~"p.*"}`, `{turbine=~"t1|t2|t3"}`} {
				request, actual := makeRequest(t, selector), map[string][]string{}
				err := cluster.Services[0].Latest(t.Context(), request, collectLatest(t, actual))
				requireEqualResults(t, fmt.Sprint("step ", step, ": ", selector), err, actual, written.listReadings(request))
			}
		}
		request := makeRequest(t, `{farm="f0"}`)
		request.MaxSeries = 3
		if err := cluster.Services[0].Latest(t.Context(), request, collectLatest(t, map[string][]string{})); !errors.Is(err, query.ErrLimit) {
			t.Errorf("cached selections with max_series = 3 give error %v, expected %v", err, query.ErrLimit)
		}
	}
}

// TestRenewedShardShowsWholeBatches lets a second query overtake a streaming one, which then moves its remaining shards to newer snapshots.
func TestRenewedShardShowsWholeBatches(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 64})
	writeFleet := func(names ...string) {
		var fields []row.NamedField
		for _, name := range names {
			fields = append(fields, row.NamedField{Name: name, Value: row.StringValue(bytes.Repeat([]byte("x"), 2000))})
		}
		for turbine := range 640 {
			cluster.Write(querytest.MakeKey("turbine", fmt.Sprint("t", turbine)), int64(len(names)), fields...)
		}
	}
	writeFleet("log")
	service, request, renewedCount := cluster.Services[0], makeRequest(t, `{turbine!=""}`), 0
	err := service.Latest(t.Context(), request, func(readings *query.LatestReadings) error {
		if readings.Timestamps[0] != int64(len(readings.Timestamps)) {
			return fmt.Errorf("source %q has %d series at timestamp %d, expected as many as that", readings.Key, len(readings.Timestamps), readings.Timestamps[0])
		}
		renewedCount += len(readings.Timestamps) - 1
		if readings.FirstOrdinal > 1 {
			return nil
		}
		writeFleet("log", "alarm")
		return service.Latest(t.Context(), request, func(*query.LatestReadings) error { return nil })
	})
	if err != nil || renewedCount == 0 {
		t.Fatalf("%d sources showed the second batch, expected some; error %v", renewedCount, err)
	}
}

// A snapshot shares the catalog of its store, so it also sees the names of later series.
func TestSeriesThatAppearsDuringAQueryIsNeitherSilentNorAGap(t *testing.T) {
	now := time.Now().UnixNano()
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	cluster.ApplyEverywhere(store.EncodeRetention(origin, math.MinInt64))
	writeCount := 0
	cluster.SetRacingCommand(func() []byte {
		writeCount++
		command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		for _, turbine := range []string{"t0", fmt.Sprint("t", writeCount)} {
			command = row.AppendNamedRow(command, querytest.MakeKey("turbine", turbine), now, row.NamedField{Name: fmt.Sprint("s", writeCount), Value: row.IntValue(1)})
		}
		return command
	})
	request := makeRequest(t, `{turbine!=""}`)
	actual := map[string][]string{}
	request.Range = row.TimeRange{Min: math.MinInt64, Max: now + minute}
	if err := cluster.Services[0].Silent(t.Context(), request, now-hour, collectLatest(t, actual)); err != nil || len(actual) > 0 {
		t.Errorf("Silent = %v, %v; expected no series", actual, err)
	}
	clear(actual)
	request.Range.Min = now - minute
	if err := cluster.Services[0].Gaps(t.Context(), request, 90*time.Second, collectReadings(t, actual)); err != nil || len(actual) > 0 {
		t.Errorf("Gaps = %v, %v; expected none", actual, err)
	}
}

// The catalog defines the names of a batch one by one, so a list with later names could have only some of them.
func TestLabelListsOmitSeriesThatAppearDuringTheQuery(t *testing.T) {
	for _, selectors := range [][]string{nil, {`{turbine!=""}`}} {
		for label, expected := range map[string][]string{"": {row.FieldLabel, "a1", "turbine"}, "turbine": {"t0", "t1"}, row.FieldLabel: {"s1"}} {
			cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
			writeCount := 0
			cluster.SetRacingCommand(func() []byte {
				writeCount++
				field := row.NamedField{Name: fmt.Sprint("s", writeCount), Value: row.IntValue(1)}
				command := row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), querytest.MakeKey("turbine", "t0"), origin, field)
				return row.AppendNamedRow(command, querytest.MakeKey(fmt.Sprint("a", writeCount), "x", "turbine", fmt.Sprint("t", writeCount)), origin, field)
			})
			listLabels := func() ([]string, error) {
				if label == "" {
					return cluster.Services[0].LabelNames(t.Context(), makeRequest(t, selectors...))
				}
				return cluster.Services[0].LabelValues(t.Context(), makeRequest(t, selectors...), label)
			}
			for _, expected := range [][]string{nil, expected} {
				if actual, err := listLabels(); err != nil || !slices.Equal(actual, expected) {
					t.Errorf("label %q of %v = %v, %v; expected %v", label, selectors, actual, err, expected)
				}
			}
		}
	}
}

func TestLabelsAreListedWithinTheRange(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	write := func(timestamp int64, name string, labels ...string) {
		cluster.Write(querytest.MakeKey(labels...), timestamp, row.NamedField{Name: name, Value: row.IntValue(1)})
	}
	write(origin, "power", "turbine", "retired", "model", "old")
	write(origin, "torque", "turbine", "live")
	write(origin+3*day, "power", "turbine", "live")
	cluster.ApplyEverywhere(store.EncodeRetention(origin+day, math.MinInt64))
	recent, expired := row.TimeRange{Min: origin + 2*day, Max: origin + 4*day}, row.TimeRange{Min: origin, Max: origin + hour}
	for _, test := range []struct {
		times    row.TimeRange
		label    string
		expected []string
	}{
		{recent, "turbine", []string{"live"}},
		{recent, row.FieldLabel, []string{"power"}},
		{recent, "model", nil},
		{recent, "", []string{row.FieldLabel, "turbine"}},
		{expired, "turbine", []string{"live", "retired"}},
		{expired, row.FieldLabel, []string{"power", "torque"}},
		{expired, "", []string{row.FieldLabel, "model", "turbine"}},
	} {
		for _, selectors := range [][]string{nil, {`{turbine!=""}`}} {
			for _, service := range cluster.Services {
				request := makeRequest(t, selectors...)
				request.Range = test.times
				request.FiltersLabels = true
				actual, err := service.LabelNames(t.Context(), request)
				if test.label != "" {
					actual, err = service.LabelValues(t.Context(), request, test.label)
				}
				if err != nil || !slices.Equal(actual, test.expected) {
					t.Fatalf("label %q of %v in %v = %v, %v; expected %v", test.label, selectors, test.times, actual, err, test.expected)
				}
			}
		}
	}
}

// The search takes minutes, and matches no series, so nothing else looks at the clock.
func TestSelectorWithManyMatchersStopsAtTheTimeout(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 1 << 30})
	for turbine := range 20_000 {
		cluster.Write(querytest.MakeKey("farm", "a", "turbine", fmt.Sprint(turbine)), 0, row.NamedField{Name: "power", Value: row.IntValue(1)})
	}
	matchers := slices.Repeat([]*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "farm", "x")}, 1_000_000)
	matchers = append(matchers, labels.MustNewMatcher(labels.MatchNotEqual, "farm", "a"))
	request := query.Request{Selectors: [][]*labels.Matcher{matchers}, Timeout: 200 * time.Millisecond}
	start := time.Now()
	err := cluster.Services[0].Windows(t.Context(), request, aggregate.Windows{Step: 1, Length: 1000, Count: 1, Function: aggregate.WindowLatest},
		func(*query.Series, []int64, *codec.Column) error { return nil })
	if elapsed := time.Since(start); !errors.Is(err, query.ErrTimeout) || elapsed > 30*time.Second {
		t.Fatalf("error = %v after %v, expected %v at once", err, elapsed, query.ErrTimeout)
	}
}

// TestCachedSelectionsMatchModel repeats selectors that match enough sources of a shard to be cached, while series are
// added, deleted and defined again, and while segments replace the memtables.
func TestCachedSelectionsMatchModel(t *testing.T) {
	const turbineCount = 80
	random, written := rand.New(rand.NewPCG(1, 0)), model{}
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeReading := func(turbine int, name string, timestamp int64) {
		key := querytest.MakeKey("farm", fmt.Sprint("f", turbine%2), "turbine", fmt.Sprint("t", turbine))
		written.write(cluster, key, name, timestamp, row.IntValue(random.Int64N(1000)))
	}
	for turbine := range turbineCount {
		writeReading(turbine, "power", origin)
	}
	for step := range 150 {
		turbine, name := random.IntN(turbineCount+20), []string{"power", "yaw", "pitch"}[random.IntN(3)]
		if random.IntN(3) == 0 { // With the write below, the number of series often stays the same.
			selector := fmt.Sprintf(`%s{turbine="t%d"}`, name, random.IntN(turbineCount))
			cluster.Delete(selector, row.AllTime)
			for _, deleted := range written.selectSeries(makeRequest(t, selector)) {
				delete(written, deleted.labels.String())
			}
		}
		writeReading(turbine, name, origin+random.Int64N(3))
		if random.IntN(30) == 0 {
			cluster.Compact()
		}
		for _, selector := range []string{`{farm="f0"}`, `{farm="f1"}`, `power`, `{farm="f1",__name__=~"p.*"}`, `{farm="f0"}`, `power`} {
			request, actual := makeRequest(t, selector), map[string][]string{}
			expected := written.listReadings(request)
			for series, readings := range expected {
				expected[series] = readings[len(readings)-1:]
			}
			err := cluster.Services[0].Latest(t.Context(), request, collectLatest(t, actual))
			requireEqualResults(t, fmt.Sprint("step ", step, ": ", selector), err, actual, expected)
		}
	}
	request := makeRequest(t, `{farm="f0"}`)
	request.MaxSeries = 20
	if err := cluster.Services[0].Latest(t.Context(), request, collectLatest(t, map[string][]string{})); !errors.Is(err, query.ErrLimit) {
		t.Errorf("cached selections with max_series = 20 give error %v, expected %v", err, query.ErrLimit)
	}
}
