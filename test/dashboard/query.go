package dashboard

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

var queryKinds = []struct {
	name    string
	percent int
}{
	{"turbine_latest", 20}, {"farm_latest", 20}, {"sensor_hour", 20}, {"fleet_mean", 15},
	{"fleet_recent", 8}, {"turbine_by_step", 9}, {"fleet_by_step", 8},
}

// QueryKinds returns the names under which CountOperations counts checked answers.
func QueryKinds() (names []string) {
	for _, kind := range queryKinds {
		names = append(names, kind.name)
	}
	return names
}

func drawKind(random *rand.Rand) string {
	index := 0
	for remaining := random.IntN(100); remaining >= queryKinds[index].percent; index++ {
		remaining -= queryKinds[index].percent
	}
	return queryKinds[index].name
}

// window is the time range of one sample of an answer, which has the timestamp label.
type window struct {
	timeRange
	label int64
}

// query is a request and its meaning.
type query struct {
	kind       string
	endpoint   string
	parameters url.Values
	usesPromQL bool

	turbines []*turbine
	fields   []int
	windows  []window
	// function reduces each window. Without one, the answer has all readings of the only window, or its last if isLatest.
	function string
	isLatest bool
	// isCombined means one mean over all turbines.
	isCombined bool
}

var allFields = []int{0, 1, 2, 3, 4}

func getCurrentTime() int64 { return time.Now().UnixMilli() / timeGrid * timeGrid }

func formatTime(milliseconds int64) string {
	return fmt.Sprintf("%d.%03d", milliseconds/second, milliseconds%second)
}

func (w *Workload) formatSelector(turbines []*turbine, fields []int) string {
	selector := fmt.Sprintf(`{dashboard="%d",_bucket=""`, w.options.Seed)
	if len(fields) == 1 {
		selector += fmt.Sprintf(",__name__=%q", fieldNames[fields[0]])
	}
	if len(turbines) == 1 {
		selector += fmt.Sprintf(",turbine=%q", turbines[0].name)
	} else if len(turbines) < len(w.turbines) {
		selector += fmt.Sprintf(",farm=%q", turbines[0].farmName)
	}
	return selector + "}"
}

// buildFullQuery asks for every reading.
func (w *Workload) buildFullQuery() *query {
	return &query{
		endpoint: "readings", parameters: url.Values{"match[]": {w.formatSelector(w.turbines, allFields)}},
		turbines: w.turbines, fields: allFields, windows: []window{{timeRange: timeRange{0, math.MaxInt64}}},
	}
}

// drawQuery favors a few turbines and fields, so that queries repeat and caches are used.
func (w *Workload) drawQuery(random *rand.Rand, kind string) *query {
	q := &query{kind: kind, usesPromQL: random.IntN(3) == 0, fields: allFields, turbines: w.turbines}
	if !strings.HasPrefix(kind, "turbine") && kind != "farm_latest" {
		q.fields = []int{random.IntN(1 + random.IntN(len(fieldNames)))}
	}
	if kind == "farm_latest" {
		q.turbines = w.farms[random.IntN(len(w.farms))].turbines
	} else if !strings.HasPrefix(kind, "fleet") {
		q.turbines = w.turbines[random.IntN(1+random.IntN(len(w.turbines))):][:1]
	}
	selector, now := w.formatSelector(q.turbines, q.fields), getCurrentTime()
	if random.IntN(8) == 0 { // A panel that looks at the past, or a client whose clock lags.
		now -= random.Int64N(2*minute/timeGrid) * timeGrid
	}
	drawnFunction := slices.Sorted(maps.Keys(functions))[random.IntN(len(functions))]
	switch kind {
	case "turbine_latest", "farm_latest":
		q.setLatest(selector, now, random.IntN(3))
	case "sensor_hour":
		q.setRange(selector, now, hour)
	case "fleet_mean":
		q.function, q.isCombined = "mean", true
		q.setRange(selector, now, 5*minute)
	case "fleet_recent":
		q.function = drawnFunction
		q.setRange(selector, now, []int64{5 * minute, 5 * minute, 10 * second, 30 * minute}[random.IntN(4)])
	default:
		if q.function = drawnFunction; kind == "fleet_by_step" {
			q.function, q.isCombined = "mean", true
		}
		q.setSteps(selector, now, []int64{day, day, hour, 10 * minute, minute, 10 * second}[random.IntN(6)])
	}
	return q
}

func (q *query) setLatest(selector string, now int64, variant int) {
	if q.usesPromQL {
		q.endpoint, q.parameters = "query", url.Values{"query": {selector}, "time": {formatTime(now)}}
		q.function, q.windows = "last", []window{{timeRange{now - 5*minute + 1, now + 1}, now}}
		return
	}
	q.endpoint, q.parameters, q.isLatest = "latest", url.Values{"match[]": {selector}}, true
	// No reading is near the default end, so the server's clock does not matter.
	end := now + 10*minute
	if variant == 0 {
		end = now
	}
	if variant < 2 {
		q.parameters.Set("end", formatTime(end))
	}
	q.windows = []window{{timeRange: timeRange{0, end}}}
}

func (q *query) formatExpression(selector string, length int64) string {
	expression := fmt.Sprintf("%s[%dms]", selector, length)
	if q.function == "" {
		return expression
	}
	expression = fmt.Sprintf("%s_over_time(%s)", strings.Replace(q.function, "mean", "avg", 1), expression)
	if q.isCombined {
		return "avg(" + expression + ")"
	}
	if len(q.fields) > 1 {
		return `label_replace(` + expression + `, "sensor", "$1", "__name__", "(.*)")`
	}
	return expression
}

