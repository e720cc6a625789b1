package query_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// rewritingTransport passes each request through rewriteRequest.
type rewritingTransport struct {
	query.Transport
	rewriteRequest func([]byte) []byte
}

func (r rewritingTransport) Exchange(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error) {
	return r.Transport.Exchange(ctx, node, path, r.rewriteRequest(body))
}

func startRewritingCluster(t *testing.T, rewriteRequest func([]byte) []byte) *querytest.Cluster {
	options := threeNodes
	options.WrapTransport = func(_ topology.NodeID, base query.Transport) query.Transport {
		return rewritingTransport{base, rewriteRequest}
	}
	return querytest.NewCluster(t, options)
}

func writeFarmReading(cluster *querytest.Cluster, farm, turbine int, timestamp int64, value float64) {
	key := querytest.MakeKey("farm", fmt.Sprint(farm), "turbine", fmt.Sprint(farm, "-", turbine))
	cluster.Write(key, timestamp, row.NamedField{Name: "power", Value: row.FloatValue(value)})
}

// requireFarmTotals requires bucketCount buckets by farm, in each of which function is within 1e-12 of expected, relatively.
func requireFarmTotals(t *testing.T, service *query.Service, function aggregate.Function, step int64, bucketCount int, expected float64) {
	t.Helper()
	aggregation := aggregate.Aggregation{
		Bucketing: aggregate.Bucketing{Step: step}, Functions: []aggregate.Function{function},
		Grouping: &aggregate.Grouping{Labels: []string{"farm", row.FieldLabel}}, MaxGap: time.Minute, IntegralUnit: time.Minute,
	}
	actualCount := 0
	err := service.Aggregate(t.Context(), makeRequest(t, "power"), aggregation, func(series *query.Series, buckets []aggregate.Bucket) error {
		actualCount += len(buckets)
		for index := range buckets {
			if actual, _ := aggregation.Evaluate(function, &buckets[index]); !(math.Abs(actual.Float64()-expected) <= 1e-12*expected) {
				return fmt.Errorf("bucket %d of %v is %v, expected %v", index, series.Labels(), actual.Float64(), expected)
			}
		}
		return nil
	})
	if err != nil || actualCount != bucketCount {
		t.Fatalf("%v with step %d returned %d of %d buckets and the error %v", function, step, actualCount, bucketCount, err)
	}
}

func TestRoundingOfSeriesDoesNotShowInACancelingGroup(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	random := rand.New(rand.NewPCG(1, 0))
	for farm := range 3 {
		for start := origin; start < origin+3*hour; start += 20 * minute {
			for index := range int64(4) { // Two other series cancel each large reading later.
				large := float64(random.IntN(1e9)) * 1024
				timestamp := start + 4*index*minute
				writeFarmReading(cluster, farm, 0, timestamp, 3*large)
				writeFarmReading(cluster, farm, 0, timestamp+minute, 0.01)
				writeFarmReading(cluster, farm, 1, timestamp+2*minute, -large)
				writeFarmReading(cluster, farm, 2+random.IntN(3), timestamp+3*minute, -2*large)
			}
		}
	}
	for range 2 {
		for _, service := range cluster.Services {
			for _, function := range []aggregate.Function{aggregate.FunctionSum, aggregate.FunctionIntegral} {
				requireFarmTotals(t, service, function, 0, 3, 0.36)
				requireFarmTotals(t, service, function, hour, 9, 0.12)
			}
			requireFarmTotals(t, service, aggregate.FunctionMean, 20*minute, 27, 0.0025)
			requireFarmTotals(t, service, aggregate.FunctionTimeWeightedMean, day, 3, 0.0025)
		}
		cluster.Compact()
	}
}

func TestDecimalsOfDifferentSeriesCancelExactly(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	random := rand.New(rand.NewPCG(2, 0))
	for second := range int64(200) {
		totalHundredths := 0
		for turbine := range 20 {
			hundredths := random.IntN(2001) - 1000
			totalHundredths += hundredths
			writeFarmReading(cluster, 0, turbine, origin+second*1e9, float64(hundredths)/100)
		}
		writeFarmReading(cluster, 0, 0, origin+second*1e9+1, float64(-totalHundredths)/100)
	}
	requireFarmTotals(t, cluster.Services[0], aggregate.FunctionSum, 1e9, 200, 0)
}

