package query_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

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
