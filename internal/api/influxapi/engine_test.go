package influxapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func (f *fixture) writeReading(turbine, field string, second int64, reading row.Value) {
	f.Write(querytest.MakeKey(row.MeasurementLabel, "m", "turbine", turbine), second*1e9, row.NamedField{Name: field, Value: reading})
}

// requireAnswers takes pairs of a query and a part of its answer or error.
func (f *fixture) requireAnswers(t *testing.T, tests [][2]string) {
	t.Helper()
	for _, test := range tests {
		answer, err := f.execute(t, Request{Text: test[0]}, Format{Epoch: time.Second})
		if actual := fmt.Sprintf("%s %v", answer, err); !strings.Contains(actual, test[1]) {
			t.Errorf("%.200s returned %.500s, expected %s", test[0], actual, test[1])
		}
	}
}

func TestValuesAndTies(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	for index, turbine := range []string{"a", "b", "c"} {
		f.writeReading(turbine, "tied", 10, row.IntValue([]int64{2, 3, -1}[index]))
		f.writeReading(turbine, "large", int64(index), row.IntValue(1<<60+1))
		f.writeReading(turbine, "unsigned", int64(index), row.UintValue(math.MaxUint64-uint64(index)))
		f.writeReading("a", "mixed", int64(index), []row.Value{row.IntValue(1), makeStoredFloat(2.5), row.StringValue([]byte("N/A"))}[index])
		f.writeReading("a", "special", int64(index), makeStoredFloat([]float64{math.NaN(), math.Inf(1), 4}[index]))
	}
	const always = " FROM m WHERE (turbine != '' OR absent > 0)" // It holds for each row, and prevents push-down.
	for _, from := range []string{" FROM m", always} {
		f.requireAnswers(t, [][2]string{
			{"SELECT first(tied), last(tied), count(tied)" + from, `[[0,3,3,3]]`},
			{"SELECT last(tied)" + from, `[[10,3]]`},
			{"SELECT sum(large), spread(large)" + from, `[[0,3458764513820540931,0]]`},
			{"SELECT max(unsigned), min(unsigned)" + from, `[[0,18446744073709551615,18446744073709551613]]`},
			{"SELECT count(mixed), sum(mixed), last(mixed)" + from, `[[0,2,3.5,2.5]]`},
			{"SELECT median(mixed), percentile(mixed, 50), percentile(large, 50)" + from, `[[0,1.75,1,1152921504606846977]]`},
			{"SELECT last(mixed)" + from, `[[1,2.5]]`},
			{"SELECT min(special)" + from, `[[2,4]]`},
			{"SELECT mixed, special" + from, `[[0,1,null],[1,2.5,null],[2,"N/A",4]]`},
			{"SELECT abs(tied), turbine" + from, `[[10,2,"a"],[10,3,"b"],[10,1,"c"]]`},
			{"SELECT difference(unsigned)" + from, `[[1,-1],[2,-1]]`},
			{"SELECT top(tied, 2)" + from, `[[10,3],[10,2]]`},
			{"SELECT tied" + from + " GROUP BY turbine SLIMIT 1 SOFFSET 1", `"series":[{"name":"m","tags":{"turbine":"b"},"columns":["time","tied"],"values":[[10,3]]}]}`},
		})
	}
	f.requireAnswers(t, [][2]string{
		{"SELECT first(tied), count(tied) FROM m WHERE tied < 3", `[[0,2,2]]`},
		{"SELECT sum(large) FROM m WHERE large > 1152921504606846976", `[[0,3458764513820540931]]`},
		{"SELECT count(unsigned) FROM m WHERE unsigned > -1", `[[0,3]]`},
		{"SELECT last(mixed) FROM m WHERE special = 4", `[[2,"N/A"]]`},
		{"SELECT special FROM m WHERE mixed != 1", `"values":[[1,null]]`},
	})
}

func TestModeAndBoundParameters(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	for second, number := range []int64{9, 7, 3, 3, 7, 1, 1, 1} {
		f.writeReading("a", "v", int64(second), row.IntValue(number))
	}
	f.requireAnswers(t, [][2]string{
		{"SELECT mode(v) FROM m", "[[0,1]]"},
		{"SELECT mode(v) FROM m WHERE time < 7s", "[[0,7]]"},
		{"SELECT count(v) FROM m WHERE time > now() - 1h GROUP BY time(1m); SHOW DATABASES", `{"statement_id":0},{"statement_id":1,"series":[{"name":"databases","columns":["name"],"values":[["default"]]`},
	})
	const text = "SELECT count($field) FROM m WHERE turbine =~ $pattern AND turbine != $name AND v > $least"
	for pattern, expected := range map[string]string{"^a": `Z",5]]`, strings.Repeat("a{1000}", 300): "regular expressions exceed the limit"} {
		parameters := fmt.Sprintf(`{"field": {"identifier": "v"}, "pattern": {"regex": %q}, "name": "a' OR '", "least": 2}`, pattern)
		answer, err := f.execute(t, Request{Text: text, Parameters: parameters}, Format{})
		if actual := fmt.Sprintf("%s %v", answer, err); !strings.Contains(actual, expected) {
			t.Errorf("the parameters %.200s gave %s, expected %s", parameters, actual, expected)
		}
	}
}

