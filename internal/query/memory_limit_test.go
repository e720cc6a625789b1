package query_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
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

// A worker holds the latest values of a whole source while its client reads them.
func TestStalledLatestQueryIsChargedForItsRow(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	key := querytest.MakeKey("turbine", "t1")
	for field := range 300 {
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
	// The search and the row each have a copy of the strings.
	if expected := int64(2 * 300 * 32_000); chargedBytes < expected {
		t.Errorf("the query is charged %d bytes, expected at least %d", chargedBytes, expected)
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
