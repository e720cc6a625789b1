package dashboard

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/prompb"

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
func (w *Workload) QueryKinds() (names []string) {
	if w.options.Churn {
		return slices.Concat(churnKinds, analysisKinds)
	}
	for _, kind := range queryKinds {
		names = append(names, kind.name)
	}
	if w.options.OmitsReports {
		return names
	}
	return slices.Concat(names, reportKinds, analysisKinds)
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
	// isKept means that no reading of the series expires.
	isKept bool
	// isCombined means one mean over all turbines.
	isCombined bool
	// maxGap and isLinear apply to the time-weighted functions, and maxGap also to gaps and analyses.
	maxGap   int64
	isLinear bool
	analysis
	// remoteRead is the body of a request to remoteReadEndpoint.
	remoteRead *prompb.ReadRequest
}

var allFields = []int{0, 1, 2, 3, 4}

func getCurrentTime() int64 { return time.Now().UnixMilli() / timeGrid * timeGrid }

// getQueryTime returns the time for which queries are drawn. It stops with the writes, or the short windows of a later check would be empty.
func (w *Workload) getQueryTime() int64 {
	if endTime := w.writeEndTime.Load(); endTime != 0 {
		return min(endTime, getCurrentTime())
	}
	return getCurrentTime()
}

func formatTime(milliseconds int64) string {
	return strconv.FormatFloat(convertToSeconds(milliseconds), 'f', 3, 64)
}

func (w *Workload) formatSelector(turbines []*turbine, fields []int) string {
	selector := fmt.Sprintf(`{dashboard=%q,_bucket=""`, w.name)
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

// buildFullQuery asks for every reading, or for every day's sum if readings expire.
func (w *Workload) buildFullQuery() *query {
	if w.options.Churn {
		return w.buildDailySums(w.turbines, w.firstFloor)
	}
	return &query{
		endpoint: "readings", parameters: url.Values{"match[]": {w.formatSelector(w.turbines, allFields)}},
		turbines: w.turbines, fields: allFields, windows: []window{{timeRange: allTime}},
	}
}

func (w *Workload) drawQuery(random *rand.Rand, kind string) *query {
	switch {
	case slices.Contains(analysisKinds, kind):
		return w.drawAnalysis(random, kind)
	case w.options.Churn:
		return w.drawChurnQuery(random, kind)
	case slices.Contains(reportKinds, kind):
		return w.drawReport(random, kind)
	}
	return w.drawPanel(random, kind, w.getQueryTime())
}

// drawPanel favors a few turbines and fields, so that queries repeat and caches are used.
func (w *Workload) drawPanel(random *rand.Rand, kind string, now int64) *query {
	q := &query{kind: kind, usesPromQL: random.IntN(3) == 0 && !w.options.UsesInfluxQL, fields: allFields, turbines: w.turbines}
	if !strings.HasPrefix(kind, "turbine") && kind != "farm_latest" {
		q.fields = []int{random.IntN(1 + random.IntN(len(fieldNames)))}
	}
	if kind == "farm_latest" {
		q.turbines = w.farms[random.IntN(len(w.farms))].turbines
	} else if !strings.HasPrefix(kind, "fleet") {
		q.turbines = w.turbines[random.IntN(1+random.IntN(len(w.turbines))):][:1]
	}
	selector := w.formatSelector(q.turbines, q.fields)
	if random.IntN(8) == 0 { // A panel that looks at the past, or a client whose clock lags.
		now -= random.Int64N(2*minute/timeGrid) * timeGrid
	}
	drawnFunction := drawFunction(random)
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
		q.function = drawnFunction
		if kind == "fleet_by_step" {
			q.function, q.isCombined = "mean", true
		}
		q.setSteps(selector, now, []int64{day, day, hour, 10 * minute, minute, 10 * second}[random.IntN(6)])
	}
	if w.options.UsesInfluxQL {
		w.translateToInfluxQL(random, q)
	}
	return q
}

func pickRandom[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawFunction(random *rand.Rand) string {
	return pickRandom(random, slices.Sorted(maps.Keys(functions))...)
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
	if slices.Contains(counterFunctions, q.function) {
		return fmt.Sprintf("%s(%s)", q.function, expression)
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

func (q *query) sendRequest(client *apiclient.Client, baseURL string, parameters url.Values) (body []byte, err error) {
	requestURL := baseURL + "/api/v1/" + q.endpoint + "?" + parameters.Encode()
	switch q.endpoint {
	case influxQLEndpoint:
		return client.Get(baseURL + "/query?" + q.parameters.Encode())
	case remoteReadEndpoint:
		message, err := q.remoteRead.Marshal()
		if err != nil {
			return nil, err
		}
		return client.ReadRemote(requestURL, message)
	}
	return client.Get(requestURL)
}

// checkQuery calls getLast once the answer has arrived.
func (w *Workload) checkQuery(client *apiclient.Client, baseURL string, q *query, isFollower bool, first Versions, getLast func() Versions) error {
	parameters := maps.Clone(q.parameters)
	if isFollower {
		parameters.Set("consistency", "follower")
	}
	body, err := q.sendRequest(client, baseURL, parameters)
	hasExpired := w.options.Churn && !q.isKept && w.floor.Load() > q.windows[0].start-q.maxGap
	// The refusal of a sensor that has been deleted, or not yet written, is right only where the model's answer is empty.
	lacksSensor := errors.Is(err, apiclient.ErrInvalid) && strings.Contains(err.Error(), "which no selected turbine has")
	if lacksSensor {
		err = nil
	}
	if err != nil && (!hasExpired || !q.needsReadings || !errors.Is(err, apiclient.ErrInvalid)) {
		return err
	}
	endTime, last := time.Now(), getLast()
	if err != nil || hasExpired && q.function == "" && q.remoteRead == nil {
		return errUnchecked
	}
	actual := answer{}
	if !lacksSensor {
		actual, err = q.decodeAnswer(body)
	}
	if err == nil {
		w.modelMutex.RLock()
		defer w.modelMutex.RUnlock()
		err = q.compareAnswer(actual, first, last, !isFollower && client == w.client)
	}
	if err != nil {
		return fmt.Errorf("wrong answer from %s at %s to %s %v %v: %w", baseURL, endTime.Format(time.StampMilli), q.endpoint, parameters, q.remoteRead, err)
	}
	return nil
}
