package promapi

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// writeCounters writes 10 series that each rise by 1 per second.
func writeCounters(cluster *querytest.Cluster, secondCount int64) {
	for turbine := range 10 {
		for second := range secondCount + 1 {
			writeReading(cluster, labels.FromStrings("__name__", "energy", "turbine", fmt.Sprint(turbine)), second*1e9, row.IntValue(second))
		}
	}
}

func TestRangeFunctionHoldsOneWindow(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 1, MemoryBytes: 2 << 20})
	writeCounters(cluster, 30_000)
	engine, end := NewEngine(cluster.Services[1]), time.Unix(30_000, 0)
	result := executeRequest(t, engine, Request{Expression: "sum(sum_over_time(sum(increase(energy[100s]))[30000s:100s]))", Start: end})
	if expected := "{} => 300000 @[30000000]"; result.String() != expected {
		t.Errorf("result = %v, expected %s", result, expected)
	}
	if _, infos := result.Warnings.AsStrings("", 1, 1); len(infos) != 1 || !strings.Contains(infos[0], "might not be a counter") {
		t.Errorf("infos = %q, expected the engine's note on the name", infos)
	}
	if err := executeRequest(t, engine, Request{Expression: "rate(energy[1d])", Start: end}).Err; !errors.Is(err, query.ErrLimit) {
		t.Errorf("a window beyond the memory limit gave the error %v, expected %v", err, query.ErrLimit)
	}
}
