package promapi

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestLimitsNameThemselves(t *testing.T) {
	// One query may hold 32,768 samples.
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 3, MemoryBytes: 2 << 20})
	for turbine := range 10 {
		for second := range int64(10_000) {
			writeReading(cluster, labels.FromStrings("__name__", "power", "turbine", fmt.Sprint(turbine)), second*1e9, row.IntValue(second))
		}
	}
	engine, start, end := NewEngine(cluster.Services[0]), time.Unix(0, 0), time.Unix(10_000, 0)
	for _, test := range []struct {
		request  Request
		kind     error
		expected string
	}{
		{Request{Expression: "power[1d]", Start: end}, query.ErrLimit, "memory limit of 1048576 bytes"},
		{Request{Expression: "vector(1)[1d:1s]", Start: end}, query.ErrLimit, "limit of 32768 samples"},
		{Request{Expression: "max_over_time(vector(1)[1y:1ms])", Start: end}, query.ErrLimit, "31536000001 steps"},
		{Request{Expression: "max_over_time(max_over_time(vector(1)[1ms:1ms])[290y:290y])", Start: end}, query.ErrLimit, "subqueries have"},
		{Request{Expression: `count_values("v", power + 1)`, Start: start, End: end, Step: 10 * time.Second}, query.ErrLimit, "count_values creates"},
		{Request{Expression: `power{turbine=~"` + strings.Repeat("a{999}", 300) + `"}`, Start: end}, query.ErrInvalid, "limit of 262144 characters"},
		{Request{Expression: `label_replace(power, "a", "", "b", "` + strings.Repeat("a{999}", 300) + `")`, Start: end}, query.ErrInvalid, "regular expressions"},
		{Request{Expression: "sum(power)", Start: end, MaxSeries: 9}, query.ErrLimit, "max_series = 9"},
		{Request{Expression: "power", Start: end, Timeout: time.Nanosecond}, query.ErrTimeout, "timeout = 1ns"},
		{Request{Expression: "power", Start: start, End: end, Step: time.Millisecond}, nil, "limit of 11000 points"},
		{Request{Expression: strings.Repeat("-(", 100_000) + "1", Start: end}, nil, "limit of 10000 tokens"},
		{Request{Expression: "power", Start: time.Unix(1e12, 0)}, nil, "years 1678 to 2261"},
		{Request{Expression: strings.Repeat("label_join(", 12) + "power" + strings.Repeat(`, "turbine", "", "turbine", "turbine")`, 12), Start: end}, nil, "limit of 65536 bytes"},
		{Request{Expression: strings.Repeat("x", 2<<20)}, nil, "limit of 1048576"},
	} {
		t.Run(test.expected, func(t *testing.T) {
			err := executeRequest(t, engine, test.request).Err
			if err == nil || !strings.Contains(err.Error(), test.expected) || test.kind != nil && !errors.Is(err, test.kind) {
				t.Errorf("error = %v, expected %v with %q", err, test.kind, test.expected)
			}
		})
	}
	fewValues := executeRequest(t, engine, Request{Expression: `count_values("v", power % 3)`, Start: start, End: end, Step: 10 * time.Second})
	if matrix, err := fewValues.Matrix(); err != nil || len(matrix) != 3 {
		t.Errorf("count_values of three values returned %d series and the error %v", len(matrix), err)
	}
	// The readings exceed the memory limit, so this succeeds only if the shards aggregate and the failed queries released their memory.
	result := executeRequest(t, engine, Request{Expression: "sum(count_over_time(power[1d]))", Start: end})
	if expected := "{} => 100000 @[10000000]"; result.String() != expected {
		t.Errorf("result = %v, expected %s", result, expected)
	}
}

func TestValuesThatPromQLCannotShow(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for name, readings := range map[string]map[int64]row.Value{
		"dense":   {1_000_100: row.IntValue(1), 1_000_900: row.IntValue(5), 2_000_000: row.IntValue(3)},
		"mixed":   {1e6: row.BoolValue(true), 2e6: row.StringValue([]byte("fault"))},
		"counter": {1e6: row.UintValue(1<<53 + 1)},
	} {
		for timestamp, reading := range readings {
			writeReading(cluster, labels.FromStrings("__name__", name), timestamp, reading)
		}
	}
	for expression, expected := range map[string]string{
		"dense[1s]":                  "{__name__=\"dense\"} =>\n5 @[1]\n3 @[2]",
		"count_over_time(dense[1s])": "{} => 3 @[10]",
		"idelta(dense[1s])":          "{} => -2 @[10]",
		"changes(dense[1s])":         "{} => 1 @[10]",
		"mixed":                      "",
		"last_over_time(mixed[1s])":  `{__name__="mixed"} => 1 @[10]`,
		"counter":                    `{__name__="counter"} => 9007199254740992 @[10]`,
	} {
		if actual := executeRequest(t, NewEngine(cluster.Services[0]), Request{Expression: expression, Start: time.UnixMilli(10)}); actual.String() != expected {
			t.Errorf("%s = %q, expected %q", expression, actual, expected)
		}
	}
}

func TestWindowsAtTheEndsOfTheTimestampRange(t *testing.T) {
	cluster, metric := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}), labels.FromStrings("__name__", "power")
	writeReading(cluster, metric, math.MinInt64, row.IntValue(1))
	writeReading(cluster, metric, math.MaxInt64, row.IntValue(1))
	for seconds, expected := range map[int64]int{9223372037: 1, -9223372036: 1, 9223372200: 1, -9223371800: 1, 9999999600: 0, -9999999600: 0} {
		for _, expression := range []string{"power offset %d", "sum_over_time(power[10m] offset %d)", "changes(power[10m] offset %d)"} {
			expression = fmt.Sprintf(expression, seconds/2-seconds) // The evaluation time itself must be within the range.
			result := executeRequest(t, NewEngine(cluster.Services[0]), Request{Expression: expression, Start: time.Unix(seconds/2, 0)})
			if result.Err != nil || len(convertResult(result)) != expected {
				t.Errorf("%s at %d = %v, expected %d series", expression, seconds, result, expected)
			}
		}
	}
}
