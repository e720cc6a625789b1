package promapi

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// evaluateScalar returns the value of an expression with one series.
func evaluateScalar(t *testing.T, cluster *querytest.Cluster, expression string, seconds int64) float64 {
	t.Helper()
	vector, err := executeRequest(t, NewEngine(cluster.Services[0]), Request{Expression: expression, Start: time.Unix(seconds, 0)}).Vector()
	if err != nil || len(vector) != 1 {
		t.Fatalf("%s = %v with the error %v, expected one series", expression, vector, err)
	}
	return vector[0].F
}

func TestReadingsInTheMillisecondOfAnEdgeShareAWindow(t *testing.T) {
	cluster, metric := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}), labels.FromStrings("__name__", "power")
	random := rand.New(rand.NewPCG(1, 0))
	for second := range int64(3 * 86400) {
		writeReading(cluster, metric, second*1e9, row.FloatValue(random.Float64()))
	}
	writeReading(cluster, metric, 86400e9+500_000, row.FloatValue(1))
	cluster.Compact()
	for end, expected := range map[int64]float64{86400: 86401, 2 * 86400: 86400} {
		if actual := evaluateScalar(t, cluster, "count_over_time(power[1d])", end); actual != expected {
			t.Errorf("the day that ends at %d s has %v readings, expected %v", end, actual, expected)
		}
	}
}

func TestKnownIssueCancellationInASum(t *testing.T) {
	cluster, metric := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}), labels.FromStrings("__name__", "power")
	for second, value := range []float64{9e8, 1e-8, -9e8} {
		writeReading(cluster, metric, int64(second+1)*1e9, row.FloatValue(value))
	}
	var result error
	if actual := evaluateScalar(t, cluster, "sum_over_time(power[1m])", 10); actual != 1e-8 {
		result = fmt.Errorf("the sum is %v, expected 1e-08 as in Prometheus", actual)
	}
	knownissue.ExpectFailure(t, result)
}
