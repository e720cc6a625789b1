package query_test

import (
	"cmp"
	"errors"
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

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

var stalenessMarker = row.Value{Kind: row.KindFloat64, Bits: value.StaleNaN}

func isMarker(reading row.Value) bool {
	return reading.Kind == row.KindFloat64 && reading.Bits == value.StaleNaN
}

// buildFleet writes power and wind in one source per turbine, and status in another. Turbine t0 has series of several
// chunks, and t4 has no status. Some readings are then deleted, and some overwritten in memtables.
func buildFleet(t *testing.T, random *rand.Rand) (*querytest.Cluster, model) {
	cluster, written := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 4, AllowsPeerReads: true}), model{}
	states := []row.Value{row.IntValue(0), row.IntValue(0), row.FloatValue(0), row.IntValue(3), row.BoolValue(true), row.StringValue([]byte("Run")), stalenessMarker}
	writeTurbine := func(turbine int, period int64, percent int) {
		tags := []string{"farm", fmt.Sprint("f", turbine%2), "turbine", fmt.Sprint("t", turbine), "_measurement"}
		scada, plc := querytest.MakeKey(append(tags, "scada")...), querytest.MakeKey(append(tags, "plc")...)
		state := states[0]
		for timestamp := origin; timestamp < origin+4*day; timestamp += period {
			for _, name := range []string{"power", "wind"} {
				reading := row.FloatValue(random.NormFloat64()*4 + 1)
				if random.IntN(10) == 0 {
					reading = states[random.IntN(len(states))]
				}
				if random.IntN(100) < percent {
					written.write(cluster, scada, name, timestamp, reading)
				}
			}
			if random.IntN(8) == 0 {
				state = states[random.IntN(len(states))]
			}
			if turbine != 4 && random.IntN(100) < percent {
				written.write(cluster, plc, "status", timestamp+int64(random.IntN(12)/11), state)
			}
		}
	}
	for turbine, period := range []int64{minute / 2, 10 * minute, 5 * minute, 7 * minute, hour} {
		writeTurbine(turbine, period, 90)
	}
	cluster.Compact()
	writeTurbine(1, 5*minute, 10)
	deleted := row.TimeRange{Min: origin + day + 7*minute, Max: origin + day + 5*hour}
	const selector = `{__name__=~"status|wind",turbine="t0"}`
	cluster.Delete(selector, deleted)
	for _, series := range written.selectSeries(makeRequest(t, selector)) {
		maps.DeleteFunc(series.values, func(timestamp int64, _ row.Value) bool { return deleted.Contains(timestamp) })
	}
	return cluster, written
}

// findSensor returns the sensor of the turbine of series, which may be empty.
func (m model) findSensor(series *modelSeries, name string) *modelSeries {
	for _, other := range m {
		if other.labels.Get("turbine") == series.labels.Get("turbine") && other.labels.Get(row.FieldLabel) == name {
			return other
		}
	}
	return &modelSeries{}
}

// newLookup returns a function that gives the value of s at a time, or a staleness marker.
func (s *modelSeries) newLookup(maxGap time.Duration) func(int64) row.Value {
	timestamps := s.listTimestamps(row.AllTime)
	return func(timestamp int64) row.Value {
		if count, _ := slices.BinarySearch(timestamps, timestamp+1); count > 0 && timestamp-timestamps[count-1] <= int64(maxGap) {
			return s.values[timestamps[count-1]]
		}
		return stalenessMarker
	}
}

type modelCondition struct {
	text, sensor string
	holds        func(row.Value) bool
}

var modelConditions = []modelCondition{
	{"status == 0", "status", func(v row.Value) bool { return v.Kind != row.KindString && v.Float64() == 0 }},
	{`status{_measurement="plc"}!="Run"`, "status", func(v row.Value) bool { return string(v.Text) != "Run" }},
	{`"status" >= true`, "status", func(v row.Value) bool { return v.Kind != row.KindString && v.Float64() >= 1 }},
	{"wind<2.5", "wind", func(v row.Value) bool { return v.Kind != row.KindString && v.Float64() < 2.5 }},
	{"power > -1e0", "power", func(v row.Value) bool { return v.Kind != row.KindString && v.Float64() > -1 }},
}

