package query_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// newFarmScopeContext returns the context of a token with the permitted 100 selectors.
func newFarmScopeContext(t *testing.T) context.Context {
	var selectors []string
	for farm := range 100 {
		selectors = append(selectors, fmt.Sprintf(`{farm="f%d"}`, farm))
	}
	return scope.NewContext(t.Context(), scope.New(makeRequest(t, selectors...).Selectors))
}

func TestLargeQueryWithAScopeOfManyFarmsIsAccepted(t *testing.T) {
	var turbines []string
	for index := range 6000 {
		turbines = append(turbines, fmt.Sprint("turbine", index))
	}
	_, err := query.RestrictRequest(newFarmScopeContext(t), makeRequest(t, `power{turbine=~"`+strings.Join(turbines, "|")+`"}`))
	if err != nil {
		t.Error(err)
	}
}

func TestPeerCompilesAPatternOnceForAllSelectorsOfTheScope(t *testing.T) {
	restricted, err := query.RestrictRequest(newFarmScopeContext(t), makeRequest(t, `power{turbine=~"t[0-9]+"}`))
	if err != nil {
		t.Fatal(err)
	}
	decoder := wire.NewDecoder(scope.AppendSelectors(nil, restricted.Selectors))
	compiled := map[*labels.Matcher]bool{}
	for _, matchers := range scope.DecodeSelectors(&decoder) {
		for _, matcher := range matchers {
			if matcher.Type == labels.MatchRegexp {
				compiled[matcher] = true
			}
		}
	}
	if len(compiled) != 1 {
		t.Errorf("a peer compiles %d patterns, expected the 1 of the request", len(compiled))
	}
}

// A worker holds a row of latest values while its client reads them.
func TestStalledLatestQueryIsChargedForItsRow(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	key := querytest.MakeKey("turbine", "t1")
	for field := range 60 {
		name := fmt.Sprint("f", field)
		cluster.Write(key, origin, row.NamedField{Name: name, Value: row.StringValue(fmt.Appendf(nil, "%32000d", field))})
		cluster.Write(key, origin+minute, row.NamedField{Name: name, Value: row.StringValue([]byte("later"))})
	}
	cluster.Flush()
	service, request := cluster.Services[0], makeRequest(t, `{turbine="t1"}`)
	request.Range.Max = origin // The cached row is later, so the worker builds its own.
	var chargedBytes int64
	_ = service.Latest(t.Context(), request, func(*query.LatestReadings) error {
		resources := service.CountResources()
		chargedBytes = resources[1] + resources[3]
		return context.Canceled
	})
	// The row has a copy of the strings, and the search keeps the array of its last ones.
	if expected := int64(60 * 32_000 * 5 / 4); chargedBytes < expected {
		t.Errorf("the query is charged %d bytes, expected at least %d", chargedBytes, expected)
	}
}

func TestLatestOfManyLargeStringsIsDivided(t *testing.T) {
	const fieldCount, stringBytes = 500, 32_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	key := querytest.MakeKey("turbine", "t1")
	var expected []string
	for field := range fieldCount {
		name := fmt.Sprint("f", field)
		cluster.Write(key, origin, row.NamedField{Name: name, Value: row.StringValue(fmt.Appendf(nil, "%*s", stringBytes, name))})
		expected = append(expected, name)
	}
	slices.Sort(expected)
	for _, layer := range []string{"memtable", "segment"} {
		for _, latestBefore := range []int64{math.MaxInt64, origin + minute} {
			service, request := cluster.Services[0], makeRequest(t, `{turbine="t1"}`)
			var actual []string
			var chargedBytes int64
			err := service.Silent(t.Context(), request, latestBefore, func(readings *query.LatestReadings) error {
				resources := service.CountResources()
				chargedBytes = max(chargedBytes, resources[1]+resources[3])
				return readings.VisitSeries(func(series *query.Series, _ []int64, values *codec.Column) error {
					if bytes.Equal(bytes.TrimSpace(values.Value(0).Text), series.Name) {
						actual = append(actual, string(series.Name))
					}
					return nil
				})
			})
			if err != nil || !slices.Equal(actual, expected) || chargedBytes >= fieldCount*stringBytes {
				t.Errorf("%s, before %d: %d right values with %d charged bytes (error: %v), expected %d in order, with less than their size",
					layer, latestBefore, len(actual), chargedBytes, err, fieldCount)
			}
		}
		cluster.Flush()
	}
}

// The patterns of a request either fit or are refused for good. They never make the node look overloaded to their own query.
func TestRequestOnAnIdleNodeIsAnsweredOrRefusedForItsSize(t *testing.T) {
	const limitBytes = 24 << 20
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: limitBytes})
	cluster.Write(querytest.MakeKey("turbine", "t1"), origin, row.NamedField{Name: "power", Value: row.IntValue(1)})
	service := cluster.Services[0]
	for patternBytes, expected := range map[int]error{limitBytes * 7 / 4: nil, limitBytes*7/4 + 1: query.ErrLimit} {
		ticket, err := service.Admit(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if err = ticket.ChargeBuffers(patternBytes); err == nil {
			err = service.Latest(ticket.Bind(t.Context()), makeRequest(t, "power"), func(*query.LatestReadings) error { return nil })
		}
		ticket.Release()
		if !errors.Is(err, expected) {
			t.Errorf("a request with %d bytes of patterns gave the error %v, expected %v", patternBytes, err, expected)
		}
	}
}

// A long query waits until half of the memory for queries is free, apart from the charge for its own patterns.
func TestLongQueryDoesNotWaitForItsOwnPatterns(t *testing.T) {
	var selectors []string
	for index := range 800 {
		selectors = append(selectors, fmt.Sprintf(`power{turbine=~"t%04d.*"}`, index))
	}
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 24 << 20})
	service, request := cluster.Services[0], makeRequest(t, selectors...)
	ticket, err := service.Admit(t.Context())
	if err == nil {
		defer ticket.Release()
		err = ticket.ChargePatterns(selectors)
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := ticket.AdmitRange(t.Context(), request); err != nil {
		t.Error(err)
	}
}
