package promapi

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// sumTolerance bounds the error of a sum or an integral, relative to the sum of the magnitudes of its terms; see docs/queries.md.
const sumTolerance = 1e-10

type modelReading struct {
	timestamp int64
	value     float64
}

var stalenessMarker = math.Float64frombits(value.StaleNaN)

// exactTotal is a sum or an integral in rational arithmetic.
type exactTotal struct {
	total     big.Rat
	magnitude float64 // The sum of the magnitudes of the terms.
	weight    int64   // The count of readings, or the covered nanoseconds.
}

func (e *exactTotal) addTerm(value *big.Rat, magnitude float64, weight int64) {
	e.total.Add(&e.total, value.Mul(value, big.NewRat(weight, 1)))
	e.magnitude += magnitude * float64(weight)
	e.weight += weight
}

func (e *exactTotal) addReadings(readings []modelReading, times row.TimeRange) {
	for _, reading := range readings {
		if times.Contains(reading.timestamp) && !value.IsStaleNaN(reading.value) {
			e.addTerm(new(big.Rat).SetFloat64(reading.value), math.Abs(reading.value), 1)
		}
	}
}

// addIntervals adds the integral of readings over times, in value-nanoseconds.
func (e *exactTotal) addIntervals(readings []modelReading, times row.TimeRange, aggregation *aggregate.Aggregation) {
	for index, reading := range readings {
		next := modelReading{timestamp: math.MaxInt64}
		if index+1 < len(readings) {
			next = readings[index+1]
		}
		limit := min(next.timestamp, reading.timestamp+int64(aggregation.MaxGap))
		start, end := max(reading.timestamp, times.Min), min(limit, times.Max+1)
		if start >= end || value.IsStaleNaN(reading.value) || aggregation.Linear && (limit < next.timestamp || value.IsStaleNaN(next.value)) {
			continue
		}
		mean, magnitude := new(big.Rat).SetFloat64(reading.value), math.Abs(reading.value)
		if aggregation.Linear {
			rise := new(big.Rat).SetFloat64(next.value)
			midpoint := big.NewRat(start+end-2*reading.timestamp, 2*(next.timestamp-reading.timestamp))
			mean.Add(mean, rise.Mul(rise.Sub(rise, mean), midpoint))
			magnitude = max(magnitude, math.Abs(next.value))
		}
		e.addTerm(mean, magnitude, end-start)
	}
}

// requireQuotient requires actual to be the total divided by divisor, within sumTolerance.
func (e *exactTotal) requireQuotient(t *testing.T, description string, actual float64, divisor int64) {
	t.Helper()
	expected, _ := new(big.Rat).Quo(&e.total, big.NewRat(divisor, 1)).Float64()
	if maxError := sumTolerance * e.magnitude / float64(divisor); !(math.Abs(actual-expected) <= maxError) {
		t.Fatalf("%s = %v, expected %v within %v", description, actual, expected, maxError)
	}
}

// sumModel holds the readings of the series power, by the index in their label turbine.
type sumModel [][]modelReading

func (m sumModel) writeReadings(cluster *querytest.Cluster) {
	for turbine, readings := range m {
		metric := labels.FromStrings("__name__", "power", "turbine", fmt.Sprint(turbine))
		for _, reading := range readings {
			writeReading(cluster, metric, reading.timestamp, row.FloatValue(reading.value))
		}
	}
}

// requireAggregates compares the sums, means and integrals of all buckets within times, which must be bounded, with those of m.
func (m sumModel) requireAggregates(t *testing.T, cluster *querytest.Cluster, times row.TimeRange, aggregation aggregate.Aggregation) {
	t.Helper()
	aggregation.IntegralUnit = time.Second
	matcher := labels.MustNewMatcher(labels.MatchEqual, "__name__", "power")
	buckets := map[[2]int64]aggregate.Bucket{} // By the index of the series, or 0 for the group, and by the start.
	err := cluster.Services[0].Aggregate(t.Context(), query.Request{Selectors: [][]*labels.Matcher{{matcher}}, Range: times}, aggregation,
		func(series *query.Series, chunk []aggregate.Bucket) error {
			var turbine int64
			if _, text, _, hasLabel := row.CutLabel(series.Key); hasLabel {
				turbine = int64(text[0] - '0')
			}
			for _, bucket := range chunk {
				buckets[[2]int64{turbine, max(bucket.Start, times.Min)}] = bucket
			}
			return nil
		})
	if err != nil {
		t.Fatalf("%+v within %v: %v", aggregation, times, err)
	}
	groups := []sumModel{m}
	if aggregation.Grouping == nil {
		groups = nil
		for _, readings := range m {
			groups = append(groups, sumModel{readings})
		}
	}
	for index, group := range groups {
		for bounds := (row.TimeRange{Max: times.Min - 1}); bounds.Max < times.Max; {
			bounds = row.TimeRange{Min: bounds.Max + 1, Max: times.Max}
			if step := aggregation.Step; step > 0 {
				bounds.Max = min(times.Max, bounds.Min/step*step+step-1)
			}
			bucket := buckets[[2]int64{int64(index), bounds.Min}]
			group.requireBucket(t, bounds, &aggregation, &bucket)
		}
	}
}

