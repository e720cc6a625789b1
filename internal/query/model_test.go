package query_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	minute = int64(time.Minute)
	hour   = int64(time.Hour)
	day    = 24 * hour
)

// origin is two days before a daylight-saving change in Europe.
var origin = time.Date(2024, time.March, 29, 0, 0, 0, 0, time.UTC).UnixNano()

// model holds what was written, by series.
type model map[string]*modelSeries

type modelSeries struct {
	labels labels.Labels
	values map[int64]row.Value
}

func (m model) write(cluster *querytest.Cluster, key []byte, name string, timestamp int64, value row.Value) {
	cluster.Write(key, timestamp, row.NamedField{Name: name, Value: value})
	seriesLabels := (&query.Series{Key: key, Name: []byte(name)}).Labels()
	if m[seriesLabels.String()] == nil {
		m[seriesLabels.String()] = &modelSeries{seriesLabels, map[int64]row.Value{}}
	}
	m[seriesLabels.String()].values[timestamp] = value
}

func (m model) writeRandomReadings(cluster *querytest.Cluster, random *rand.Rand, count int) {
	for range count {
		turbine := random.IntN(1 + random.IntN(8))
		key := querytest.MakeKey("farm", fmt.Sprint("f", turbine%3), "turbine", fmt.Sprint("t", turbine))
		if turbine == 5 {
			key = querytest.MakeKey("farm", "f1")
		}
		value := []row.Value{
			row.FloatValue(float64(random.IntN(36000)) / 100), row.FloatValue(random.NormFloat64()), row.IntValue(random.Int64N(100) - 50),
			row.UintValue(random.Uint64N(100)), row.BoolValue(random.IntN(2) == 0), row.StringValue([]byte("text")),
		}[random.IntN(1+random.IntN(6))]
		resolution := []int64{int64(time.Second), 10 * minute}[random.IntN(2)]
		m.write(cluster, key, []string{"power", "yaw"}[random.IntN(2)], origin+random.Int64N(4*day/resolution)*resolution, value)
	}
}

func (m model) selectSeries(request query.Request) (selected []*modelSeries) {
	for _, series := range m {
		if slices.ContainsFunc(request.Selectors, func(matchers []*labels.Matcher) bool { return labels.Selector(matchers).Matches(series.labels) }) {
			selected = append(selected, series)
		}
	}
	return selected
}

func (s *modelSeries) listTimestamps(times row.TimeRange) []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.values)), func(timestamp int64) bool { return !times.Contains(timestamp) })
}

func makeRequest(t testing.TB, selectors ...string) query.Request {
	t.Helper()
	parsed, err := query.ParseSelectors(selectors)
	if err != nil {
		t.Fatal(err)
	}
	return query.Request{Selectors: parsed, Range: row.AllTime}
}

func makeRandomRequest(t *testing.T, random *rand.Rand) query.Request {
	selectors := []string{
		`power`, `{turbine="t0"}`, `{turbine=~"t1|t2|t9"}`, `{turbine=""}`, `{turbine=~"t0|"}`, `yaw{farm="f1"}`, `{__name__!=""}`, `absent`,
	}
	random.Shuffle(len(selectors), func(i, j int) { selectors[i], selectors[j] = selectors[j], selectors[i] })
	request := makeRequest(t, selectors[:1+random.IntN(2)]...)
	request.Consistency = query.Consistency(random.IntN(2))
	if random.IntN(4) > 0 {
		resolution := []int64{1, 10 * minute, day}[random.IntN(3)]
		request.Range.Min = origin + random.Int64N(3*day)/resolution*resolution
		request.Range.Max = request.Range.Min + random.Int64N(3*day)/resolution*resolution - 1
	}
	return request
}

// collectReadings fails the test if the chunks of a series are not consecutive.
func collectReadings(t testing.TB, result map[string][]string) query.ReadingsVisitor {
	var ordinal int
	return func(series *query.Series, timestamps []int64, values *codec.Column) error {
		name := series.Labels().String()
		if isKnown := result[name] != nil; isKnown != (series.Ordinal == ordinal) {
			t.Errorf("series %s has ordinal %d after %d; visited before: %v", name, series.Ordinal, ordinal, isKnown)
		}
		ordinal = series.Ordinal
		for index, timestamp := range timestamps {
			result[name] = append(result[name], fmt.Sprint(timestamp, values.Value(index)))
		}
		return nil
	}
}

