package query_test

import (
	"math"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Remote write stores infinities. The result must not depend on whether one is the last reading of a rollup record.
func TestIntegralOfAnInfiniteReadingIsInfinite(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	key := querytest.MakeKey("turbine", "t1")
	const period = 10 * int64(time.Second)
	for timestamp := origin; timestamp < origin+2*day; timestamp += period {
		value := 1.0
		if timestamp == origin+day-period {
			value = math.Inf(1)
		}
		model{}.write(cluster, key, "power", timestamp, row.FloatValue(value))
	}
	request := makeRequest(t, "power")
	request.Range = row.TimeRange{Min: origin, Max: origin + 2*day - 1}
	for _, state := range []string{"in the memtable", "in rollups"} {
		for _, isLinear := range []bool{false, true} {
			aggregation := aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionIntegral}, MaxGap: time.Minute, Linear: isLinear}
			var actual float64
			err := cluster.Services[0].Aggregate(t.Context(), request, aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
				value, _ := aggregation.Evaluate(aggregate.FunctionIntegral, &buckets[0])
				actual = value.Float64()
				return nil
			})
			if err != nil || !math.IsInf(actual, 1) {
				t.Errorf("%s, Linear %t: the integral is %v and the error is %v, expected +Inf and none", state, isLinear, actual, err)
			}
		}
		cluster.Compact()
	}
}