// drawConditions adds conditions to aggregation. It returns the model without the readings that fail them, or with markers in their place.
func (m model) drawConditions(t *testing.T, random *rand.Rand, aggregation *aggregate.Aggregation, count int, marksDropped bool) model {
	filtered := model{}
	for name, series := range m {
		filtered[name] = &modelSeries{series.labels, maps.Clone(series.values)}
	}
	for _, index := range random.Perm(len(modelConditions))[:count] {
		drawn := modelConditions[index]
		condition, err := aggregate.ParseCondition(drawn.text)
		if err != nil {
			t.Fatal(err)
		}
		aggregation.Conditions = append(aggregation.Conditions, condition)
		for _, series := range filtered {
			lookUp := m.findSensor(series, drawn.sensor).newLookup(aggregation.MaxGap)
			for timestamp := range series.values {
				if other := lookUp(timestamp); isMarker(other) || !drawn.holds(other) {
					if series.values[timestamp] = stalenessMarker; !marksDropped {
						delete(series.values, timestamp)
					}
				}
			}
		}
	}
	return filtered
}

func drawAnalysis(t *testing.T, random *rand.Rand, selector string) (query.Request, aggregate.Aggregation) {
	request, drawn := makeRequest(t, selector), makeRandomAggregation(random)
	request.Range = makeRandomRequest(t, random).Range
	maxGap := []time.Duration{0, 30 * time.Second, 10 * time.Minute}[random.IntN(3)]
	return request, aggregate.Aggregation{Bucketing: drawn.Bucketing, Grouping: drawn.Grouping, MaxGap: maxGap}
}

func findGroup(series labels.Labels, grouping *aggregate.Grouping) labels.Labels {
	switch {
	case grouping == nil:
		return series
	case grouping.Without:
		return labels.NewBuilder(series).Del(grouping.Labels...).Labels()
	}
	return series.MatchLabels(true, grouping.Labels...)
}

type rowKey struct {
	labels string
	start  int64
}

// listNumbers returns the numeric readings of s by the start of their bucket.
func (s *modelSeries) listNumbers(bucketing aggregate.Bucketing, times row.TimeRange) map[int64][]float64 {
	location, _ := time.LoadLocation(bucketing.Zone)
	numbers := map[int64][]float64{}
	for _, timestamp := range s.listTimestamps(times) {
		if reading := s.values[timestamp]; reading.Kind != row.KindString && !isMarker(reading) {
			start, _ := findBucket(bucketing, location, times, timestamp)
			numbers[start] = append(numbers[start], reading.Float64())
		}
	}
	return numbers
}

func computeMean(numbers []float64) (mean float64) {
	for _, number := range numbers {
		mean += number
	}
	return mean / float64(len(numbers))
}

func parseFunctions(t *testing.T, names ...string) (functions []aggregate.Function) {
	for _, name := range names {
		function, err := aggregate.ParseFunction(name)
		if err != nil || function.String() != name {
			t.Fatalf("ParseFunction(%q) = %v, %v", name, function, err)
		}
		functions = append(functions, function)
	}
	return functions
}

// collectRows returns a visitor that adds the values of functions to rows.
func collectRows(t *testing.T, rows map[rowKey][]float64, functions []aggregate.Function) query.BucketsVisitor {
	return func(series *query.Series, buckets []aggregate.Bucket) error {
		for index := range buckets {
			key := rowKey{series.Labels().String(), buckets[index].Start}
			if rows[key] != nil || index > 0 && key.start <= buckets[index-1].Start {
				t.Errorf("row %v is repeated or out of order", key)
			}
			for _, function := range functions {
				number, _ := new(aggregate.Aggregation).Evaluate(function, &buckets[index])
				rows[key] = append(rows[key], number.Float64())
			}
		}
		return nil
	}
}

// requireRows takes the relative tolerance of each column.
func requireRows(t *testing.T, description any, err error, actual, expected map[rowKey][]float64, tolerances ...float64) {
	t.Helper()
	if err != nil || len(actual) != len(expected) {
		t.Fatalf("%+v returned %d rows and %v, expected %d", description, len(actual), err, len(expected))
	}
	for key, numbers := range expected {
		for column, number := range numbers {
			if actual[key] == nil || actual[key][column] != number && !(math.Abs(actual[key][column]-number) <= tolerances[column]*math.Abs(number)+1e-12) {
				t.Fatalf("%+v: row %v is %v, expected %v", description, key, actual[key], numbers)
			}
		}
	}
}