func collectLatest(t testing.TB, result map[string][]string) query.LatestVisitor {
	visit := collectReadings(t, result)
	return func(readings *query.LatestReadings) error { return readings.VisitSeries(visit) }
}

func (m model) listReadings(request query.Request) map[string][]string {
	expected := map[string][]string{}
	for _, series := range m.selectSeries(request) {
		for _, timestamp := range series.listTimestamps(request.Range) {
			expected[series.labels.String()] = append(expected[series.labels.String()], fmt.Sprint(timestamp, series.values[timestamp]))
		}
	}
	return expected
}

func requireEqualResults(t *testing.T, description string, err error, actual, expected map[string][]string) {
	t.Helper()
	if err != nil || len(actual) != len(expected) {
		t.Fatalf("%s returned %d series and %v, expected %d series", description, len(actual), err, len(expected))
	}
	for name, readings := range expected {
		if !slices.Equal(actual[name], readings) {
			t.Fatalf("%s: %s has %d readings %.300s, expected %d: %.300s", description, name, len(actual[name]), fmt.Sprint(actual[name]), len(readings), fmt.Sprint(readings))
		}
	}
}

// buildCluster leaves readings in merged segments and, partly overwriting those, in memtables.
func buildCluster(t *testing.T, random *rand.Rand) (*querytest.Cluster, model) {
	cluster, written := querytest.NewCluster(t, querytest.Options{NodeCount: 5, ShardCount: 7, AllowsPeerReads: true}), model{}
	written.writeRandomReadings(cluster, random, 30000)
	cluster.Compact()
	written.writeRandomReadings(cluster, random, 30)
	return cluster, written
}

func TestReadsMatchModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	cluster, written := buildCluster(t, random)
	for range 60 {
		request, service := makeRandomRequest(t, random), cluster.Services[random.IntN(5)]
		expected, actual := written.listReadings(request), map[string][]string{}
		requireEqualResults(t, fmt.Sprint("Readings", request), service.Readings(t.Context(), request, collectReadings(t, actual)), actual, expected)

		for name, readings := range expected {
			expected[name] = readings[len(readings)-1:]
		}
		clear(actual)
		requireEqualResults(t, fmt.Sprint("Latest", request), service.Latest(t.Context(), request, collectLatest(t, actual)), actual, expected)

		var names []string
		err := service.Series(t.Context(), request, func(series *query.Series) error {
			names = append(names, series.Labels().String())
			return nil
		})
		slices.Sort(names)
		if err != nil || !slices.Equal(names, slices.Sorted(maps.Keys(expected))) {
			t.Fatalf("Series(%v) = %v, %v, expected the keys of %v", request, names, err, expected)
		}
	}
}

func TestLabelsAreListed(t *testing.T) {
	cluster, _ := buildCluster(t, rand.New(rand.NewPCG(2, 0)))
	for _, test := range []struct {
		selectors       []string
		label, expected string
	}{
		{nil, "", "[__name__ farm turbine]"}, {[]string{`{turbine=""}`}, "", "[__name__ farm]"}, {[]string{`absent`}, "", "[]"},
		{nil, "farm", "[f0 f1 f2]"}, {nil, "__name__", "[power yaw]"}, {nil, "absent", "[]"},
		{[]string{`{farm="f1"}`}, "turbine", "[t1 t4 t7]"}, {[]string{`{__name__=~"p.*"}`}, "__name__", "[power]"},
	} {
		actual, err := cluster.Services[0].LabelNames(t.Context(), makeRequest(t, test.selectors...))
		if test.label != "" {
			actual, err = cluster.Services[0].LabelValues(t.Context(), makeRequest(t, test.selectors...), test.label)
		}
		if err != nil || fmt.Sprint(actual) != test.expected {
			t.Errorf("label %q of %v = %v, %v, expected %s", test.label, test.selectors, actual, err, test.expected)
		}
	}
}

