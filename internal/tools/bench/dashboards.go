package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

const (
	queryTimeout = 30 * time.Second
	day          = 24 * time.Hour
)

// DashboardConfig describes the query load.
type DashboardConfig struct {
	Count   int                // Each dashboard sends one query per second.
	PromQL  bool               // Use the Prometheus HTTP API instead of the native one.
	Mix     map[string]float64 // Relative frequency by query kind. Default: defaultMix.
	Compact bool               // Ask for latest values with format=compact.
	Gzip    bool               // Accept only gzip, which a node then sends also on loopback.
}

// defaultMix makes the kinds that scan the fleet or a year rare: 1.5% together.
var defaultMix = map[string]float64{
	"turbine-latest": 450,
	"farm-latest":    250,
	"sensor-hour":    285,
	"fleet-mean":     2,
	"sensor-year":    10,
	"turbine-year":   2.8,
	"fleet-year":     0.2,
}

func (c DashboardConfig) validate() error {
	if c.Compact && c.PromQL {
		return errors.New("compact answers need the native query API, not PromQL")
	}
	for kind, weight := range c.Mix {
		if _, exists := defaultMix[kind]; !exists {
			return fmt.Errorf("query kind is %q, expected one of %v", kind, slices.Sorted(maps.Keys(defaultMix)))
		}
		if !(weight > 0) {
			return fmt.Errorf("query kind %s has weight %g, expected a positive number", kind, weight)
		}
	}
	return nil
}

// queryBuilder draws dashboard queries. It is not safe for concurrent use.
type queryBuilder struct {
	config     DashboardConfig
	bucket     string
	random     *rand.Rand
	kinds      []string
	thresholds []float64 // Cumulative weights of kinds.

	turbines []*generator.Turbine // Shuffled, most popular first.
	rank     *rand.Zipf

	// The year-long kinds ask for turbines that the history profile loads in full.
	archived      []*generator.Turbine
	fullRateCount int
}

func newQueryBuilder(config *Config) (*queryBuilder, error) {
	fleet := config.Fleet
	b := &queryBuilder{config: config.Dashboards, bucket: config.Target.Bucket}
	b.random = rand.New(rand.NewPCG(fleet.Config.Seed, uint64(fleet.Config.Partition)))
	mix := b.config.Mix
	if len(mix) == 0 {
		mix = defaultMix
	}
	b.kinds = slices.Sorted(maps.Keys(mix))
	var total float64
	for _, kind := range b.kinds {
		total += mix[kind]
		b.thresholds = append(b.thresholds, total)
	}
	for _, farm := range fleet.Farms {
		b.turbines = append(b.turbines, farm.Turbines...)
	}
	b.random.Shuffle(len(b.turbines), func(i, j int) { b.turbines[i], b.turbines[j] = b.turbines[j], b.turbines[i] })
	b.rank = rand.NewZipf(b.random, 1.1, 10, uint64(len(b.turbines)-1))
	history, err := generator.New(generator.Config{Profile: "history", Turbines: min(fleet.Config.Turbines, 100)})
	if err != nil {
		return nil, err
	}
	b.archived = history.Farms[0].Turbines
	b.fullRateCount = min(fleet.Config.FullRateTurbines, len(b.archived))
	return b, nil
}

// query is one dashboard request.
type query struct {
	kind, path string
	parameters url.Values

	// What the query selects, for the check. An empty name selects all.
	farm, turbine, sensor string
	period                timeRange
}

// formatSelector takes label names and values alternately.
func formatSelector(bucket string, pairs ...string) string {
	var matchers []string
	for pair := range slices.Chunk(pairs, 2) {
		matchers = append(matchers, fmt.Sprintf("%s=%q", pair[0], pair[1]))
	}
	if bucket == "default" {
		bucket = ""
	}
	return fmt.Sprintf("{%s,_bucket=%q}", strings.Join(matchers, ","), bucket)
}

// drawQuery returns a query about the data up to now, in Unix nanoseconds.
func (b *queryBuilder) drawQuery(now int64) query {
	kindIndex, _ := slices.BinarySearch(b.thresholds, b.random.Float64()*b.thresholds[len(b.thresholds)-1])
	kind, turbine := b.kinds[kindIndex], b.turbines[b.rank.Uint64()]
	var matchers []string
	switch kind {
	case "turbine-latest":
		matchers = []string{"turbine", turbine.Name}
	case "farm-latest":
		matchers = []string{"farm", turbine.Farm}
	case "sensor-hour":
		sensor := turbine.Sensors()[b.random.IntN(1+b.random.IntN(len(turbine.Sensors())))]
		matchers = []string{"__name__", sensor.Name, "turbine", turbine.Name}
	case "sensor-year":
		matchers = []string{"__name__", generator.PrimarySensor, "turbine", b.archived[b.random.IntN(b.fullRateCount)].Name}
	case "turbine-year":
		matchers = []string{"turbine", b.archived[b.random.IntN(1+b.random.IntN(len(b.archived)))].Name}
	default:
		matchers = []string{"__name__", generator.PrimarySensor}
	}
	if b.config.PromQL {
		return b.buildPromQLQuery(kind, matchers, now)
	}
	q := buildNativeQuery(kind, formatSelector(b.bucket, matchers...), now)
	if b.config.Compact && q.path == "/api/v1/latest" {
		q.parameters.Set("format", "compact")
	}
	labels := map[string]string{}
	for pair := range slices.Chunk(matchers, 2) {
		labels[pair[0]] = pair[1]
	}
	q.farm, q.turbine, q.sensor = labels["farm"], labels["turbine"], labels["__name__"]
	return q
}

