package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// TestLivePanelsMatchModel repeats sliding and growing panels while rows arrive on time, late, repeated and corrected.
func TestLivePanelsMatchModel(t *testing.T) {
	const period = int64(5 * time.Second)
	for seed := range uint64(6) {
		random, written := rand.New(rand.NewPCG(seed, 6)), model{}
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 2})
		for tick := range int64(160) {
			now := origin + tick*period
			for turbine := range 8 + tick/40 {
				key := querytest.MakeKey("farm", fmt.Sprint("f", turbine%3), "turbine", fmt.Sprint("t", turbine))
				timestamp, reading := now+turbine*1e6, row.FloatValue(float64(random.IntN(3))+float64(turbine)/10)
				switch random.IntN(40) {
				case 0, 1, 2, 3, 4, 5:
					timestamp -= random.Int64N(90) * period
				case 6:
					timestamp -= random.Int64N(90) * period
					reading = row.StringValue([]byte("fault"))
				case 7:
					timestamp += int64(seed%2) * 1000 * day
				}
				written.write(cluster, key, []string{"power", "power", "yaw"}[random.IntN(3)], timestamp, reading)
			}
			if random.IntN(25) == 0 {
				cluster.Compact()
			}
			request := makeRequest(t, []string{`power`, `{__name__!=""}`}[seed/2%2])
			aggregation := aggregate.Aggregation{
				Functions: []aggregate.Function{aggregate.FunctionCount, aggregate.FunctionMean, aggregate.FunctionStddev, aggregate.FunctionMin, aggregate.FunctionLast},
				Grouping:  []*aggregate.Grouping{{}, nil, {Labels: []string{"farm", "__name__"}}}[seed%3],
			}
			request.Range = row.TimeRange{Min: now - 3*minute - random.Int64N(period), Max: []int64{now, now - period, math.MaxInt64}[random.IntN(3)]}
			written.requireAggregates(t, cluster.Services[0], request, aggregation)
			written.requireWindowMeans(t, cluster.Services[0], request, now/1e6)
			aggregation.Step = minute / 3
			written.requireAggregates(t, cluster.Services[0], request, aggregation)
			aggregation.Step = day
			request.Range = row.TimeRange{Min: origin - int64(random.IntN(2))*day, Max: origin + day - 1}
			written.requireAggregates(t, cluster.Services[0], request, aggregation)
		}
	}
}

// requireWindowMeans checks avg_over_time of the two minutes through endMillisecond.
func (m model) requireWindowMeans(t *testing.T, service *query.Service, request query.Request, endMillisecond int64) {
	t.Helper()
	request.Range = row.TimeRange{Min: (endMillisecond+1)*1e6 - 2*minute, Max: (endMillisecond+1)*1e6 - 1}
	expected := m.computeBuckets(request, aggregate.Aggregation{})
	windows := aggregate.Windows{FirstEnd: endMillisecond, Step: 1, Length: 2 * minute / 1e6, Count: 1, Function: aggregate.WindowMean}
	err := service.Windows(t.Context(), request, windows, func(series *query.Series, _ []int64, values *codec.Column) error {
		name := fmt.Sprint(series.Labels().String(), request.Range.Min)
		if actual := values.Value(0).Float64(); expected[name] == nil || math.Abs(actual-expected[name].evaluate(aggregate.FunctionMean)) > 1e-9 {
			return fmt.Errorf("%s has the mean %v, expected that of %v", name, actual, expected[name])
		}
		delete(expected, name)
		return nil
	})
	if err != nil || len(expected) > 0 {
		t.Fatalf("windows %+v: %v; %d series are missing", windows, err, len(expected))
	}
}