// requireDistributions compares the count, the mean and some percentiles with those of the numbers of each row.
func requireDistributions(t *testing.T, service *query.Service, request query.Request, aggregation aggregate.Aggregation, numbers map[rowKey][]float64) {
	t.Helper()
	aggregation.Functions = parseFunctions(t, "count", "mean", "p0", "p7", "p50", "p99.9", "p100")
	actual, expected := map[rowKey][]float64{}, map[rowKey][]float64{}
	for key, sorted := range numbers {
		slices.Sort(sorted)
		expected[key] = []float64{float64(len(sorted)), computeMean(sorted)}
		for _, permille := range []int{0, 70, 500, 999, 1000} {
			expected[key] = append(expected[key], sorted[max(1, (permille*len(sorted)+999)/1000)-1])
		}
	}
	err := service.Aggregate(t.Context(), request, aggregation, collectRows(t, actual, aggregation.Functions))
	requireRows(t, []any{request, aggregation}, err, actual, expected, 0, 1e-9, 1e-12, 1e-3, 1e-3, 1e-3, 1e-12)
}

func TestAnalysisMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 0))
	cluster, written := buildFleet(t, random)
	for name, check := range map[string]func(model, *testing.T, *rand.Rand, *query.Service){
		"percentiles": model.checkPercentiles, "readings": model.checkFilteredReadings, "bins": model.checkBins,
		"states": model.checkStates, "integrals": model.checkFilteredIntegrals, "order": model.checkOrder,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(12, 0))
			for range 30 {
				check(written, t, random, cluster.Services[random.IntN(3)])
			}
		})
	}
}

func (m model) checkPercentiles(t *testing.T, random *rand.Rand, service *query.Service) {
	request, aggregation := drawAnalysis(t, random, `{__name__=~"power|status"}`)
	numbers := map[rowKey][]float64{}
	for _, series := range m.drawConditions(t, random, &aggregation, random.IntN(3), false).selectSeries(request) {
		for start, values := range series.listNumbers(aggregation.Bucketing, request.Range) {
			key := rowKey{findGroup(series.labels, aggregation.Grouping).String(), start}
			numbers[key] = append(numbers[key], values...)
		}
	}
	requireDistributions(t, service, request, aggregation, numbers)
}

func (m model) checkFilteredReadings(t *testing.T, random *rand.Rand, service *query.Service) {
	request, aggregation := drawAnalysis(t, random, `{__name__=~"power|status"}`)
	expected, actual := m.drawConditions(t, random, &aggregation, 1+random.IntN(2), false).listReadings(request), map[string][]string{}
	err := service.FilterReadings(t.Context(), request, aggregation.Conditions, aggregation.MaxGap, collectReadings(t, actual))
	requireEqualResults(t, fmt.Sprint(request, aggregation), err, actual, expected)
}

func (m model) checkBins(t *testing.T, random *rand.Rand, service *query.Service) {
	request, aggregation := drawAnalysis(t, random, `{__name__=~"power|wind"}`)
	aggregation.BinBy.Name, aggregation.BinWidth = "wind", []float64{0.5003, 0.00713}[random.IntN(2)] // No mean of integers is on an edge.
	filtered := m.drawConditions(t, random, &aggregation, random.IntN(3), false)
	numbers := map[rowKey][]float64{}
	for _, series := range filtered.selectSeries(request) {
		group := findGroup(series.labels, aggregation.Grouping).String()
		add := func(wind, number float64) {
			key := rowKey{group, int64(math.Round(wind / aggregation.BinWidth))}
			numbers[key] = append(numbers[key], number)
		}
		if aggregation.Bucketing != (aggregate.Bucketing{}) {
			winds := filtered.findSensor(series, "wind").listNumbers(aggregation.Bucketing, request.Range)
			for start, values := range series.listNumbers(aggregation.Bucketing, request.Range) {
				if winds[start] != nil {
					add(computeMean(winds[start]), computeMean(values))
				}
			}
			continue
		}
		lookUp := m.findSensor(series, "wind").newLookup(aggregation.MaxGap)
		for timestamp, values := range series.listNumbers(aggregate.Bucketing{Step: 1}, request.Range) {
			if wind := lookUp(timestamp); wind.Kind != row.KindString && !isMarker(wind) {
				add(wind.Float64(), values[0])
			}
		}
	}
	requireDistributions(t, service, request, aggregation, numbers)
}