// computeYear returns the 365 UTC days that end with the day of now.
func computeYear(now int64) (start, end int64) {
	end = (now/int64(day) + 1) * int64(day)
	return end - 365*int64(day), end
}

func buildNativeQuery(kind, selector string, now int64) query {
	q := query{kind: kind, path: "/api/v1/aggregate", parameters: url.Values{"match[]": {selector}}, period: timeRange{math.MinInt64, now}}
	switch kind {
	case "turbine-latest", "farm-latest":
		q.path, q.period.end = "/api/v1/latest", now+int64(10*time.Minute) // The API's default, in data time.
	case "sensor-hour":
		q.path, q.period.start = "/api/v1/readings", now-int64(time.Hour)
	case "fleet-mean":
		q.period.start = now - int64(5*time.Minute)
	default:
		q.period.start, q.period.end = computeYear(now)
		q.parameters.Set("step", "1d")
	}
	if q.period.start != math.MinInt64 {
		q.parameters.Set("start", formatTime(q.period.start))
	}
	q.parameters.Set("end", formatTime(q.period.end))
	if q.path == "/api/v1/aggregate" {
		q.parameters.Set("functions", "mean")
	}
	if strings.HasPrefix(kind, "fleet-") {
		q.parameters.Set("group_by", "")
	}
	return q
}

func (b *queryBuilder) buildPromQLQuery(kind string, matchers []string, now int64) query {
	expression := formatSelector(b.bucket, matchers...)
	switch kind {
	case "sensor-hour":
		expression += "[1h]"
	case "fleet-mean":
		expression = "avg(avg_over_time(" + expression + "[5m]))"
	case "sensor-year":
		expression = "avg_over_time(" + expression + "[1d])"
	case "fleet-year":
		expression = "avg(avg_over_time(" + expression + "[1d]))"
	case "turbine-year":
		// avg_over_time drops __name__, which alone tells a turbine's series apart.
		expression = `label_replace(avg_over_time(` + expression + `[1d]),"sensor","$1","__name__","(.*)")`
	}
	if !strings.HasSuffix(kind, "-year") {
		return query{kind: kind, path: "/api/v1/query", parameters: url.Values{"query": {expression}, "time": {formatTime(now)}}}
	}
	start, end := computeYear(now)
	return query{kind: kind, path: "/api/v1/query_range", parameters: url.Values{
		"query": {expression}, "start": {formatTime(start + int64(day))}, "end": {formatTime(end)}, "step": {"1d"},
	}}
}

// runDashboards sends queries in an open loop until dispatchCtx ends, and waits for their answers.
// At most one query per dashboard is in flight; any further wait is part of the latency.
func runDashboards(ctx, dispatchCtx context.Context, builder *queryBuilder, sampler *answerSampler, l *load) {
	client := newDashboardClient(l.client.Target, builder.config.Count)
	client.requiresGzip = builder.config.Gzip
	defer client.close()
	var group errgroup.Group
	group.SetLimit(builder.config.Count)
	for index := 0; ; index++ {
		due := l.config.Launch.Add(time.Duration(float64(index) / float64(builder.config.Count) * 1e9))
		if !sleepUntil(dispatchCtx, due) {
			break
		}
		q := builder.drawQuery(l.dataTime.Load())
		sample := sampler.selectQuery(q)
		group.Go(func() error {
			var body bytes.Buffer
			output := io.Discard
			if sample != nil {
				sample.recordRequest(l.ledgers)
				output = &body
			}
			empty, err := sendQuery(ctx, client, l.client.selectURL(index), q, output)
			if sample != nil && err == nil {
				sample.recordAnswer(l.ledgers, body.Bytes())
			}
			if ctx.Err() == nil {
				l.recorder.recordQuery(q.kind, due, empty, err)
			}
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
}

// sendQuery copies the whole answer to output, and reports whether it has no series.
func sendQuery(ctx context.Context, client *httpClient, urlIndex int, q query, output io.Writer) (empty bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	err = client.get(ctx, client.URLs[urlIndex], q.path, q.parameters, func(body io.Reader) error {
		head, err := io.ReadAll(io.LimitReader(body, 256))
		empty = !isGzip(head) && !bytes.Contains(head, []byte(`"labels"`)) && !bytes.Contains(head, []byte(`"metric"`))
		if err != nil {
			return err
		}
		_, err = io.Copy(output, io.MultiReader(bytes.NewReader(head), body))
		return err
	})
	return empty, err
}

// isGzip reports whether an answer is compressed, which only a long one is.
func isGzip(body []byte) bool { return bytes.HasPrefix(body, []byte{0x1f, 0x8b}) }
