package query_test

import (
	"math"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func TestPreviousValueHoldsUntilMaxGapOrNow(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	write := func(name string, timestamp, number int64) {
		cluster.Write(querytest.MakeKey("turbine", "t0"), timestamp, row.NamedField{Name: name, Value: row.IntValue(number)})
	}
	now := time.Now().UnixNano()
	write("changed", origin, 100)
	write("changed", origin+6*hour, 200)
	write("unchanged", origin-day, 7)
	write("interrupted", origin, 10)
	write("interrupted", origin+12*hour, 30)
	write("current", now-hour, 5)
	write("current", now+day, 9)
	firstDay := row.TimeRange{Min: origin, Max: origin + day - 1}
	for _, test := range []struct {
		name                        string
		times                       row.TimeRange
		maxGap                      int64
		expectedMean, expectedHours float64
	}{
		{"changed", firstDay, day, 175, 24},
		{"unchanged", firstDay, 7 * day, 7, 24},
		{"unchanged", firstDay, day + hour, 7, 1},
		{"interrupted", firstDay, hour, 20, 2},
		{"current", row.AllTime, 7 * day, 5, 1},
	} {
		request := makeRequest(t, test.name)
		request.Range = test.times
		aggregation := aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionTimeWeightedMean}, MaxGap: time.Duration(test.maxGap)}
		for _, service := range cluster.Services {
			var mean, hours float64
			err := service.Aggregate(t.Context(), request, aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
				result, _ := aggregation.Evaluate(aggregate.FunctionTimeWeightedMean, &buckets[0])
				mean = result.Float64()
				hours = buckets[0].CoveredNanoseconds / float64(hour)
				return nil
			})
			elapsedHours := float64(time.Now().UnixNano()-now) / float64(hour)
			if err != nil || math.Abs(mean-test.expectedMean) > 1e-9 || hours < test.expectedHours || hours > test.expectedHours+elapsedHours {
				t.Errorf("%+v: mean %v over %v hours, error %v", test, mean, hours, err)
			}
		}
	}
}

func TestExpiredValueHoldsPastReadingsFloor(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	for timestamp, number := range map[int64]int64{origin - 3*hour: 100, origin + 6*hour: 200} {
		cluster.Write(querytest.MakeKey("turbine", "t0"), timestamp, row.NamedField{Name: "setpoint", Value: row.IntValue(number)})
	}
	cluster.ApplyEverywhere(store.EncodeRetention(origin, math.MinInt64))
	request := makeRequest(t, "setpoint")
	request.Range = row.TimeRange{Min: origin, Max: origin + day - 1}
	aggregation := aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionTimeWeightedMean}, MaxGap: 24 * time.Hour}
	for range 2 {
		var mean float64
		err := cluster.Services[0].Aggregate(t.Context(), request, aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
			result, _ := aggregation.Evaluate(aggregate.FunctionTimeWeightedMean, &buckets[0])
			mean = result.Float64()
			return nil
		})
		if err != nil || mean != 175 {
			t.Errorf("mean %v with error %v, expected 175", mean, err)
		}
		cluster.Compact()
	}
}