// spreadInterval calls add with the start of each bucket that [from, to) overlaps within times, and the seconds of that.
func spreadInterval(bucketing aggregate.Bucketing, location *time.Location, times row.TimeRange, from, to int64, add func(start int64, seconds float64)) {
	for from = max(from, times.Min); from < to && from <= times.Max; {
		start, end := findBucket(bucketing, location, times, from)
		next := min(to-1, end-1, times.Max) + 1
		add(start, float64(next-from)/1e9)
		from = next
	}
}

func addToRow(rows map[rowKey][]float64, key rowKey, column int, number float64) {
	if rows[key] == nil {
		rows[key] = make([]float64, 2)
	}
	rows[key][column] += number
}

var stateFunctions = []aggregate.Function{aggregate.FunctionCoverage, aggregate.FunctionCount}

func (m model) checkStates(t *testing.T, random *rand.Rand, service *query.Service) {
	request, aggregation := drawAnalysis(t, random, "status")
	aggregation.MaxGap = cmp.Or(aggregation.MaxGap, 3*time.Hour)
	location, _ := time.LoadLocation(aggregation.Zone)
	actual, expected := map[rowKey][]float64{}, map[rowKey][]float64{}
	for _, series := range m.drawConditions(t, random, &aggregation, random.IntN(2), true).selectSeries(request) {
		timestamps := append(series.listTimestamps(row.AllTime), math.MaxInt64)
		previousState, previousEnd := "", int64(0)
		for index, timestamp := range timestamps[:len(timestamps)-1] {
			reading := series.values[timestamp]
			if isMarker(reading) {
				continue
			}
			state := map[row.Type]string{row.TypeString: "Run", row.TypeBool: "true", row.TypeInt: fmt.Sprint(reading.Bits), row.TypeFloat: "0"}[reading.Type()]
			group := labels.NewBuilder(findGroup(series.labels, aggregation.Grouping)).Set("_state", state).Labels().String()
			if (state != previousState || timestamp != previousEnd) && request.Range.Contains(timestamp) {
				start, _ := findBucket(aggregation.Bucketing, location, request.Range, timestamp)
				addToRow(expected, rowKey{group, start}, 1, 1)
			}
			previousState, previousEnd = state, min(timestamps[index+1], timestamp+int64(aggregation.MaxGap))
			spreadInterval(aggregation.Bucketing, location, request.Range, timestamp, previousEnd, func(start int64, seconds float64) {
				addToRow(expected, rowKey{group, start}, 0, seconds)
			})
		}
	}
	err := service.States(t.Context(), request, aggregation, collectRows(t, actual, stateFunctions))
	requireRows(t, []any{request, aggregation}, err, actual, expected, 1e-11, 0)
}

// checkFilteredIntegrals expects that a dropped reading ends the value before it.
func (m model) checkFilteredIntegrals(t *testing.T, random *rand.Rand, service *query.Service) {
	request, aggregation := drawAnalysis(t, random, "power")
	aggregation.MaxGap, aggregation.Functions = cmp.Or(aggregation.MaxGap, time.Hour), parseFunctions(t, "coverage", "integral")
	location, _ := time.LoadLocation(aggregation.Zone)
	actual, expected := map[rowKey][]float64{}, map[rowKey][]float64{}
	for _, series := range m.drawConditions(t, random, &aggregation, 1+random.IntN(2), true).selectSeries(request) {
		group := findGroup(series.labels, aggregation.Grouping).String()
		timestamps := slices.DeleteFunc(series.listTimestamps(row.AllTime), func(timestamp int64) bool { return series.values[timestamp].Kind == row.KindString })
		timestamps = append(timestamps, math.MaxInt64)
		for index, timestamp := range timestamps[:len(timestamps)-1] {
			if reading := series.values[timestamp]; !isMarker(reading) {
				end := min(timestamps[index+1], timestamp+int64(aggregation.MaxGap))
				spreadInterval(aggregation.Bucketing, location, request.Range, timestamp, end, func(start int64, seconds float64) {
					addToRow(expected, rowKey{group, start}, 0, seconds)
					addToRow(expected, rowKey{group, start}, 1, seconds*reading.Float64()/3600)
				})
			}
		}
	}
	err := service.Aggregate(t.Context(), request, aggregation, collectRows(t, actual, aggregation.Functions))
	requireRows(t, []any{request, aggregation}, err, actual, expected, 1e-11, 1e-8)
}

