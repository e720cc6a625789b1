package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestOppositeValuesOfDifferentKindsCancelExactly(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	random := rand.New(rand.NewPCG(3, 0))
	const secondCount = 400
	for second := range int64(secondCount) {
		decimal := row.Value{Kind: row.Kind(random.IntN(int(row.MaxScale) + 1)), Bits: 1 + random.Uint64N(row.MaxMantissa>>random.IntN(50))}
		opposite := row.Value{Kind: row.KindFloat64, Bits: math.Float64bits(-decimal.Float64())}
		for index, value := range []row.Value{decimal, opposite} {
			cluster.Write(querytest.MakeKey("turbine", "t1"), origin+second*1e9+int64(index), row.NamedField{Name: "power", Value: value})
		}
	}
	aggregation := aggregate.Aggregation{Bucketing: aggregate.Bucketing{Step: 1e9}, Functions: []aggregate.Function{aggregate.FunctionSum}}
	for _, layer := range []string{"memtable", "segment"} {
		bucketCount := 0
		err := cluster.Services[0].Aggregate(t.Context(), makeRequest(t, "power"), aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
			bucketCount += len(buckets)
			for index := range buckets {
				if sum, _ := aggregation.Evaluate(aggregate.FunctionSum, &buckets[index]); sum.Float64() != 0 {
					return fmt.Errorf("bucket %d has the sum %v, expected 0", index, sum.Float64())
				}
			}
			return nil
		})
		if err != nil || bucketCount != secondCount {
			t.Errorf("%s: actual %d of %d buckets and the error %v", layer, bucketCount, secondCount, err)
		}
		cluster.Compact()
	}
}
