package promapi

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// With delayed name removal, "or" is not associative: which series keeps its name depends on the order of evaluation.
func TestLongUnionKeepsTheParsersOrder(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	start := time.Unix(1_700_000_000, 0)
	for _, name := range []string{"metered_power", "power"} {
		writeReading(cluster, labels.FromStrings(row.FieldLabel, name, "turbine", "t1"), start.UnixNano(), row.IntValue(1))
	}
	chain, parenthesized := "metered_power", "metered_power"
	for _, operand := range []string{"a", "b", "c", "power", "avg_over_time(power[1h])", "d", "e"} {
		chain += " or " + operand
		parenthesized = "(" + parenthesized + " or " + operand + ")"
	}
	listLabels := func(expression string) (metrics []string) {
		request := Request{Expression: expression, Start: start, End: start.Add(10 * time.Minute), Step: 10 * time.Minute}
		matrix, err := executeRequest(t, NewEngine(cluster.Services[0]), request).Matrix()
		if err != nil {
			t.Fatal(err)
		}
		for _, series := range matrix {
			metrics = append(metrics, series.Metric.String())
		}
		return metrics
	}
	if actual, expected := listLabels(chain), listLabels(parenthesized); len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Fatalf("the chain gives %v, expected %v", actual, expected)
	}
}
