package promapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const day = 24 * time.Hour

func pickItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

// fixture writes each reading to a cluster and to a model, which the unmodified engine reads.
type fixture struct {
	random  *rand.Rand
	cluster *querytest.Cluster
	origin  time.Time // Midnight. The readings cover the following four days.
	metrics []labels.Labels
	samples []map[int64]float64 // By millisecond.
	model   []promql.Series
	// minTolerance is the relative error that compareRequest accepts for any expression.
	minTolerance float64
}

// writeSample stores a reading at an offset within its millisecond that is fixed, so that a correction replaces it.
func (f *fixture) writeSample(series int, millisecond int64, reading row.Value) {
	timestamp := millisecond * 1e6
	if series%2 == 1 {
		timestamp += int64(uint64(millisecond) * 2654435761 % 1e6)
	}
	writeReading(f.cluster, f.metrics[series], timestamp, reading)
	f.recordSample(series, millisecond, reading)
}

func (f *fixture) recordSample(series int, millisecond int64, reading row.Value) {
	f.samples[series][millisecond] = math.Float64frombits(value.StaleNaN)
	if reading.Kind != row.KindString {
		f.samples[series][millisecond] = reading.Float64()
	}
}

func (f *fixture) drawReading(series int, isIrregular bool) row.Value {
	random := f.random
	switch {
	case isIrregular && random.IntN(40) == 0:
		return pickItem(random, row.FloatValue(math.Float64frombits(value.StaleNaN)), row.StringValue([]byte("fault")), row.BoolValue(true),
			row.FloatValue(math.NaN()), row.FloatValue(math.Inf(1)), row.FloatValue(math.Inf(-1)), row.FloatValue(1e9))
	case series%3 == 0:
		return row.IntValue(int64(random.IntN(3))) // The reading on an edge is often an extreme.
	case series%3 == 1:
		return row.FloatValue(math.Round(random.NormFloat64()*1e4) / 100)
	default:
		return row.FloatValue(1000 + random.Float64())
	}
}

func newFixture(t *testing.T, seed uint64) *fixture {
	random := rand.New(rand.NewPCG(seed, 0))
	f := &fixture{
		random: random, cluster: querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 3}),
		origin: pickItem(random, time.Unix(0, 0).Add(-2*day), time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)),
	}
	// The first series is dense enough for rollups of every level, and for seeks between windows.
	periods := []time.Duration{2 * time.Second, 10 * time.Minute, time.Minute, 37 * time.Second, 10 * time.Minute, 5 * time.Minute, time.Hour}
	for series, period := range periods {
		f.metrics = append(f.metrics, labels.FromStrings("__name__", []string{"power", "speed"}[series%2], "Zone", "z",
			"turbine", fmt.Sprint("t", series/2), "farm", fmt.Sprint("f", series/2%2)))
		f.samples = append(f.samples, map[int64]float64{})
		length, isIrregular := 4*day, series > 1 && random.IntN(2) == 0
		if series == 0 {
			length = 30 * time.Hour
		}
		for elapsed := time.Duration(0); elapsed < length; elapsed += period {
			if series > 0 && random.IntN(100) == 0 {
				elapsed += period * time.Duration(random.IntN(30))
			}
			f.writeSample(series, f.origin.Add(elapsed).UnixMilli(), f.drawReading(series, isIrregular))
		}
	}
	f.cluster.Compact()
	return f
}

// writeCorrections adds readings on and beside the edges of buckets.
func (f *fixture) writeCorrections() {
	for range 40 {
		series, width := f.random.IntN(len(f.metrics)), pickItem(f.random, 10*time.Minute, time.Hour, day)
		edge := f.origin.Add(width * time.Duration(f.random.Int64N(int64(4*day/width))))
		f.writeSample(series, edge.UnixMilli()+pickItem[int64](f.random, -1, 0, 0, 1), f.drawReading(series, true))
	}
}

func (f *fixture) buildModel() {
	f.model = nil
	for series, samples := range f.samples {
		points := make([]promql.FPoint, 0, len(samples))
		for _, millisecond := range slices.Sorted(maps.Keys(samples)) {
			points = append(points, promql.FPoint{T: millisecond, F: samples[millisecond]})
		}
		f.model = append(f.model, promql.Series{Metric: f.metrics[series], Floats: points})
	}
}

