package dashboard

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

// analysisKinds are the queries of docs/reference/analysis.md, and remote read.
var analysisKinds = []string{"percentile", "where", "bins", "ranking", "states", "remote_read"}

var percentiles = map[string]int{"p0": 0, "p5": 5, "p50": 50, "p99": 99, "p100": 100}

// The indexes of fieldNames that conditions, bins and states use.
const (
	windSpeedField = 0
	powerField     = 1
	alarmField     = 3
)

// condition is a comparison of where.
type condition struct {
	field   int
	text    string // The operator and the operand.
	isMatch func(float64) bool
}

var conditions = []*condition{
	{windSpeedField, "> 15", func(value float64) bool { return value > 15 }},
	{powerField, "<= 1000", func(value float64) bool { return value <= 1000 }},
	{alarmField, "!= 1", func(value float64) bool { return value != 1 }},
}

// analysis holds what an analysis adds to the meaning of a query.
type analysis struct {
	condition *condition
	// With a binWidth, each sample's time is the center of a bin of binField. If binsMeans, the windows are averaged first.
	binField  int
	binWidth  int64
	binsMeans bool
	// With a limit, the answer has only the first series, in ascending order for a direction of 1, and descending for -1.
	limit     int
	direction float64
	// states holds the values of the label _state. The query's function is then the column that is compared.
	states []string
	// needsReadings means that the query is refused once a reading of its range has expired.
	needsReadings bool
}

// cutoffKey holds the last sample of a ranking that has reached its limit.
var cutoffKey = seriesKey{field: "cutoff"}

func (w *Workload) drawAnalysis(random *rand.Rand, kind string) *query {
	q := &query{kind: kind, fields: []int{random.IntN(1 + random.IntN(len(fieldNames)))}}
	if kind == "states" {
		q.fields = []int{alarmField}
	}
	var setTimes func(hasSteps bool)
	if w.options.Churn {
		q.turbines = w.drawChurnTurbines(random)
		setTimes = func(hasSteps bool) { w.setChurnTimes(random, q, hasSteps) }
	} else {
		q.turbines = pickRandom(random, pickRandom(random, w.farms...).turbines, []*turbine{pickRandom(random, w.turbines...)})
		setTimes = func(hasSteps bool) { w.setLiveTimes(random, q, hasSteps) }
	}
	q.needsReadings = true
	switch kind {
	case "percentile":
		q.function = pickRandom(random, slices.Sorted(maps.Keys(percentiles))...)
		setTimes(random.IntN(2) == 0)
	case "where":
		q.function = pickRandom(random, "", drawFunction(random))
		setTimes(q.function != "" && random.IntN(2) == 0)
		w.setCondition(random, q)
	case "bins":
		q.function, q.binsMeans = pickRandom(random, "count", "mean", "max"), random.IntN(2) == 0
		q.binField, q.binWidth, q.needsReadings = windSpeedField, 2, !q.binsMeans
		if q.binsMeans { // No mean of this field is on an edge, where rounding would decide.
			q.binField, q.binWidth = powerField, 200
		}
		setTimes(q.binsMeans)
		q.parameters.Set("bin_by", w.formatSensor(q.binField))
		q.parameters.Set("bin_width", fmt.Sprint(q.binWidth))
		if !q.binsMeans && random.IntN(2) == 0 {
			w.setCondition(random, q)
		}
	case "ranking":
		q.turbines, q.needsReadings = pickRandom(random, w.turbines, pickRandom(random, w.farms...).turbines), false
		q.function, q.limit, q.direction = drawFunction(random), 1+random.IntN(8), pickRandom(random, 1.0, -1.0)
		setTimes(false)
		q.parameters.Set("order_by", map[float64]string{-1: "-"}[q.direction]+q.function)
		q.parameters.Set("limit", strconv.Itoa(q.limit))
	case "states":
		q.states = []string{"0", "1", "2"}
		setTimes(random.IntN(2) == 0)
		q.endpoint, q.function = "states", pickRandom(random, "seconds", "count")
		q.setMaxGap(pickRandom(random, 2*second, 10*second, minute, 10*minute))
	default:
		setTimes(false)
		w.translateToRemoteRead(random, q)
	}
	return q
}

func (w *Workload) setLiveTimes(random *rand.Rand, q *query, hasSteps bool) {
	selector, now := w.formatSelector(q.turbines, q.fields), w.getQueryTime()
	step := pickRandom(random, hour, 10*minute, minute, 10*second)
	if q.states != nil { // No state holds past the server's clock, so the range ends before it.
		now -= 2 * second
	}
	switch {
	case hasSteps && q.states != nil:
		q.setSteps(selector, now-step, step)
	case hasSteps:
		q.setSteps(selector, now, step)
	case q.function == "" && q.states == nil:
		q.setRange(selector, now, pickRandom(random, minute, 10*minute))
	default:
		q.setRange(selector, now, pickRandom(random, minute, 30*minute, 4*day))
	}
}