func (m sumModel) requireBucket(t *testing.T, bounds row.TimeRange, aggregation *aggregate.Aggregation, bucket *aggregate.Bucket) {
	t.Helper()
	var sum, integral exactTotal
	for _, readings := range m {
		sum.addReadings(readings, bounds)
		integral.addIntervals(readings, bounds, aggregation)
	}
	var coverage exactTotal
	coverage.addTerm(big.NewRat(1, 1), 1, integral.weight)
	for _, function := range aggregation.Functions {
		exact, divisor := &sum, int64(1)
		switch function {
		case aggregate.FunctionMean:
			divisor = sum.weight
		case aggregate.FunctionIntegral:
			exact, divisor = &integral, 1e9
		case aggregate.FunctionTimeWeightedMean:
			exact, divisor = &integral, integral.weight
		case aggregate.FunctionCoverage:
			exact, divisor = &coverage, 1e9
		}
		description := fmt.Sprintf("%v within %v of %+v", function, bounds, *aggregation)
		actual, isDefined := aggregation.Evaluate(function, bucket)
		if isDefined != (exact.weight > 0 || exact == &coverage) {
			t.Fatalf("%s is defined: %t, but its terms have the weight %d", description, isDefined, exact.weight)
		}
		if isDefined {
			exact.requireQuotient(t, description, actual.Float64(), divisor)
		}
	}
}

var (
	sumAggregates      = []aggregate.Function{aggregate.FunctionSum, aggregate.FunctionMean}
	integralAggregates = []aggregate.Function{aggregate.FunctionIntegral, aggregate.FunctionTimeWeightedMean, aggregate.FunctionCoverage}
)

// generateSumModel returns up to four series over two days, with staleness markers. Odd ones may negate their predecessor, so that their group cancels.
func generateSumModel(random *rand.Rand) (model sumModel) {
	generators := []func() float64{
		func() float64 { return float64(random.IntN(400001)-200000) / 100 },
		func() float64 { return 1500 + random.NormFloat64() },
		func() float64 { return 1500 + 1.0/3 },
		func() float64 { return float64(random.IntN(1<<29)-1<<28) / (1 << 16) },
		func() float64 { return random.NormFloat64() * math.Pow10(random.IntN(41)-20) },
		func() float64 { return []float64{9e8, 1e-8, -9e8, 0}[random.IntN(4)] },
	}
	for turbine := range 1 + random.IntN(4) {
		var readings []modelReading
		if turbine%2 == 1 && random.IntN(2) == 0 {
			for _, reading := range model[turbine-1] {
				if !value.IsStaleNaN(reading.value) {
					reading.value = -reading.value
				}
				readings = append(readings, reading)
			}
		} else {
			generateValue, markerPercent := generators[random.IntN(len(generators))], []int{0, 1, 10, 60}[random.IntN(4)]
			maxInterval := []time.Duration{40 * time.Minute, 40 * time.Minute, 90 * time.Second}[random.IntN(3)] // The last gets all rollup levels.
			for timestamp := random.Int64N(segment.Hour); timestamp < 2*segment.Day; {
				readings = append(readings, modelReading{timestamp, generateValue()})
				if random.IntN(100) < markerPercent {
					readings[len(readings)-1].value = stalenessMarker
				}
				timestamp += 1 + random.Int64N(int64(maxInterval)>>random.IntN(12))
				if random.IntN(500) == 0 { // The first millisecond of a bucket has records of its own.
					timestamp += segment.Hour - timestamp%segment.Hour
				}
			}
		}
		model = append(model, readings)
	}
	return model
}