func (f *fixture) Querier(_, _ int64) (storage.Querier, error) {
	return &storage.MockQuerier{SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
		return &lazySeriesSet{load: func() ([]promql.Series, error) {
			return slices.DeleteFunc(slices.Clone(f.model), func(series promql.Series) bool {
				return slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return !matcher.Matches(series.Metric.Get(matcher.Name)) })
			}), nil
		}}
	}}, nil
}

func (f *fixture) drawExpression(depth int) string {
	random := f.random
	selector := pickItem(random, "power", "speed", `power{turbine="t0"}`, `{farm="f1"}`, `{turbine=~"t1|t3"}`)
	modifier := pickItem(random, "", "", "", "", "", " offset 1h", " offset -7m", " offset 1ms", " @ end()", fmt.Sprint(" @ ", f.origin.Add(day).Unix()))
	window := "[" + pickItem(random, "1ms", "30s", "5m", "10m", "10m", "1h", "1h", "90m", "61m1s", "1d", "1d", "2d") + "]"
	function := pickItem(random, slices.Sorted(maps.Keys(windowFunctions))...)
	switch choice := random.IntN(16); {
	case choice < 3 && depth < 2:
		return fmt.Sprintf("%s %s (%s)", pickItem(random, "sum", "avg", "min", "max", "count", "group", "stddev", "stdvar"),
			pickItem(random, "", "by (farm)", "by (__name__, turbine)", "without (turbine)"), f.drawExpression(depth+1))
	case choice == 3 && depth == 0:
		return fmt.Sprintf("%s((%s)[%s]%s)", pickItem(random, "sum_over_time", "count_over_time"), f.drawExpression(depth+1),
			pickItem(random, "1h:10m", "1d:1h", "20m:", "3h:47m"), modifier)
	case choice == 4:
		return pickItem(random, "last_over_time", "absent_over_time") + "(" + selector + pickItem(random, "[1m]", "[10m]") + modifier + ")"
	case choice > 11:
		return fmt.Sprintf(pickItem(random, "rate(%s)", "increase(%s)", "delta(%s)", "irate(%s)", "idelta(%s)", "changes(%s)", "resets(%s)", "deriv(%s)",
			"predict_linear(%s, 600)", "first_over_time(%s)", "mad_over_time(%s)", "quantile_over_time(0.9, %s)", "quantile_over_time(2, %s)",
			"quantile_over_time(0.5, %s)", "quantile_over_time(0, %s)", "quantile_over_time(1, %s)",
			"ts_of_first_over_time(%s)", "ts_of_last_over_time(%s)", "ts_of_min_over_time(%s)", "ts_of_max_over_time(%s)"), selector+window+modifier)
	case choice == 5:
		return pickItem(random, "timestamp", "absent", "abs") + "(" + selector + modifier + ")"
	case choice < 8:
		return selector + modifier
	default:
		return function + "(" + selector + window + modifier + ")"
	}
}

func (f *fixture) drawRequest() Request {
	random := f.random
	// Without the name in another label, the series of one turbine would collide.
	request := Request{Expression: fmt.Sprintf(`label_replace(%s, "sensor", "$1", "__name__", "(.*)")`, f.drawExpression(0))}
	alignment := pickItem(random, time.Millisecond, time.Minute, 10*time.Minute, time.Hour, time.Hour, day, day)
	request.Start = f.origin.Add(alignment * time.Duration(random.Int64N(int64(3*day/alignment))))
	request.Lookback = pickItem(random, 0, 0, 11*time.Minute)
	if random.IntN(4) > 0 {
		request.Step = pickItem(random, 15*time.Second, 7*time.Minute, 10*time.Minute, time.Hour, 2*time.Hour, 3601*time.Second, day, 2*day)
		request.End = request.Start.Add(request.Step*time.Duration(random.IntN(12)) + pickItem(random, 0, time.Second))
	} else if random.IntN(5) == 0 {
		request.Expression = `{farm="f1"}[1h]` + pickItem(random, "", " offset 1ms", " @ end()")
	}
	return request
}