// findBucket is the reference for aggregate.Bucketing, for dates whose midnight exists once.
func findBucket(bucketing aggregate.Bucketing, location *time.Location, times row.TimeRange, timestamp int64) (start, end int64) {
	year, month, date := time.Unix(0, timestamp).In(location).Date()
	switch {
	case bucketing.Calendar == aggregate.CalendarDay:
		return time.Date(year, month, date, 0, 0, 0, 0, location).UnixNano(), time.Date(year, month, date+1, 0, 0, 0, 0, location).UnixNano()
	case bucketing.Calendar == aggregate.CalendarMonth:
		return time.Date(year, month, 1, 0, 0, 0, 0, location).UnixNano(), time.Date(year, month+1, 1, 0, 0, 0, 0, location).UnixNano()
	case bucketing.Step > 0:
		start = timestamp - (timestamp-bucketing.Offset)%bucketing.Step
		return start, start + bucketing.Step
	default:
		return max(0, times.Min), math.MaxInt64
	}
}

type modelBucket struct {
	readings          [][2]float64 // Seconds since origin, and value.
	integral, seconds float64
}

func (m model) computeBuckets(request query.Request, aggregation aggregate.Aggregation) map[string]*modelBucket {
	location, _ := time.LoadLocation(aggregation.Zone)
	buckets := map[string]*modelBucket{}
	for _, series := range m.selectSeries(request) {
		group := series.labels
		if grouping := aggregation.Grouping; grouping != nil && grouping.Without {
			group = labels.NewBuilder(group).Del(grouping.Labels...).Labels()
		} else if grouping != nil {
			group = group.MatchLabels(true, grouping.Labels...)
		}
		prefix := group.String()
		getBucket := func(timestamp int64) (*modelBucket, int64) {
			start, end := findBucket(aggregation.Bucketing, location, request.Range, timestamp)
			name := fmt.Sprint(prefix, start)
			if buckets[name] == nil {
				buckets[name] = &modelBucket{}
			}
			return buckets[name], end
		}
		timestamps := slices.DeleteFunc(series.listTimestamps(row.AllTime), func(timestamp int64) bool { return series.values[timestamp].Kind == row.KindString })
		for index, timestamp := range timestamps {
			value := series.values[timestamp].Float64()
			if request.Range.Contains(timestamp) {
				bucket, _ := getBucket(timestamp)
				bucket.readings = append(bucket.readings, [2]float64{float64(timestamp-origin) / 1e9, value})
			}
			next, slope := timestamp+int64(aggregation.MaxGap), 0.0
			if index+1 < len(timestamps) && timestamps[index+1] <= next {
				next = timestamps[index+1]
			} else if aggregation.Linear {
				continue
			}
			if aggregation.Linear {
				slope = (series.values[next].Float64() - value) / float64(next-timestamp)
			}
			for from := max(timestamp, request.Range.Min); from < next && from <= request.Range.Max; {
				bucket, end := getBucket(from)
				to := min(next-1, end-1, request.Range.Max) + 1
				bucket.seconds += float64(to-from) / 1e9
				bucket.integral += float64(to-from) / 1e9 * (value + slope*float64(from-timestamp+to-timestamp)/2)
				from = to
			}
		}
	}
	return buckets
}

// evaluate returns NaN where there is no value.
func (b *modelBucket) evaluate(function aggregate.Function) float64 {
	count := float64(len(b.readings))
	var sum, squares, sine, cosine float64
	low, high := math.Inf(1), math.Inf(-1)
	for _, reading := range b.readings {
		sum, low, high = sum+reading[1], min(low, reading[1]), max(high, reading[1])
		sine, cosine = sine+math.Sin(reading[1]*math.Pi/180), cosine+math.Cos(reading[1]*math.Pi/180)
	}
	for _, reading := range b.readings {
		squares += (reading[1] - sum/count) * (reading[1] - sum/count)
	}
	slices.SortFunc(b.readings, func(x, y [2]float64) int { return slices.Compare(x[:], y[:]) })
	switch {
	case function == aggregate.FunctionCount:
		return count
	case function == aggregate.FunctionCoverage:
		return b.seconds
	case function == aggregate.FunctionTimeWeightedMean:
		return b.integral / b.seconds
	case function == aggregate.FunctionIntegral && b.seconds > 0:
		return b.integral / 3600
	case function == aggregate.FunctionIntegral || count == 0 || function == aggregate.FunctionCircularMean && math.Hypot(sine, cosine) < 1e-9:
		return math.NaN()
	}
	return []float64{
		aggregate.FunctionSum: sum, aggregate.FunctionMin: low, aggregate.FunctionMax: high, aggregate.FunctionMean: sum / count,
		aggregate.FunctionStddev: math.Sqrt(squares / count), aggregate.FunctionFirst: b.readings[0][1], aggregate.FunctionLast: b.readings[len(b.readings)-1][1],
		aggregate.FunctionCircularMean: math.Mod(math.Atan2(sine, cosine)*180/math.Pi+360, 360),
	}[function]
}