func TestUnsupportedQueriesAreRefusedByName(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.writeReading("a", "v", 1, row.IntValue(1))
	f.writeReading("a", "long", 1, row.StringValue(make([]byte, 10_000)))
	f.requireAnswers(t, [][2]string{
		{"SELECT long" + strings.Repeat(", long", 500) + " FROM m", "bytes of strings"},
		{"SELECT holt_winters(mean(v), 1, 1) FROM m GROUP BY time(1m)", `"error":"the function holt_winters() is not supported"`},
		{"DELETE FROM m; SELECT v FROM m", `"error":"the statement DELETE is not supported"},{"statement_id":1,"error":"not executed"}`},
		{"CREATE USER a WITH PASSWORD 'secret'", `"the statement CREATE USER is not supported"`},
		{"SHOW SERIES CARDINALITY", "SHOW SERIES CARDINALITY is not supported"},
		{"SHOW SERIES WHERE v > 1", "SHOW with a condition"},
		{"CREATE DATABASE a WITH DURATION 1d", "with a retention policy is not supported"},
		{"SELECT v FROM m WHERE time = 1 OR time = 2", "OR between conditions on time"},
		{"SELECT v FROM m, (SELECT v FROM m)", "both a measurement and a subquery"},
		{"SELECT v, mean(v) FROM m", "mixing aggregate and non-aggregate"},
		{"SELECT v FROM m GROUP BY time(1m)", "requires at least one aggregate"},
		{"SELECT mean(v) FROM m GROUP BY time(0s)", "expected a positive duration"},
		{"SELECT derivative(mean(v)) FROM m", "requires a GROUP BY interval"},
		{"SELECT mean(v * 2) FROM m", "expected field argument in mean()"},
		{"SELECT mean() FROM m", "invalid number of arguments"},
		{"SELECT * + 1 FROM m", "* in an expression is not supported"},
		{"SELECT top(v, 2), mean(v) FROM m", "cannot be combined"},
		{"SELECT mean(v) FROM m WHERE time > 0 GROUP BY time(1ms)", "expected at most 10000000"},
		{"SELECT v FROM m WHERE turbine =~ /" + strings.Repeat("a{1000}", 300) + "/", "regular expressions exceed the limit"},
		{"SELECT " + strings.Repeat("(", 6000), "pairs of parentheses"},
		{"SELECT v" + strings.Repeat("+1", 6000) + " FROM m", "terms"},
		{strings.Repeat("SELECT v FROM (", 10) + "SELECT v FROM m" + strings.Repeat(")", 10), "nested more than 8"},
	})
}

func TestExpiredReadingsNeverGiveASilentlyPartialAnswer(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	for minute := range int64(2 * 1440) {
		f.writeReading("a", "v", 60*minute, row.IntValue(minute))
	}
	f.floors.Readings = 86400e9
	f.Compact()
	f.ApplyEverywhere(store.EncodeRetention(f.floors.Readings, f.floors.Rollups))
	f.Compact()
	const refusal = "only rollups are retained before 1970-01-02"
	f.requireAnswers(t, [][2]string{
		{"SELECT count(v), first(v), count(absent) FROM m WHERE time >= 0 AND time < 2d GROUP BY time(1d)", `[[0,1440,0,null],[86400,1440,1440,null]]}]}]}`},
		{"SELECT last(v) FROM m WHERE time < 1h", `[[3540,59]]}]}]}`},
		{"SELECT max(v) FROM m", `[[172740,2879]]}]}]}`},
		{"SELECT min(v) FROM m", `[[0,0]]}],"messages":[{"level":"warning","text":"the time of an extreme`},
		{"SELECT count(v) FROM m WHERE time > 15m AND time < 25m", `[[900,20]]}],"messages":[{"level":"warning","text":"the time range was widened`},
		{"SELECT v FROM m LIMIT 1", `[[86400,1440]]`},
		{"SELECT median(v) FROM m WHERE time >= 1d", `[[86400,2159.5]]`},
		{"SELECT median(v) FROM m", refusal},
		{"SELECT count(v) FROM m WHERE v > 0", refusal},
		{"SELECT cumulative_sum(v) FROM m", refusal},
		{"SELECT count(v) FROM (SELECT v FROM m)", refusal},
		{"SELECT count(v) FROM m WHERE time < 1h GROUP BY time(1m)", refusal},
	})
	if _, err := f.execute(t, Request{Text: "SELECT min(v) FROM m"}, Format{IsCSV: true}); !errors.Is(err, query.ErrInvalid) {
		t.Errorf("a CSV answer with a warning ended with %v, expected an error", err)
	}
}