func convertResult(result *promql.Result) promql.Matrix {
	matrix, _ := result.Value.(promql.Matrix)
	vector, _ := result.Value.(promql.Vector)
	for _, sample := range vector {
		matrix = append(matrix, promql.Series{Metric: sample.Metric, Floats: []promql.FPoint{{T: sample.T, F: sample.F}}})
	}
	slices.SortFunc(matrix, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return matrix
}

// compareRequest fails the test if the pushed-down answer differs from the engine's on the model. It returns the answer's point count.
func (f *fixture) compareRequest(t *testing.T, request Request) int {
	t.Helper()
	engine, ctx, options := newPrometheusEngine(1e8), context.Background(), promql.NewPrometheusQueryOpts(false, request.Lookback, nil)
	reference, err := engine.NewInstantQuery(ctx, f, options, request.Expression, request.Start)
	if request.Step > 0 {
		reference, err = engine.NewRangeQuery(ctx, f, options, request.Expression, request.Start, request.End, request.Step)
	}
	if err != nil {
		t.Fatal(err)
	}
	defer reference.Close()
	subject := NewEngine(pickItem(f.random, f.cluster.Services...))
	subject.minRelabeledSamples = pickItem(f.random, 0, defaultMinRelabeledSamples)
	expected, actual := reference.Exec(ctx), executeRequest(t, subject, request)
	// Only sums depend on the order of their terms. A standard deviation near zero has the square root of their error.
	tolerance := f.minTolerance
	if strings.Contains(request.Expression, "std") {
		tolerance = 1e-6
	} else if strings.Contains(request.Expression, "sum") || strings.Contains(request.Expression, "avg") {
		tolerance = 1e-9
	}
	isEqual := slices.EqualFunc(convertResult(expected), convertResult(actual), func(a, b promql.Series) bool {
		return labels.Equal(a.Metric, b.Metric) && slices.EqualFunc(a.Floats, b.Floats, func(a, b promql.FPoint) bool {
			return a.T == b.T && areClose(a.F, b.F, tolerance)
		})
	})
	if !isEqual || cmp.Or(expected.Err, actual.Err) != nil {
		t.Fatalf("%+v\nactual:\n%v\nexpected:\n%v", request, actual, expected)
	}
	return convertResult(actual).TotalSamples()
}

func TestPushDownMatchesEngineOnRawReadings(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, pointCount := newFixture(t, seed), 0
			for _, changeData := range []func(){func() {}, f.writeCorrections, f.cluster.Compact} {
				changeData()
				f.buildModel()
				for range 400 {
					pointCount += f.compareRequest(t, f.drawRequest())
				}
			}
			if pointCount < 5000 {
				t.Errorf("the answers have %d points, too few to show anything", pointCount)
			}
		})
	}
}

// A bucket's first reading belongs to the previous window, and is subtracted from the bucket only if that is exact.
func TestOutliersOnTheEdgesOfBuckets(t *testing.T) {
	f := newFixture(t, 3)
	for index, outlier := range []float64{-1e18, 1e18, -5, 7, math.NaN(), math.Inf(1), math.Inf(-1), 1e9} {
		for series := range f.metrics {
			f.writeSample(series, f.origin.Add(time.Duration(3*index)*time.Hour).UnixMilli(), row.FloatValue(outlier))
		}
	}
	f.cluster.Compact()
	f.buildModel()
	for _, function := range slices.Sorted(maps.Keys(windowFunctions)) {
		for _, window := range []time.Duration{10 * time.Minute, time.Hour, day} {
			for _, name := range []string{"power", "speed"} {
				expression := fmt.Sprintf("%s(%s[%v])", function, name, window)
				f.compareRequest(t, Request{Expression: expression, Start: f.origin, End: f.origin.Add(2 * day), Step: window})
			}
		}
	}
}