func (m model) checkOrder(t *testing.T, random *rand.Rand, service *query.Service) {
	request, aggregation := drawAnalysis(t, random, `{__name__!=""}`)
	aggregation.Bucketing, aggregation.Functions = aggregate.Bucketing{}, parseFunctions(t, "p50")
	order := aggregate.Order{Function: aggregate.FunctionMax, IsDescending: random.IntN(2) == 0, Limit: random.IntN(6)}
	maxima := map[string]float64{}
	for _, series := range m.selectSeries(request) {
		for _, values := range series.listNumbers(aggregate.Bucketing{}, request.Range) {
			group := findGroup(series.labels, aggregation.Grouping).String()
			if previous, isKnown := maxima[group]; !isKnown || slices.Max(values) > previous {
				maxima[group] = slices.Max(values)
			}
		}
	}
	expected := slices.Sorted(maps.Values(maxima))
	if order.IsDescending {
		slices.Reverse(expected)
	}
	expected = expected[:min(len(expected), cmp.Or(order.Limit, len(expected)))]
	var actual []float64
	err := service.AggregateInOrder(t.Context(), request, aggregation, order, func(series *query.Series, _ []aggregate.Bucket) error {
		actual = append(actual, maxima[series.Labels().String()])
		delete(maxima, series.Labels().String())
		return nil
	})
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("order %+v of %v gives the maxima %v and %v, expected %v", order, request, actual, err, expected)
	}
}

func TestPercentilesOfExtremeValues(t *testing.T) {
	random := rand.New(rand.NewPCG(13, 0))
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 4})
	sorted := []float64{math.Inf(-1), math.Inf(-1), -math.MaxFloat64, 0, 0, 4, 4, math.MaxFloat64, math.Inf(1), math.Inf(1)}
	for len(sorted) < 100 {
		sorted = append(sorted, math.Ldexp(random.NormFloat64(), random.IntN(2000)-1000))
	}
	for index, number := range append(slices.Clone(sorted), math.NaN()) {
		cluster.Write(querytest.MakeKey("turbine", fmt.Sprint(index%7)), int64(index), row.NamedField{Name: "power", Value: row.FloatValue(number)})
	}
	slices.Sort(sorted)
	aggregation := aggregate.Aggregation{Grouping: &aggregate.Grouping{}}
	for rank := range sorted {
		aggregation.Functions = append(aggregation.Functions, parseFunctions(t, fmt.Sprint("p", rank+1))...)
	}
	tolerances := slices.Repeat([]float64{1e-3}, len(sorted))
	tolerances[slices.Index(sorted, 4)] = 0 // A number of three digits is exact.
	actual := map[rowKey][]float64{}
	err := cluster.Services[0].Aggregate(t.Context(), makeRequest(t, "power"), aggregation, collectRows(t, actual, aggregation.Functions))
	requireRows(t, "all ranks", err, actual, map[rowKey][]float64{{"{}", 0}: sorted}, tolerances...)
}

