package promapi

import (
	"context"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// writeReading stores one reading of the series that metric names.
func writeReading(cluster *querytest.Cluster, metric labels.Labels, timestamp int64, value row.Value) {
	var pairs []string
	metric.Range(func(label labels.Label) {
		if label.Name != row.FieldLabel {
			pairs = append(pairs, label.Name, label.Value)
		}
	})
	cluster.Write(querytest.MakeKey(pairs...), timestamp, row.NamedField{Name: metric.Get(row.FieldLabel), Value: value})
}

// executeRequest returns a result that is valid until the end of the test.
func executeRequest(t *testing.T, engine *Engine, request Request) *promql.Result {
	t.Helper()
	prepared, err := engine.Prepare(context.Background(), request)
	if err != nil {
		return &promql.Result{Err: err}
	}
	t.Cleanup(prepared.Close)
	return prepared.Exec(context.Background())
}

func areClose(a, b, tolerance float64) bool {
	return a == b || math.IsNaN(a) && math.IsNaN(b) || !math.IsInf(a-b, 0) && math.Abs(a-b) <= tolerance*max(1, math.Abs(a))
}