// reviseReadings deletes short ranges, and overwrites readings with numbers and staleness markers.
func (m sumModel) reviseReadings(cluster *querytest.Cluster, random *rand.Rand) {
	for turbine := range m {
		start := random.Int64N(2 * segment.Day)
		deleted := row.TimeRange{Min: start, Max: start + random.Int64N(segment.Hour)}
		cluster.Delete(fmt.Sprintf(`{turbine="%d"}`, turbine), deleted)
		m[turbine] = slices.DeleteFunc(m[turbine], func(reading modelReading) bool { return deleted.Contains(reading.timestamp) })
		for range 10 {
			reading := &m[turbine][random.IntN(len(m[turbine]))]
			reading.value = []float64{7, stalenessMarker}[random.IntN(2)]
			writeReading(cluster, labels.FromStrings("__name__", "power", "turbine", fmt.Sprint(turbine)), reading.timestamp, row.FloatValue(reading.value))
		}
	}
}

func TestSumsAndIntegralsAreWithinTheTolerance(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			cluster, model := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 3}), generateSumModel(random)
			model.writeReadings(cluster)
			revise, expire := func() { model.reviseReadings(cluster, random) }, func() { expireReadings(cluster, 1) }
			for stage, advance := range []func(){func() {}, cluster.Compact, revise, cluster.Compact, expire} {
				advance()
				alignment := []int64{1, 1, 1, 1, segment.TenMinutes}[stage]
				for range 8 {
					start := random.Int64N(segment.Day) / alignment * alignment
					times := row.TimeRange{Min: start, Max: start + (segment.Hour+random.Int64N(2*segment.Day))/alignment*alignment - 1}
					model.requireAggregates(t, cluster, times, aggregate.Aggregation{
						Bucketing: aggregate.Bucketing{Step: []int64{0, segment.TenMinutes, segment.Hour, segment.Day}[random.IntN(4)]},
						Functions: [][]aggregate.Function{sumAggregates, integralAggregates}[random.IntN(2)],
						Grouping:  []*aggregate.Grouping{nil, {}}[random.IntN(2)],
						MaxGap:    []time.Duration{time.Minute, 15 * time.Minute, 3 * time.Hour}[random.IntN(3)],
						Linear:    random.IntN(2) == 0,
					})
				}
				var sum exactTotal
				for _, readings := range model {
					sum.addReadings(readings, row.AllTime)
				}
				const expression = "sum(sum_over_time(power[4d]))"
				sum.requireQuotient(t, expression, evaluateScalar(t, cluster, expression, 3*86400), 1)
			}
		})
	}
}

// Equal terms round in the same direction, and a max_gap below the readings' interval makes each rollup a separate addition.
func TestIntegralOfAYearOfEqualTermsIsWithinTheTolerance(t *testing.T) {
	cluster, model := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}), sumModel{nil}
	times := row.TimeRange{Max: 365*segment.Day - 1}
	for timestamp := int64(0); timestamp < times.Max; timestamp += segment.TenMinutes {
		model[0] = append(model[0], modelReading{timestamp, 1500.037111334002})
	}
	model.writeReadings(cluster)
	expireReadings(cluster, 365)
	model.requireAggregates(t, cluster, times, aggregate.Aggregation{Functions: integralAggregates, MaxGap: time.Minute})
}

// The small terms of these cases are below the tolerance, so the results may lack them.
func TestCancelingTermsAreWithinTheTolerance(t *testing.T) {
	const left, right = 127222932.0 / (1 << 16), 193344087.0 / (1 << 16)
	for name, test := range map[string]struct {
		model           sumModel
		start           int64
		expiredDayCount int64
	}{
		"rounded series":          {model: sumModel{{{0, 9e8}, {1e9, 1e-8}}, {{2e9, -9e8}}}},
		"four series":             {model: sumModel{{{0, 9e8}}, {{0, 1e-8}}, {{0, -7e8}}, {{0, -2e8}}}},
		"held from before":        {model: sumModel{{{0, 9e8}, {2e9, 1e-8}}, {{0, -9e8}, {2e9, 0}}}, start: 1e9},
		"binary fractions":        {model: sumModel{{{0, left}}, {{0, right}}, {{0, -left - right}}}},
		"rounded sum of a rollup": {model: sumModel{{{1e9, 9e8}, {2e9, 1e-8}, {3e9, 0}, {3601e9, -9e8}, {3602e9, 0}}}, expiredDayCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 2})
			test.model.writeReadings(cluster)
			if test.expiredDayCount > 0 {
				expireReadings(cluster, test.expiredDayCount)
			}
			for _, functions := range [][]aggregate.Function{sumAggregates, integralAggregates} {
				aggregation := aggregate.Aggregation{Functions: functions, Grouping: &aggregate.Grouping{}, MaxGap: time.Minute}
				test.model.requireAggregates(t, cluster, row.TimeRange{Min: test.start, Max: segment.Day - 1}, aggregation)
			}
		})
	}
}