// Line protocol stores 1234.56 as a decimal, and the same float64 written as 1234.5599999999999 as row.KindFloat64.
func TestOppositeValuesOfDifferentKindsCancelExactly(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	random := rand.New(rand.NewPCG(3, 0))
	const secondCount = 400
	for second := range int64(secondCount) {
		decimal := row.Value{Kind: row.Kind(random.IntN(int(row.MaxScale) + 1)), Bits: 1 + random.Uint64N(row.MaxMantissa>>random.IntN(50))}
		opposite := row.Value{Kind: row.KindFloat64, Bits: math.Float64bits(-decimal.Float64())}
		for farm := range 2 { // Farm 0 has both values in one series.
			for index, value := range []row.Value{decimal, opposite} {
				key := querytest.MakeKey("farm", fmt.Sprint(farm), "turbine", fmt.Sprint(farm, "-", farm*index))
				cluster.Write(key, origin+second*1e9+int64(index), row.NamedField{Name: "power", Value: value})
			}
		}
	}
	requireFarmTotals(t, cluster.Services[0], aggregate.FunctionSum, 1e9, 2*secondCount, 0)
	cluster.Compact()
	requireFarmTotals(t, cluster.Services[0], aggregate.FunctionSum, 1e9, 2*secondCount, 0)
}

// The remainders of only some series would not cancel.
func TestGroupIgnoresRemaindersIfANodeSendsNone(t *testing.T) {
	cluster := startRewritingCluster(t, func(request []byte) []byte {
		stripped, _ := query.RemoveRemainderFilter(request)
		return stripped
	})
	for farm := range 20 {
		writeFarmReading(cluster, farm, 0, origin, 0.1)
		writeFarmReading(cluster, farm, 1, origin, -0.1)
	}
	requireFarmTotals(t, cluster.Services[0], aggregate.FunctionSum, 0, 20, 0)
}

func TestLargeBucketNeedsRemaindersOnlyIfItsSeriesCancel(t *testing.T) {
	var filterCount atomic.Int64
	cluster := startRewritingCluster(t, func(request []byte) []byte {
		if _, hasFilter := query.RemoveRemainderFilter(request); hasFilter {
			filterCount.Add(1)
		}
		return request
	})
	const maxSpeculativeReadings = 100
	for _, service := range cluster.Services {
		service.SetMaxSpeculativeReadings(maxSpeculativeReadings)
	}
	for index := range int64(maxSpeculativeReadings) {
		writeFarmReading(cluster, 0, 0, origin+index, float64(index%2*2-1))
	}
	writeFarmReading(cluster, 0, 0, origin+hour, 1e-8)
	for _, expectsFilter := range []bool{false, true} {
		for _, service := range cluster.Services {
			requireFarmTotals(t, service, aggregate.FunctionSum, 0, 1, 1e-8)
		}
		if count := filterCount.Load(); count > 0 != expectsFilter {
			t.Fatalf("%d requests had a filter, expected some: %t", count, expectsFilter)
		}
		writeFarmReading(cluster, 0, 0, origin+2*hour, 9e8)
		writeFarmReading(cluster, 0, 1, origin+2*hour, -9e8)
	}
}

func TestPassesOfACancelingGroupShareTheTimeout(t *testing.T) {
	var firstCallTime, lastDeadline atomic.Pointer[time.Time]
	cluster := querytest.NewCluster(t, interceptCalls(threeNodes, func(ctx context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		firstCallTime.CompareAndSwap(nil, new(time.Now()))
		deadline, _ := ctx.Deadline()
		lastDeadline.Store(&deadline)
		return call()
	}))
	writeFarmReading(cluster, 0, 0, origin, 1)
	writeFarmReading(cluster, 0, 1, origin, -1)
	requireFarmTotals(t, cluster.Services[0], aggregate.FunctionSum, 0, 1, 0)
	if actual, limit := lastDeadline.Load(), firstCallTime.Load().Add(query.DefaultTimeout); actual.IsZero() || actual.After(limit) {
		t.Errorf("the last pass has the deadline %v, expected one up to %v", actual, limit)
	}
}
