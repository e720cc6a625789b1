package promapi

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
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

// startClusterWithCancellation writes readings whose sum is 1e-8: those of each minute of the series power, and those of the four series torque.
func startClusterWithCancellation(t *testing.T) *querytest.Cluster {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 2})
	for index, value := range []float64{9e8, 1e-8, -7e8, -2e8} {
		for minute := range int64(3 * 60) {
			writeReading(cluster, labels.FromStrings("__name__", "power"), (60*minute+int64(index)+1)*1e9, row.FloatValue(value))
		}
		writeReading(cluster, labels.FromStrings("__name__", "torque", "turbine", fmt.Sprint(index)), 1e9, row.FloatValue(value))
	}
	return cluster
}

func isNear(actual, expected float64) bool {
	return math.Abs(actual-expected) <= 1e-12*math.Abs(expected)
}

func TestCancellationInASum(t *testing.T) {
	cluster := startClusterWithCancellation(t)
	for range 2 {
		for expression, expected := range map[string]float64{
			"sum_over_time(power[1m])": 1e-8, "avg_over_time(power[3m])": 1e-8 / 4, "sum(sum_over_time(power[3h]))": 180e-8,
			"min_over_time(sum_over_time(power[1h])[2h:10m])": 60e-8, "max_over_time(sum_over_time(power[25m])[2h:10m])": 25e-8,
			"max_over_time(sum_over_time(power[3m])[2h:10m])": 3e-8, "sum(torque @ 2)": 1e-8, "avg(sum_over_time(torque[3h]))": 1e-8 / 4,
		} {
			if actual := evaluateScalar(t, cluster, expression, 3*3600); !isNear(actual, expected) {
				t.Errorf("%s = %v, expected %v", expression, actual, expected)
			}
		}
		cluster.Compact()
	}
}

func TestCancellationInANativeSum(t *testing.T) {
	cluster := startClusterWithCancellation(t)
	for range 2 {
		for _, test := range []struct {
			name     string
			step     time.Duration
			grouping *aggregate.Grouping
			expected float64
		}{
			{"power", 0, nil, 180e-8}, {"power", time.Hour, nil, 60e-8}, {"power", time.Minute, &aggregate.Grouping{}, 1e-8},
		} {
			request := query.Request{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", test.name)}}, Range: row.AllTime}
			aggregation := aggregate.Aggregation{Bucketing: aggregate.Bucketing{Step: int64(test.step)}, Functions: []aggregate.Function{aggregate.FunctionSum}, Grouping: test.grouping}
			var sums []float64
			err := cluster.Services[0].Aggregate(t.Context(), request, aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
				for index := range buckets {
					sums = append(sums, buckets[index].Total())
				}
				return nil
			})
			if err != nil || len(sums) == 0 || !isNear(slices.Min(sums), test.expected) || !isNear(slices.Max(sums), test.expected) {
				t.Errorf("%+v: the sums are %v with the error %v", test, slices.Compact(sums), err)
			}
		}
		cluster.Compact()
	}
}

func TestCancelingAggregationKeepsNoSeriesInMemory(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 2, MemoryBytes: 4 << 20})
	for index := range 1000 {
		writeReading(cluster, labels.FromStrings("__name__", "yaw", "turbine", fmt.Sprint(index)), 1e9, row.IntValue(int64(index%2*2-1)))
	}
	if actual := evaluateScalar(t, cluster, "count_over_time((avg(yaw) == 0)[200s:1s])", 250); actual != 200 {
		t.Errorf("the mean is 0 at %v steps, expected 200", actual)
	}
}