// Each day begins with an outlier, which a daily rollup has as its first reading. The last day has nothing else but NaNs.
func TestDailyRollupsAreSplitOnlyExactly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	f := &fixture{
		random: random, cluster: querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}), origin: time.Unix(0, 0),
		metrics: []labels.Labels{labels.FromStrings("__name__", "power", "turbine", "t0")}, samples: []map[int64]float64{{}},
	}
	outliers := []float64{0, 9e11, -9e11, 1e18, math.Inf(1), math.NaN(), 0.5, 9.9e8, 0, 0, 5}
	for index, outlier := range outliers {
		for elapsed := time.Duration(0); elapsed < day; elapsed += 20 * time.Second {
			number := random.NormFloat64()
			if elapsed == 0 {
				number = outlier
			} else if index == len(outliers)-1 {
				number = math.NaN()
			}
			f.writeSample(0, (time.Duration(index)*day + elapsed).Milliseconds(), row.FloatValue(number))
		}
	}
	f.cluster.Compact()
	f.buildModel()
	for _, function := range slices.Sorted(maps.Keys(windowFunctions)) {
		// The other windows put a second edge within a rollup that starts on an edge.
		for window, step := range map[time.Duration]time.Duration{day: day, 71 * time.Hour: 2 * day, 50 * time.Hour: 3 * day} {
			f.compareRequest(t, Request{Expression: fmt.Sprintf("%s(power[%v])", function, window), Start: f.origin, End: f.origin.Add(12 * day), Step: step})
		}
	}
}

// Series that get equal labels are merged if they have no step in common, and are an error otherwise.
func TestRelabelingMergesOrRefusesEqualLabels(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeReading(cluster, labels.FromStrings("__name__", "early", "site", "s"), 1e9, row.IntValue(1))
	writeReading(cluster, labels.FromStrings("__name__", "late", "site", "s"), 3e9, row.IntValue(2))
	engine := NewEngine(cluster.Services[0])
	engine.minRelabeledSamples = 0
	for window, expected := range map[string]string{"1s": "{site=\"s\"} =>\n1 @[1000]\n2 @[3000]", "9s": "vector cannot contain metrics with the same labelset"} {
		request := Request{Expression: `sum_over_time({site="s"}[` + window + "])", Start: time.Unix(0, 0), End: time.Unix(4, 0), Step: time.Second}
		if actual := executeRequest(t, engine, request).String(); actual != expected {
			t.Errorf("%s = %q, expected %q", request.Expression, actual, expected)
		}
	}
}

func TestBalancedUnionMatchesEngine(t *testing.T) {
	f := newFixture(t, 2)
	f.buildModel()
	for range 60 {
		request := f.drawRequest()
		request.Expression = "absent(power)"
		for range 7 + f.random.IntN(12) {
			request.Expression += fmt.Sprintf(`%s max by (farm, turbine) (%s offset %dm) > %d`,
				pickItem(f.random, " or", " or", " or", " or", " or", " or", " or", " or on (farm)"), pickItem(f.random, "power", "speed"), 1+f.random.IntN(90), f.random.IntN(50))
		}
		f.compareRequest(t, request)
	}
}

func TestAlignedWindowsOutliveReadings(t *testing.T) {
	f := newFixture(t, 1)
	f.buildModel()
	f.cluster.ApplyEverywhere(store.EncodeRetention(f.origin.Add(3*day).UnixNano(), math.MinInt64))
	f.cluster.Compact()
	for _, expression := range []string{
		`avg_over_time(power{turbine="t0"}[1d])`, `count_over_time(speed[1h])`, `max_over_time(speed{turbine="t0"}[1h])`, `min_over_time(speed{turbine="t0"}[1d])`,
	} {
		if f.compareRequest(t, Request{Expression: expression, Start: f.origin, End: f.origin.Add(4 * day), Step: time.Hour}) == 0 {
			t.Errorf("%s has no points", expression)
		}
	}
	engine := NewEngine(f.cluster.Services[0])
	for _, step := range []time.Duration{0, time.Minute, time.Hour} {
		start := f.origin.Add(day + time.Second)
		result := executeRequest(t, engine, Request{Expression: "avg_over_time(power[1h])", Start: start, End: start.Add(2 * time.Hour), Step: step})
		if result.Err == nil {
			t.Errorf("step %v: windows that split a rollup gave %v, expected an error", step, result)
		}
	}
}

// The engine ignores the offset of such a selector.
func TestTimestampWithAtAndNegativeOffsetMatchesEngine(t *testing.T) {
	f := newFixture(t, 2)
	f.buildModel()
	for range 40 {
		request := f.drawRequest()
		request.Expression = fmt.Sprintf("timestamp(%s offset %s)%s", pickItem(f.random, "power @ end()", "power @ start()"),
			pickItem(f.random, "-20s", "-1m"), pickItem(f.random, "", " + 1"))
		f.compareRequest(t, request)
	}
}
