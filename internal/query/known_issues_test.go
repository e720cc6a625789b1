package query_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// newFarmScopeContext returns the context of a token with the permitted 100 selectors.
func newFarmScopeContext(t *testing.T) context.Context {
	var selectors []string
	for farm := range 100 {
		selectors = append(selectors, fmt.Sprintf(`{farm="f%d"}`, farm))
	}
	return scope.NewContext(t.Context(), scope.New(makeRequest(t, selectors...).Selectors))
}

// RestrictRequest copies a request's selectors once for each selector of the scope, and refuses a product above 4 MiB.
func TestKnownIssueScopedQueryWithinTheLimitsIsRefused(t *testing.T) {
	var turbines []string
	for index := range 6000 {
		turbines = append(turbines, fmt.Sprint("turbine", index))
	}
	_, err := query.RestrictRequest(newFarmScopeContext(t), makeRequest(t, `power{turbine=~"`+strings.Join(turbines, "|")+`"}`))
	knownissue.ExpectFailure(t, err)
}

// The limit on regular expressions applies before those copies are made, and a peer compiles each before it charges any.
func TestKnownIssuePeerCompilesAPatternForEachSelectorOfTheScope(t *testing.T) {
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
	var result error
	if len(compiled) > 1 {
		result = fmt.Errorf("a peer compiles %d patterns, expected the 1 of the request", len(compiled))
	}
	knownissue.ExpectFailure(t, result)
}

func measureLiveHeap() int64 {
	runtime.GC() // The second collection empties the pools.
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A worker holds the latest values of a whole source while its client reads them, and measureBuffers charges none.
func TestKnownIssueStalledLatestQueryHoldsUnchargedMemory(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	key := querytest.MakeKey("turbine", "t1")
	for field := range 300 {
		name := fmt.Sprint("f", field)
		cluster.Write(key, origin, row.NamedField{Name: name, Value: row.StringValue(make([]byte, 32_000))})
		cluster.Write(key, origin+minute, row.NamedField{Name: name, Value: row.StringValue([]byte("later"))})
	}
	cluster.Flush()
	service, request := cluster.Services[0], makeRequest(t, `{turbine="t1"}`)
	request.Range.Max = origin                                                                 // The cached row is later, so the worker builds its own.
	_ = service.Latest(t.Context(), request, func(*query.LatestReadings) error { return nil }) // This fills the caches, which have their own budget.
	initialBytes := measureLiveHeap()
	var result error
	_ = service.Latest(t.Context(), request, func(*query.LatestReadings) error {
		resources := service.CountResources()
		if liveBytes, chargedBytes := measureLiveHeap()-initialBytes, resources[1]+resources[3]; liveBytes > chargedBytes+1<<20 {
			result = fmt.Errorf("the query holds %d bytes, expected at most 1 MiB above the %d that are charged", liveBytes, chargedBytes)
		}
		return context.Canceled
	})
	knownissue.AllowFailure(t, result) // Goroutines of earlier tests can change the heap.
}

// A long query waits until half of the memory for queries is free, which the charge for its own patterns prevents.
func TestKnownIssueLongQueryWaitsForItsOwnPatterns(t *testing.T) {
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
	knownissue.ExpectFailure(t, ticket.AdmitRange(t.Context(), request))
}
