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
)

// TestAggregatesOfExtremeValuesAreFinite reads from memtables and then from segments with rollups.
func TestAggregatesOfExtremeValuesAreFinite(t *testing.T) {
	const readingCount, period = 2 * 8640, minute / 6 // Dense enough for rollups, however well it compresses.
	for _, values := range [][2]float64{{math.MaxFloat64 / 2, math.MaxFloat64}, {-1e308, 1.5e308}, {1e200, 3e200}, {1e308, 1e308}} {
		cluster := querytest.NewCluster(t, threeNodes)
		for turbine := range 3 {
			for index := range int64(readingCount + 1) {
				cluster.Write(querytest.MakeKey("turbine", fmt.Sprint("t", turbine)), index*period, row.NamedField{Name: "power", Value: row.FloatValue(values[index%2])})
			}
		}
		mean := values[0]/2 + values[1]/2
		expected := map[aggregate.Function]float64{
			aggregate.FunctionMean: mean, aggregate.FunctionStddev: values[1]/2 - values[0]/2, aggregate.FunctionTimeWeightedMean: mean,
		}
		selectors, _ := query.ParseSelectors([]string{"power"})
		request := query.Request{Selectors: selectors, Range: row.TimeRange{Min: 0, Max: readingCount*period - 1}}
		for range 2 {
			for function, expectedValue := range expected {
				for index, grouping := range []*aggregate.Grouping{nil, {}} {
					aggregation := aggregate.Aggregation{Functions: []aggregate.Function{function}, Grouping: grouping, MaxGap: time.Hour, Linear: index == 0}
					aggregation.Step = int64(24 * time.Hour)
					bucketCount := 0
					err := cluster.Services[0].Aggregate(t.Context(), request, aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
						for _, bucket := range buckets {
							bucketCount++
							if actual, _ := aggregation.Evaluate(function, &bucket); !(math.Abs(actual.Float64()-expectedValue) <= 1e-12*expectedValue) {
								return fmt.Errorf("result = %v, expected %v", actual.Float64(), expectedValue)
							}
						}
						return nil
					})
					if err != nil || bucketCount < 2 {
						t.Errorf("%s of %v with grouping %v: %d buckets, error %v", function, values, grouping, bucketCount, err)
					}
				}
			}
			cluster.Compact()
		}
	}
}
