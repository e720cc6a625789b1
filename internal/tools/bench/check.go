package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

const (
	exactReadingsPerTurbine = 200_000
	maximumListedMismatches = 20
)

// CheckConfig describes the comparison of the stored data with the acknowledged batches.
type CheckConfig struct {
	Enabled       bool
	ExactTurbines int      // Turbines whose readings are compared one by one.
	FollowerURLs  []string // Nodes whose follower reads are checked too.
}

// CheckResult is the outcome of the check. The counts add up over all checked views.
type CheckResult struct {
	Series        int64          `json:"series"`   // Compared by count and sum.
	Readings      int64          `json:"readings"` // In those series.
	ExactReadings int64          `json:"exact_readings"`
	Answers       map[string]int `json:"answers"` // Compared dashboard answers, by query kind.
	MismatchCount int64          `json:"mismatch_count"`
	Mismatches    []string       `json:"mismatches,omitempty"` // The first few.
	Seconds       float64        `json:"seconds"`
}

// view is a way to read the data: a follower read of followerURL or, if that
// is empty, a leader read through any URL, starting at urlIndex.
type view struct {
	followerURL string
	urlIndex    int
}

type checker struct {
	config   *Config
	client   *httpClient
	turbines []checkedTurbine
	sampler  *answerSampler // Nil without native dashboards.

	mutex  sync.Mutex
	result CheckResult
}

func newChecker(config *Config, client *httpClient) *checker {
	return &checker{config: config, client: client, turbines: listTurbines(config.Fleet), result: CheckResult{Answers: map[string]int{}}}
}

// computePeriod returns the range of the timestamps in the first countTicks(gateway) batches of each gateway.
func (c *checker) computePeriod(countTicks func(*generator.Gateway) int64) timeRange {
	period := timeRange{math.MaxInt64, math.MinInt64}
	for _, gateway := range c.config.Fleet.Gateways {
		period = timeRange{min(period.start, gateway.Origin), max(period.end, gateway.ComputeEnd(countTicks(gateway)))}
	}
	return period
}