// newLargeFixture has 300,000 readings, which take more than the memory of one query.
func newLargeFixture(t *testing.T) *fixture {
	f := newFixture(t, querytest.Options{MemoryBytes: 12 << 20})
	fields := make([]row.NamedField, 10)
	for second := range int64(30_000) {
		for index := range fields {
			fields[index] = row.NamedField{Name: fmt.Sprint("v", index), Value: row.IntValue(second)}
		}
		f.Write(querytest.MakeKey(row.MeasurementLabel, "m", "turbine", fmt.Sprint("t", second%6)), second*1e9, fields...)
	}
	f.Compact()
	return f
}

func TestLargeAnswersAreStreamedOrRefused(t *testing.T) {
	f := newLargeFixture(t)
	const text = "SELECT *::field FROM m"
	whole, err := f.execute(t, Request{Text: text}, Format{IsCSV: true, Epoch: time.Second})
	lines := strings.Split(string(whole), "\n")
	if err != nil || len(lines) != 30_002 {
		t.Fatalf("the answer has %d lines and the error %v, expected a header and 30000 rows", len(lines)-1, err)
	}
	for second, line := range lines[1:30_001] {
		if expected := "m," + strings.Repeat(fmt.Sprint(",", second), 11); line != expected {
			t.Fatalf("row %d is %s, expected %s", second, line, expected)
		}
	}
	f.requireAnswers(t, [][2]string{{"SELECT * FROM (" + text + ")", `{"statement_id":0,"error":"query limit exceeded`}})

	// The disks fail once the first piece has been sent.
	f.afterSend = f.FailDiskReads
	partial, err := f.execute(t, Request{Text: text}, Format{})
	if err == nil || len(partial) == 0 || json.Valid(partial) {
		t.Errorf("a failure after the first piece gave %d bytes and the error %v, expected an unfinished answer and an error", len(partial), err)
	}
}

// With two tags in every combination, the selectors of some groups match others too.
func TestSlicesOfGroupsGiveTheSameAnswer(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 600 {
		key := querytest.MakeKey(row.MeasurementLabel, "m", "blade", fmt.Sprint("b.", index%30), "turbine", fmt.Sprint("t", index/30))
		for hour := range int64(5) {
			f.Write(key, hour*3600e9+int64(index), row.NamedField{Name: "v", Value: row.IntValue(random.Int64N(1000))})
		}
	}
	for _, texts := range [][2]string{
		{"SELECT v FROM m GROUP BY *"}, {"SELECT v FROM m GROUP BY * ORDER BY time DESC LIMIT 1"}, {"SELECT median(v) FROM m GROUP BY blade"},
		{"SELECT max(v) FROM m WHERE time >= 0 AND time < 5h GROUP BY *", "SELECT max(v) FROM m WHERE v + 1 > 0 GROUP BY *"},
	} {
		f.engine.sliceBytes = maxSliceBytes
		expected, expectedErr := f.execute(t, Request{Text: cmp.Or(texts[1], texts[0])}, Format{})
		f.engine.sliceBytes = 24 << 10
		actual, err := f.execute(t, Request{Text: texts[0]}, Format{})
		if err != nil || expectedErr != nil || !bytes.Equal(actual, expected) || !bytes.Contains(actual, []byte("b.29")) {
			t.Errorf("%s returned %.300s, %v, expected %.300s, %v", texts[0], actual, err, expected, expectedErr)
		}
	}
}

func TestWildcardsNeverMergeSeriesWithANewTag(t *testing.T) {
	for _, text := range []string{
		"SELECT sum(v) FROM m GROUP BY *", "SELECT last(v) FROM m GROUP BY *", "SELECT max(v) FROM m GROUP BY /./", "SELECT median(v) FROM m GROUP BY *", "SELECT * FROM m",
	} {
		f := newFixture(t, querytest.Options{ShardCount: 1})
		f.writeReading("a", "v", 1, row.IntValue(1))
		expected, _ := f.execute(t, Request{Text: text}, Format{})
		key := querytest.MakeKey(row.MeasurementLabel, "m", "turbine", "a", "blade", "b")
		f.SetRacingCommand(func() []byte {
			return row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), key, 2e9, row.NamedField{Name: "v", Value: row.IntValue(5)})
		})
		if actual, err := f.execute(t, Request{Text: text}, Format{}); err != nil || !bytes.Equal(actual, expected) || !bytes.Contains(actual, []byte(`"a"`)) {
			t.Errorf("%s returned %s, %v, expected %s", text, actual, err, expected)
		}
	}
}

