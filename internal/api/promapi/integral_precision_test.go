package promapi

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// checkNativeAggregate returns an error unless each bucket of the series name within times has the expected value of the only function.
func checkNativeAggregate(t *testing.T, cluster *querytest.Cluster, name string, times row.TimeRange, aggregation aggregate.Aggregation, expected float64) error {
	request := query.Request{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}}, Range: times}
	aggregation.IntegralUnit = time.Second
	var results []float64
	err := cluster.Services[0].Aggregate(t.Context(), request, aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
		for index := range buckets {
			value, _ := aggregation.Evaluate(aggregation.Functions[0], &buckets[index])
			results = append(results, value.Float64())
		}
		return nil
	})
	if err != nil || len(results) == 0 {
		t.Fatalf("%+v of %s has %d buckets and the error %v", aggregation, name, len(results), err)
	}
	if !isNear(slices.Min(results), expected) || !isNear(slices.Max(results), expected) {
		return fmt.Errorf("%+v of %s is %v, expected %v", aggregation, name, slices.Compact(results), expected)
	}
	return nil
}

func expireReadings(cluster *querytest.Cluster, dayCount int64) {
	cluster.ApplyEverywhere(store.EncodeRetention(dayCount*segment.Day, math.MinInt64))
	cluster.Compact()
}

func TestCancellationInIntegralsAndExpiredSums(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 2})
	const minute = int64(time.Minute)
	for start := segment.Day - 2*segment.Hour; start < segment.Day+2*segment.Hour; start += minute {
		// Each value lasts 0.3 s, so each minute has the sum 1e-8 and the integral 3e-9.
		for index, value := range []float64{0, 9e8, 1e-8, -7e8, -2e8, 0} {
			writeReading(cluster, labels.FromStrings("__name__", "power"), start+int64(index+1)*3e8, row.FloatValue(value))
			if start%(7*minute) == 0 && index == 2 { // Blocks end within the readings that cancel.
				cluster.Compact()
			}
		}
	}
	for index, value := range []float64{9e8, 1e-8, -7e8, -2e8} {
		for second := range int64(20) { // Each value has its own rollups, before and after midnight.
			timestamp := segment.Day + int64(index-3)*segment.Hour + second*1e9
			writeReading(cluster, labels.FromStrings("__name__", "yaw"), timestamp, row.FloatValue(value))
		}
	}
	times := row.TimeRange{Min: 0, Max: 2*segment.Day - 1}
	sum, integral := []aggregate.Function{aggregate.FunctionSum}, []aggregate.Function{aggregate.FunctionIntegral}
	hourly := aggregate.Bucketing{Step: segment.Hour}
	for stage, advance := range []func(){func() {}, cluster.Compact, func() { expireReadings(cluster, 1) }, func() { expireReadings(cluster, 2) }} {
		advance()
		for _, test := range []struct {
			name        string
			aggregation aggregate.Aggregation
			expected    float64
		}{
			{"power", aggregate.Aggregation{Functions: sum}, 240e-8},
			{"power", aggregate.Aggregation{Functions: sum, Bucketing: hourly}, 60e-8},
			{"power", aggregate.Aggregation{Functions: integral, MaxGap: time.Minute, Linear: true}, 240 * 3e-9},
			{"power", aggregate.Aggregation{Functions: integral, MaxGap: time.Minute, Linear: true, Bucketing: hourly}, 60 * 3e-9},
			{"power", aggregate.Aggregation{Functions: integral, MaxGap: time.Minute}, 240 * 3e-9},
			{"yaw", aggregate.Aggregation{Functions: sum}, 20e-8},
			{"yaw", aggregate.Aggregation{Functions: integral, MaxGap: time.Minute}, 79e-8},
			{"yaw", aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionTimeWeightedMean}, MaxGap: time.Minute}, 1e-8 / 4},
		} {
			if err := checkNativeAggregate(t, cluster, test.name, times, test.aggregation, test.expected); err != nil {
				t.Errorf("stage %d: %v", stage, err)
			}
		}
		for expression, expected := range map[string]float64{"sum_over_time(yaw[2d])": 20e-8, "sum_over_time(power[2h] @ 90000)": 120e-8} {
			if actual := evaluateScalar(t, cluster, expression, 2*86400); !isNear(actual, expected) {
				t.Errorf("stage %d: %s = %v, expected %v", stage, expression, actual, expected)
			}
		}
	}
}

func TestCancellationInAnInterpolatedEdge(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for index, value := range []float64{27e8, 0, 1e-8, 0, -27e8} {
		writeReading(cluster, labels.FromStrings("__name__", "power"), int64(index)*3e9, row.FloatValue(value))
	}
	aggregation := aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionIntegral}, MaxGap: time.Minute, Linear: true}
	if err := checkNativeAggregate(t, cluster, "power", row.TimeRange{Min: 1e9, Max: 11e9 - 1}, aggregation, 3e-8); err != nil {
		t.Error(err)
	}
}

// startClusterWithCancelingRollups writes two hours whose sum is 1e-8. No field of the first hour's rollup depends on that reading.
func startClusterWithCancelingRollups(t *testing.T) *querytest.Cluster {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	values := map[int64]float64{1: 9e8, 2: 1e-8, 3601: -9e8}
	for second := range int64(7200) {
		writeReading(cluster, labels.FromStrings("__name__", "power"), second*1e9, row.FloatValue(values[second]))
	}
	cluster.Compact()
	return cluster
}

func TestRoundingOfARollupDoesNotShowWhileItsReadingsAreRetained(t *testing.T) {
	cluster := startClusterWithCancelingRollups(t)
	for _, function := range []aggregate.Function{aggregate.FunctionSum, aggregate.FunctionIntegral} {
		for _, grouping := range []*aggregate.Grouping{nil, {}} {
			aggregation := aggregate.Aggregation{Functions: []aggregate.Function{function}, Grouping: grouping, MaxGap: time.Minute}
			if err := checkNativeAggregate(t, cluster, "power", row.TimeRange{Max: segment.Day - 1}, aggregation, 1e-8); err != nil {
				t.Error(err)
			}
		}
	}
	if actual := evaluateScalar(t, cluster, "sum_over_time(power[1d])", 86400); !isNear(actual, 1e-8) {
		t.Errorf("sum_over_time = %v, expected 1e-8", actual)
	}
}