// requireEmptyPeriod fails if readings of an earlier run would be mistaken for this one's.
func (c *checker) requireEmptyPeriod(ctx context.Context) error {
	period := c.computePeriod(func(gateway *generator.Gateway) int64 {
		if gateway.IsBackfill() {
			return gateway.TickCount
		}
		return int64(10 * 365 * day / gateway.Interval)
	})
	const probeCount = 64 // Gateways end an earlier run at different timestamps.
	for chunk := range slices.Chunk(c.turbines, (len(c.turbines)+probeCount-1)/probeCount) {
		totals, err := c.readTotals(ctx, view{}, chunk[0], period)
		if err != nil {
			return fmt.Errorf("the data check cannot read (other servers than sensorlog need --no-check): %w", err)
		}
		if len(totals) > 0 {
			return fmt.Errorf("turbine %s already has readings from %s on, which would fail the data check: use another --bucket or --start",
				chunk[0].Name, time.Unix(0, period.start).UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// run compares the count and sum of every series, each reading of a sample of turbines, and the sampled dashboard answers.
func (c *checker) run(ctx context.Context, ledgers []ledger) (*CheckResult, error) {
	began := time.Now()
	period := c.computePeriod(func(gateway *generator.Gateway) int64 { return int64(len(ledgers[gateway.Index].states)) })
	group, ctx := errgroup.WithContext(ctx)
	// On many nodes the check waits for round trips, so the client's cores are no limit.
	group.SetLimit(max(4, min(runtime.GOMAXPROCS(0), 16), min(len(c.client.URLs), 48)))
	random := rand.New(rand.NewPCG(c.config.Fleet.Config.Seed, 1))
	sampleRanks := random.Perm(len(c.turbines))
	for _, sample := range c.sampler.listAnswers() {
		group.Go(func() error {
			c.compareAnswer(sample, ledgers, period)
			return nil
		})
	}
	for index, turbine := range c.turbines {
		if ctx.Err() != nil {
			break
		}
		position := random.Float64()
		group.Go(func() error {
			views := []view{{urlIndex: index}}
			for _, followerURL := range c.config.Check.FollowerURLs {
				views = append(views, view{followerURL: followerURL})
			}
			oracle := &oracle{ledgers: ledgers}
			if err := c.compareTotals(ctx, views, turbine, period, oracle.computeBounds(turbine, period)); err != nil {
				return err
			}
			if sampleRanks[index] >= c.config.Check.ExactTurbines {
				return nil
			}
			window := selectWindow(turbine, period, position)
			return c.compareReadings(ctx, views, turbine, window, oracle.listReadings(turbine, window))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("data check: %w", err)
	}
	c.result.Seconds = time.Since(began).Seconds()
	return &c.result, nil
}

// selectWindow returns a part of period with at most about exactReadingsPerTurbine readings. position is in [0, 1).
func selectWindow(turbine checkedTurbine, period timeRange, position float64) timeRange {
	period.start = turbine.gateways[0].Origin
	for _, gateway := range turbine.gateways {
		period.start = min(period.start, gateway.Origin)
	}
	length := int64(min(exactReadingsPerTurbine/turbine.ComputeRate()*1e9, float64(period.end-period.start)))
	start := period.start + int64(position*float64(period.end-period.start-length))
	return timeRange{start, start + length}
}

func (c *checker) reportMismatch(v view, turbine checkedTurbine, format string, arguments ...any) {
	origin := "leader read"
	if v.followerURL != "" {
		origin = "follower read of " + v.followerURL
	}
	c.addMismatch(fmt.Sprintf("%s, turbine %s: %s", origin, turbine.Name, fmt.Sprintf(format, arguments...)))
}

func (c *checker) addMismatch(description string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.result.MismatchCount++
	if len(c.result.Mismatches) < maximumListedMismatches {
		c.result.Mismatches = append(c.result.Mismatches, description)
	}
}

// read queries one turbine, and retries temporary failures for RetryTimeout.
func (c *checker) read(ctx context.Context, v view, path string, turbine checkedTurbine, period timeRange, parameters url.Values, consume func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, c.config.RetryTimeout)
	defer cancel()
	parameters.Set("match[]", formatSelector(c.client.Bucket, "farm", turbine.Farm, "turbine", turbine.Name, "_measurement", turbine.Measurement()))
	parameters.Set("start", formatTime(period.start))
	parameters.Set("end", formatTime(period.end))
	if v.followerURL != "" {
		parameters.Set("consistency", "follower")
	}
	for attempt := 0; ; attempt++ {
		urlIndex := c.client.selectURL(v.urlIndex + attempt)
		attemptCtx, cancelAttempt := context.WithTimeout(ctx, queryTimeout)
		err := c.client.get(attemptCtx, cmp.Or(v.followerURL, c.client.URLs[urlIndex]), path, parameters, consume)
		cancelAttempt()
		if err == nil || isPermanent(err) || !sleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
			return err
		}
		if v.followerURL == "" {
			c.client.reportFailure(urlIndex, err)
		}
	}
}

type seriesTotals struct {
	Labels map[string]string
	Count  []int64
	Sum    []float64
}

func (c *checker) readTotals(ctx context.Context, v view, turbine checkedTurbine, period timeRange) ([]seriesTotals, error) {
	var response struct{ Series []seriesTotals }
	err := c.read(ctx, v, "/api/v1/aggregate", turbine, period, url.Values{"functions": {"count,sum"}}, decodeJSON(&response))
	return response.Series, err
}

func (c *checker) compareTotals(ctx context.Context, views []view, turbine checkedTurbine, period timeRange, bounds []seriesBounds) error {
	for _, v := range views {
		totals, err := c.readTotals(ctx, v, turbine, period)
		if err != nil {
			return err
		}
		stored := map[string]seriesTotals{}
		for _, series := range totals {
			name := series.Labels["__name__"]
			switch _, repeated := stored[name]; {
			case name == generator.QualityField: // Strings have no totals.
			case repeated || len(series.Count) != 1 || len(series.Sum) != 1 || series.Labels["farm"] != turbine.Farm:
				c.reportMismatch(v, turbine, "series %v is repeated, mislabeled or has other than one bucket", series.Labels)
			default:
				stored[name] = series
			}
		}
		var readingCount int64
		for index, sensor := range turbine.Sensors() {
			expected := &bounds[index]
			count := int64(0)
			sum := 0.0
			if series, exists := stored[sensor.Name]; exists {
				count, sum = series.Count[0], series.Sum[0]
			}
			delete(stored, sensor.Name)
			readingCount += count
			if count < expected.requiredCount || count > expected.requiredCount+expected.optionalCount {
				c.reportMismatch(v, turbine, "%s has count %d, expected %d to %d", sensor.Name, count, expected.requiredCount, expected.requiredCount+expected.optionalCount)
			} else if !expected.allowsSum(sum) {
				c.reportMismatch(v, turbine, "%s has sum %v, expected %v to %v", sensor.Name, sum, expected.sum+expected.lowOffset, expected.sum+expected.highOffset)
			}
		}
		for name := range stored {
			c.reportMismatch(v, turbine, "series %s was never written", name)
		}
		c.mutex.Lock()
		c.result.Series += int64(len(bounds))
		c.result.Readings += readingCount
		c.mutex.Unlock()
	}
	return nil
}

func (c *checker) compareReadings(ctx context.Context, views []view, turbine checkedTurbine, window timeRange, allowed map[readingKey]expectedReading) error {
	for _, v := range views {
		var text []byte
		err := c.read(ctx, v, "/api/v1/readings", turbine, window, url.Values{"format": {"line"}}, func(body io.Reader) (err error) {
			text, err = io.ReadAll(body)
			return err
		})
		if err != nil {
			return err
		}
		unseen := maps.Clone(allowed)
		err = decodeReadings(text, func(key readingKey, actual lineprotocol.Value) {
			if expected, exists := unseen[key]; !exists {
				c.reportMismatch(v, turbine, "%s at %d is returned twice or was never written", key.field, key.timestamp)
			} else if !isEqual(actual, expected.value) && !isEqual(actual, expected.alternative) {
				c.reportMismatch(v, turbine, "%s at %d is %v, expected %s", key.field, key.timestamp, actual, expected.value.AppendLineProtocol(nil))
			}
			delete(unseen, key)
		})
		if err != nil {
			return fmt.Errorf("readings of turbine %s: %w", turbine.Name, err)
		}
		for key, expected := range unseen {
			if expected.required {
				c.reportMismatch(v, turbine, "%s at %d is acknowledged and missing", key.field, key.timestamp)
			}
		}
		c.mutex.Lock()
		c.result.ExactReadings += int64(len(allowed) - len(unseen))
		c.mutex.Unlock()
	}
	return nil
}

// isEqual compares type and bits.
func isEqual(actual lineprotocol.Value, expected generator.Value) bool {
	switch expected.Kind {
	case generator.KindInteger:
		return actual.Kind() == lineprotocol.Int && actual.IntV() == int64(expected.Bits)
	case generator.KindBoolean:
		return actual.Kind() == lineprotocol.Bool && actual.BoolV() == (expected.Bits != 0)
	case generator.KindString:
		return actual.Kind() == lineprotocol.String && actual.StringV() == expected.Text()
	default:
		return actual.Kind() == lineprotocol.Float && math.Float64bits(actual.FloatV()) == math.Float64bits(expected.Float64())
	}
}

// decodeReadings parses line protocol with the reference decoder, so that the check shares no code with the server.
func decodeReadings(text []byte, visit func(readingKey, lineprotocol.Value)) error {
	type field struct {
		name  string
		value lineprotocol.Value
	}
	var fields []field
	for decoder := lineprotocol.NewDecoderWithBytes(text); decoder.Next(); fields = fields[:0] {
		var nodeID string
		key, tagValue, err := decoder.NextTag()
		for ; key != nil; key, tagValue, err = decoder.NextTag() {
			if string(key) == "id" {
				nodeID = string(tagValue)
			}
		}
		if err != nil {
			return err
		}
		key, value, err := decoder.NextField()
		for ; key != nil; key, value, err = decoder.NextField() {
			if value.Kind() == lineprotocol.String { // It refers to the decoder's buffer.
				value = lineprotocol.MustNewValue(value.StringV())
			}
			fields = append(fields, field{string(key), value})
		}
		if err != nil {
			return err
		}
		timestamp, err := decoder.Time(lineprotocol.Nanosecond, time.Time{})
		if err != nil {
			return err
		}
		for _, f := range fields {
			visit(readingKey{f.name, nodeID, timestamp.UnixNano()}, f.value)
		}
	}
	return nil
}