func (q *query) setRange(selector string, end, length int64) {
	if q.usesPromQL {
		q.endpoint, q.parameters = "query", url.Values{"query": {q.formatExpression(selector, length)}, "time": {formatTime(end)}}
		q.windows = []window{{timeRange{end - length + 1, end + 1}, end}}
		return
	}
	q.endpoint, q.parameters = "readings", url.Values{"match[]": {selector}, "start": {formatTime(end - length)}, "end": {formatTime(end)}}
	q.windows = []window{{timeRange{end - length, end}, end - length}}
	if q.function != "" {
		q.endpoint = "aggregate"
		q.parameters.Set("functions", q.function)
	}
	if q.isCombined {
		q.parameters.Set("group_by", "")
	}
}

// setSteps asks for the buckets up to the one that contains now.
func (q *query) setSteps(selector string, now, step int64) {
	const stepCount = 30
	end := (now/step + 1) * step
	if q.usesPromQL {
		q.endpoint, q.parameters = "query_range", url.Values{
			"query": {q.formatExpression(selector, step)}, "start": {formatTime(end - (stepCount-1)*step)}, "end": {formatTime(end)},
		}
	} else {
		q.setRange(selector, end, stepCount*step)
	}
	q.parameters.Set("step", fmt.Sprintf("%ds", step/second))
	q.windows = nil
	for start := end - stepCount*step; start < end; start += step {
		if q.usesPromQL {
			q.windows = append(q.windows, window{timeRange{start + 1, start + step + 1}, start + step})
		} else {
			q.windows = append(q.windows, window{timeRange{start, start + step}, start})
		}
	}
}

// checkQuery calls getLast once the answer has arrived.
func (w *Workload) checkQuery(client *apiclient.Client, baseURL string, q *query, isFollower bool, first Versions, getLast func() Versions) error {
	parameters := maps.Clone(q.parameters)
	if isFollower {
		parameters.Set("consistency", "follower")
	}
	requestURL := baseURL + "/api/v1/" + q.endpoint + "?" + parameters.Encode()
	body, err := client.Get(requestURL)
	if err != nil {
		return err
	}
	endTime, last := time.Now(), getLast()
	actual, err := q.decodeAnswer(body)
	if err == nil {
		w.modelMutex.RLock()
		defer w.modelMutex.RUnlock()
		err = q.compareAnswer(actual, first, last)
	}
	if err != nil {
		return fmt.Errorf("wrong answer from %s at %s to %s %v: %w", baseURL, endTime.Format(time.StampMilli), q.endpoint, parameters, err)
	}
	return nil
}

// seriesKey is zero for the series of a combined query.
type seriesKey struct{ turbine, field string }

type answer map[seriesKey][]sample

// response is the JSON of the native API or of the Prometheus API.
type response struct {
	Series []struct {
		Labels                                   map[string]string
		Timestamps                               []int64
		Values, Count, Sum, Mean, Min, Max, Last []float64
	}
	Data struct {
		Result []struct {
			Metric map[string]string
			Value  [2]json.Number
			Values [][2]json.Number
		}
	}
}

func (q *query) decodeAnswer(body []byte) (answer, error) {
	var decoded response
	if err := json.Unmarshal(body, &decoded); err != nil {
		return nil, err
	}
	result := answer{}
	for _, series := range decoded.Series {
		values := map[string][]float64{
			"": series.Values, "count": series.Count, "sum": series.Sum, "mean": series.Mean, "min": series.Min, "max": series.Max, "last": series.Last,
		}[q.function]
		if len(values) != len(series.Timestamps) {
			return nil, fmt.Errorf("series %v has %d timestamps and %d values", series.Labels, len(series.Timestamps), len(values))
		}
		var samples []sample
		for index, timestamp := range series.Timestamps {
			if timestamp%1e6 != 0 {
				return nil, fmt.Errorf("series %v has timestamp %d, expected whole milliseconds", series.Labels, timestamp)
			}
			samples = append(samples, sample{timestamp / 1e6, values[index]})
		}
		if err := q.addSeries(result, series.Labels, samples); err != nil {
			return nil, err
		}
	}
	for _, series := range decoded.Data.Result {
		if series.Values == nil {
			series.Values = append(series.Values, series.Value)
		}
		var samples []sample
		for _, point := range series.Values {
			seconds, timeErr := point[0].Float64()
			value, valueErr := point[1].Float64()
			if err := cmp.Or(timeErr, valueErr); err != nil {
				return nil, err
			}
			samples = append(samples, sample{int64(math.Round(seconds * 1000)), value})
		}
		if err := q.addSeries(result, series.Metric, samples); err != nil {
			return nil, err
		}
	}
	return result, nil
}

func (q *query) addSeries(result answer, labels map[string]string, samples []sample) error {
	key := seriesKey{labels["turbine"], cmp.Or(labels["__name__"], labels["sensor"])}
	if !q.isCombined {
		if key.field == "" && q.usesPromQL && len(q.fields) == 1 { // The function has dropped the name.
			key.field = fieldNames[q.fields[0]]
		}
		if !slices.ContainsFunc(q.turbines, func(t *turbine) bool { return t.name == key.turbine && t.farmName == labels["farm"] }) {
			return fmt.Errorf("unexpected labels %v", labels)
		}
	}
	if len(samples) == 0 || result[key] != nil {
		return fmt.Errorf("series %v is empty or repeated", labels)
	}
	result[key] = samples
	return nil
}