// After each read, a batch overwrites all readings. So a bucket that comes from two reads has a spread.
func TestSlicesEndWithBuckets(t *testing.T) {
	f := newFixture(t, querytest.Options{ShardCount: 1})
	f.engine.sliceBytes = 16 << 10
	key, version := querytest.MakeKey(row.MeasurementLabel, "m", "turbine", "a"), int64(0)
	buildBatch := func() []byte {
		version++
		command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		for second := range int64(3000) {
			command = row.AppendNamedRow(command, key, second*1e9, row.NamedField{Name: "v", Value: row.IntValue(version)})
		}
		return command
	}
	f.ApplyEverywhere(buildBatch())
	f.SetRacingCommand(buildBatch)
	for order, expected := range map[string]string{
		"ASC": "[[0,0],[500,0],[1000,0],[1500,0],[2000,0],[2500,0]]", "DESC": "[[2500,0],[2000,0],[1500,0],[1000,0],[500,0],[0,0]]",
	} {
		f.requireAnswers(t, [][2]string{{"SELECT spread(v) FROM m WHERE v + 1 > 0 AND time < 3000s GROUP BY time(500s) ORDER BY time " + order, expected}})
	}
}

// TestPanelsReadEachShardOnce guards the cost of the queries that dashboards repeat.
func TestPanelsReadEachShardOnce(t *testing.T) {
	f := newFixture(t, querytest.Options{ShardCount: 8})
	f.writeReading("a", "v", 1, row.IntValue(1))
	f.writeReading("a", "w", 1, row.IntValue(1))
	var readCount atomic.Int64
	f.SetRefusal(func(topology.NodeID, topology.ShardID) error {
		readCount.Add(1)
		return nil
	})
	for text, expected := range map[string]int64{
		`SELECT mean(v), max(w) FROM m WHERE turbine = 'a' AND time >= 0 AND time < 1h GROUP BY time(1m)`:     1,
		`SELECT last(v), last(w) FROM m WHERE "turbine"::tag =~ /^a$/`:                                        1,
		`SELECT v FROM m WHERE turbine =~ /^(a)$/ ORDER BY time DESC LIMIT 1`:                                 1,
		`SELECT mean(v) FROM m WHERE time >= 0 AND time < 400d GROUP BY time(1d), turbine tz('Europe/Paris')`: 8,
	} {
		f.requireAnswers(t, [][2]string{{text, `"values"`}}) // It may look up the tag.
		readCount.Store(0)
		f.requireAnswers(t, [][2]string{{text, `"values"`}})
		if actual := readCount.Load(); actual != expected {
			t.Errorf("%s read %d shards, expected %d", text, actual, expected)
		}
	}
}

func TestBucketsPartitionTimeAcrossClockChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		location, _ := time.LoadLocation([]string{"Europe/Paris", "Australia/Lord_Howe", "America/Sao_Paulo"}[random.IntN(3)])
		_, change := time.Date(2017, time.Month(1+random.IntN(12)), 1, 0, 0, 0, 0, location).ZoneBounds()
		step := int64(time.Minute) * []int64{7, 10, 45, 60, 90, 120, 360, 1440, 7 * 1440, 365 * 1440}[random.IntN(10)]
		grid := bucketGrid{step: step, offset: int64(time.Minute) * []int64{0, 0, 30, 150, -360}[random.IntN(5)] % step, location: location}
		timestamp := change.UnixNano() + random.Int64N(4*min(step, 86400e9)) - 2*min(step, 86400e9)
		start := grid.findStart(timestamp)
		next := grid.findNextStart(start)
		if start > timestamp || next <= timestamp || grid.findStart(start) != start || grid.findStart(next) != next || grid.findPreviousStart(next) != start {
			t.Fatalf("in %+v, %v is in the bucket from %v to %v", grid, time.Unix(0, timestamp).In(location), time.Unix(0, start).In(location), time.Unix(0, next).In(location))
		}
		bucketing, isExact := grid.chooseBucketing(row.TimeRange{Min: timestamp, Max: timestamp})
		if bucketing.Step == 0 {
			continue
		}
		pushedStart := (&bucketGrid{step: bucketing.Step, offset: bucketing.Offset}).findStart(timestamp)
		if grid.findStart(pushedStart) != start || isExact && pushedStart != start {
			t.Fatalf("in %+v, %v is in the bucket from %v, but %+v gives %v", grid, time.Unix(0, timestamp).In(location), time.Unix(0, start).In(location), bucketing, time.Unix(0, pushedStart).In(location))
		}
	}
}