// The model marks each minute that an event of a turbine and a category covers.
func TestEventsCountByTheirIntervals(t *testing.T) {
	random := rand.New(rand.NewPCG(14, 0))
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 4})
	paris, _ := time.LoadLocation("Europe/Paris")
	const openMinutes = 45
	covered := map[[2]string]map[int64]bool{}
	for _, startMinute := range random.Perm(4 * 24 * 60)[:400] {
		turbine, category := fmt.Sprint("t", random.IntN(3)), []string{"Fault", "Service"}[random.IntN(2)]
		start := origin + int64(startMinute)*minute
		end := start + (1+random.Int64N(200))*minute
		fields := []row.NamedField{{Name: "category", Value: row.StringValue([]byte(category))}, {Name: "until", Value: row.IntValue(end)}}
		switch spelling := random.IntN(4); spelling {
		case 0:
			fields, end = fields[:1], start+openMinutes*minute
		case 1, 2:
			fields[1].Value = row.StringValue([]byte(time.Unix(0, end).In(paris).Format([]string{time.DateTime, time.RFC3339}[spelling-1])))
		}
		cluster.Write(querytest.MakeKey("turbine", turbine, "code", fmt.Sprint(random.IntN(4))), start, fields...)
		key := [2]string{turbine, category}
		if covered[key] == nil {
			covered[key] = map[int64]bool{}
		}
		for ; start < end; start += minute {
			covered[key][start] = true
		}
	}
	request := makeRequest(t, "category")
	request.Range = row.TimeRange{Min: origin + day, Max: origin + 3*day - 1}
	actual, expected := map[rowKey][]float64{}, map[rowKey][]float64{}
	for owner, minutes := range covered {
		for start := range minutes {
			if key := (rowKey{fmt.Sprintf("{_state=%q}", owner[1]), start - start%hour}); request.Range.Contains(start) {
				if addToRow(expected, key, 0, 60); !minutes[start-minute] {
					addToRow(expected, key, 1, 1)
				}
			}
		}
	}
	aggregation := aggregate.Aggregation{
		Bucketing: aggregate.Bucketing{Step: hour}, Grouping: &aggregate.Grouping{}, MaxGap: openMinutes * time.Minute,
		Analysis: aggregate.Analysis{EndField: "until", EndZone: "Europe/Paris"},
	}
	err := cluster.Services[0].States(t.Context(), request, aggregation, collectRows(t, actual, stateFunctions))
	requireRows(t, aggregation, err, actual, expected, 0, 0)
	aggregation.EndZone = ""
	if err := cluster.Services[0].States(t.Context(), request, aggregation, discardBuckets); !errors.Is(err, query.ErrInvalid) {
		t.Errorf("end times without an offset and a zone gave %v, expected ErrInvalid", err)
	}
}

// listAnalyses returns a call of each kind of analysis.
func listAnalyses(t *testing.T, service *query.Service, times row.TimeRange) map[string]func() error {
	power, status := makeRequest(t, "power"), makeRequest(t, "status")
	power.Range, status.Range = times, times
	condition, _ := aggregate.ParseCondition("status == 0")
	aggregatePower := func(aggregation aggregate.Aggregation) func() error {
		return func() error { return service.Aggregate(t.Context(), power, aggregation, discardBuckets) }
	}
	bins := aggregate.Analysis{BinBy: aggregate.Sensor{Name: "wind"}, BinWidth: 1}
	return map[string]func() error{
		"percentile": aggregatePower(aggregate.Aggregation{Functions: parseFunctions(t, "p50")}),
		"where":      aggregatePower(aggregate.Aggregation{Analysis: aggregate.Analysis{Conditions: []aggregate.Condition{condition}}}),
		"bins":       aggregatePower(aggregate.Aggregation{Analysis: bins}),
		"curve":      aggregatePower(aggregate.Aggregation{Analysis: bins, Bucketing: aggregate.Bucketing{Step: 10 * minute}}),
		"order": func() error {
			return service.AggregateInOrder(t.Context(), power, aggregate.Aggregation{}, aggregate.Order{}, discardBuckets)
		},
		"states": func() error {
			return service.States(t.Context(), status, aggregate.Aggregation{MaxGap: time.Minute}, discardBuckets)
		},
		"readings": func() error {
			return service.FilterReadings(t.Context(), power, []aggregate.Condition{condition}, 0, collectReadings(t, map[string][]string{}))
		},
	}
}

func TestAnalysisNeedsFormat6(t *testing.T) {
	var format topology.ClusterFormat
	analyses := listAnalyses(t, querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 4, Format: &format}).Services[0], row.AllTime)
	for name, run := range analyses {
		if err := run(); !errors.Is(err, query.ErrInvalid) || !strings.Contains(err.Error(), "finish the upgrade") {
			t.Errorf("%s returned %v at format 5, expected a refusal", name, err)
		}
	}
	format.Raise(topology.Format6)
	for name, run := range analyses {
		if err := run(); err != nil {
			t.Errorf("%s returned %v at format 6", name, err)
		}
	}
}