func makeRandomAggregation(random *rand.Rand) (aggregation aggregate.Aggregation) {
	switch random.IntN(6) {
	case 0:
	case 1:
		aggregation.Calendar = []aggregate.CalendarUnit{aggregate.CalendarDay, aggregate.CalendarMonth}[random.IntN(2)]
		aggregation.Zone = []string{"", "Europe/Paris", "Asia/Kathmandu", "Asia/Kolkata"}[random.IntN(4)]
	default:
		aggregation.Step = []int64{minute, 7 * minute, 10 * minute, hour, 3 * hour, day, 2 * day}[random.IntN(7)]
		aggregation.Offset = []int64{0, 0, 1, -hour, 20 * minute, random.Int64N(day)}[random.IntN(6)]
	}
	functionCount := []int{int(aggregate.FunctionLast), int(aggregate.FunctionLast), int(aggregate.FunctionCoverage)}[random.IntN(3)] + 1
	for _, function := range random.Perm(functionCount)[:1+random.IntN(3)] {
		aggregation.Functions = append(aggregation.Functions, aggregate.Function(function))
		if function >= int(aggregate.FunctionTimeWeightedMean) {
			aggregation.MaxGap, aggregation.Linear = 10*time.Minute, random.IntN(2) == 0
		}
	}
	if random.IntN(2) == 0 {
		names := [][]string{nil, {"farm"}, {"turbine", "__name__"}}[random.IntN(3)]
		aggregation.Grouping = &aggregate.Grouping{Labels: names, Without: random.IntN(3) == 0}
	}
	return aggregation
}

func (m model) requireAggregates(t *testing.T, service *query.Service, request query.Request, aggregation aggregate.Aggregation) {
	t.Helper()
	expected := m.computeBuckets(request, aggregation)
	var ordinal int
	var previousStart int64
	err := service.Aggregate(t.Context(), request, aggregation, func(series *query.Series, buckets []aggregate.Bucket) error {
		prefix := series.Labels().String()
		for _, bucket := range buckets {
			name := fmt.Sprint(prefix, bucket.Start)
			if expected[name] == nil || series.Ordinal == ordinal && bucket.Start <= previousStart {
				return fmt.Errorf("bucket %s is unexpected or out of order", name)
			}
			ordinal, previousStart = series.Ordinal, bucket.Start
			for _, function := range aggregation.Functions {
				value, ok := aggregation.Evaluate(function, &bucket)
				reference := expected[name].evaluate(function)
				if ok == math.IsNaN(reference) || ok && !(math.Abs(value.Float64()-reference) <= 1e-7*max(1, math.Abs(reference))) {
					return fmt.Errorf("%s of %s = %v, %v, expected %v", function, name, value, ok, reference)
				}
			}
			delete(expected, name)
		}
		return nil
	})
	if err != nil || len(expected) > 0 {
		t.Fatalf("Aggregate(%v, %+v): %v; %d buckets are missing", request, aggregation, err, len(expected))
	}
}

func TestAggregatesMatchModel(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	cluster, written := buildCluster(t, random)
	for range 400 {
		request, aggregation := makeRandomRequest(t, random), makeRandomAggregation(random)
		written.requireAggregates(t, cluster.Services[random.IntN(5)], request, aggregation)
	}
}

