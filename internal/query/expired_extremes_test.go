package query_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func TestExpiryKeepsAggregatesOfExtremeValues(t *testing.T) {
	const readingCount, period = 8640, minute / 6
	for name, drawValue := range map[string]func(index int64) float64{
		"one extreme":  func(index int64) float64 { return max(5, math.MaxFloat64*float64(1-min(1, index^301))) },
		"all extreme":  func(int64) float64 { return math.MaxFloat64 / 2 },
		"both signs":   func(index int64) float64 { return []float64{-1e308, 1.5e308}[index%2] },
		"M2 overflows": func(index int64) float64 { return []float64{1e200, 3e200}[index%2] },
	} {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
		for index := range int64(readingCount) {
			cluster.Write(querytest.MakeKey("turbine", "t1"), index*period+index%3*int64(time.Second), row.NamedField{Name: "power", Value: row.FloatValue(drawValue(index))})
		}
		evaluate := func() map[string]float64 {
			results := map[string]float64{}
			for _, step := range []int64{hour, day} {
				for _, isLinear := range []bool{false, true} {
					aggregation := aggregate.Aggregation{MaxGap: 10 * time.Minute, Linear: isLinear, Functions: []aggregate.Function{
						aggregate.FunctionMean, aggregate.FunctionStddev, aggregate.FunctionCoverage, aggregate.FunctionIntegral, aggregate.FunctionTimeWeightedMean,
					}}
					aggregation.Step = step
					request := makeRequest(t, "power")
					request.Range = row.TimeRange{Min: 0, Max: day - 1}
					err := cluster.Services[0].Aggregate(t.Context(), request, aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
						for _, bucket := range buckets {
							for _, function := range aggregation.Functions {
								value, _ := aggregation.Evaluate(function, &bucket)
								results[fmt.Sprintf("%s at %d, step %d, linear %t", function, bucket.Start, step, isLinear)] = value.Float64()
							}
						}
						return nil
					})
					if err != nil {
						t.Fatalf("%s: %v", name, err)
					}
				}
			}
			return results
		}
		expected := evaluate()
		for _, advance := range []func(){cluster.Compact, func() { cluster.ApplyEverywhere(store.EncodeRetention(2*day, math.MinInt64)) }, cluster.Compact} {
			advance()
			actual := evaluate()
			for key, value := range expected {
				if actual[key] != value && !(math.Abs(actual[key]/value-1) < 1e-9) {
					t.Fatalf("%s: %s is %v, expected %v", name, key, actual[key], value)
				}
			}
		}
	}
}