// setChurnTimes starts below the floor if the query reads rollups. Otherwise it leaves room for max_gap above the floor.
func (w *Workload) setChurnTimes(random *rand.Rand, q *query, hasSteps bool) {
	start := w.floor.Load() + 2*hour
	if !q.needsReadings {
		start -= random.Int64N(writableDays) * day
	}
	end := w.floor.Load() + writableDays*day + 2*hour
	q.setRange(w.formatSelector(q.turbines, q.fields), end, end-start)
	if !hasSteps {
		return
	}
	step := day
	if len(q.turbines) == 1 {
		step = pickRandom(random, day, hour)
	}
	q.parameters.Set("step", fmt.Sprintf("%ds", step/second))
	q.windows = nil
	for label := start - (start%step+step)%step; label < end; label += step {
		q.windows = append(q.windows, window{timeRange{max(label, start), min(label+step, end)}, label})
	}
}

// formatSensor has a label, because other workloads on the cluster use the same turbine names.
func (w *Workload) formatSensor(field int) string {
	return fmt.Sprintf("%s{dashboard=%q}", fieldNames[field], w.name)
}

func (w *Workload) setCondition(random *rand.Rand, q *query) {
	q.condition = pickRandom(random, conditions...)
	q.parameters.Set("where", w.formatSensor(q.condition.field)+" "+q.condition.text)
	if random.IntN(2) == 0 {
		q.setMaxGap(pickRandom(random, second, 10*second, 10*minute))
	}
}

// visitJoined visits each of samples that has a reading of field at most maxGap before it, with the last such value.
func (q *query) visitJoined(t *turbine, field, version int, samples []sample, visit func(current sample, joined float64)) {
	if len(samples) == 0 {
		return
	}
	others := t.listSamples(field, version, timeRange{samples[0].time - q.maxGap, samples[len(samples)-1].time + 1})
	for _, current := range samples {
		for len(others) > 1 && others[1].time <= current.time {
			others = others[1:]
		}
		if len(others) > 0 && others[0].time <= current.time && current.time-others[0].time <= q.maxGap {
			visit(current, others[0].value)
		}
	}
}

// listMatches is listSamples for the readings that satisfy the query's condition.
func (q *query) listMatches(t *turbine, field, version int, bounds timeRange) (matches []sample) {
	samples := t.listSamples(field, version, bounds)
	if q.condition == nil {
		return samples
	}
	q.visitJoined(t, q.condition.field, version, samples, func(current sample, joined float64) {
		if q.condition.isMatch(joined) {
			matches = append(matches, current)
		}
	})
	return matches
}

// computePercentile returns the value of nearest rank.
func computePercentile(samples []sample, percent int) float64 {
	rank := (len(samples)*percent + 99) / 100
	return slices.SortedFunc(slices.Values(samples), compareValues)[max(rank, 1)-1].value
}

func (q *query) computeBins(t *turbine, field, version int) (expected []sample) {
	bins := map[int64][]sample{}
	addToBin := func(current sample, joined float64) {
		center := int64(math.Floor(joined/float64(q.binWidth)+0.5)) * q.binWidth
		bins[center] = append(bins[center], current)
	}
	for _, window := range q.windows {
		samples := q.listMatches(t, field, version, window.timeRange)
		if !q.binsMeans {
			q.visitJoined(t, q.binField, version, samples, addToBin)
		} else if others := t.listSamples(q.binField, version, window.timeRange); len(samples) > 0 && len(others) > 0 {
			addToBin(sample{window.label, functions["mean"](samples)}, functions["mean"](others))
		}
	}
	for _, center := range slices.Sorted(maps.Keys(bins)) {
		expected = append(expected, sample{center, functions[q.function](bins[center])})
	}
	return expected
}

// computeState returns the seconds in state, or the entries into it, of each window that has any time in it.
func (q *query) computeState(t *turbine, field, version int, state string) (expected []sample) {
	for _, window := range q.windows {
		samples := t.listSamples(field, version, timeRange{window.start - q.maxGap, window.end})
		var milliseconds, entryCount int64
		for index, current := range samples {
			if fmt.Sprint(current.value) != state {
				continue
			}
			end := min(current.time+q.maxGap, window.end)
			if index+1 < len(samples) {
				end = min(end, samples[index+1].time)
			}
			milliseconds += max(0, end-max(current.time, window.start))
			continuesState := index > 0 && samples[index-1].value == current.value && current.time-samples[index-1].time <= q.maxGap
			if current.time >= window.start && !continuesState {
				entryCount++
			}
		}
		if milliseconds > 0 {
			expected = append(expected, sample{window.label, map[string]float64{"seconds": convertToSeconds(milliseconds), "count": float64(entryCount)}[q.function]})
		}
	}
	return expected
}

// checkRanking takes the only sample of each series in the order of the answer, and sets the cutoffKey of result.
func (q *query) checkRanking(result answer, ranked []sample) error {
	isSorted := slices.IsSortedFunc(ranked, func(a, b sample) int { return int(q.direction) * compareValues(a, b) })
	if !isSorted || len(ranked) > q.limit {
		return fmt.Errorf("the ranking is %v, expected at most %d values in the direction %v", ranked, q.limit, q.direction)
	}
	if len(ranked) == q.limit {
		result[cutoffKey] = ranked[len(ranked)-1:]
	}
	return nil
}

// isPastLimit reports whether a ranking may omit a series with the samples expected.
func (q *query) isPastLimit(actual answer, expected []sample) bool {
	cutoff := actual[cutoffKey]
	return len(cutoff) > 0 && len(expected) > 0 && (q.direction*(expected[0].value-cutoff[0].value) > 0 || q.areEqual(cutoff[0], expected[0]))
}
