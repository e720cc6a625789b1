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