func TestAnalysisRefusesExpiredReadings(t *testing.T) {
	cluster, written := buildFleet(t, rand.New(rand.NewPCG(15, 0)))
	cluster.Compact()
	cluster.ApplyEverywhere(store.EncodeRetention(origin+2*day, origin))
	cluster.Compact()
	for name, run := range listAnalyses(t, cluster.Services[0], row.AllTime) {
		needsReadings := name != "curve" && name != "order" && name != "readings"
		if err := run(); errors.Is(err, query.ErrInvalid) != needsReadings || !needsReadings && err != nil {
			t.Errorf("%s returned %v, expected a refusal: %v", name, err, needsReadings)
		}
	}
	request, numbers := makeRequest(t, `power{turbine="t0"}`), map[rowKey][]float64{}
	aggregation := aggregate.Aggregation{Analysis: aggregate.Analysis{BinBy: aggregate.Sensor{Name: "wind"}, BinWidth: 0.5003}, Bucketing: aggregate.Bucketing{Step: 10 * minute}}
	series := written.selectSeries(request)[0]
	powers := series.listNumbers(aggregation.Bucketing, row.AllTime)
	for start, winds := range written.findSensor(series, "wind").listNumbers(aggregation.Bucketing, row.AllTime) {
		key := rowKey{series.labels.String(), int64(math.Round(computeMean(winds) / aggregation.BinWidth))}
		numbers[key] = append(numbers[key], computeMean(powers[start]))
	}
	requireDistributions(t, cluster.Services[0], request, aggregation, numbers)
}

func TestConditionTakesTheClosestSensor(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	write := func(name string, number int64, tags ...string) {
		cluster.Write(querytest.MakeKey(append(tags, "turbine", "t1")...), 1, row.NamedField{Name: name, Value: row.IntValue(number)})
	}
	write("temperature", 70, "bearing", "front")
	write("temperature", 80, "bearing", "rear")
	write("power", 900)
	write("valid", math.MaxInt64, "bearing", "front", "_measurement", "quality")
	write("valid", math.MaxInt64-1, "bearing", "rear", "_measurement", "quality")
	for _, test := range []struct{ selector, where, expected string }{
		{"temperature", "valid == 9223372036854775807", "front"}, {"temperature", "temperature > 75", "rear"},
		{"power", `temperature{bearing="rear"} > 75`, "power"}, {"power", "temperature > 75", "ambiguous"},
	} {
		condition, err := aggregate.ParseCondition(test.where)
		actual := map[string][]string{}
		err = cmp.Or(err, cluster.Services[0].FilterReadings(t.Context(), makeRequest(t, test.selector), []aggregate.Condition{condition}, 0, collectReadings(t, actual)))
		if len(actual) > 1 || (err != nil) != (test.expected == "ambiguous") || !strings.Contains(fmt.Sprint(actual, err), test.expected) {
			t.Errorf("%s where %s = %v, %v, expected only %s", test.selector, test.where, actual, err, test.expected)
		}
	}
}

func TestSketchesOfGroupsObeyTheMemoryLimit(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 8 << 20})
	for index := range int64(200_000) {
		cluster.Write(querytest.MakeKey("turbine", "t1"), index, row.NamedField{Name: "power", Value: row.IntValue(1 + index%500)})
	}
	aggregation := aggregate.Aggregation{Bucketing: aggregate.Bucketing{Step: 500}, Functions: parseFunctions(t, "p50")}
	if err := cluster.Services[0].Aggregate(t.Context(), makeRequest(t, "power"), aggregation, discardBuckets); err != nil {
		t.Errorf("400 streamed sketches gave %v", err)
	}
	aggregation.Grouping = &aggregate.Grouping{}
	if err := cluster.Services[0].Aggregate(t.Context(), makeRequest(t, "power"), aggregation, discardBuckets); !errors.Is(err, query.ErrLimit) {
		t.Errorf("400 retained sketches gave %v, expected ErrLimit", err)
	}
}

// The buffers of a reader depend on how the readings are stored, as in a memtable or in many objects, and not on the result.
func TestBuffersOfOtherSensorsDoNotCountAsTheResult(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 4 << 20})
	const rowCount = 100_000
	for index := range int64(rowCount) {
		cluster.Write(querytest.MakeKey("turbine", "t1"), index, row.NamedField{Name: "power", Value: row.IntValue(1)}, row.NamedField{Name: "wind", Value: row.IntValue(20)})
	}
	condition, err := aggregate.ParseCondition("wind > 15")
	if err != nil {
		t.Fatal(err)
	}
	aggregation := aggregate.Aggregation{Functions: parseFunctions(t, "max"), MaxGap: time.Second}
	aggregation.Conditions, aggregation.BinBy, aggregation.BinWidth = []aggregate.Condition{condition}, condition.Sensor, 2
	if err := cluster.Services[0].Aggregate(t.Context(), makeRequest(t, "power"), aggregation, discardBuckets); err != nil {
		t.Errorf("a result of one bin gave %v", err)
	}
}