// TestRepeatedAggregatesMatchModel exercises the result cache: the range moves, and the data changes in between.
func TestRepeatedAggregatesMatchModel(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	for iteration := range 70 {
		cluster, written := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 2, MemoryBytes: 64 << 20}), model{}
		written.writeRandomReadings(cluster, random, 1500)
		request, aggregation := makeRequest(t, `{__name__!=""}`), makeRandomAggregation(random)
		aggregation.Grouping = cmp.Or(aggregation.Grouping, &aggregate.Grouping{})
		if iteration >= 30 {
			aggregation.Grouping, request.Range = nil, row.TimeRange{Min: origin, Max: origin + 4*day - 1}
		}
		for range 25 {
			switch random.IntN(12) {
			case 0, 1, 2:
				cluster.Compact()
			case 3, 4:
				request.Range = makeRandomRequest(t, random).Range
			case 5:
				deleted := row.TimeRange{Min: origin + random.Int64N(4*day)}
				deleted.Max = deleted.Min + hour
				command, err := store.EncodeDeletion([]string{`{__name__!=""}`}, deleted)
				if err != nil {
					t.Fatal(err)
				}
				cluster.ApplyEverywhere(command)
				for _, series := range written {
					maps.DeleteFunc(series.values, func(timestamp int64, _ row.Value) bool { return deleted.Contains(timestamp) })
				}
			default:
				written.writeRandomReadings(cluster, random, 1)
				for range random.IntN(3) {
					cluster.Compact()
				}
			}
			written.requireAggregates(t, cluster.Services[0], request, aggregation)
		}
	}
}

// TestRepeatedWindowsMatchFirstQuery compares a repeated query with one whose extra matcher keeps it out of the result cache.
func TestRepeatedWindowsMatchFirstQuery(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	for range 40 {
		cluster, written := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 2, MemoryBytes: 64 << 20}), model{}
		written.writeRandomReadings(cluster, random, 1500)
		durations := []int64{7 * minute / 1e6, hour / 1e6, 3 * hour / 1e6, day / 1e6}
		windows := aggregate.Windows{
			Step: durations[random.IntN(4)], Length: durations[random.IntN(4)], Function: aggregate.WindowLatest + aggregate.WindowFunction(random.IntN(int(aggregate.WindowLast))),
		}
		collect := func(selector string) map[string][2]float64 {
			result := map[string][2]float64{}
			err := cluster.Services[0].AggregateWindows(t.Context(), makeRequest(t, selector), windows, []aggregate.Function{aggregate.FunctionSum},
				aggregate.Grouping{Labels: []string{"farm"}}, func(series *query.Series, buckets []aggregate.Bucket) error {
					for _, bucket := range buckets {
						result[fmt.Sprint(series.Labels(), bucket.Start)] = [2]float64{float64(bucket.Count), bucket.Sum}
					}
					return nil
				})
			err = errors.Join(err, cluster.Services[0].Windows(t.Context(), makeRequest(t, selector), windows,
				func(series *query.Series, milliseconds []int64, values *codec.Column) error {
					for index, millisecond := range milliseconds {
						key := fmt.Sprint(series.Labels(), millisecond)
						if values.Kinds[index] != row.KindString && !math.IsNaN(values.Value(index).Float64()) {
							result[key] = [2]float64{result[key][0] + 1, values.Value(index).Float64()}
						}
					}
					return nil
				}))
			if err != nil {
				t.Fatal(err)
			}
			return result
		}
		for iteration := range 20 {
			written.writeRandomReadings(cluster, random, random.IntN(2))
			for range random.IntN(3) {
				cluster.Compact()
			}
			windows.FirstEnd, windows.Count = origin/1e6+random.Int64N(5)*windows.Step+random.Int64N(6)/5, 1+random.IntN(int(5*day/1e6/windows.Step))
			actual, expected := collect(`power`), collect(fmt.Sprintf(`power{absent!="%d"}`, iteration))
			if !maps.EqualFunc(actual, expected, func(a, b [2]float64) bool { return a[0] == b[0] && math.Abs(a[1]-b[1]) <= 1e-7*max(1, math.Abs(b[1])) }) {
				t.Fatalf("windows %+v: %v, expected %v", windows, actual, expected)
			}
		}
	}
}
